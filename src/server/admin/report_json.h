#pragma once

// The JSON form of lifecycle results, for the admin API and for the CLI's --json.

#include <nlohmann/json.hpp>

#include "cluster/node_load.h"
#include "db/engine/settings.h"
#include "db/lifecycle/deletion.h"

namespace coldpage {

nlohmann::ordered_json ConvertToJson(const VersionInfo& info);
nlohmann::ordered_json ConvertToJson(const RestoreReport& report);
nlohmann::ordered_json ConvertToJson(const DatabaseInfo& info);
nlohmann::ordered_json ConvertToJson(const DatabaseSettings& settings);
nlohmann::ordered_json ConvertToJson(const CleanupReport& report);
nlohmann::ordered_json ConvertToJson(const VerifyReport& report);
nlohmann::ordered_json ConvertToJson(const DeletionInfo& info);
nlohmann::ordered_json ConvertToJson(const std::vector<DeletionInfo>& deletions);
nlohmann::ordered_json ConvertToJson(const UndeleteReport& report);
nlohmann::ordered_json ConvertToJson(const PurgeReport& report);
nlohmann::ordered_json ConvertToJson(const std::optional<NodeLoad>& load);

}  // namespace coldpage
