#include "join_index/reader/section_catalog.h"

#include <algorithm>

namespace coldpage {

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
  std::shared_ptr<const Section> loaded = LoadAvailableParts(tree, section);
  return loaded && !loaded->is_partial ? loaded : nullptr;
}

std::shared_ptr<const Section> SectionCatalog::LoadAvailableParts(const TreeEntry& tree,
                                                                  const SectionEntry& section) {
  if (!section.bytes.empty()) return Section::Parse({&section.bytes, 1}, tree.is_table);
  std::vector<Bytes> objects;
  for (const SectionInfo& object : ListSectionObjects(DescribeSection(tree, section))) {
    if (Bytes bytes = source_.FindSection(object); !bytes.empty()) {
      objects.push_back(std::move(bytes));
    } else {
      missed_checksums_.insert(object.checksum);
    }
  }
  return Section::Parse(objects, tree.is_table, objects.size() < section.objects.size());
}

}  // namespace coldpage
