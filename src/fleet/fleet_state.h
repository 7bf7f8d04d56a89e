#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "join_index/builder.h"
#include "snapshot/snapshot_loader.h"

namespace coldpage {

// A join index section that the plan of a statement can use. Overflow sections are always embedded,
// so they are not recorded.
struct SectionUse {
  SectionInfo section;
  // False if this tenant did not need it, because the tree that it leads to was embedded.
  bool is_needed = true;
};

// The hints that round 1 needs before any byte of a tenant has arrived: the size class of each
// large tenant, and the sections that each statement uses. Shared through objects under fleet/.
// Losing them costs time only. Thread-safe.
class FleetState {
 public:
  static std::shared_ptr<FleetState> Create(FetchScheduler& scheduler);
  virtual ~FleetState() = default;

  // Loads the objects that changed since the last call. Blocks.
  virtual Status Refresh() = 0;
  // Stores what the Record functions changed, merged with the stored state. Blocks. Sends no
  // request if nothing changed.
  virtual Status StoreChanges() = 0;

  // Returns what round 1 should fetch for `sql_texts`, the statements of the first request.
  virtual ColdStartHint PredictColdStart(const std::string& database_name,
                                         std::span<const std::string_view> sql_texts) const = 0;
  virtual std::vector<JoinColumn> GetObservedJoinColumns() const = 0;

  // A default `size_class` removes the database.
  virtual void RecordSizeClass(const std::string& database_name, const SizeClass& size_class) = 0;
  virtual void RecordStatement(std::string_view sql_text, uint64_t database_bytes,
                               std::span<const SectionUse> sections) = 0;
  // Records a seek key column for which the join index had no section.
  virtual void RecordJoinColumn(const JoinColumn& column) = 0;
};

}  // namespace coldpage
