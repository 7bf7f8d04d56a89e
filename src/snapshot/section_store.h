#pragma once

#include <map>
#include <set>

#include "cache/preload_store.h"
#include "snapshot/database_access.h"
#include "snapshot/shared_request.h"

namespace coldpage {

// The hints of one database under sections/. They are requested by name, possibly before any
// manifest is known, and cached by checksum, so only a reader that expects those bytes finds them.
// Thread-safe.
class SectionStore : public SectionSource, public std::enable_shared_from_this<SectionStore> {
 public:
  explicit SectionStore(std::shared_ptr<const DatabaseAccess> access)
      : access_(std::move(access)) {}

  // Returns the join index directory of the head and the installed parts of `view`.
  DecodedDirectory LoadDirectory(const ContentView& view) const;

  void UsePreloadFile(std::shared_ptr<PreloadStore> store, PreloadIndex index);
  // Starts to read the `predicted` objects from the preload file. The other parts of their sections
  // count as absent during the wake, as on a cold node, unless FetchMissingSections asks for one.
  void SelectPreloadedParts(std::span<const SectionInfo> sections,
                            std::span<const SectionEstimate> predicted);

  Bytes FindSection(const SectionInfo& section) override;
  // Also true for a section that the store does not have, since requesting it again gains nothing.
  bool IsSectionRequested(const SectionInfo& section);
  bool IsSectionInFlight(const SectionInfo& section);
  std::vector<std::shared_ptr<SharedRequest>> ListRequestsInFlight(
      std::span<const SectionInfo> sections);
  // The future is set when the present requests for `sections` have ended.
  Future<Status> JoinSectionsInFlight(std::span<const SectionInfo> sections);
  // Requests each section that is not in flight. `options` applies to each request.
  Future<Status> FetchSections(std::span<const SectionEstimate> sections,
                               const FetchOptions& options);
  // Fetches the sections that are not cached as one round, and joins those in flight.
  Future<Status> FetchMissingSections(std::span<const SectionInfo> sections,
                                      const FetchContext& context);
  // Starts to load the sections of `view` that statements are known to use. Returns their bytes,
  // which are at most `max_bytes`.
  uint64_t HydrateUsedSections(const ContentView& view, uint64_t max_bytes);
  // Treats `section` as in flight until the result is called, once, with its bytes or an error.
  // After an error, a section that a caller already waits for is read from its own key. A part of
  // the boot segment is not, since its object needs fewer requests and cannot be stale.
  // If the section is in flight from its own key, the first bytes from either source end the wait.
  // Returns null if the section needs no request.
  std::function<void(Result<Bytes>)> ExpectSection(const SectionInfo& section);
  // Blocks while the section is in flight.
  void WaitForSection(const std::string& section_name);

  Status StoreSection(const SectionInfo& section, Bytes bytes);
  // Returns whether the store was seen to lack this version of the section.
  bool IsSectionDamaged(const SectionInfo& section);

 private:
  struct PreloadFile {
    std::shared_ptr<PreloadStore> store;
    PreloadIndex index;
  };

  // Returns an empty range if `file` is damaged or has been erased.
  Bytes LoadPreloadedSection(const PreloadFile& file, uint64_t checksum) const;
  bool IsSectionPreloaded(const SectionInfo& section) const REQUIRES(mutex_);
  bool IsSectionCached(const SectionInfo& section) const REQUIRES(mutex_);
  // Appends the request of each section, joined or new, to `requests`.
  void RequestSections(std::span<const SectionEstimate> sections, const FetchOptions& options,
                       std::vector<std::shared_ptr<SharedRequest>>& requests);
  void StartSectionRead(const SectionEstimate& section, std::shared_ptr<SharedRequest> request,
                        FetchOptions options);
  // Caches and records `bytes`, and calls FinishRequest.
  void FinishSection(const std::string& section_name, const std::shared_ptr<SharedRequest>& request,
                     Result<Bytes> bytes);
  // Has no effect if another source has finished `request`.
  void FinishRequest(const std::string& section_name, const std::shared_ptr<SharedRequest>& request,
                     Result<Bytes> bytes);
  bool IsRecentlyMismatched(const SectionInfo& section) const REQUIRES(mutex_);

  const std::shared_ptr<const DatabaseAccess> access_;
  Mutex mutex_;
  std::shared_ptr<const PreloadFile> preload_file_ GUARDED_BY(mutex_);
  std::set<uint64_t> deferred_part_checksums_ GUARDED_BY(mutex_);
  TimePoint deferral_end_time_ GUARDED_BY(mutex_);
  std::map<std::string, std::shared_ptr<SharedRequest>> in_flight_ GUARDED_BY(mutex_);
  // By name: what the store held when it was last read or written. A missing object has checksum 0.
  struct Observation {
    uint64_t checksum = 0;
    TimePoint time;
  };
  std::map<std::string, Observation> observations_ GUARDED_BY(mutex_);
};

// Hints are not worth a long wait: without them a query takes a few more rounds.
inline constexpr Duration kHintTimeout = std::chrono::seconds(3);

}  // namespace coldpage
