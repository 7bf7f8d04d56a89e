#pragma once

// A Hrana pipeline or cursor request. The statements of all its requests form one array, so that
// they can be planned together.

#include <atomic>
#include <map>
#include <optional>

#include "prefetch/prefetcher.h"
#include "server/admission/memory_budget.h"
#include "server/api/api_error.h"
#include "server/api/client_profile.h"
#include "sql/analysis.h"

namespace coldpage {

struct BatchCondition {
  enum class Type { kOk, kError, kNot, kAnd, kOr, kIsAutocommit };

  Type type = Type::kAnd;  // With no operands it is true.
  uint32_t step = 0;
  std::vector<BatchCondition> operands;
};

// How many bytes of a statement or script SQLite has prepared on this node. See RedactLiterals.
// Other threads read it while the pipeline, which is otherwise constant, runs.
class PreparedSize {
 public:
  size_t GetBytes() const { return std::atomic_ref(bytes_).load(std::memory_order_relaxed); }
  void SetBytes(size_t bytes) const {
    std::atomic_ref(bytes_).store(bytes, std::memory_order_relaxed);
  }

 private:
  mutable size_t bytes_ = 0;
};

// What Hrana adds to a BoundStatement.
struct StatementSettings {
  std::optional<int32_t> sql_id;
  bool wants_rows = true;
  bool is_resolved = true;  // False while `sql_id` has no text.
  BatchCondition condition;
  SqlAnalysis analysis;  // Set by ResolveStoredSql.
  PreparedSize prepared_size;
};

enum class RequestType {
  kClose,
  kExecute,
  kBatch,
  kSequence,
  kDescribe,
  kStoreSql,
  kCloseSql,
  kGetAutocommit,
};

// Returns the value of Hrana's "type" field.
std::string_view GetRequestTypeName(RequestType type);

struct StreamRequest {
  RequestType type = RequestType::kClose;
  size_t first_statement_index = 0;
  size_t statement_count = 0;
  int32_t sql_id = 0;  // kStoreSql and kCloseSql.
  std::string sql;     // The text to store, and after ResolveStoredSql the one that was closed.
  bool has_closed_sql = false;
  std::optional<ApiError> error;
};

struct Pipeline {
  std::optional<std::string> baton;
  bool is_cursor = false;  // If so, the only request is a batch.
  ClientProfile client;
  std::vector<StreamRequest> requests;
  std::vector<StreamRequest> moved_sql;  // Stored before `requests` run. See moved_stream.h.
  std::vector<BoundStatement> statements;
  std::vector<StatementSettings> settings;  // Parallel to `statements`.
};

// The SQL texts that a stream has stored.
struct StoredSql {
  uint64_t GetMemoryBytes() const;

  std::map<int32_t, std::string> texts;  // A client's ids could all collide in a hash table.
  uint64_t byte_count = 0;
  std::unique_ptr<MemoryAccount> account;  // Counts the texts between requests. May be null.
};

Status CheckStoredSqlLimits(size_t text_count, uint64_t byte_count);
// Applies the store_sql and close_sql requests to `stored_sql` in order, and copies the stored
// texts into the statements that refer to them, which it then analyzes. The copies count against
// `account`. Call it once.
Status ResolveStoredSql(Pipeline& pipeline, StoredSql& stored_sql, MemoryAccount& account);
// Makes the texts of a stream that stays open count against `budget`.
Status ChargeStoredSql(StoredSql& stored_sql, MemoryBudget& budget,
                       const std::string& database_name);

enum class PipelineEffect {
  kReads,
  kLocks,  // It holds BEGIN IMMEDIATE or BEGIN EXCLUSIVE, and certainly changes no database.
  kCanCommit,
};

// Returns the strongest effect that the pipeline can have, resolved and on a new stream.
PipelineEffect ClassifyPipeline(const Pipeline& pipeline);
bool ClosesStream(const Pipeline& pipeline);
// Recognizes the batch in which @tursodatabase/sync pushes a replica's changes.
bool IsTursoPush(const Pipeline& pipeline);
// A lexical hint, which ignores the conditions of batch steps.
bool MayLeaveTransactionOpen(const Pipeline& pipeline, bool starts_in_transaction = false);

}  // namespace coldpage
