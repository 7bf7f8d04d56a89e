#pragma once

#include "fleet/fleet_state.h"
#include "prefetch/data_flow.h"
#include "prefetch/planner_connection.h"
#include "prefetch/tree_access.h"

namespace coldpage {

// Tells the fleet which sections one statement uses, and which of its values select their parts.
class SectionRecorder {
 public:
  // `programs`, `columns` and `sections` are those of `statement`, which outlives the recorder.
  SectionRecorder(const PlannerConnection& connection, JoinIndexReader& join_index,
                  const BoundStatement& statement, std::span<const Program> programs,
                  const std::map<TreeColumn, ColumnUse>& columns, std::vector<SectionUse> sections);

  void RecordSections(FleetState& fleet_state) const;
  // Records the sections of which the plan that ran on `view` needed more than one part.
  void RecordOverruns(PageView& view, FleetState& fleet_state) const;

 private:
  struct KeyedSection {
    size_t use_index = 0;
    PageNumber root_page = 0;
    TreeAccess access;
  };

  bool IsOverrun(const KeyedSection& section, PageView& view) const;

  std::string_view sql_text_;
  uint64_t database_bytes_;
  std::vector<SectionUse> uses_;
  std::vector<KeyedSection> keyed_sections_;
};

}  // namespace coldpage
