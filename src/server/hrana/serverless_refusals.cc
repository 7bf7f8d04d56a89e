#include "server/hrana/serverless_refusals.h"

#include <algorithm>
#include <set>

#include "server/api/transaction_scope.h"
#include "server/hrana/pipeline_refusal.h"
#include "server/http/database_url.h"
#include "server/http/serverless_client.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// The driver sends the values of numeric keys in ascending order, but SQLite numbers $1, :1 and @1
// by their first occurrence. With `includes_other_keys`, other keys' values follow in any order.
bool CanMisorderArguments(const BoundStatement& statement, bool includes_other_keys) {
  if (statement.arguments.size() < 2 || statement.sql.find_first_of("$:@") == std::string::npos) {
    return false;
  }
  std::set<std::string_view> names;
  std::pair<size_t, std::string_view> last_number;  // The length precedes the digits.
  bool has_other_key = false;
  SqlTokenizer tokenizer(statement.sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.kind != SqlTokenKind::kParameter || token.text.size() < 2 ||
        !names.insert(token.text).second) {
      continue;
    }
    const std::string_view key = token.text.substr(1);
    if (key.find_first_not_of("0123456789") != std::string_view::npos) {
      has_other_key = true;
    } else if (token.text.front() != '?') {
      const std::pair number(key.size(), key);
      if (number < last_number) return true;
      last_number = number;
    }
  }
  return includes_other_keys && has_other_key && names.size() > 1;
}

}  // namespace

std::optional<HttpResponse> RefusePositionalNamedArguments(const Pipeline& pipeline) {
  if (std::ranges::none_of(pipeline.statements, [&](const BoundStatement& statement) {
        return CanMisorderArguments(statement, /*includes_other_keys=*/pipeline.is_cursor);
      })) {
    return std::nullopt;
  }
  return EncodePipelineRefusal(
      pipeline,
      {"ARGS_INVALID",
       "the call did not run, because its named parameters have positional arguments, which "
       "@tursodatabase/serverless sends in the order of an object's keys; use ? or ?1 with an "
       "array, or pass an object with non-numeric keys to batch() or to a connection of connect()"},
      pipeline.baton.value_or(""));
}

std::optional<HttpResponse> RefuseTransactionWithoutUrl(const Pipeline& pipeline,
                                                        std::string_view database_name) {
  const std::string baton = pipeline.baton.value_or("");
  // ResetExpiredBaton would answer BEGIN with a null baton, and the queued statements would commit.
  if ((IsTransactionBaton(baton) && !IsAbortedBaton(baton)) ||
      !LeavesTransactionOpen(pipeline, /*has_begun=*/false) ||
      pipeline.requests.front().type == RequestType::kDescribe) {
    return std::nullopt;
  }
  // The rest of the transaction can already be queued.
  return EncodePipelineRefusal(
      pipeline,
      {"UNSUPPORTED",
       fmt::format("the transaction did not begin, because @tursodatabase/serverless would save a "
                   "part of it after a lost request unless the node knows the database's URL; send "
                   "that URL in the header {} (with requestHeaders or a proxy), or use batch() or "
                   "@libsql/client; this connection first needs ROLLBACK",
                   kDatabaseUrlField)},
      MakeAbortedBaton(database_name, baton));
}

}  // namespace coldpage
