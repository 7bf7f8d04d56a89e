#include "prefetch/compile_statements.h"

#include <algorithm>

#include "prefetch/tree_path.h"
#include "prefetch/virtual_tables.h"

namespace coldpage {
namespace {

// A larger tree would take longer in round 2 than its section's parallel ranges take in round 1.
constexpr uint64_t kMaxWholeTreeBytes = 2 * kMiB;
constexpr double kAssumedCompressionRatio = 0.4;
constexpr uint64_t kMinSavingFactor = 2;  // Covers the error of that ratio.

using ColumnUses = std::map<TreeColumn, ColumnUse>;

uint64_t SumBytes(const std::map<PageNumber, uint64_t>& bytes_by_root) {
  uint64_t total_bytes = 0;
  for (const auto& [root_page, byte_count] : bytes_by_root) total_bytes += byte_count;
  return total_bytes;
}

// Does not depend on which pages are resident, so that every wake makes the same choice.
uint64_t EstimateTreeBytes(PageView& view, PageNumber root_page) {
  TreePath first(view, root_page);
  TreePath last(view, root_page);
  first.DescendToEnd(false);
  last.DescendToEnd(true);
  const double leaf_count = std::clamp(first.EstimateDistance(last), 0.0, 1e9) + 1;
  return static_cast<uint64_t>(leaf_count * view.GetHeader().page_size * kAssumedCompressionRatio);
}

// A foreign key of a large table can have a larger section than the whole table that it refers to.
// Returns the stored bytes of such tables and their indexes, by root page.
std::map<PageNumber, uint64_t> ChooseWholeTrees(const ColumnUses& uses, PageView& view) {
  std::map<PageNumber, uint64_t> whole_trees;
  for (const auto& [tree_column, use] : uses) {
    if (use.has_other_effects || tree_column.second < 0) continue;
    const auto section = view.GetJoinIndex().FindSectionInfo(tree_column.first, tree_column.second);
    if (!section) continue;
    std::map<PageNumber, uint64_t> trees = whole_trees;
    uint64_t added_bytes = 0;
    for (const PageNumber root_page : use.lookup_roots) {
      if (!trees.contains(root_page))
        added_bytes += trees[root_page] = EstimateTreeBytes(view, root_page);
    }
    if (added_bytes * kMinSavingFactor < section->size && SumBytes(trees) <= kMaxWholeTreeBytes)
      whole_trees = trees;
  }
  return whole_trees;
}

std::vector<SectionUse> FindSections(const ColumnUses& uses,
                                     const std::map<PageNumber, uint64_t>& whole_trees,
                                     PlannerConnection& connection, PageView& view,
                                     FleetState* fleet_state) {
  std::vector<SectionUse> sections;
  for (const auto& [tree_column, use] : uses) {
    const auto [root_page, column] = tree_column;
    std::optional<SectionInfo> section = view.GetJoinIndex().FindSectionInfo(root_page, column);
    if (section) {
      auto entry = std::ranges::find_if(
          sections, [&](const SectionUse& other) { return other.section.name == section->name; });
      if (entry == sections.end()) entry = sections.insert(entry, {*std::move(section), false});
      entry->is_needed = entry->is_needed || use.has_other_effects ||
                         std::ranges::any_of(use.lookup_roots, [&](PageNumber lookup_root) {
                           return !whole_trees.contains(lookup_root);
                         });
    } else if (use.role == ColumnRole::kSeekKey && column >= 0 && fleet_state != nullptr &&
               !view.IsTreeEmbedded(root_page)) {
      const SchemaEntry* tree = connection.FindSchemaEntry(root_page);
      if (tree != nullptr && tree->type == "table")
        fleet_state->RecordJoinColumn({tree->name, column});
    }
  }
  return sections;
}

}  // namespace

CompiledStatements CompileStatements(PlannerConnection& connection, PageView& view,
                                     std::span<const BoundStatement> statements,
                                     FleetState* fleet_state) {
  CompiledStatements compiled;
  std::vector<Program>& programs = compiled.programs;
  std::map<PageNumber, uint64_t> all_whole_trees;
  std::set<std::string> section_names;
  CompileBudget budget;
  for (const BoundStatement& statement :
       statements.first(std::min<size_t>(statements.size(), budget.statement_count))) {
    if (budget.IsExhausted()) break;  // Later statements are planned when one of them misses.
    ColumnUses uses;
    const size_t first_program_index = programs.size();
    for (Program& program : connection.ExplainStatement(statement, budget)) {
      AnalyzeDataFlow(program, view, uses);
      AddVirtualTableUses(program, connection, view, uses);
      programs.push_back(std::move(program));
    }
    const std::map<PageNumber, uint64_t> whole_trees = ChooseWholeTrees(uses, view);
    all_whole_trees.insert(whole_trees.begin(), whole_trees.end());
    const std::vector<SectionUse> section_uses =
        FindSections(uses, whole_trees, connection, view, fleet_state);
    if (fleet_state != nullptr) {
      compiled.recorders.emplace_back(connection, view.GetJoinIndex(), statement,
                                      std::span(programs).subspan(first_program_index), uses,
                                      section_uses);
      compiled.recorders.back().RecordSections(*fleet_state);
    }
    for (const SectionUse& use : section_uses) {
      if (use.is_needed && !use.section.is_embedded &&
          section_names.insert(use.section.name).second) {
        std::ranges::move(ListSectionObjects(use.section), std::back_inserter(compiled.sections));
      }
    }
  }
  compiled.whole_tree_bytes = SumBytes(all_whole_trees);
  return compiled;
}

}  // namespace coldpage
