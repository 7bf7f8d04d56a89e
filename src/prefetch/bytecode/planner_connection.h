#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "btree/virtual_table_definition.h"
#include "prefetch/bytecode/placeholder_columns.h"
#include "prefetch/bytecode/placeholder_tables.h"
#include "prefetch/bytecode/program.h"
#include "prefetch/bytecode/schema_subset.h"
#include "snapshot/snapshot.h"
#include "util/sqlite_api.h"

namespace coldpage {

using Row = std::vector<Register>;

// What remains of the work that one planning pass may spend on compiling statements.
struct CompileBudget {
  int64_t statement_count = 128;
  int64_t byte_count = 16 * kMiB;  // Of instructions and arguments.

  bool IsExhausted() const { return statement_count <= 0 || byte_count <= 0; }
};

// A read-only SQLite connection over a snapshot, for the planner's own use. It compiles a tenant's
// SQL and never runs it. SQLite parses only the part of the schema that those statements can reach,
// because the whole schema would delay round 2 by about 50 us for each table. Not thread-safe.
class PlannerConnection : private PageSource {
 public:
  PlannerConnection() = default;
  PlannerConnection(const PlannerConnection&) = delete;
  PlannerConnection& operator=(const PlannerConnection&) = delete;

  // Points the connection at `snapshot`, and keeps the parsed schema while it and the statistics
  // are unchanged. Returns false if the database is empty or its schema cannot be read.
  bool Attach(std::shared_ptr<Snapshot> snapshot, const FetchContext& context);
  void Detach();

  // The functions below require a successful Attach.
  Snapshot& GetSnapshot() const { return *snapshot_; }
  const DatabaseHeader& GetHeader() const { return header_; }
  const std::vector<SchemaEntry>& GetSchema() const { return *schema_; }
  const SchemaEntry* FindSchemaEntry(PageNumber root_page) const;
  const SchemaEntry* FindSchemaEntry(const std::string& name) const;
  // Returns null unless `tree` is a shadow table, or an index of one.
  const SchemaEntry* FindOwningVirtualTable(const SchemaEntry& tree) const;
  // ExplainStatement replaces the handle if its statement reaches a further table.
  sqlite3* GetHandle() const { return connection_.get(); }

  // Returns the programs of the statements in `statement` that compile within `budget`.
  std::vector<Program> ExplainStatement(const BoundStatement& statement, CompileBudget& budget);
  // Returns an unknown value unless `name` is a built-in function without effects.
  Register EvaluateFunction(const std::string& name, Key arguments, ValueContext& values);
  // Runs the planner's own `sql` with exact `arguments`, over resident pages only and for a bounded
  // number of steps. Returns nullopt if that is not enough.
  std::optional<std::vector<Row>> RunQuery(const std::string& sql, Key arguments,
                                           ValueContext& values);
  // As RunQuery, for at most `max_step_count` steps. Calls `visit` with each row until that returns
  // false. Returns false if the query fails.
  bool VisitRows(const std::string& sql, Key arguments, ValueContext& values, int max_step_count,
                 const std::function<bool(Key)>& visit);

 private:
  uint32_t GetPageSize() const override { return snapshot_->GetPageSize(); }
  uint32_t GetPageCount() const override {
    return std::max(snapshot_->GetPageCount(), overlay_.empty() ? 0 : overlay_.rbegin()->first);
  }
  Result<Bytes> ReadPage(PageNumber page_number) override;

  bool IsConnectionUsable() const;
  bool LoadSchema();
  bool OpenConnection();
  // Makes `subset_` the schema that SQLite parses next. Returns false after an error.
  bool ApplySubset();
  void CloseConnection();
  uint64_t ComputeStatisticsChecksum();
  StatementHandle Prepare(const std::string& sql);
  // As Prepare, with placeholders for the tables and columns that the snapshot lacks.
  StatementHandle PrepareTenantStatement(const std::string& sql);
  void ResolveVirtualTables(Program& program, CompileBudget& budget);
  int AuthorizeAction(int action, const char* name);

  std::shared_ptr<Snapshot> snapshot_;
  FetchContext context_;
  DatabaseHeader header_;
  SharedSchema schema_;  // Null unless LoadSchema has succeeded.
  std::map<std::string_view, ShadowTableOwner> shadow_tables_;
  MemoryCharge schema_charge_;
  SchemaSubset subset_;
  PageOverlay overlay_;  // Hides what is outside `subset_`, and adds `placeholder_columns_`.
  MemoryCharge overlay_charge_;
  bool has_cached_pages_ = false;  // Whether a page has been read since `connection_` was opened.
  PlaceholderTables placeholder_tables_;
  PlaceholderColumns placeholder_columns_;  // Until Detach.
  uint64_t statistics_checksum_ = 0;
  bool can_block_ = true;

  int remaining_progress_count_ = 0;
  std::set<std::string> referenced_tables_;  // By the statement that was prepared last.
  SqliteHandle connection_;
  std::map<std::string, StatementHandle> queries_;
};

// Binds the arguments of `statement` to `handle`, and returns them by parameter index.
std::vector<SqlValue> BindArguments(sqlite3_stmt* handle, const BoundStatement& statement);

}  // namespace coldpage
