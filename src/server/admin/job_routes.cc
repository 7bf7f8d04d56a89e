#include "server/admin/job_routes.h"

#include <nlohmann/json.hpp>

#include "server/admission/limits.h"
#include "server/api/api_error.h"
#include "server/api/json_writer.h"
#include "server/jobs/job_store.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kJobsPath = "/admin/jobs";

Result<JobRecord> CreateRequestedJob(JobStore& store, JobKind kind, HttpExchange& exchange) {
  std::string body;
  RETURN_IF_ERROR(exchange.ReadBody(kMaxRequestBodyBytes, [&body](std::string_view bytes) {
    body.append(bytes);
    return Status();
  }));
  const auto json =
      nlohmann::json::parse(body.empty() ? "{}" : body, nullptr, /*allow_exceptions=*/false);
  ASSIGN_OR_RETURN(const JobSpec spec, ParseJobSpec(kind, json));
  return store.CreateJob(spec);
}

// `path` follows "/admin/jobs/".
Result<JobRecord> RunJobRequest(JobStore& store, std::string_view path, HttpExchange& exchange) {
  const std::string& method = exchange.GetHead().method;
  if (const auto kind = ParseJobKind(path); kind && method == "POST") {
    return CreateRequestedJob(store, *kind, exchange);
  }
  const size_t slash_offset = path.find('/');
  const Result<uint64_t> id = ParseRunId(path.substr(0, slash_offset));
  if (id.ok() && method == "GET" && slash_offset == std::string_view::npos) {
    return store.ReadJob(*id);
  }
  const std::optional<JobCommand> command = ParseJobCommand(path.substr(slash_offset + 1));
  if (!id.ok() || method != "POST" || !command) {
    return Status(StatusCode::kNotFound,
                  "the endpoints below /admin/jobs/ are POST sql, restore, verify and gc, GET ID, "
                  "and POST ID/pause, ID/resume and ID/cancel");
  }
  const std::string limit = exchange.GetQueryParameter("max_failures");
  if (limit.empty()) return store.ControlJob(*id, *command);
  return store.ControlJob(*id, *command, ParseUnsigned(limit).value_or(UINT64_MAX));
}

Result<nlohmann::ordered_json> ServeJobs(JobStore store, std::string_view path,
                                         HttpExchange& exchange) {
  if (!path.empty() || exchange.GetHead().method != "GET") {
    ASSIGN_OR_RETURN(const JobRecord record,
                     RunJobRequest(store, path.substr(path.empty() ? 0 : 1), exchange));
    return DescribeJob(record, /*lists_failures=*/true);
  }
  ASSIGN_OR_RETURN(const std::vector<JobRecord> records, store.ListJobs());
  auto jobs = nlohmann::ordered_json::array();
  for (const JobRecord& record : records) jobs.push_back(DescribeJob(record, false));
  return nlohmann::ordered_json({{"jobs", std::move(jobs)}});
}

}  // namespace

std::optional<HttpResponse> HandleJobRequest(Engine& engine, HttpExchange& exchange) {
  std::string_view path = exchange.GetPath();
  if (!path.starts_with(kJobsPath)) return std::nullopt;
  path.remove_prefix(kJobsPath.size());
  if (!path.empty() && !path.starts_with('/')) return std::nullopt;
  const Result<nlohmann::ordered_json> reply = ServeJobs(JobStore(engine), path, exchange);
  return reply.ok() ? HttpResponse{.body = FormatJson(*reply)} : MakeErrorResponse(reply.status());
}

}  // namespace coldpage
