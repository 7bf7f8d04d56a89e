#pragma once

#include <nlohmann/json.hpp>

namespace coldpage {

// Prints the result of ClusterActivity::CollectTopReport as two tables.
void PrintTopTables(const nlohmann::ordered_json& report);

}  // namespace coldpage
