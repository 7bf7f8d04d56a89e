#include "server/admin/deletion_routes.h"

#include "server/admin/report_json.h"
#include "server/api/api_error.h"
#include "server/api/json_writer.h"
#include "util/text.h"

namespace coldpage {

Result<HttpResponse> HandleDelete(Engine& engine, const std::string& database_name,
                                  bool is_forced) {
  auto reply = nlohmann::ordered_json::object();
  const auto add_warning = [&](const std::string& text) { reply["warnings"].push_back(text); };
  RETURN_IF_ERROR(DeleteDatabase(engine, database_name, {is_forced, add_warning}));
  return HttpResponse{.body = FormatJson(reply)};
}

Result<HttpResponse> HandlePurge(Engine& engine, const std::string& database_name, bool is_forced) {
  const Result<PurgeReport> report = PurgeDatabase(engine, database_name, is_forced);
  Status status = report.ok() ? CheckIsConfirmed(*report) : report.status();
  if (status.ok()) return HttpResponse{.body = FormatJson(ConvertToJson(*report))};
  if (status.code() != StatusCode::kPartiallySaved) return status;
  HttpResponse response = MakeErrorResponse(409, ToApiError(status));
  if (report.ok()) {
    auto body = nlohmann::ordered_json::parse(response.body);
    body.update(ConvertToJson(*report));
    response.body = FormatJson(body);
  }
  return response;
}

Result<HttpResponse> HandleUndelete(Engine& engine, const std::string& database_name,
                                    const std::string& version, bool is_forced) {
  const UndeleteOptions options{ParseUnsigned(version).value_or(0), is_forced};
  if (!version.empty() && options.version == 0) {
    return MakeError(StatusCode::kInvalidArgument, "version={:?} is not a positive integer",
                     version.substr(0, 40));
  }
  ASSIGN_OR_RETURN(const UndeleteReport report, UndeleteDatabase(engine, database_name, options));
  return HttpResponse{.body = FormatJson(ConvertToJson(report))};
}

}  // namespace coldpage
