#pragma once

#include <spdlog/common.h>

#include "fetch/query_trace.h"
#include "server/api/pipeline.h"

namespace coldpage {

// Makes the process-wide logger write one JSON object a line. Call it before other threads log.
void EnableStructuredLog(const std::string& node_id, spdlog::level::level_enum level);

// Logs the statements, without literals or bound values, and the store rounds of a request.
void LogSlowQuery(const std::string& database_name, const Pipeline& pipeline,
                  const QueryTrace& trace, Duration duration, Duration cpu_time);

struct AdminAction {
  std::string_view method;
  std::string_view target;
  std::string_view credential;  // Its kind.
  std::string_view subject;
  std::string_view client_address;
  std::string_view forwarded_for;
  bool is_from_peer = false;
  int status_code = 0;
};

// Logs at every log level.
void LogAdminAction(const AdminAction& action);

}  // namespace coldpage
