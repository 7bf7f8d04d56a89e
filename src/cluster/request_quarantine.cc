#include "cluster/request_quarantine.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "cluster/crash_report.h"
#include "cluster/peer_protocol.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The key of a refused request is this prefix and its fingerprint.
constexpr std::string_view kQuarantinePrefix = "quarantine/";

thread_local uint64_t thread_fingerprint = 0;

std::string FormatRecordKey(const CrashRecord& record) {
  return fmt::format("{}{:016x}", kQuarantinePrefix, record.fingerprint);
}

std::optional<CrashRecord> ParseRecordKey(std::string_view key) {
  CrashRecord record{.crash_count = CrashRecord::kRefusedCount};
  std::from_chars(key.begin() + kQuarantinePrefix.size(), key.end(), record.fingerprint, 16);
  return FormatRecordKey(record) == key ? std::optional(record) : std::nullopt;
}

bool IsRefused(const CrashRecord& record) {
  return record.crash_count >= CrashRecord::kRefusedCount;
}

}  // namespace

RequestQuarantine::Execution::Execution(RequestQuarantine& quarantine, const CrashRecord& record,
                                        const std::string& database_name)
    : quarantine_(quarantine), database_scope_(&database_name) {
  thread_local const pid_t thread_id = gettid();
  const MutexLock lock(quarantine_.mutex_);
  state_ = quarantine_.executions_.insert(
      quarantine_.executions_.end(),
      {++quarantine_.execution_count_, record, database_name, thread_id});
  thread_fingerprint = record.fingerprint;
}

RequestQuarantine::Execution::~Execution() {
  thread_fingerprint = 0;
  const MutexLock lock(quarantine_.mutex_);
  quarantine_.executions_.erase(state_);
}

uint64_t RequestQuarantine::GetThreadFingerprint() { return thread_fingerprint; }

std::vector<RequestQuarantine::ExecutionState> RequestQuarantine::ListExecutions() const {
  const MutexLock lock(mutex_);
  return {executions_.begin(), executions_.end()};
}

Status RequestQuarantine::LoadRecords() {
  RETURN_IF_ERROR(databases_.LoadRecords());
  const auto load_page = [this](const StoreResponse& page) -> Status {
    for (const ListedObject& object : page.objects) {
      const std::optional<CrashRecord> record = ParseRecordKey(object.key);
      if (!record) continue;
      const auto age =
          std::max<Duration>(scheduler_.GetClock().GetTime() - object.last_modified, {});
      if (age >= CrashTable::kRecordLifetime) {
        RETURN_IF_ERROR(SendStoreRequest(StoreMethod::kDelete, *record));
      } else {
        table_.MergeRecord(*record, runtime_.GetTime() - age);
      }
    }
    return {};
  };
  return scheduler_.ListAll({.key = std::string(kQuarantinePrefix)}, MakeQuarantineFetchOptions(),
                            load_page);
}

Status RequestQuarantine::HandleReport(std::string_view body) {
  ASSIGN_OR_RETURN(const std::vector<CrashRecord> records, DecodeCrashRecords(body));
  for (const CrashRecord& record : records) table_.MergeRecord(record, runtime_.GetTime());
  return {};
}

Result<CrashRecord> RequestQuarantine::CheckRequest(uint64_t fingerprint) const {
  const TimePoint now = runtime_.GetTime();
  const CrashTable::Entry entry = table_.FindEntry(fingerprint, now);
  if (now >= entry.GetRefusalEndTime()) return CrashRecord{fingerprint, entry.crash_count};
  return MakeError(
      StatusCode::kQuarantined,
      "a node crashed while it ran request {:016x}, which has these statements and "
      "arguments; it is refused for {} s",
      fingerprint,
      std::chrono::ceil<std::chrono::seconds>(entry.GetRefusalEndTime() - now).count());
}

void RequestQuarantine::ReportCompletedRequest(uint64_t fingerprint) {
  if (table_.FindEntry(fingerprint, runtime_.GetTime()).crash_count != 1) return;
  const CrashRecord cleared_record{fingerprint};
  table_.MergeRecord(cleared_record, runtime_.GetTime());
  tasks_.Spawn([this, cleared_record] { PublishRecords({cleared_record}); });
}

void RequestQuarantine::ReportOwnCrash(uint64_t fingerprint, const std::string* database_name) {
  if (database_name != nullptr) {
    // Copies of a request that run before its refusal is known count as one crash.
    const uint64_t record_id =
        fingerprint == 0
            ? runtime_.GenerateRandom()
            : fingerprint + runtime_.GetWallTime().time_since_epoch() / CrashTable::kRecordLifetime;
    tasks_.Spawn([this, record = DatabaseQuarantine::FormatRecord(*database_name, record_id)] {
      databases_.PublishRecord(record);
    });
  }
  std::vector<CrashRecord> records;
  if (fingerprint != 0) {
    records = {{fingerprint, CrashRecord::kRefusedCount}};
  } else {
    for (const ExecutionState& execution : ListExecutions()) {
      if (database_name != nullptr && execution.database_name != *database_name) continue;
      ++records.emplace_back(execution.record).crash_count;
    }
  }
  if (!records.empty()) PublishRecords(records);
  tasks_.WaitForTasks();
}

void RequestQuarantine::PublishRecords(const std::vector<CrashRecord>& records) {
  std::vector<Task> store_tasks;
  for (const CrashRecord& record : records) {
    if (IsRefused(record)) store_tasks.emplace_back([this, record] { StoreRecord(record); });
  }
  BroadcastCrashReport(runtime_, transport_, membership_, kCrashesPath, EncodeCrashRecords(records),
                       store_tasks);
}

Result<StoreResponse> RequestQuarantine::SendStoreRequest(StoreMethod method,
                                                          const CrashRecord& record) {
  return scheduler_.Execute({.method = method, .key = FormatRecordKey(record)},
                            MakeQuarantineFetchOptions());
}

void RequestQuarantine::StoreRecord(const CrashRecord& record) {
  const Result<StoreResponse> response = SendStoreRequest(StoreMethod::kPut, record);
  GetLogger().error("request {:016x} is quarantined after a crash; storing its record: {}",
                    record.fingerprint, response.status().ToString());
}

}  // namespace coldpage
