#include "server/admin/history_routes.h"

#include "db/manifest/version_selector.h"
#include "server/api/json_writer.h"
#include "util/text.h"

namespace coldpage {

Status StreamVersions(Engine& engine, const std::string& database_name, HttpExchange& exchange) {
  VersionRange range{.start = exchange.GetQueryParameter("from")};
  if (const std::string limit = exchange.GetQueryParameter("limit"); !limit.empty()) {
    range.max_count = ParseUnsigned(limit).value_or(0);
    if (range.max_count == 0) {
      return MakeError(StatusCode::kInvalidArgument, "limit={:?} is not a positive integer",
                       limit.substr(0, 40));
    }
  }
  return exchange.StreamResponse("application/json", [&](const BodyConsumer& send) -> Status {
    bool is_first = true;
    RETURN_IF_ERROR(send("["));
    RETURN_IF_ERROR(ListVersions(engine, database_name, range, [&](const VersionInfo& info) {
      return send((std::exchange(is_first, false) ? "" : ",") + FormatJson(ConvertToJson(info)));
    }));
    return send("]");
  });
}

Result<nlohmann::json> ForkVersion(Engine& engine, const std::string& source_name,
                                   const std::string& database_name, TransferOptions options) {
  nlohmann::json reply = nlohmann::json::object();
  if (!options.version_selector.empty()) {
    ASSIGN_OR_RETURN(const VersionInfo source,
                     ResolveSelector(engine, source_name, options.version_selector));
    reply["source"] = ConvertToJson(source);
  }
  options.report_warning = [&](const std::string& text) { reply["warnings"].push_back(text); };
  RETURN_IF_ERROR(ForkDatabase(engine, source_name, database_name, options));
  return reply;
}

Result<HttpFields> ResolveVersionFields(Engine& engine, const std::string& database_name,
                                        std::string& selector) {
  if (selector.empty()) return HttpFields();
  ASSIGN_OR_RETURN(const VersionInfo info, ResolveSelector(engine, database_name, selector));
  HttpFields fields;
  fields.Add("Coldpage-Version", std::to_string(info.version));
  fields.Add("Coldpage-Version-Time", FormatWallTime(info.time));
  return fields;
}

}  // namespace coldpage
