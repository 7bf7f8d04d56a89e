#include "prefetch/compile_statements.h"

#include <algorithm>

#include "prefetch/pages/tree_statistics.h"
#include "prefetch/virtual_tables/virtual_tables.h"

namespace coldpage {
namespace {

// A section also makes the rest of a join exact, and a tree can be larger than its estimate.
constexpr double kMinSavingFactor = 1.25;

using ColumnUses = std::map<TreeColumn, ColumnUse>;

uint64_t SumBytes(const std::map<PageNumber, uint64_t>& bytes_by_root) {
  uint64_t total_bytes = 0;
  for (const auto& [root_page, byte_count] : bytes_by_root) total_bytes += byte_count;
  return total_bytes;
}

// The fleet repeats these choices in later wakes, so they use the priors of the cost model, and not
// the current load.
bool IsCheapToFetch(size_t request_count, uint64_t byte_count) {
  return FetchPolicy(CostModel())
      .IsWorthwhile({{{request_count, byte_count}}, {kUnlikelyProbability}});
}

bool IsSectionNeeded(const SectionInfo& section, const ColumnUse& use,
                     const std::map<PageNumber, uint64_t>& whole_trees) {
  if (use.role == ColumnRole::kFilter) return IsCheapToFetch(1, section.size);
  return use.has_other_effects || std::ranges::any_of(use.lookup_roots, [&](PageNumber root_page) {
           return !whole_trees.contains(root_page);
         });
}

// A foreign key of a large table can have a larger section than the whole table that it refers to.
// Returns the stored bytes of such tables and their indexes, by root page.
std::map<PageNumber, uint64_t> ChooseWholeTrees(const ColumnUses& uses, PageReader& reader) {
  std::map<PageNumber, uint64_t> whole_trees;
  for (const auto& [tree_column, use] : uses) {
    if (use.has_other_effects || tree_column.second < 0) continue;
    const auto section =
        reader.GetJoinIndex().FindSectionInfo(tree_column.first, tree_column.second);
    if (!section) continue;
    std::map<PageNumber, uint64_t> trees = whole_trees;
    uint64_t added_bytes = 0;
    for (const PageNumber root_page : use.lookup_roots) {
      if (!trees.contains(root_page))
        added_bytes += trees[root_page] = EstimateTreeBytes(reader, root_page);
    }
    // A statement often needs only one part of a section.
    const uint64_t part_bytes = section->size / std::max<size_t>(section->parts.size(), 1);
    if (static_cast<double>(added_bytes) * kMinSavingFactor < static_cast<double>(part_bytes) &&
        IsCheapToFetch(trees.size(), SumBytes(trees)))
      whole_trees = trees;
  }
  return whole_trees;
}

std::vector<SectionUse> FindSections(const ColumnUses& uses,
                                     const std::map<PageNumber, uint64_t>& whole_trees,
                                     PlannerConnection& connection, PageReader& reader,
                                     FleetState* fleet_state) {
  std::vector<SectionUse> sections;
  for (const auto& [tree_column, use] : uses) {
    const auto [root_page, column] = tree_column;
    std::optional<SectionInfo> section = reader.GetJoinIndex().FindSectionInfo(root_page, column);
    if (section) {
      auto entry = std::ranges::find_if(
          sections, [&](const SectionUse& other) { return other.section.name == section->name; });
      if (entry == sections.end()) entry = sections.insert(entry, {*std::move(section), false});
      entry->is_needed = entry->is_needed || IsSectionNeeded(entry->section, use, whole_trees);
    } else if (use.role >= ColumnRole::kFilter && column >= 0 && fleet_state != nullptr &&
               !reader.IsTreeEmbedded(root_page)) {
      const SchemaEntry* tree = connection.FindSchemaEntry(root_page);
      if (tree != nullptr && tree->type == "table")
        fleet_state->RecordJoinColumn({tree->name, column, use.role != ColumnRole::kSeekKey});
    }
  }
  return sections;
}

}  // namespace

CompiledStatements CompileStatements(PlannerConnection& connection, PageReader& reader,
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
      AnalyzeDataFlow(program, reader, uses);
      AddVirtualTableUses(program, connection, reader, uses);
      programs.push_back(std::move(program));
    }
    const std::map<PageNumber, uint64_t> whole_trees = ChooseWholeTrees(uses, reader);
    all_whole_trees.insert(whole_trees.begin(), whole_trees.end());
    const std::vector<SectionUse> section_uses =
        FindSections(uses, whole_trees, connection, reader, fleet_state);
    if (fleet_state != nullptr) {
      compiled.recorders.emplace_back(connection, reader.GetJoinIndex(), statement,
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
