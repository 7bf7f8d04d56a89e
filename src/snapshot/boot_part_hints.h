#pragma once

// Each part of a boot segment has a copy under sections/. Its name follows from the name of a table
// and the number of parts, so round 1 can request it before it has any byte of the database.

#include "format/boot_parts.h"
#include "join_index/format/directory.h"

namespace coldpage {

// A boot segment has no parts, this many, or kTableBucketCount. Each is a PUT of every import and
// fork, so a boot segment of up to kMaxFewPartsBootBytes has the lower count.
inline constexpr size_t kFewBootPartCount = 64;
inline constexpr uint64_t kMaxFewPartsBootBytes = 768 * kKiB;

// The name of a join index section has no period.
std::string GetBootPartName(size_t part_count, size_t part_index);
bool IsBootPartName(std::string_view name);
SectionInfo DescribeBootPart(const SegmentRef& reference, size_t part_count, size_t part_index);
// Returns the parts that have pages, in order.
std::vector<SectionInfo> ListBootParts(const ContentView& view);

// Returns the join index directory of the head and of the installed parts.
std::vector<TreeEntry> DecodeInstalledDirectory(const ContentView& view);

}  // namespace coldpage
