#include "tools/store/control_api.h"

#include <nlohmann/json.hpp>

namespace coldpage::rig {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxControlBodyBytes = 4096;

Result<Json> GetStats(const RigState& state, std::string_view grouping) {
  if (!grouping.empty() && grouping != "prefix" && grouping != "pattern" &&
      grouping != "user_agent") {
    return MakeError(StatusCode::kInvalidArgument, "by={} is not prefix, pattern or user_agent",
                     grouping);
  }
  Json stats = state.counters.FormatStats(grouping);
  ASSIGN_OR_RETURN(const StorageStats storage,
                   state.shards ? state.shards->ReadStats() : state.storage->GetStats());
  stats.update({{"object_count", storage.object_count},
                {"stored_bytes", storage.stored_bytes},
                {"disk_bytes", storage.disk_bytes}});
  return stats;
}

Result<Json> RouteRequest(RigState& state, const Request& request) {
  if (request.body.size() > kMaxControlBodyBytes) {
    return MakeError(StatusCode::kLimitExceeded, "the body limit is {} bytes",
                     kMaxControlBodyBytes);
  }
  const Json input = Json::parse(request.body, nullptr, /*allow_exceptions=*/false);
  const std::string route = request.method + " " + request.key;
  constexpr std::string_view kRemoveRuleRoute = "DELETE faults/";

  if (route == "GET stats") return GetStats(state, request.GetParameter("by"));
  if (route == "GET profile") return FormatProfile(state.GetProfile());
  if (route == "GET faults") return Json{{"faults", state.faults.ListRules()}};
  if (route == "POST profile") {
    ASSIGN_OR_RETURN(const Profile profile, ParseProfile(input));
    state.SetProfile(profile);
    return FormatProfile(profile);
  }
  if (route == "POST faults") {
    ASSIGN_OR_RETURN(const uint64_t rule_id, state.faults.AddRule(input));
    return Json{{"id", rule_id}};
  }
  if (route == "POST track") {
    state.counters.TrackPrefixes(std::string(request.GetParameter("parent")));
    return Json::object();
  }
  if (route == "POST patterns") {
    if (!input.is_array() ||
        !std::all_of(input.begin(), input.end(), std::mem_fn(&Json::is_string))) {
      return Status(StatusCode::kInvalidArgument, "the body must be a JSON array of glob patterns");
    }
    state.counters.TrackPatterns(input.get<std::vector<std::string>>());
    return Json::object();
  }
  if (route == "POST replicas" && state.shards) {
    ASSIGN_OR_RETURN(const uint64_t byte_count, state.shards->LoadReplicas());
    return Json{{"loaded_bytes", byte_count}};
  }
  if (route == "POST transfers") {
    return Json(state.gateway_transfers.ExchangeTransferCount(
        std::string(request.GetParameter("gateway")),
        ParseNumber<double>(request.GetParameter("count")).value_or(0),
        GetSystemRuntime().GetTime()));
  }
  if (route == "DELETE faults") {
    state.faults.RemoveAllRules();
    return Json::object();
  }
  if (route.starts_with(kRemoveRuleRoute) &&
      state.faults.RemoveRule(ParseUnsigned(route.substr(kRemoveRuleRoute.size())).value_or(0))) {
    return Json::object();
  }
  return MakeError(StatusCode::kNotFound, "{} {} does not exist", request.method, request.path);
}

}  // namespace

Response ExecuteControlRequest(RigState& state, const Request& request) {
  Result<Json> result = RouteRequest(state, request);
  Response response;
  if (!result.ok()) response.status = result.status().code() == StatusCode::kNotFound ? 404 : 400;
  const Json output = result.ok() ? *std::move(result) : Json{{"error", result.status().message()}};
  response.body = output.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  response.AddHeader("Content-Type", "application/json");
  return response;
}

}  // namespace coldpage::rig
