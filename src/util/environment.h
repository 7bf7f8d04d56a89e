#pragma once

#include <cstdlib>
#include <functional>
#include <string>

namespace coldpage {

// Returns the value of an environment variable, or an empty string if it is not set.
using Environment = std::function<std::string(const char* name)>;

inline std::string GetProcessVariable(const char* name) {
  const char* const value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// Returns the first value among `names` that is not empty.
inline std::string GetFirstVariable(const Environment& environment,
                                    std::initializer_list<const char*> names) {
  for (const char* const name : names) {
    if (std::string value = environment(name); !value.empty()) return value;
  }
  return {};
}

}  // namespace coldpage
