#include "join_index/builder/section_budget.h"

#include <algorithm>

namespace coldpage {
namespace {

// Shares of the file size, in thousandths.
constexpr uint64_t kTotalPermille = 25;
constexpr uint64_t kEssentialPermille = 200;  // Reached by narrow tables with random keys.
constexpr uint64_t kMinOptionalPermille = 8;
// Every wake downloads an embedded index, and the boot hint stores it a second time.
constexpr uint64_t kEmbeddedPermille = 13;
constexpr uint64_t kMinEmbeddedOptionalPermille = 2;

constexpr uint64_t kMinBudgetBytes = 32 * kKiB;
constexpr uint64_t kMaxResidentTreeBytes = 24 * kKiB;
constexpr uint64_t kMaxSectionBytes = 96 * kMiB;

// Orders by priority, then by size.
std::vector<SectionEntry*> RankSections(std::vector<SectionEntry*> sections) {
  std::ranges::stable_sort(sections, {}, [](const SectionEntry* section) {
    return std::pair(section->priority, section->size);
  });
  return sections;
}

// Keeps the best of `sections` that fit, marks the others with a size of zero, and returns the
// size of those that it kept.
uint64_t SelectSections(const std::vector<SectionEntry*>& sections, uint64_t budget_bytes) {
  uint64_t total_bytes = 0;
  for (SectionEntry* section : RankSections(sections)) {
    if (section->size > kMaxSectionBytes || total_bytes + section->size > budget_bytes)
      section->size = 0;
    total_bytes += section->size;
  }
  return total_bytes;
}

void RemoveMarkedSections(std::span<TreeEntry> trees) {
  for (TreeEntry& tree : trees)
    std::erase_if(tree.sections, [](const SectionEntry& section) { return section.size == 0; });
}

}  // namespace

void ApplySizeBudget(std::span<const SourceTree> sources, std::span<TreeEntry> trees,
                     uint64_t file_bytes) {
  std::vector<SectionEntry*> essential;
  std::vector<SectionEntry*> optional;
  uint64_t resident_bytes = 0;
  for (size_t index = 0; index < trees.size(); ++index) {
    for (SectionEntry& section : trees[index].sections) {
      if (section.IsOverflow()) continue;
      if (sources[index].schema.is_resident) {
        resident_bytes += section.size + trees[index].name.size();
        if (resident_bytes > kMaxResidentTreeBytes) section.size = 0;
      } else {
        (IsEssential(section.priority) ? essential : optional).push_back(&section);
      }
    }
  }
  const auto compute_budget = [&](uint64_t permille) {
    return std::max(file_bytes * permille / 1000, kMinBudgetBytes);
  };
  const uint64_t essential_bytes = SelectSections(
      essential, std::max(compute_budget(kEssentialPermille), kMaxEmbeddedJoinIndexBytes));
  const bool is_embedded = essential_bytes <= kMaxEmbeddedJoinIndexBytes;
  const uint64_t total_budget = compute_budget(is_embedded ? kEmbeddedPermille : kTotalPermille);
  const uint64_t min_permille = is_embedded ? kMinEmbeddedOptionalPermille : kMinOptionalPermille;
  SelectSections(optional, std::max(total_budget - std::min(total_budget, essential_bytes),
                                    file_bytes * min_permille / 1000));
  RemoveMarkedSections(trees);
}

}  // namespace coldpage
