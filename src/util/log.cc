#include "util/log.h"

#include <spdlog/sinks/stdout_sinks.h>

namespace coldpage {

spdlog::logger& GetLogger() {
  // Never destroyed, because background threads can log while the process exits.
  static spdlog::logger* const logger = [] {
    auto* created =
        new spdlog::logger("coldpage", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_level(spdlog::level::warn);
    return created;
  }();
  return *logger;
}

}  // namespace coldpage
