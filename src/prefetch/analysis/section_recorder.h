#pragma once

#include "fleet/fleet_state.h"
#include "prefetch/analysis/data_flow.h"
#include "prefetch/analysis/tree_access.h"
#include "prefetch/bytecode/planner_connection.h"

namespace coldpage {

// Tells the fleet which sections one statement uses, and which of its values select their parts.
class SectionRecorder {
 public:
  // `programs`, `columns` and `sections` are those of `statement`, which outlives the recorder.
  SectionRecorder(const PlannerConnection& connection, JoinIndexReader& join_index,
                  const BoundStatement& statement, std::span<const Program> programs,
                  const std::map<TreeColumn, ColumnRole>& columns,
                  std::vector<SectionUse> sections);

  // Returns the part of `section` that the statement's key selects, or else all its objects.
  // Of a term section, it returns the parts for the words of the statement's search.
  std::vector<SectionInfo> ListPredictedObjects(const SectionInfo& section) const;

  void RecordSections(FleetState& fleet_state, const TableBucketSet& buckets) const;
  // Records the sections of which the plan that ran on `reader` needed more than one part.
  void RecordOverruns(PageReader& reader, FleetState& fleet_state) const;

 private:
  struct KeyedSection {
    size_t use_index = 0;
    PageNumber root_page = 0;
    TreeAccess access;
  };

  bool IsOverrun(const KeyedSection& section, const JoinIndexReader& join_index) const;
  // Returns whether the plan on `catalog` lacked an object that round 1 requests for `use`.
  bool HasMissedPrediction(const SectionUse& use, const SectionCatalog& catalog) const;

  std::string_view sql_text_;
  uint64_t database_bytes_;
  std::vector<SectionUse> uses_;
  std::vector<std::string> search_keys_;
  std::vector<KeyedSection> keyed_sections_;
};

}  // namespace coldpage
