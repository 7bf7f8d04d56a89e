#include "prefetch/compile_statements.h"

#include <algorithm>

#include "prefetch/policy/fetch_policy.h"
#include "prefetch/virtual_tables/virtual_tables.h"

namespace coldpage {
namespace {

using ColumnUses = std::map<TreeColumn, ColumnRole>;

// The fleet repeats this choice in later wakes, so it uses the priors of the cost model, and not
// the current load.
bool IsSectionNeeded(const SectionInfo& section, ColumnRole role) {
  if (role == ColumnRole::kEmbeddedSeek) return false;
  if (role >= ColumnRole::kCondition) return true;
  return FetchPolicy(CostModel())
      .HasNetBenefit({{.fetch = {1, section.size}}, {kUnlikelyProbability}});
}

std::vector<SectionUse> FindSections(const ColumnUses& uses, PlannerConnection& connection,
                                     PageReader& reader, FleetState* fleet_state) {
  std::vector<SectionUse> sections;
  for (const auto& [tree_column, role] : uses) {
    const auto [root_page, column] = tree_column;
    std::optional<SectionInfo> section = reader.GetJoinIndex().FindSectionInfo(root_page, column);
    if (section) {
      auto entry = std::ranges::find_if(
          sections, [&](const SectionUse& other) { return other.section.name == section->name; });
      if (entry == sections.end()) entry = sections.insert(entry, {*std::move(section), false});
      entry->is_needed = entry->is_needed || IsSectionNeeded(entry->section, role);
    } else if (role >= ColumnRole::kFilter && column >= 0 && fleet_state != nullptr &&
               !reader.IsTreeEmbedded(root_page)) {
      const SchemaEntry* tree = connection.FindSchemaEntry(root_page);
      const bool is_filter = role == ColumnRole::kFilter || role == ColumnRole::kCondition;
      if (tree != nullptr && tree->type == "table")
        fleet_state->RecordJoinColumn({tree->name, column, is_filter});
    }
  }
  return sections;
}

// Returns the buckets of the tables that `programs` open.
TableBucketSet ListTableBuckets(std::span<const Program> programs,
                                const PlannerConnection& connection) {
  TableBucketSet buckets;
  const auto add_table = [&](std::string_view name) {
    if (!name.starts_with("sqlite_")) buckets.set(GetTableBucket(ComputeNameId(name)));
  };
  std::set<PageNumber> root_pages;
  for (const Program& program : programs) {
    for (const Routine& routine : program.routines) {
      for (const Instruction& instruction : routine.instructions) {
        if (instruction.opcode == Opcode::kOpenTree) root_pages.insert(instruction.p2);
      }
    }
    for (const auto& [address, name] : program.virtual_table_names) {
      const SchemaEntry* table = connection.FindSchemaEntry(name);
      if (table == nullptr) continue;
      add_table(table->name);
      const std::string content = VirtualTableDefinition(*table).FindOption("content").value_or("");
      if (!content.empty()) add_table(content);
    }
  }
  for (const PageNumber root_page : root_pages) {
    const SchemaEntry* tree = root_page != 0 ? connection.FindSchemaEntry(root_page) : nullptr;
    if (tree == nullptr) continue;
    const SchemaEntry* virtual_table = connection.FindOwningVirtualTable(*tree);
    add_table(virtual_table != nullptr ? virtual_table->name : tree->table_name);
  }
  return buckets;
}

struct ExplainedStatement {
  const BoundStatement* statement = nullptr;
  std::vector<Program> programs;
  TableBucketSet buckets;
};

}  // namespace

CompiledStatements CompileStatements(PlannerConnection& connection, PageReader& reader,
                                     std::span<const BoundStatement> statements,
                                     FleetState* fleet_state, const FetchContext& context) {
  std::vector<ExplainedStatement> explained_statements;
  TableBucketSet all_buckets;
  CompileBudget budget;
  for (const BoundStatement& statement :
       statements.first(std::min<size_t>(statements.size(), budget.statement_count))) {
    if (budget.IsExhausted()) break;  // Later statements are planned when one of them misses.
    ExplainedStatement& explained = explained_statements.emplace_back(
        ExplainedStatement{&statement, connection.ExplainStatement(statement, budget)});
    explained.buckets = ListTableBuckets(explained.programs, connection);
    all_buckets |= explained.buckets;
  }
  if (fleet_state != nullptr && connection.GetSnapshot().GetView().GetBootParts() != nullptr) {
    fleet_state->RecordIndirectTables(connection.GetSchema(), /*is_imported=*/false);
  }
  // SQLite's own read reports an error.
  if (!connection.GetSnapshot().LoadTableParts(all_buckets, context).ok()) return {};

  CompiledStatements compiled;
  std::vector<Program>& programs = compiled.programs;
  std::set<std::string> section_names;
  std::set<std::string> predicted_names;
  for (auto& [statement, statement_programs, buckets] : explained_statements) {
    ColumnUses uses;
    const size_t first_program_index = programs.size();
    for (Program& program : statement_programs) {
      AnalyzeDataFlow(program, reader, uses);
      AddVirtualTableUses(program, connection, reader, uses);
      programs.push_back(std::move(program));
    }
    const std::vector<SectionUse> section_uses =
        FindSections(uses, connection, reader, fleet_state);
    if (fleet_state != nullptr) {
      compiled.recorders.emplace_back(connection, reader.GetJoinIndex(), *statement,
                                      std::span(programs).subspan(first_program_index), uses,
                                      section_uses);
      compiled.recorders.back().RecordSections(*fleet_state, buckets);
    }
    for (const SectionUse& use : section_uses) {
      if (!use.is_needed || use.section.is_embedded) continue;
      // A search never needs all parts of a term section.
      const bool is_term_section = use.section.layout.HasTermKeys();
      if (!is_term_section && section_names.insert(use.section.name).second) {
        std::ranges::move(ListSectionObjects(use.section), std::back_inserter(compiled.sections));
      }
      if (fleet_state == nullptr) continue;
      for (SectionInfo& object : compiled.recorders.back().ListPredictedObjects(use.section)) {
        if (!predicted_names.insert(object.name).second) continue;
        if (is_term_section) compiled.sections.push_back(object);
        compiled.predicted_sections.push_back(std::move(object));
      }
    }
  }
  return compiled;
}

}  // namespace coldpage
