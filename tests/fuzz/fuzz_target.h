#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace coldpage::fuzz {

using Inputs = std::vector<std::string>;

struct FuzzTarget {
  std::string name;
  // Returns valid inputs, from the product's encoders.
  std::function<Inputs()> create_seeds;
  // Returns whether the input was accepted. Aborts if the product violates an invariant.
  std::function<bool(std::string_view)> run;
};

std::vector<FuzzTarget> ListEngineTargets();
std::vector<FuzzTarget> ListFormatTargets();
std::vector<FuzzTarget> ListHintTargets();
std::vector<FuzzTarget> ListJobTargets();
std::vector<FuzzTarget> ListKeyTargets();
std::vector<FuzzTarget> ListMonitoringTargets();
std::vector<FuzzTarget> ListProtocolTargets();
std::vector<FuzzTarget> ListSqliteTargets();

inline std::vector<FuzzTarget> ListFuzzTargets() {
  std::vector<FuzzTarget> targets;
  for (const auto list_targets :
       {ListEngineTargets, ListFormatTargets, ListHintTargets, ListJobTargets, ListKeyTargets,
        ListMonitoringTargets, ListProtocolTargets, ListSqliteTargets}) {
    for (FuzzTarget& target : list_targets()) targets.push_back(std::move(target));
  }
  return targets;
}

}  // namespace coldpage::fuzz
