#include "join_index/section_catalog.h"

#include <algorithm>

namespace coldpage {

const std::vector<TreeEntry>& SectionCatalog::GetTrees() const {
  return trees_ ? *trees_ : trees_.emplace(DecodeDirectory(directory_));
}

const TreeEntry* SectionCatalog::FindTree(PageNumber root_page) const {
  const std::vector<TreeEntry>& trees = GetTrees();
  const auto tree = std::ranges::lower_bound(trees, root_page, {}, &TreeEntry::root_page);
  return tree != trees.end() && tree->root_page == root_page ? &*tree : nullptr;
}

const PatchSet& SectionCatalog::GetPatches() const {
  return patch_set_ ? *patch_set_ : patch_set_.emplace(patches_);
}

std::shared_ptr<const Section> SectionCatalog::LoadSection(const TreeEntry& tree,
                                                           const SectionEntry& section) {
  const Bytes bytes =
      section.bytes.empty() ? source_.FindSection(DescribeSection(tree, section)) : section.bytes;
  return bytes.empty() ? nullptr : Section::Parse(bytes, tree.is_table);
}

}  // namespace coldpage
