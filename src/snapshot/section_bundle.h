#pragma once

// The section bundle: copies of a database's most useful hints under one fixed key.
//
// A node names the sections of round 1 from fleet-wide state. A new process has no such state, and
// the extension sees no SQL before SQLite has read the schema. They read fixed ranges of the bundle
// in round 1 instead. It is the concatenation of the sections that ListBundledSections returns, and
// has no header. A reader verifies each section's checksum, so a stale bundle costs only time.

#include "snapshot/cached_snapshot.h"

namespace coldpage {

// The name under sections/. The name of a join index section always has a hyphen.
inline constexpr std::string_view kBundleSectionName = "bundle";
inline constexpr uint64_t kMaxBundleBytes = 4 * kMiB;

// Returns a boot segment that is outside the boot hint or the parts of one that is in it, and then
// the essential external sections if they all fit. Requires that every part is installed.
std::vector<SectionInfo> ListBundledSections(Snapshot& snapshot);
// `sections` is JoinIndex::ListSections of `view`.
std::vector<SectionInfo> ListBundledSections(const ContentView& view,
                                             std::vector<SectionInfo> sections);

// Blocks, and sends no request if the bundle of `snapshot` is empty.
Status WriteSectionBundle(const PageStores& stores, Snapshot& snapshot);

// The requests for the bundle of one cold load. Thread-safe.
class SectionBundleRead {
 public:
  // Starts the requests for at least the first `byte_count` bytes.
  SectionBundleRead(const DatabaseAccess& access, const FetchContext& context, uint64_t byte_count);

  // Makes `stores` treat `sections`, with which the bundle starts, as in flight until their ranges
  // arrive. Does not block.
  void DeliverSections(std::span<const SectionInfo> sections, const PageStores& stores) const;
  // As DeliverSections, for the boot segment that holds the directory of the other sections.
  void DeliverBootSegment(const Content& content, const PageStores& stores) const;

 private:
  std::vector<std::shared_ptr<SharedRequest>> requests_;  // One for each range.
};

}  // namespace coldpage
