#pragma once

#include <spdlog/common.h>

#include <nlohmann/json.hpp>

#include "fetch/query_trace.h"
#include "server/api/pipeline.h"

namespace coldpage {

// Makes the process-wide logger write one JSON object a line. Call it before other threads log.
void EnableStructuredLog(const std::string& node_id, spdlog::level::level_enum level);

// Logs the statements, without literals or bound values, and the store rounds of a request.
void LogSlowQuery(const std::string& database_name, const Pipeline& pipeline,
                  const QueryTrace& trace, Duration duration, Duration cpu_time);

// Makes LogAuditRecord append to this file instead of the log. Requires EnableStructuredLog, and
// has the same restriction.
Status SetAuditLogFile(const std::string& path);
// Logs at every log level. See audit_log.h.
void LogAuditRecord(const nlohmann::ordered_json& record);

}  // namespace coldpage
