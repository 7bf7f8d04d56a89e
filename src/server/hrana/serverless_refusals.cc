#include "server/hrana/serverless_refusals.h"

#include "server/api/transaction_scope.h"
#include "server/hrana/pipeline_refusal.h"
#include "server/http/database_url.h"
#include "server/http/serverless_client.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// A parameter such as $1 does not count, since JavaScript sorts numeric keys.
bool HasSeveralParameterNames(std::string_view sql) {
  std::string_view first_name;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind != SqlTokenKind::kParameter ||
        token.text.find_first_not_of("0123456789", 1) == std::string_view::npos) {
      continue;
    }
    if (first_name.empty()) first_name = token.text;
    if (token.text != first_name) return true;
  }
  return false;
}

}  // namespace

std::optional<HttpResponse> RefusePositionalNamedArguments(const Pipeline& pipeline) {
  if (!pipeline.is_cursor || pipeline.statements.empty()) return std::nullopt;
  const BoundStatement& statement = pipeline.statements.front();
  if (statement.arguments.size() < 2 || !HasSeveralParameterNames(statement.sql)) {
    return std::nullopt;
  }
  return EncodePipelineRefusal(
      pipeline,
      {"ARGS_INVALID",
       "the statement did not run, because its named parameters have positional arguments, which "
       "@tursodatabase/serverless/compat sends in the order of an object's keys; use ? with an "
       "array, or pass the object to batch() or to a connection of connect()"},
      pipeline.baton.value_or(""));
}

std::optional<HttpResponse> RefuseTransactionWithoutUrl(const Pipeline& pipeline,
                                                        std::string_view database_name) {
  const std::string baton = pipeline.baton.value_or("");
  if (IsTransactionBaton(baton) || pipeline.requests.front().type == RequestType::kDescribe ||
      !LeavesTransactionOpen(pipeline, /*has_begun=*/false)) {
    return std::nullopt;
  }
  // The rest of the transaction can already be queued.
  return EncodePipelineRefusal(
      pipeline,
      {"UNSUPPORTED",
       fmt::format("the transaction did not begin, because @tursodatabase/serverless would save a "
                   "part of it after a lost request unless the node knows the database's URL; send "
                   "that URL in the header {}, or use batch(), and first send ROLLBACK",
                   kDatabaseUrlField)},
      MakeAbortedBaton(database_name, baton));
}

}  // namespace coldpage
