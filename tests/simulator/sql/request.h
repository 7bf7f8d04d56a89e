#pragma once

// What the clients of a SQL schedule send and receive. The database has one table, to which rows
// are only appended. Each write has its own token, so a result names the writes that it saw.

#include <optional>
#include <string>
#include <vector>

namespace coldpage::simulator {

using Token = int64_t;

inline constexpr std::string_view kUnknownOutcomeCode = "COMMIT_OUTCOME_UNKNOWN";
inline constexpr std::string_view kPartiallySavedCode = "PARTIALLY_SAVED";
inline constexpr std::string_view kConstraintCode = "SQLITE_CONSTRAINT";
// After these, the documentation says to send the request again.
inline constexpr std::string_view kRetryableCodes[] = {
    "FENCED",      "OVERLOADED",       "UNAVAILABLE",   "STORE_THROTTLED",
    "SQLITE_BUSY", "SNAPSHOT_EXPIRED", "STREAM_EXPIRED"};

struct Row {
  Token token = 0;
  int64_t key = 0;  // Unique in the table. Zero stands for NULL.

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const Row&) const = default;
};

enum class StatementType {
  kRead,
  kInsert,  // Fails with SQLITE_CONSTRAINT if its key exists.
  kInsertOrIgnore,
  kBegin,
  kCommit,
  kRollback,
  kInvalid,  // Always fails.
};

struct Statement {
  StatementType type = StatementType::kRead;
  std::string sql;  // "{token}" stands for the token of `row`.
  Row row;          // Of a write.
  // Whether its result lists the tokens of the table, without its own.
  bool returns_tokens = false;
};

// Names a statement of a request, as the field "saved" of an error does.
struct StatementPosition {
  size_t entry_index = 0;
  size_t statement_number = 0;  // Counts from 1 within the entry.

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const StatementPosition&) const = default;
};

struct StepReply {
  bool is_skipped = false;
  std::string error_code;  // Empty after success.
  std::optional<std::vector<Token>> tokens;
  std::optional<int64_t> affected_row_count;
  std::optional<StatementPosition> last_saved_position;  // Of a sequence that failed by itself.
};

// The first two refer to the previous step of the batch.
enum class StepCondition { kPreviousOk, kPreviousNotOk, kInTransaction, kAlways };

// The statements that share one result. Only a sequence has several.
struct Step {
  std::vector<Statement> statements;
  StepCondition condition = StepCondition::kAlways;
  StepReply reply;
};

// One entry of a pipeline. Only a batch has several steps.
struct PipelineEntry {
  enum class Type { kExecute, kBatch, kSequence };

  Type type = Type::kExecute;
  std::vector<Step> steps;
};

// One HTTP request, and its reply.
struct ClientRequest {
  std::vector<PipelineEntry> entries;
  bool closes_stream = false;

  size_t number = 0;  // Names it in the trace.
  // Of the whole request, whose steps then have no replies. kUnknownOutcomeCode without a reply.
  std::string error_code;
  std::optional<StatementPosition> last_saved_position;  // If an error ended its writes.
  size_t min_row_count = 0;  // The rows that were acknowledged before it was sent.
  size_t max_row_count = 0;  // The rows that were saved when its reply arrived.
};

// The requests of one Hrana stream.
using StreamRecord = std::vector<ClientRequest>;

std::string FormatSql(const Step& step);
// These consider the error of the whole request, and those of its steps.
bool HasRetryableCode(const ClientRequest& request);
bool HasUnknownOutcome(const ClientRequest& request);

// Calls `visit` with each statement of `request` that can insert a row.
template <typename Request, typename Visitor>
void VisitWrites(Request& request, const Visitor& visit) {
  using enum StatementType;
  for (auto& entry : request.entries) {
    for (auto& step : entry.steps) {
      for (auto& statement : step.statements) {
        if (statement.type == kInsert || statement.type == kInsertOrIgnore) visit(statement);
      }
    }
  }
}

}  // namespace coldpage::simulator
