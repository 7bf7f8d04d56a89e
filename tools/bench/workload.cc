#include "tools/bench/workload.h"

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "format/keys.h"
#include "tools/bench/hrana_client.h"

namespace coldpage::bench {
namespace {

using Json = nlohmann::json;

// Throws Json::exception for a value of another type.
SqlValue ParseArgument(const Json& value, bool binds_floats) {
  if (value.is_null()) return {};
  if (value.is_boolean()) return int64_t{value.get<bool>()};
  if (value.is_number_integer() && !binds_floats) return value.get<int64_t>();
  if (value.is_number()) return value.get<double>();
  if (value.is_object()) return BlobValue{DecodeBase64(value.at("base64").get<std::string>())};
  return value.get<std::string>();
}

TraceRequest ParseRequest(const Json& line, bool binds_floats) {
  TraceRequest request;
  line.at("at_ms").get_to(request.at_ms);
  line.at("tenant").get_to(request.tenant);
  line.at("class").get_to(request.query_class);
  request.label = line.value("label", "");
  line.at("first").get_to(request.is_first);
  for (const Json& input : line.at("statements")) {
    Statement& statement = request.statements.emplace_back();
    input.at("sql").get_to(statement.sql);
    const Json arguments = input.value("args", Json::array());
    for (const auto& [name, value] : arguments.items()) {
      statement.arguments.push_back(
          {arguments.is_object() ? name : "", ParseArgument(value, binds_floats)});
    }
  }
  return request;
}

Status ReadJsonLines(const std::string& path, const std::function<Status(const Json&)>& visit) {
  std::ifstream input(path);
  if (!input) return MakeErrnoError("open " + path);
  std::string line;
  for (size_t line_number = 1; std::getline(input, line); ++line_number) {
    Status status;
    try {
      if (!line.empty()) status = visit(Json::parse(line));
    } catch (const Json::exception& error) {
      status = {StatusCode::kInvalidArgument, error.what()};
    }
    if (!status.ok()) return status.AddContext(fmt::format("{}:{}", path, line_number));
  }
  return {};
}

Result<std::vector<TraceRequest>> ReadTrace(const std::string& path, const Workload& workload,
                                            bool binds_floats) {
  std::vector<TraceRequest> requests;
  RETURN_IF_ERROR(ReadJsonLines(path, [&](const Json& line) -> Status {
    const TraceRequest& request = requests.emplace_back(ParseRequest(line, binds_floats));
    if (!workload.tenant_templates.contains(request.tenant)) {
      return MakeError(StatusCode::kInvalidArgument, "tenant {:?} is not in tenants.jsonl",
                       request.tenant);
    }
    if (request.statements.empty() || request.at_ms < 0) {
      return {StatusCode::kInvalidArgument, "statements is empty, or at_ms is negative"};
    }
    return {};
  }));
  std::ranges::stable_sort(requests, {}, &TraceRequest::at_ms);
  return requests;
}

Status AddTenant(const std::string& directory, const Json& line, Workload& workload) {
  const std::string tenant = line.at("tenant");
  const std::string template_name = line.at("template");
  RETURN_IF_ERROR(ValidateDatabaseName(tenant));
  workload.tenant_templates[tenant] = template_name;
  if (workload.templates.contains(template_name)) return {};
  const std::string path = fmt::format("{}/templates/{}.db", directory, template_name);
  std::error_code error;
  workload.templates[template_name] = {path, std::filesystem::file_size(path, error)};
  return error ? MakeError(StatusCode::kNotFound, "{}: {}", path, error.message()) : Status();
}

}  // namespace

Result<Workload> LoadWorkload(const std::string& directory, bool binds_floats) {
  Workload workload;
  RETURN_IF_ERROR(ReadJsonLines(directory + "/tenants.jsonl", [&](const Json& line) {
    return AddTenant(directory, line, workload);
  }));
  ASSIGN_OR_RETURN(workload.trace, ReadTrace(directory + "/trace.jsonl", workload, binds_floats));
  if (const std::string path = directory + "/history.jsonl"; std::filesystem::exists(path)) {
    ASSIGN_OR_RETURN(workload.history, ReadTrace(path, workload, binds_floats));
  }
  return workload;
}

}  // namespace coldpage::bench
