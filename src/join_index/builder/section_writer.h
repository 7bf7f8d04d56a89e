#pragma once

#include <span>

#include "join_index/builder/builder.h"
#include "join_index/builder/section_partitioner.h"
#include "join_index/builder/source_tree.h"

namespace coldpage {

// Decides where each encoded section of one build is stored: in the directory, in one object, or in
// parts. Not thread-safe.
class SectionWriter {
 public:
  SectionWriter(Runtime& runtime, const JoinIndexBuildOptions& options);

  // Stores the sections of `trees` that are not embedded, and releases their bytes. `sources`
  // corresponds to `trees`. Blocks.
  Status WriteSections(std::span<const SourceTree> sources, std::span<TreeEntry> trees);
  // Lists `bodies` as the objects of `section`, and stores those that have changed. Blocks.
  Status StoreObjects(const TreeEntry& tree, SectionEntry& section,
                      std::vector<Bytes> bodies) const;

 private:
  struct ExternalSection {
    size_t tree_index = 0;
    SectionEntry* entry = nullptr;
    std::optional<SectionPartition> partition;
  };

  std::vector<ExternalSection> SelectExternalSections(std::span<TreeEntry> trees);
  // Returns zero for a section that is not worth partitioning.
  size_t GetMaxPartCount(const SectionEntry& section) const;
  // Returns null if the section is unchanged and not available.
  std::shared_ptr<const Section> LoadSection(const TreeEntry& tree,
                                             const SectionEntry& section) const;
  // Returns the keys by which a tree that has `section` can be partitioned, in order of preference.
  std::vector<SectionPartitioner> ListPartitioners(
      std::span<const SourceTree> sources, std::span<const TreeEntry> trees, size_t tree_index,
      const std::shared_ptr<const Section>& section) const;
  Status StoreSection(const TreeEntry& tree, const ExternalSection& section) const;

  Runtime& runtime_;
  const JoinIndexBuildOptions& options_;
  uint64_t embedded_bytes_ = 0;
  std::map<std::string, uint64_t> stored_checksums_;  // Of the previous build, by object name.
};

}  // namespace coldpage
