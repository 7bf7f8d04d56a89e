#pragma once

#include "snapshot/boot_part_hints.h"
#include "snapshot/section_store.h"

namespace coldpage {

// Loads the parts of one database's boot segments. Round 1 reads copies of some from their hint
// keys, through the SectionStore. This reads any other from its immutable object. Thread-safe.
//
// Each function has no effect on a view whose boot segment has no parts.
class BootPartStore : public std::enable_shared_from_this<BootPartStore> {
 public:
  BootPartStore(std::shared_ptr<const DatabaseAccess> access,
                std::shared_ptr<SectionStore> sections)
      : access_(std::move(access)), sections_(std::move(sections)) {}

  // Installs the parts of `buckets` that a cache has, and returns those that are still missing.
  // Does not wait for the store.
  BootPartSet InstallCachedParts(const ContentView& view, const TableBucketSet& buckets);
  // Starts to read the missing parts that are neither cached nor in flight. Does not block.
  void PrefetchParts(const ContentView& view, const FetchContext& context);
  // Calls `callback` once, when the present requests for the parts of `view` have ended, also with
  // an error. It can run inside this call or on a transfer thread, and must not block.
  void CallWhenPartsArrive(const ContentView& view, Task callback);
  // Blocks until the parts of `buckets` are installed.
  Status LoadParts(const ContentView& view, const TableBucketSet& buckets,
                   const FetchContext& context);
  // For a reader that does not know its part, and calls this until it has it. Blocks until the
  // first hint in flight ends. Without one, loads the parts in flight, or else all.
  Status LoadMoreParts(const ContentView& view, const FetchContext& context);
  // Returns a bucket of each missing part that is in flight.
  TableBucketSet ListBucketsInFlight(const ContentView& view);
  // See SnapshotLoader::StoreBootPartHints.
  Status StoreHints(const ContentView& view);

 private:
  // The requests that deliver some parts.
  struct PartRequests {
    std::vector<SectionInfo> hints;
    std::map<size_t, std::shared_ptr<SharedRequest>> reads;  // By part index.
  };

  Status WaitForArrival(const Future<Status>& arrival, const FetchContext& context);
  // Returns false unless a cache has the part.
  bool InstallCachedPart(const BootParts& parts, size_t part_index);
  // Joins the requests in flight, and starts reads of the other `missing_parts`.
  Result<PartRequests> RequestParts(const ContentView& view, const BootPartSet& missing_parts,
                                    const FetchContext& context);
  void FinishRead(const std::vector<SegmentRef>& references,
                  const std::shared_ptr<SharedRequest>& request, Result<Bytes> bytes);

  const std::shared_ptr<const DatabaseAccess> access_;
  const std::shared_ptr<SectionStore> sections_;
  Mutex mutex_;
  // By the part's object identity and offset.
  std::map<std::pair<uint64_t, uint64_t>, std::shared_ptr<SharedRequest>> in_flight_
      GUARDED_BY(mutex_);
};

}  // namespace coldpage
