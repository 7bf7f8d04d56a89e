#pragma once

#include <set>

#include "cache/preload_store.h"
#include "format/content.pb.h"
#include "snapshot/boot_part_hints.h"
#include "snapshot/striped_read.h"
#include "util/future.h"

namespace coldpage {

// All preload requests share one FetchOptions::tenant, so they get one tenant's share of the queue.
inline constexpr std::string_view kPreloadTenant = "(preload)";

// Copies the segments and external sections of one database to a PreloadStore. It requests only
// those that the current file lacks, at `priority`. Create it before reading the manifest
// (see PreloadStore::Writer). Not thread-safe. Every function blocks.
class PreloadBuilder {
 public:
  PreloadBuilder(FetchScheduler& scheduler, PreloadStore& store, std::string database_name,
                 Priority priority);

  // Loads the segments of `content`, which list its sections.
  Status LoadSegments(const Content& content, const std::set<std::string>& used_section_names);
  // `is_complete` includes the sections that are not in `used_section_names`.
  uint64_t EstimateFileBytes(bool is_complete, uint64_t manifest_size) const;
  Status WriteFile(PreloadIndex index, std::string_view manifest_bytes);

 private:
  struct Blob {
    uint64_t checksum = 0;
    StripedRead read;  // `read.expected_bytes` is its size.
    bool is_required = true;
    Bytes bytes;  // Empty until it is loaded, and if the store lacks this version.
  };

  // Reads the parts from their objects, where they are adjacent, and installs them.
  Status LoadBootParts(const Content& content, const BootParts& parts);
  // Reads missing blobs from the section bundle, if that saves requests. Its damage is ignored.
  Status LoadBundledBlobs();
  Future<Result<Bytes>> StartRead(const StripedRead& read);
  Status LoadBlobs(std::span<Blob> blobs);

  FetchScheduler& scheduler_;
  PreloadStore& store_;
  const std::string database_name_;
  const uint64_t database_id_;
  const Priority priority_;
  const std::optional<PreloadIndex> previous_index_;
  PreloadStore::Writer writer_;
  std::vector<Blob> blobs_;
  std::vector<SectionInfo> bundled_sections_;
};

}  // namespace coldpage
