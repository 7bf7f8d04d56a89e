#include "server/hrana/implicit_close.h"

#include "server/api/transaction_scope.h"
#include "server/hrana/pipeline_refusal.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Returns whether no write, BEGIN or ON follows a PRAGMA foreign_keys=OFF of `pipeline`.
bool HasUnusedForeignKeysOff(const Pipeline& pipeline) {
  bool is_unused = false;
  for (const BoundStatement& source : pipeline.statements) {
    for (std::string_view sql = source.sql;;) {
      const auto [text, kind] = ConsumeStatement(sql);
      if (kind == StatementKind::kNone) break;
      SqlTokenizer tokenizer(text);
      if (const auto value = ParseForeignKeysAssignment(tokenizer)) is_unused = !*value;
      // The dump of an empty database has only BEGIN and COMMIT after the pragma.
      is_unused &= kind != StatementKind::kWrite && kind != StatementKind::kBegin;
    }
  }
  return is_unused;
}

bool HasOpenTransaction(const Pipeline& pipeline, std::string_view database_name) {
  const std::string baton = pipeline.baton.value_or("");
  const std::optional<PortableStreamState> state = DecodeStatelessBaton(baton, database_name);
  return state ? state->has_empty_transaction : GetTransactionFingerprint(baton) != 0;
}

std::optional<HttpResponse> RefuseBeginInCursor(const Pipeline& pipeline,
                                                std::string_view database_name) {
  const std::string baton = pipeline.baton.value_or("");
  if (pipeline.statements.size() != 1 || IsTransactionBaton(baton) ||
      HasOpenTransaction(pipeline, database_name) ||
      !LeavesTransactionOpen(pipeline, /*has_begun=*/false)) {
    return std::nullopt;
  }
  return EncodePipelineRefusal(
      pipeline,
      ToApiError(
          Status(StatusCode::kUnsupported,
                 "the statement did not run, because the client would not detect its transaction; "
                 "send BEGIN through exec(), run() or execute(), and before SAVEPOINT")),
      baton);
}

// Returns whether a query or DML calls a function of the change counters before any write has run.
bool ReadsInitialCounters(const Pipeline& pipeline) {
  for (const BoundStatement& source : pipeline.statements) {
    std::string_view sql = source.sql;
    const auto [text, kind] = ConsumeStatement(sql);
    SqlTokenizer tokenizer(text);
    if (tokenizer.PeekToken().MatchesAny(
            {"SELECT", "VALUES", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"})) {
      for (SqlToken token; (token = tokenizer.ReadToken()) && !token.Matches("RETURNING");) {
        if (token.MatchesAny({"last_insert_rowid", "changes", "total_changes"}) &&
            tokenizer.SkipToken("(") && tokenizer.SkipToken(")")) {
          return true;
        }
      }
    }
    if (kind == StatementKind::kWrite) break;
  }
  return false;
}

// Go's database/sql promises no connection to two calls, so its programs cannot rely on the values.
std::optional<HttpResponse> RefuseLostCounters(const Pipeline& pipeline,
                                               std::string_view database_name) {
  const std::string baton = pipeline.baton.value_or("");
  const std::optional<PortableStreamState> state =
      pipeline.baton ? DecodeStatelessBaton(baton, database_name) : PortableStreamState();
  if (pipeline.client.is_go_driver || !state || state->counts.total_change_count != 0 ||
      pipeline.statements.empty() || pipeline.requests.front().type == RequestType::kDescribe ||
      !ReadsInitialCounters(pipeline)) {
    return std::nullopt;
  }
  return EncodePipelineRefusal(
      pipeline,
      {"UNSUPPORTED",
       "the statement did not run, because last_insert_rowid(), changes() and total_changes() are "
       "0 after the client has closed its stream; use the result of the write, or put both "
       "statements in one transaction"},
      baton);
}

// Returns whether `sql` has LIMIT a, b. In an INSERT, ON CONFLICT or RETURNING can follow it.
bool HasCommaInLimit(std::string_view sql) {
  std::vector<bool> is_in_limit{false};  // By depth of parentheses.
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches(",") && is_in_limit.back()) return true;
    if (token.Matches("LIMIT")) is_in_limit.back() = true;
    if (token.MatchesAny({";", "ON", "RETURNING"})) is_in_limit.back() = false;
    if (token.Matches("(")) is_in_limit.push_back(false);
    if (token.Matches(")") && is_in_limit.size() > 1) is_in_limit.pop_back();
  }
  return false;
}

// Only the describe request of prepare() has the application's own text.
std::optional<HttpResponse> RefuseSwappedLimit(const Pipeline& pipeline) {
  if (pipeline.client.is_go_driver || pipeline.statements.empty() ||
      pipeline.requests.front().type != RequestType::kDescribe ||
      !HasCommaInLimit(pipeline.statements.front().sql)) {
    return std::nullopt;
  }
  return EncodePipelineRefusal(pipeline,
                               {"UNSUPPORTED",
                                "the statement was not prepared, because the client would send "
                                "LIMIT a, b as LIMIT a OFFSET b; write LIMIT b OFFSET a"},
                               pipeline.baton.value_or(""));
}

}  // namespace

std::optional<HttpResponse> RefuseImplicitClose(const Pipeline& pipeline,
                                                std::string_view database_name,
                                                bool enforces_foreign_keys) {
  if (!pipeline.client.AppendsCloseRequests()) return std::nullopt;
  if (auto refusal = RefuseLostCounters(pipeline, database_name)) return refusal;
  if (auto refusal = RefuseSwappedLimit(pipeline)) return refusal;
  if (pipeline.is_cursor) return RefuseBeginInCursor(pipeline, database_name);
  const size_t request_count = pipeline.requests.size();
  if (request_count != 3 || pipeline.requests[1].type != RequestType::kGetAutocommit ||
      !ClosesStream(pipeline)) {
    return std::nullopt;
  }
  const std::string baton = pipeline.baton.value_or("");
  std::string_view consequence;
  if (LeavesTransactionOpen(pipeline, HasOpenTransaction(pipeline, database_name))) {
    consequence =
        "roll back its transaction; prepare each statement after BEGIN, and send BEGIN before "
        "SAVEPOINT";
  } else if (IsTransactionBaton(baton) && LeavesTransactionOpen(pipeline, /*has_begun=*/true) &&
             !HasDmlStatement(pipeline)) {
    // The baton is of an undetected rollback. DML would report that by TRANSACTION_CLOSED.
    consequence = "commit the rest of a transaction that was rolled back; send ROLLBACK";
  } else if (enforces_foreign_keys && HasUnusedForeignKeysOff(pipeline)) {
    consequence =
        "undo PRAGMA foreign_keys=OFF; send the pragma after BEGIN, or in one exec() with the "
        "statements that need it";
  } else {
    return std::nullopt;
  }
  return EncodePipelineRefusal(
      pipeline,
      ToApiError(MakeError(
          StatusCode::kUnsupported,
          "the statement did not run, because the client would close the stream and so {}",
          consequence)),
      baton);
}

}  // namespace coldpage
