#include "server/admin/settings_routes.h"

#include "util/text.h"

namespace coldpage {

Result<SettingsChange> ParseSettingsChange(const HttpExchange& exchange) {
  const std::string max_bytes = exchange.GetQueryParameter("max_bytes");
  const std::string blocks_writes = exchange.GetQueryParameter("blocks_writes");
  SettingsChange change{.max_bytes = ParseUnsigned(max_bytes)};
  if (!max_bytes.empty() && !change.max_bytes) {
    return MakeError(StatusCode::kInvalidArgument, "max_bytes is {:?}, not a whole number",
                     max_bytes);
  }
  if (blocks_writes.empty()) return change;
  ASSIGN_OR_RETURN(change.blocks_writes, exchange.GetQueryFlag("blocks_writes"));
  return change;
}

}  // namespace coldpage
