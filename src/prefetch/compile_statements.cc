#include "prefetch/compile_statements.h"

#include <algorithm>

#include "prefetch/virtual_tables.h"

namespace coldpage {
namespace {

// Later statements are planned when one of them misses.
constexpr size_t kMaxProgramCount = 128;
constexpr size_t kMaxInstructionCount = 50'000;

std::vector<SectionUse> FindSections(const std::map<TreeColumn, ColumnUse>& uses,
                                     SideConnection& connection, PageView& view,
                                     FleetState* fleet_state) {
  std::vector<SectionUse> sections;
  for (const auto& [tree_column, use] : uses) {
    const auto [root_page, column] = tree_column;
    std::optional<SectionInfo> section = view.GetJoinIndex().FindSectionInfo(root_page, column);
    if (section) {
      auto entry = std::ranges::find_if(
          sections, [&](const SectionUse& other) { return other.section.name == section->name; });
      if (entry == sections.end()) entry = sections.insert(entry, {*std::move(section), false});
      entry->is_needed = entry->is_needed || use != ColumnUse::kEmbeddedSeek;
    } else if (use == ColumnUse::kSeekKey && column >= 0 && fleet_state != nullptr &&
               !view.IsTreeEmbedded(root_page)) {
      const SchemaEntry* tree = connection.FindSchemaEntry(root_page);
      if (tree != nullptr && tree->type == "table")
        fleet_state->RecordJoinColumn({tree->name, column});
    }
  }
  return sections;
}

}  // namespace

std::vector<Program> CompileStatements(SideConnection& connection, PageView& view,
                                       std::span<const BoundStatement> statements,
                                       FleetState* fleet_state,
                                       std::vector<SectionInfo>& sections) {
  const Snapshot& snapshot = view.GetSnapshot();
  std::vector<Program> programs;
  size_t instruction_count = 0;
  for (const BoundStatement& statement :
       statements.first(std::min(statements.size(), kMaxProgramCount))) {
    if (programs.size() >= kMaxProgramCount || instruction_count >= kMaxInstructionCount) break;
    std::map<TreeColumn, ColumnUse> uses;
    for (Program& program :
         connection.ExplainStatement(statement, kMaxProgramCount - programs.size())) {
      AnalyzeDataFlow(program, view, uses);
      AddVirtualTableUses(program, connection, uses);
      for (const Routine& routine : program.routines)
        instruction_count += routine.instructions.size();
      programs.push_back(std::move(program));
    }
    const std::vector<SectionUse> section_uses = FindSections(uses, connection, view, fleet_state);
    if (fleet_state != nullptr) {
      fleet_state->RecordStatement(
          statement.sql, uint64_t{snapshot.GetPageSize()} * snapshot.GetPageCount(), section_uses);
    }
    for (const auto& [section, is_needed] : section_uses) {
      if (is_needed && !section.is_embedded &&
          std::ranges::count(sections, section.name, &SectionInfo::name) == 0) {
        sections.push_back(section);
      }
    }
  }
  return programs;
}

}  // namespace coldpage
