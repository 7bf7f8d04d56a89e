#include "db/commit/cleanup_markers.h"

#include <algorithm>
#include <charconv>
#include <map>

#include "format/keys.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::string_view kMarkerPrefix = "cleanup/";
constexpr size_t kTimeDigitCount = 15;
constexpr size_t kCleanupConcurrency = 4;
constexpr Duration kBriefRequestTimeout = std::chrono::seconds(1);

struct Marker {
  uint64_t due_time = 0;
  std::string database_name;
};

std::string GetMarkerKey(const Marker& marker) {
  return fmt::format("{}{:0{}}/{}", kMarkerPrefix, marker.due_time, kTimeDigitCount,
                     marker.database_name);
}

std::optional<Marker> ParseMarkerKey(const std::string& key) {
  const size_t name_offset = kMarkerPrefix.size() + kTimeDigitCount + 1;
  if (key.size() <= name_offset) return std::nullopt;
  Marker marker{.database_name = key.substr(name_offset)};
  std::from_chars(key.data() + kMarkerPrefix.size(), key.data() + name_offset, marker.due_time);
  if (GetMarkerKey(marker) != key || !ValidateDatabaseName(marker.database_name).ok()) {
    return std::nullopt;
  }
  return marker;
}

FetchOptions GetMarkerFetchOptions() {
  return {.context = {.priority = Priority::kBackground, .reason = "cleanup marker"}};
}

Status SendMarkerRequest(EngineContext& engine, StoreMethod method, const Marker& marker,
                         Duration timeout = FetchOptions().timeout) {
  FetchOptions options = GetMarkerFetchOptions();
  options.timeout = timeout;
  // A commit can wait for a marker, and under load a background request can wait for seconds.
  if (method == StoreMethod::kPut) options.context.priority = Priority::kLarge;
  return engine.scheduler.Execute({.method = method, .key = GetMarkerKey(marker)}, options)
      .status();
}

}  // namespace

uint64_t GetGarbageDueTime(const EngineContext& engine) {
  return engine.GetUnixMilliseconds() +
         2 * ToWholeMilliseconds(engine.options.retention.reader_grace_period);
}

Status WriteCleanupMarker(EngineContext& engine, const std::string& database_name,
                          uint64_t due_time, Duration timeout) {
  const RetentionOptions& retention = engine.options.retention;
  // A process that is not a node has no cleanup interval of its own.
  uint64_t bucket = std::max<uint64_t>(
      ToWholeMilliseconds(std::min(retention.cleanup_interval, retention.reader_grace_period)), 1);
  if (due_time > GetGarbageDueTime(engine)) {
    bucket = std::max(bucket, ToWholeMilliseconds(retention.restore_window) / kDistantBucketCount);
  }
  // The result is in the future, so it differs from the marker that is being processed.
  due_time = (std::max(due_time, engine.GetUnixMilliseconds()) / bucket + 1) * bucket;
  return SendMarkerRequest(engine, StoreMethod::kPut, {due_time, database_name}, timeout);
}

Result<std::string> WriteUploadMarker(EngineContext& engine, const std::string& database_name) {
  // An odd due time differs from the rounded ones, whose markers other garbage depends on.
  const Marker marker{GetGarbageDueTime(engine) | 1, database_name};
  RETURN_IF_ERROR(SendMarkerRequest(engine, StoreMethod::kPut, marker));
  return GetMarkerKey(marker);
}

void StartMarkerDeletion(EngineContext& engine, std::string key) {
  engine.marker_deletions.Spawn([&engine, key = std::move(key)] {
    FetchOptions options = GetMarkerFetchOptions();
    options.timeout = kBriefRequestTimeout;
    // A marker that remains only causes a cleanup that finds nothing.
    std::ignore = engine.scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, options);
  });
}

Status ProcessCleanupMarkers(
    EngineContext& engine, const MarkerSelection& selection,
    const std::function<Result<std::optional<uint64_t>>(const std::string&)>& clean_database) {
  // One cleanup satisfies all markers of its database that were due before it began.
  const auto process_markers = [&](const std::string& name,
                                   const std::vector<uint64_t>& due_times) -> Status {
    ASSIGN_OR_RETURN(const auto next_due_time, clean_database(name));
    if (next_due_time) RETURN_IF_ERROR(WriteCleanupMarker(engine, name, *next_due_time));
    for (const uint64_t due_time : due_times) {
      RETURN_IF_ERROR(SendMarkerRequest(engine, StoreMethod::kDelete, {due_time, name}));
    }
    return {};
  };
  FetchOptions list_options = GetMarkerFetchOptions();
  if (selection.uses_short_timeout) list_options.timeout = kBriefRequestTimeout;
  const Status status = engine.scheduler.ListAll(
      {.method = StoreMethod::kList, .key = std::string(kMarkerPrefix)}, list_options,
      [&](const StoreResponse& page) -> Status {
        const uint64_t now = engine.GetUnixMilliseconds();
        std::vector<std::string> names;  // In the order of their first markers.
        std::map<std::string, std::vector<uint64_t>> due_times_by_name;
        bool has_future_marker = false;
        for (const ListedObject& object : page.objects) {
          const std::optional<Marker> marker = ParseMarkerKey(object.key);
          if (!marker) continue;
          has_future_marker = marker->due_time > now;
          if (has_future_marker) break;
          const std::chrono::milliseconds overdue_time(now - marker->due_time);
          if (selection.is_selected(marker->database_name, overdue_time)) {
            std::vector<uint64_t>& due_times = due_times_by_name[marker->database_name];
            if (due_times.empty()) names.push_back(marker->database_name);
            due_times.push_back(marker->due_time);
          }
        }
        RETURN_IF_ERROR(
            RunInParallel(engine.runtime, names.size(), kCleanupConcurrency, [&](size_t index) {
              if (engine.shutdown.IsSet()) return Status(StatusCode::kCancelled, "shutdown");
              const std::string& name = names[index];
              if (const Status marker_status = process_markers(name, due_times_by_name.at(name));
                  !marker_status.ok()) {
                const bool is_busy = marker_status.code() == StatusCode::kBusy;
                GetLogger().log(is_busy ? spdlog::level::info : spdlog::level::warn,
                                "cleanup of database {} failed: {}", name,
                                marker_status.ToString());
              }
              return Status();
            }));
        return has_future_marker || selection.uses_short_timeout
                   ? Status(StatusCode::kCancelled, "no more due markers")
                   : Status();
      });
  return status.code() == StatusCode::kCancelled ? Status() : status;
}

}  // namespace coldpage
