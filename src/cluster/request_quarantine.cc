#include "cluster/request_quarantine.h"

#include <algorithm>
#include <charconv>

#include "cluster/peer_protocol.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The key of a refused request is this prefix and its fingerprint.
constexpr std::string_view kQuarantinePrefix = "quarantine/";
constexpr Duration kReportTimeout = std::chrono::milliseconds(200);

thread_local uint64_t thread_fingerprint = 0;

FetchOptions MakeQuarantineFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "quarantine"},
          .timeout = std::chrono::seconds(2)};
}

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

RequestQuarantine::Execution::Execution(RequestQuarantine& quarantine, const CrashRecord& record)
    : quarantine_(quarantine) {
  const MutexLock lock(quarantine_.mutex_);
  record_ = quarantine_.running_records_.insert(quarantine_.running_records_.end(), record);
  thread_fingerprint = record.fingerprint;
}

RequestQuarantine::Execution::~Execution() {
  thread_fingerprint = 0;
  const MutexLock lock(quarantine_.mutex_);
  quarantine_.running_records_.erase(record_);
}

uint64_t RequestQuarantine::GetThreadFingerprint() { return thread_fingerprint; }

Status RequestQuarantine::LoadRecords() {
  const auto load_page = [this](const StoreResponse& page) -> Status {
    for (const ListedObject& object : page.objects) {
      const std::optional<CrashRecord> record = ParseRecordKey(object.key);
      if (!record) continue;
      const auto age = std::max<Duration>(runtime_.GetWallTime() - object.last_modified, {});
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

void RequestQuarantine::ReportOwnCrash(uint64_t fingerprint) {
  std::vector<CrashRecord> records = {{fingerprint, CrashRecord::kRefusedCount}};
  if (fingerprint == 0) {
    const MutexLock lock(mutex_);
    records.assign(running_records_.begin(), running_records_.end());
    for (CrashRecord& record : records) ++record.crash_count;
  }
  if (!records.empty()) PublishRecords(records);
}

void RequestQuarantine::PublishRecords(const std::vector<CrashRecord>& records) {
  const std::vector<Member> peers = membership_.RankPeers("", SIZE_MAX);
  const std::string body = EncodeCrashRecords(records);
  const PeerRequest request{.target = kCrashesPath,
                            .body = body,
                            .connect_timeout = kReportTimeout,
                            .inactivity_timeout = kReportTimeout};
  std::vector<CrashRecord> refused_records;
  std::ranges::copy_if(records, std::back_inserter(refused_records), IsRefused);
  const auto send_request = [&](size_t index) {
    if (index < refused_records.size()) {
      StoreRecord(refused_records[index]);
    } else {
      transport_.Send(peers[index - refused_records.size()], request);
    }
    return Status();
  };
  std::ignore = RunInParallel(runtime_, refused_records.size() + peers.size(),
                              kBroadcastConcurrency, send_request);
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
