#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "join_index/format/directory.h"
#include "join_index/format/section.h"
#include "join_index/reader/join_index.h"
#include "join_index/reader/patch_set.h"

namespace coldpage {

// The directory of one join index, and its sections and patches, which are parsed on first use. Not
// thread-safe.
class SectionCatalog {
 public:
  SectionCatalog(DecodedDirectory directory, std::vector<Bytes> patches, SectionSource& source)
      : directory_(std::move(directory)), patches_(std::move(patches)), source_(source) {}

  const std::vector<TreeEntry>& GetTrees() const { return *directory_; }
  // Returns null if the directory has no such tree.
  const TreeEntry* FindTree(PageNumber root_page) const;
  const PatchSet& GetPatches() const;
  // Returns null if the section is not available or is malformed.
  std::shared_ptr<const Section> LoadSection(const TreeEntry& tree, const SectionEntry& section);
  // As LoadSection, but one part suffices.
  std::shared_ptr<const Section> LoadAvailableParts(const TreeEntry& tree,
                                                    const SectionEntry& section);
  // Returns whether a call of those two functions has found `object` unavailable.
  bool HasMissedObject(const SectionInfo& object) const {
    return missed_checksums_.contains(object.checksum);
  }

 private:
  DecodedDirectory directory_;
  std::vector<Bytes> patches_;
  SectionSource& source_;
  mutable std::optional<PatchSet> patch_set_;
  std::set<uint64_t> missed_checksums_;
};

}  // namespace coldpage
