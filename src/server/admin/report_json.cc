#include "server/admin/report_json.h"

#include <cmath>

#include "db/manifest/version_selector.h"

namespace coldpage {

nlohmann::ordered_json ConvertToJson(const VersionInfo& info) {
  return {{"version", info.version},
          {"time", FormatWallTime(info.time)},
          {"label", info.label},
          {"database_bytes", info.database_bytes},
          {"is_current", info.is_current}};
}

nlohmann::ordered_json ConvertToJson(const RestoreReport& report) {
  nlohmann::ordered_json json = ConvertToJson(report.published);
  json["source"] = ConvertToJson(report.source);
  return json;
}

nlohmann::ordered_json ConvertToJson(const DatabaseInfo& info) {
  auto roles = nlohmann::ordered_json::array();
  for (const RoleSummary& role : info.roles) {
    roles.push_back({{"role", role.role},
                     {"object_count", role.object_count},
                     {"stored_bytes", role.stored_bytes}});
  }
  return {{"name", info.name},
          {"format_version", info.format_version},
          {"version", info.version},
          {"epoch", info.epoch},
          {"owner", info.owner},
          {"page_size", info.page_size},
          {"page_count", info.page_count},
          {"database_bytes", uint64_t{info.page_size} * info.page_count},
          {"manifest_bytes", info.manifest_bytes},
          {"stored_bytes", info.stored_bytes},
          {"retained_version_count", info.retained_version_count},
          {"roles", roles}};
}

nlohmann::ordered_json ConvertToJson(const DatabaseSettings& settings) {
  return {{"max_bytes", settings.max_bytes()},
          {"blocks_writes", settings.blocks_writes()},
          {"max_request_rate", settings.max_request_rate()},
          {"max_query_time_ms", settings.max_query_milliseconds()},
          {"token_revocation_time_ms", settings.token_revocation_time()}};
}

nlohmann::ordered_json ConvertToJson(const CleanupReport& report) {
  return {{"deleted_object_count", report.deleted_object_count},
          {"deleted_bytes", report.deleted_bytes},
          {"expired_version_count", report.expired_version_count}};
}

nlohmann::ordered_json ConvertToJson(const VerifyReport& report) {
  return {{"version_count", report.version_count},
          {"object_count", report.object_count},
          {"checked_bytes", report.checked_bytes},
          {"problems", report.problems}};
}

nlohmann::ordered_json ConvertToJson(const DeletionInfo& info) {
  return {{"version", info.version},
          {"time", FormatWallTime(info.time)},
          {"database_bytes", info.database_bytes}};
}

nlohmann::ordered_json ConvertToJson(const std::vector<DeletionInfo>& deletions) {
  auto json = nlohmann::ordered_json::array();
  for (const DeletionInfo& info : deletions) json.push_back(ConvertToJson(info));
  return json;
}

nlohmann::ordered_json ConvertToJson(const UndeleteReport& report) {
  return {{"version", report.version},
          {"deletion", ConvertToJson(report.deletion)},
          {"revokes_tokens", report.revokes_tokens}};
}

nlohmann::ordered_json ConvertToJson(const PurgeReport& report) {
  auto unconfirmed_nodes = nlohmann::ordered_json::array();
  for (const UnconfirmedNode& node : report.unconfirmed_nodes) {
    unconfirmed_nodes.push_back({{"node_id", node.node_id}, {"reason", node.reason}});
  }
  return {{"deleted_object_count", report.deleted_object_count},
          {"deleted_bytes", report.deleted_bytes},
          {"confirmed_nodes", report.confirmed_nodes},
          {"unconfirmed_nodes", unconfirmed_nodes},
          {"retired_nodes", report.retired_nodes},
          {"retired_node_count", report.retired_nodes.size()}};
}

nlohmann::ordered_json ConvertToJson(const std::optional<NodeLoad>& load) {
  if (!load) return nullptr;
  return {{"cpu_utilization", std::round(load->cpu_utilization * 1000) / 1000},
          {"delay_ms", load->delay / std::chrono::milliseconds(1)},
          {"is_slow", load->IsSlow()}};
}

}  // namespace coldpage
