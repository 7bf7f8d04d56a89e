#include "server/hrana/implicit_close.h"

#include <algorithm>

#include "server/query/pipeline_encoder.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Unlike MayLeaveTransactionOpen, this assumes that RELEASE ends a transaction that SAVEPOINT
// began.
bool LeavesTransactionOpen(const Pipeline& pipeline, bool has_begun) {
  std::vector<std::string> savepoint_names;
  for (const BoundStatement& source : pipeline.statements) {
    for (std::string_view sql = source.sql;;) {
      const auto [text, kind] = ConsumeStatement(sql);
      if (kind == StatementKind::kNone) break;
      has_begun |= kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock;
      if (kind == StatementKind::kEndTransaction) {
        has_begun = false;
        savepoint_names.clear();
      }
      SqlTokenizer tokenizer(text);
      const SqlToken keyword = tokenizer.ReadToken();
      if (!keyword.MatchesAny({"SAVEPOINT", "RELEASE"})) continue;
      if (keyword.Matches("RELEASE")) tokenizer.SkipToken("SAVEPOINT");
      const std::string name = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
      if (keyword.Matches("SAVEPOINT")) {
        savepoint_names.push_back(name);
        continue;
      }
      for (bool is_released = false; !is_released && !savepoint_names.empty();
           savepoint_names.pop_back()) {
        is_released = savepoint_names.back() == name;
      }
    }
  }
  return has_begun || !savepoint_names.empty();
}

// Other writes, such as REINDEX without an index, can be read-only for sqlite3_stmt_readonly.
bool HasDmlStatement(const Pipeline& pipeline) {
  return std::ranges::any_of(pipeline.statements, [](const BoundStatement& statement) {
    std::string_view sql = statement.sql;
    const SqlToken keyword = SqlTokenizer(sql).ReadToken();
    return keyword.MatchesAny({"DELETE", "INSERT", "REPLACE", "UPDATE", "WITH"}) &&
           ConsumeStatement(sql).kind == StatementKind::kWrite;
  });
}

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
  PipelineOutcome outcome{.statements = std::vector<StatementOutcome>(1)};
  outcome.statements.front().error = ToApiError(
      Status(StatusCode::kUnsupported,
             "the statement did not run, because the client would not detect its transaction; "
             "send BEGIN through exec(), run() or execute(), and before SAVEPOINT"));
  return EncodePipelineResponse(pipeline, outcome, baton);
}

}  // namespace

std::optional<HttpResponse> RefuseImplicitClose(const Pipeline& pipeline,
                                                std::string_view database_name,
                                                bool enforces_foreign_keys) {
  if (!pipeline.client.AppendsCloseRequests()) return std::nullopt;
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
  const StreamRequest refused{
      .error = ToApiError(MakeError(
          StatusCode::kUnsupported,
          "the statement did not run, because the client would close the stream and so {}",
          consequence))};
  return EncodePipelineResponse({.requests = std::vector(request_count, refused)},
                                {.autocommit_states = std::vector<bool>(request_count),
                                 .executed_request_count = request_count},
                                baton);
}

}  // namespace coldpage
