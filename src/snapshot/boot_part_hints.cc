#include "snapshot/boot_part_hints.h"

#include <algorithm>

namespace coldpage {

std::string GetBootPartName(size_t part_count, size_t part_index) {
  return fmt::format("boot.{}.{}", part_count, part_index);
}

bool IsBootPartName(std::string_view name) { return name.starts_with("boot."); }

SectionInfo DescribeBootPart(const SegmentRef& reference, size_t part_count, size_t part_index) {
  return {.name = GetBootPartName(part_count, part_index),
          .size = reference.length(),
          .checksum = reference.checksum()};
}

std::vector<SectionInfo> ListBootParts(const ContentView& view) {
  if (view.GetBootParts() == nullptr) return {};
  const std::vector<SegmentRef>& references = view.GetBootParts()->GetReferences();
  std::vector<SectionInfo> parts;
  for (size_t index = 0; index < references.size(); ++index) {
    if (references[index].length() == 0) continue;
    parts.push_back(DescribeBootPart(references[index], references.size(), index));
  }
  return parts;
}

std::vector<TreeEntry> DecodeInstalledDirectory(const ContentView& view) {
  std::vector<TreeEntry> trees = DecodeDirectory(view.GetJoinIndexDirectory());
  if (view.GetBootParts() == nullptr) return trees;
  for (const Bytes& directory : view.GetBootParts()->ListJoinIndexDirectories()) {
    std::ranges::move(DecodeDirectory(directory), std::back_inserter(trees));
  }
  std::ranges::stable_sort(trees, {}, &TreeEntry::root_page);
  return trees;
}

}  // namespace coldpage
