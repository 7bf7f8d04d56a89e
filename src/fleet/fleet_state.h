#pragma once

#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "fleet/statement_fingerprint.h"
#include "join_index/builder/builder.h"
#include "snapshot/snapshot_loader.h"

namespace coldpage {

// Says that a statement reads only the rows of a section that are next to one key.
struct KeyAccess {
  static constexpr uint32_t kTreeEndBit = 1U << kMaxStatementValueCount;

  uint16_t key_tree_id = 0;  // See PartLayout.
  // One bit for each of the statement's values that can be that key, or kTreeEndBit if it starts at
  // an end of the tree. Zero if it can read any row.
  uint32_t value_mask = 0;

  KeyAccess Intersect(const KeyAccess& other) const {
    if (key_tree_id != other.key_tree_id) return {};
    return {key_tree_id, value_mask & other.value_mask};
  }
  // Returns those of a statement's `keys` that `value_mask` selects.
  std::vector<std::string> SelectKeys(std::span<const std::string> keys) const;
  bool operator==(const KeyAccess&) const = default;
};

// A join index section that the plan of a statement can use. Overflow sections are always embedded,
// so they are not recorded.
struct SectionUse {
  SectionInfo section;  // Only a name if this tenant has no such section.
  // False if this tenant did not need it, because the tree that it leads to was embedded.
  bool is_needed = true;
  KeyAccess access;
  bool is_overrun = false;  // The plan read rows beyond the part of `access`.
};

struct StatementKeys {
  std::string_view sql_text;
  // EncodePartKey of the values that ComputeStatementFingerprint lists. They are never stored.
  std::vector<std::string> keys;
};

// The hints that round 1 needs before any byte of a tenant has arrived: the size class of each
// large tenant, the sections that tenants of each size have, and the sections and tables that each
// statement uses. Shared through objects under fleet/. Losing them costs time only. Thread-safe.
class FleetState {
 public:
  static std::shared_ptr<FleetState> Create(FetchScheduler& scheduler);
  virtual ~FleetState() = default;

  // Loads the objects that changed since the last call. Blocks.
  virtual Status Refresh() = 0;
  // Loads only what GetObservedJoinColumns returns, with one request. Blocks.
  virtual Status LoadJoinColumns() = 0;
  // Stores what the Record functions changed, merged with the stored state. Blocks. Sends no
  // request if nothing changed.
  virtual Status StoreChanges() = 0;

  // Returns what round 1 should fetch for the statements of the first request.
  virtual ColdStartHint PredictColdStart(const std::string& database_name,
                                         std::span<const StatementKeys> statements) const = 0;
  // Returns the usual number of bytecode steps of the statement, if any node has recorded it.
  virtual std::optional<double> PredictStepCount(uint64_t fingerprint) const = 0;
  // Returns the names of the sections that any known statement can use.
  virtual std::set<std::string> ListUsedSections() const = 0;
  virtual std::vector<JoinColumn> GetObservedJoinColumns() const = 0;

  // A default `size_class` removes the database.
  virtual void RecordSizeClass(const std::string& database_name, const SizeClass& size_class) = 0;
  // `buckets` are those of the tables that the statement opens.
  virtual void RecordStatement(std::string_view sql_text, uint64_t database_bytes,
                               std::span<const SectionUse> sections,
                               const TableBucketSet& buckets = {}) = 0;
  // Records the tables that each view and full-text table of `schema` reads, which the text of a
  // statement on it does not name. Without `is_imported`, only a process that has loaded the state
  // stores them.
  virtual void RecordIndirectTables(std::span<const SchemaEntry> schema, bool is_imported) = 0;
  // Ignores a statement that RecordStatement has not added.
  virtual void RecordStepCount(uint64_t fingerprint, uint32_t step_count) = 0;
  // Records a seek key column for which the join index had no section.
  virtual void RecordJoinColumn(const JoinColumn& column) = 0;
};

}  // namespace coldpage
