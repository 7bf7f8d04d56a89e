#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "join_index/builder/kept_trees.h"
#include "join_index/reader/join_index.h"
#include "util/runtime.h"

namespace coldpage {

// A table column that a query plan used as a seek key or as a filter.
struct JoinColumn {
  std::string table_name;
  int column = 0;  // The position in the stored record.
  bool is_filter = false;

  // clang-tidy 14 takes the zeros in a defaulted comparison for null pointers.
  auto operator<=>(const JoinColumn&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct TermBuildMemory {
  uint64_t byte_count = 0;  // Can be less than was requested.
  std::shared_ptr<void> reservation;
};
// Blocks until there is memory for the build of one term section.
using TermMemoryReserver = std::function<Result<TermBuildMemory>(uint64_t byte_count)>;

struct JoinIndexBuildOptions {
  // Optional reader of the same version, with the patches of every commit since its directory.
  // Leaves that no patch changed are not read, and a section whose checksum it already lists is not
  // passed to `store_section`. Its SectionSource may block, and is asked only for changed trees.
  JoinIndexReader* previous = nullptr;
  // Optional. Lets the build keep outdated sections, and receives the patch that they still need.
  std::string* kept_patch = nullptr;
  KeptTreeLimits kept_tree_limits;
  std::vector<JoinColumn> observed_columns;
  size_t concurrency = 1;
  // Stores a section that is not embedded. May block. Called from several tasks at once.
  std::function<Status(const SectionInfo&, Bytes)> store_section;
  // The root pages of the trees whose leaves are resident after round 1.
  std::set<PageNumber> resident_roots;
  // The limit on all embedded sections but the overflow sections.
  uint64_t max_embedded_bytes = kMaxEmbeddedJoinIndexBytes;
  uint64_t max_object_bytes = 64 * kKiB;  // A larger section is stored in parts.
  // The sections of one batch of trees are in memory together. A larger table exceeds this.
  uint64_t max_batch_bytes = 64 * kMiB;
  bool builds_term_sections = false;
  TermMemoryReserver reserve_term_memory;  // Optional.
};

// Builds the join index of `pages` in bounded memory, and returns its encoded directory. Trees that
// cannot be parsed are left out. Fails only if a read or a function of `options` fails.
Result<Bytes> BuildJoinIndex(Runtime& runtime, PageSource& pages,
                             const JoinIndexBuildOptions& options);

}  // namespace coldpage
