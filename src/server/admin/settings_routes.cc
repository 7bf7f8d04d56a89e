#include "server/admin/settings_routes.h"

#include "util/text.h"

namespace coldpage {
namespace {

template <typename Number>
Status ParseLimit(const HttpExchange& exchange, std::string_view name,
                  std::optional<Number>& limit) {
  const std::string text = exchange.GetQueryParameter(name);
  limit = ParseNumber<Number>(text);
  if (text.empty() || limit) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} is {:?}, not a whole number up to {}", name,
                   text, std::numeric_limits<Number>::max());
}

}  // namespace

Result<SettingsChange> ParseSettingsChange(const HttpExchange& exchange) {
  SettingsChange change;
  RETURN_IF_ERROR(ParseLimit(exchange, "max_bytes", change.max_bytes));
  RETURN_IF_ERROR(ParseLimit(exchange, "max_request_rate", change.max_request_rate));
  RETURN_IF_ERROR(ParseLimit(exchange, "max_query_time_ms", change.max_query_milliseconds));
  if (exchange.GetQueryParameter("blocks_writes").empty()) return change;
  ASSIGN_OR_RETURN(change.blocks_writes, exchange.GetQueryFlag("blocks_writes"));
  return change;
}

}  // namespace coldpage
