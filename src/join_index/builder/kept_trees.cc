#include "join_index/builder/kept_trees.h"

#include <algorithm>
#include <map>

namespace coldpage {
namespace {

// Every cold query reads the patch, and a rebuild moves each section twice.
constexpr uint64_t kPatchBytesPerUnit = 4 * kKiB;

using ChangedLeaves = std::map<PageNumber, ResolvedLeaf>;

struct PatchedTree {
  const KeptTreeCandidate* candidate = nullptr;
  ChangedLeaves leaves;
  uint64_t patch_bytes = 0;
};

std::string EncodePatch(const ChangedLeaves& leaves) {
  PatchWriter writer;
  for (const auto& [page_number, leaf] : leaves) {
    writer.AddLeaf(page_number, leaf.is_table, leaf.pieces);
  }
  return writer.EncodePatch({});
}

// Returns nullopt if a leaf is unknown, or if more than `max_count` have changed.
std::optional<ChangedLeaves> ResolveChangedLeaves(const PatchSet& patches,
                                                  std::span<const TreeLeaf> leaves,
                                                  uint64_t max_count) {
  ChangedLeaves changed_leaves;
  for (const TreeLeaf& leaf : leaves) {
    if (!patches.IsChanged(leaf.page_number)) continue;
    std::optional<ResolvedLeaf> resolved = patches.ResolveLeaf(leaf.page_number);
    if (!resolved || changed_leaves.size() == max_count) return std::nullopt;
    changed_leaves.emplace(leaf.page_number, *std::move(resolved));
  }
  return changed_leaves;
}

}  // namespace

KeptTrees ChooseTreesToKeep(const PatchSet& patches, std::span<const KeptTreeCandidate> candidates,
                            const KeptTreeLimits& limits) {
  std::vector<PatchedTree> trees;
  for (const KeptTreeCandidate& candidate : candidates) {
    if (candidate.section_bytes < limits.min_section_bytes) continue;
    const uint64_t max_bytes =
        std::min(limits.max_patch_bytes,
                 candidate.section_bytes * kPatchBytesPerUnit / limits.min_section_bytes);
    // A leaf takes more than a byte.
    std::optional<ChangedLeaves> leaves =
        ResolveChangedLeaves(patches, candidate.leaves, max_bytes);
    if (!leaves || leaves->empty()) continue;
    const uint64_t patch_bytes = EncodePatch(*leaves).size();
    if (patch_bytes <= max_bytes) trees.push_back({&candidate, *std::move(leaves), patch_bytes});
  }
  std::ranges::stable_sort(trees, {}, [](const PatchedTree& tree) {
    return static_cast<double>(tree.patch_bytes) / tree.candidate->section_bytes;
  });
  KeptTrees kept;
  ChangedLeaves kept_leaves;
  // One patch is no larger than those of its trees together.
  uint64_t remaining_bytes = limits.max_patch_bytes;
  for (PatchedTree& tree : trees) {
    if (tree.patch_bytes > remaining_bytes) continue;
    remaining_bytes -= tree.patch_bytes;
    kept.tree_indexes.insert(tree.candidate->tree_index);
    kept_leaves.merge(tree.leaves);
  }
  kept.patch = EncodePatch(kept_leaves);
  return kept;
}

}  // namespace coldpage
