#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "join_index/directory.h"
#include "join_index/patch_set.h"
#include "join_index/section.h"

namespace coldpage {

// The stored parts of one join index, each parsed on first use. Not thread-safe.
class SectionCatalog {
 public:
  SectionCatalog(Bytes directory, std::vector<Bytes> patches, SectionSource& source)
      : directory_(std::move(directory)), patches_(std::move(patches)), source_(source) {}

  const std::vector<TreeEntry>& GetTrees() const;
  // Returns null if the directory has no such tree.
  const TreeEntry* FindTree(PageNumber root_page) const;
  const PatchSet& GetPatches() const;
  // Returns null if the section is not available or is malformed.
  std::shared_ptr<const Section> LoadSection(const TreeEntry& tree, const SectionEntry& section);

 private:
  Bytes directory_;
  std::vector<Bytes> patches_;
  SectionSource& source_;
  mutable std::optional<std::vector<TreeEntry>> trees_;
  mutable std::optional<PatchSet> patch_set_;
};

}  // namespace coldpage
