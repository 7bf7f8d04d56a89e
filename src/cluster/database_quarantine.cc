#include "cluster/database_quarantine.h"

#include "cluster/crash_report.h"
#include "cluster/peer_protocol.h"
#include "db/lease/lease_store.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::string_view kDatabaseRecordPrefix = "quarantine/databases/";
// A report can precede its object by this long.
constexpr Duration kMaxRecordWriteTime = std::chrono::seconds(5);
// A report is one of these, followed by the record.
constexpr char kPublishedMark = '+';
constexpr char kWithdrawnMark = '-';

}  // namespace

std::string DatabaseQuarantine::FormatRecord(std::string_view database_name, uint64_t record_id) {
  return fmt::format("{}/{:016x}", database_name, record_id);
}

Status DatabaseQuarantine::CheckDatabase(const std::string& database_name) const {
  const MutexLock lock(mutex_);
  if (record_times_.empty()) return {};
  const TimePoint now = runtime_.GetTime();
  const std::string prefix = database_name + '/';
  size_t record_count = 0;
  TimePoint end_time = TimePoint::min();
  for (auto entry = record_times_.lower_bound(prefix);
       entry != record_times_.end() && entry->first.starts_with(prefix); ++entry) {
    if (now < entry->second + kRecordLifetime) ++record_count;
    end_time = std::max(end_time, entry->second + kRefusalDuration);
  }
  if (record_count < 2 || now >= end_time) return {};
  has_refused_ = true;
  return MakeError(
      StatusCode::kQuarantined,
      "requests of database {:?} have crashed {} nodes or exhausted their memory; its "
      "queries are refused for {} s, or until an operator deletes the objects under {}{}",
      database_name, record_count, std::chrono::ceil<std::chrono::seconds>(end_time - now).count(),
      kDatabaseRecordPrefix, prefix);
}

Status DatabaseQuarantine::HandleReport(std::string_view body) {
  const MutexLock lock(mutex_);
  if (body.starts_with(kPublishedMark)) {
    record_times_.emplace(body.substr(1), runtime_.GetTime());
  } else if (body.starts_with(kWithdrawnMark)) {
    record_times_.erase(std::string(body.substr(1)));
  } else {
    return {StatusCode::kInvalidArgument, "a crash report starts with neither + nor -"};
  }
  return {};
}

Status DatabaseQuarantine::LoadRecords() {
  const TimePoint start_time = runtime_.GetTime();
  ASSIGN_OR_RETURN(
      const std::vector<ListedObject> objects,
      ListNodeObjects(scheduler_, kDatabaseRecordPrefix, MakeQuarantineFetchOptions()));
  std::map<std::string, TimePoint, std::less<>> stored_times;
  for (const ListedObject& object : objects) {
    if (!object.key.starts_with(kDatabaseRecordPrefix)) continue;
    const auto age = std::max<Duration>(scheduler_.GetClock().GetTime() - object.last_modified, {});
    if (age < kRecordLifetime) {
      stored_times.emplace(object.key.substr(kDatabaseRecordPrefix.size()), start_time - age);
    } else {
      RETURN_IF_ERROR(scheduler_.Execute({.method = StoreMethod::kDelete, .key = object.key},
                                         MakeQuarantineFetchOptions()));
    }
  }
  const MutexLock lock(mutex_);
  std::erase_if(record_times_,
                [&](const auto& entry) { return entry.second < start_time - kMaxRecordWriteTime; });
  record_times_.merge(stored_times);
  return {};
}

Status DatabaseQuarantine::ReloadAfterRefusal() {
  return has_refused_.exchange(false) ? LoadRecords() : Status();
}

void DatabaseQuarantine::SendReport(StoreMethod method, const std::string& record) {
  const std::string body = (method == StoreMethod::kPut ? kPublishedMark : kWithdrawnMark) + record;
  COLDPAGE_CHECK(HandleReport(body).ok());
  const auto update_store = [&] {
    const std::string key = std::string(kDatabaseRecordPrefix) + record;
    const Status status =
        scheduler_.Execute({.method = method, .key = key}, MakeQuarantineFetchOptions()).status();
    if (!status.ok()) GetLogger().error("cannot update {}: {}", key, status.ToString());
  };
  BroadcastCrashReport(runtime_, transport_, membership_, kDatabaseCrashesPath, body,
                       {update_store});
}

}  // namespace coldpage
