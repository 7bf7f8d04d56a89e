#include "server/monitoring/structured_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/formatter.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "server/api/json_writer.h"
#include "server/monitoring/fetch_rounds.h"
#include "sql/analysis.h"
#include "util/file_descriptor.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxLoggedStatementCount = 8;
constexpr size_t kMaxLoggedSqlBytes = 1024;
constexpr size_t kMaxLoggedRoundCount = 16;
constexpr size_t kMaxLoggedFetchCount = 256;
// A record from this function name holds a JSON object in place of a text.
constexpr std::string_view kObjectRecordMarker = "LogObject";

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(std::string node_id) : node_id_(std::move(node_id)) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const auto since_epoch = record.time.time_since_epoch();
    std::string line = fmt::format(
        R"({{"time":"{:%FT%T}.{:03}Z","level":"{}","node_id":)",
        fmt::gmtime(std::chrono::system_clock::to_time_t(record.time)),
        std::chrono::duration_cast<std::chrono::milliseconds>(since_epoch).count() % 1000,
        spdlog::level::to_string_view(record.level));
    AppendJsonString(line, node_id_);
    const std::string_view payload(record.payload.data(), record.payload.size());
    if (record.source.funcname != nullptr && record.source.funcname == kObjectRecordMarker) {
      line.append(",").append(payload.substr(1));
    } else {
      AppendJsonString(line += R"(,"message":)", payload);
      line += '}';
    }
    output.append(line += '\n');
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonFormatter>(node_id_);
  }

 private:
  const std::string node_id_;
};

nlohmann::ordered_json DescribeRounds(const QueryTrace& trace, TimePoint end_time) {
  auto described = nlohmann::ordered_json::array();
  for (const FetchEvent& round : SummarizeRounds(trace, end_time, kMaxLoggedRoundCount)) {
    described.push_back({{"round", round.round},
                         {"start_ms", ToMilliseconds(round.start_time - trace.GetStartTime())},
                         {"end_ms", ToMilliseconds(round.end_time - trace.GetStartTime())},
                         {"requests", round.request_count},
                         {"bytes", round.byte_count},
                         {"first_reason", round.reason}});
  }
  return described;
}

// A fetch that is in flight at `end_time` ends then, and has no copies or bytes yet.
nlohmann::ordered_json DescribeFetches(const QueryTrace& trace, TimePoint end_time) {
  auto described = nlohmann::ordered_json::array();
  for (const FetchEvent& event : trace.GetEvents()) {
    if (described.size() == kMaxLoggedFetchCount) break;
    described.push_back(
        {{"round", event.round},
         {"key", event.key},
         {"offset", event.range ? event.range->offset : 0},
         {"start_ms", ToMilliseconds(event.start_time - trace.GetStartTime())},
         {"end_ms", ToMilliseconds(std::min(event.end_time, end_time) - trace.GetStartTime())},
         {"copies", event.request_count},
         {"bytes", event.byte_count}});
  }
  return described;
}

std::string& GetNodeId() {
  static std::string node_id;
  return node_id;
}

std::string& GetAuditLogPath() {
  static std::string path;
  return path;
}

// A pipe without a reader, or a full one, must not block the thread that routes requests.
FileDescriptor OpenForAppend(const std::string& path) {
  return FileDescriptor(
      open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC | O_NONBLOCK, 0640));
}

// Each record opens the file, so that a rotation can rename it. One write keeps concurrent records
// apart, also those of several nodes.
bool AppendRecord(const std::string& path, const nlohmann::ordered_json& record) {
  const std::string payload = FormatJson(record);
  spdlog::memory_buf_t line;
  JsonFormatter(GetNodeId())
      .format({spdlog::source_loc(__FILE__, __LINE__, kObjectRecordMarker.data()), "",
               spdlog::level::info, payload},
              line);
  const FileDescriptor file = OpenForAppend(path);
  return file.IsOpen() && write(file.get(), line.data(), line.size()) == std::ssize(line);
}

void LogObject(spdlog::logger& logger, spdlog::level::level_enum level,
               const nlohmann::ordered_json& record) {
  logger.log(spdlog::source_loc(__FILE__, __LINE__, kObjectRecordMarker.data()), level, "{}",
             FormatJson(record));
}

}  // namespace

void EnableStructuredLog(const std::string& node_id, spdlog::level::level_enum level) {
  GetNodeId() = node_id;
  GetLogger().set_formatter(std::make_unique<JsonFormatter>(node_id));
  GetLogger().set_level(level);
}

void LogSlowQuery(const std::string& database_name, const Pipeline& pipeline,
                  const QueryTrace& trace, Duration duration, Duration cpu_time) {
  std::vector<std::string> statements;
  for (size_t index = 0; index < std::min(pipeline.statements.size(), kMaxLoggedStatementCount);
       ++index) {
    statements.push_back(RedactLiterals(pipeline.statements[index].sql, kMaxLoggedSqlBytes,
                                        pipeline.settings[index].prepared_size.GetBytes()));
  }
  nlohmann::ordered_json record = {
      {"message", "slow query"},
      {"database", database_name},
      {"duration_ms", ToMilliseconds(duration)},
      {"cpu_ms", ToMilliseconds(cpu_time)},
      {"statement_count", pipeline.statements.size()},
      {"statements", statements},
      {"round_count", trace.GetTotals().round_count},
      {"rounds", DescribeRounds(trace, trace.GetStartTime() + duration)}};
  if (GetLogger().should_log(spdlog::level::debug)) {
    record["fetches"] = DescribeFetches(trace, trace.GetStartTime() + duration);
  }
  LogObject(GetLogger(), spdlog::level::warn, record);
}

Status SetAuditLogFile(const std::string& path) {
  if (!OpenForAppend(path).IsOpen()) {
    return MakeError(StatusCode::kInvalidArgument, "--audit-log {}: {}", path,
                     std::strerror(errno));
  }
  GetAuditLogPath() = path;
  return {};
}

void LogAuditRecord(const nlohmann::ordered_json& record) {
  spdlog::logger logger = GetLogger();
  logger.set_level(spdlog::level::info);
  if (const std::string& path = GetAuditLogPath(); !path.empty()) {
    if (AppendRecord(path, record)) return;
    logger.error("cannot append to --audit-log {}: {}", path, std::strerror(errno));
  }
  LogObject(logger, spdlog::level::info, record);
}

}  // namespace coldpage
