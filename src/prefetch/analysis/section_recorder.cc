#include "prefetch/analysis/section_recorder.h"

#include <algorithm>

#include "fleet/column_references.h"
#include "join_index/reader/section_catalog.h"
#include "prefetch/analysis/statement_keys.h"

namespace coldpage {
namespace {

// Several values can equal the key by chance. The fleet intersects the masks of all executions.
uint32_t FindValueMask(const TreeAccess& access, std::span<const std::string> statement_keys) {
  if (!access.key) return KeyAccess::kTreeEndBit;
  uint32_t mask = 0;
  for (size_t index = 0; index < statement_keys.size(); ++index) {
    if (statement_keys[index] == *access.key) mask |= 1U << index;
  }
  return mask;
}

}  // namespace

SectionRecorder::SectionRecorder(const PlannerConnection& connection, JoinIndexReader& join_index,
                                 const BoundStatement& statement, std::span<const Program> programs,
                                 const std::map<TreeColumn, ColumnRole>& columns,
                                 std::vector<SectionUse> sections)
    : sql_text_(statement.sql),
      database_bytes_(uint64_t{connection.GetSnapshot().GetPageSize()} *
                      connection.GetSnapshot().GetPageCount()),
      uses_(std::move(sections)) {
  if (columns.empty()) return;
  const std::map<PageNumber, TreeAccess> accesses = FindTreeAccesses(programs);
  const std::vector<std::string> keys = ListStatementKeys(statement);
  for (const auto& [tree_column, role] : columns) {
    const auto [root_page, column] = tree_column;
    const SchemaEntry* tree = connection.FindSchemaEntry(root_page);
    if (tree == nullptr) continue;
    // A larger database can have a section that this one lacks. That of an index has its rowids.
    const std::optional<SectionInfo> section = join_index.FindSectionInfo(root_page, column);
    const std::string name =
        section ? section->name
                : GetSectionName(tree->name, tree->type == "index" ? std::max(column, 0) : column);
    auto use = std::ranges::find(
        uses_, name, [](const auto& other) -> auto& { return other.section.name; });
    if (use == uses_.end())
      use = uses_.insert(use, {.section = {.name = name},
                               .is_needed = !section && role != ColumnRole::kEmbeddedSeek});
    if (const SchemaEntry* table =
            column == kTermsColumn ? connection.FindOwningVirtualTable(*tree) : nullptr) {
      use->access = {ComputeNameId(table->name), FindColumnReferences(sql_text_).search_mask};
      search_keys_ = use->access.SelectKeys(keys);
      continue;
    }
    const auto access = accesses.find(root_page);
    if (access == accesses.end()) continue;
    if (const SchemaEntry* key_tree = connection.FindSchemaEntry(access->second.key_root_page)) {
      use->access = {ComputeNameId(key_tree->name), FindValueMask(access->second, keys)};
      keyed_sections_.push_back(
          {static_cast<size_t>(use - uses_.begin()), root_page, access->second});
    }
  }
}

void SectionRecorder::RecordSections(FleetState& fleet_state, const TableBucketSet& buckets) const {
  fleet_state.RecordStatement(sql_text_, database_bytes_, uses_, buckets);
}

std::vector<SectionInfo> SectionRecorder::ListPredictedObjects(const SectionInfo& section) const {
  std::vector<SectionInfo> objects = ListSectionObjects(section);
  if (section.layout.HasTermKeys()) {
    std::vector<SectionInfo> parts;
    for (const std::string& key : search_keys_) {
      for (const size_t index : section.layout.ListPartIndexes(key))
        parts.push_back(objects[index]);
    }
    return parts;
  }
  for (const KeyedSection& keyed : keyed_sections_) {
    if (!section.parts.empty() && uses_[keyed.use_index].section.name == section.name &&
        uses_[keyed.use_index].access.key_tree_id == section.layout.key_tree_id) {
      return {objects[section.layout.GetPartIndex(keyed.access.key.value_or(""))]};
    }
  }
  return objects;
}

void SectionRecorder::RecordOverruns(PageReader& reader, FleetState& fleet_state) const {
  if (keyed_sections_.empty()) return;
  JoinIndexReader& join_index = reader.GetJoinIndex();
  std::set<PageNumber> key_root_pages;
  for (const KeyedSection& section : keyed_sections_) {
    if (IsOverrun(section, join_index)) key_root_pages.insert(section.access.key_root_page);
  }
  // A plan proves nothing if it lacked one of the parts that round 1 would request for its key, as
  // when the loaded parts are those of earlier statements, or hydration has delivered only some.
  for (const KeyedSection& section : keyed_sections_) {
    if (key_root_pages.contains(section.access.key_root_page) &&
        HasMissedPrediction(uses_[section.use_index], join_index.GetCatalog())) {
      key_root_pages.erase(section.access.key_root_page);
    }
  }
  // A plan that leaves the part of an index never reaches the rows that its table's part lacks.
  std::vector<SectionUse> overruns;
  for (const KeyedSection& section : keyed_sections_) {
    if (!key_root_pages.contains(section.access.key_root_page)) continue;
    overruns.emplace_back(uses_[section.use_index]).is_overrun = true;
  }
  if (!overruns.empty()) fleet_state.RecordStatement(sql_text_, database_bytes_, overruns);
}

bool SectionRecorder::IsOverrun(const KeyedSection& section,
                                const JoinIndexReader& join_index) const {
  // This shows on a database of any size, so the fleet usually learns it before a wake is slow.
  if (section.access.is_range &&
      join_index.GetTreeUsage(section.access.key_root_page).min_scanned_row_count >
          kPartMarginRowCount) {
    return true;
  }
  return !uses_[section.use_index].section.parts.empty() &&
         join_index.GetTreeUsage(section.root_page).has_absent_rows;
}

bool SectionRecorder::HasMissedPrediction(const SectionUse& use,
                                          const SectionCatalog& catalog) const {
  const auto is_missed = [&](const SectionInfo& object) { return catalog.HasMissedObject(object); };
  // Round 1 omits an unneeded section, and a section without any loaded part has no absent rows.
  return std::ranges::any_of(ListPredictedObjects(use.section), is_missed) &&
         (use.is_needed || !std::ranges::all_of(ListSectionObjects(use.section), is_missed));
}

}  // namespace coldpage
