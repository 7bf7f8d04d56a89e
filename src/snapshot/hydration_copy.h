#pragma once

// The hydration copy: frames of a database under one fixed key, which a cold node reads in
// round 1. Each stripe names its own objects and has a checksum, so a stale or damaged copy
// costs only time. docs/internals/storage-format.md specifies the format.

#include "snapshot/copied_blocks.h"

namespace coldpage {

inline constexpr uint64_t kCopyStripeBytes = kBlocksPerCopyStripe * kHydrationBlockBytes + kKiB;

struct CopyStripe {
  uint64_t objects_checksum = 0;  // Of the version that was copied.
  std::vector<ObjectExtent> extents;
};

std::string GetHydrationCopyKey(std::string_view database_name);
// Identifies the objects of `content`. Is zero if `content` gets no copy.
uint64_t ComputeCopiedObjectsChecksum(const Content& content);
// Returns whether a stored copy of `copy_bytes` is worth keeping for `content`, even if it is
// stale.
bool IsHydrationCopySizeUseful(const Content& content, uint64_t copy_bytes);

std::string EncodeHydrationCopy(uint64_t objects_checksum, std::vector<ObjectExtent> objects);
// Returns a default CopyStripe for damaged `bytes`. The extents refer to `bytes`.
// With `decryptor`, only the headers are read, since the blocks have their own authentication.
CopyStripe DecodeCopyStripe(std::string_view bytes, const BodyDecryptor* decryptor = nullptr);

// These replace the copy of `database_name`, or delete it if there is nothing to copy. They block.
Status StoreHydrationCopy(FetchScheduler& scheduler, const std::string& database_name,
                          const ContentView& view);
Status ForkHydrationCopy(FetchScheduler& scheduler, const std::string& source_name,
                         const std::string& database_name, const Content& content);
Status DeleteHydrationCopy(FetchScheduler& scheduler, const std::string& database_name);

}  // namespace coldpage
