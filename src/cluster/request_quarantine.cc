#include "cluster/request_quarantine.h"

#include <algorithm>
#include <charconv>

#include "cluster/peer_protocol.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The key of a refused request is this prefix and its fingerprint.
constexpr std::string_view kQuarantinePrefix = "quarantine/";
constexpr std::string_view kHeldKeySuffix = ".held";
// A request runs again only this long after a death. Nodes that are killed together are then all
// dead, so they count as one death for the requests that they ran.
constexpr Duration kRerunDelay = std::chrono::milliseconds(200);
// A hold is repeated and polled at this interval, so it outlasts a few lost messages.
constexpr Duration kHoldInterval = CrashTable::kHoldDuration / 5;

thread_local uint64_t thread_fingerprint = 0;

FetchOptions MakeQuarantineFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "quarantine"},
          .timeout = std::chrono::seconds(2)};
}

std::string FormatRecordKey(const CrashRecord& record) {
  return fmt::format("{}{:016x}{}", kQuarantinePrefix, record.fingerprint,
                     record.is_held ? kHeldKeySuffix : "");
}

std::optional<CrashRecord> ParseRecordKey(std::string_view key) {
  CrashRecord record{.crash_count = CrashRecord::kRefusedCount};
  if (key.ends_with(kHeldKeySuffix)) record = {.crash_count = 1, .is_held = true};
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
      if (age < CrashTable::kRecordLifetime) {
        table_.MergeRecord(*record, runtime_.GetTime() - (record->is_held ? Duration() : age));
      } else {
        RETURN_IF_ERROR(scheduler_.Execute({.method = StoreMethod::kDelete, .key = object.key},
                                           MakeQuarantineFetchOptions()));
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
  const auto is_held = [&](TimePoint time) {
    return time < table_.FindEntry(fingerprint, time).hold_end_time;
  };
  while (is_held(runtime_.GetTime())) runtime_.SleepFor(kHoldInterval);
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

void RequestQuarantine::CheckAnnouncingPeer(std::string_view database_name, uint64_t fingerprint) {
  const auto announcement = direct_requests_.FindAnnouncement(fingerprint);
  if (!announcement) return;
  if (const std::optional<Member> peer = membership_.FindMember(announcement->node_id)) {
    // A completion since the announcement has cleared the earlier deaths.
    const uint8_t crash_count =
        std::min(announcement->record.crash_count,
                 table_.FindEntry(fingerprint, runtime_.GetTime()).crash_count);
    ReportLostRequest(*peer, database_name, {fingerprint, crash_count});
  }
  direct_requests_.RemoveAnnouncement(fingerprint);
}

Result<CrashRecord> RequestQuarantine::AdmitRequest(std::string_view database_name,
                                                    uint64_t fingerprint) {
  CheckAnnouncingPeer(database_name, fingerprint);
  const TimePoint now = runtime_.GetTime();
  const CrashTable::Entry entry = table_.FindEntry(fingerprint, now);
  if (entry.crash_count == 0) return CrashRecord{fingerprint};
  if (now < entry.crash_time + kRerunDelay) runtime_.SleepFor(entry.crash_time + kRerunDelay - now);
  return CheckRequest(fingerprint);
}

void RequestQuarantine::ReportLostRequest(const Member& peer, std::string_view database_name,
                                          CrashRecord record) {
  const TimePoint now = runtime_.GetTime();
  if (now < table_.FindEntry(record.fingerprint, now).GetRefusalEndTime()) return;
  if (transport_.SendProbe(peer).error.code() != StatusCode::kIoError) return;
  if (record.crash_count == 0) {
    ReportFirstDeath(peer, database_name, record.fingerprint);
  } else {
    ReportSecondDeath(peer, database_name, record.fingerprint);
  }
}

void RequestQuarantine::ReportFirstDeath(const Member& peer, std::string_view database_name,
                                         uint64_t fingerprint) {
  const TimePoint crash_time = runtime_.GetTime();
  const bool has_earlier_death = table_.FindEntry(fingerprint, crash_time).crash_count != 0;
  const std::vector<Member> peers =
      membership_.RankPeers(database_name, kMaxForwardingAttemptCount);
  table_.MergeRecord({fingerprint, 1}, crash_time);
  PublishRecords({{fingerprint, 1}}, peers);
  if (has_earlier_death) return;
  verifier_.VerifyDeath(peer, [this, fingerprint, crash_time, peers] {
    // A later record can be that of another node's death.
    if (table_.FindEntry(fingerprint, runtime_.GetTime()).crash_time != crash_time) return;
    table_.MergeRecord({fingerprint, 0}, runtime_.GetTime());
    PublishRecords({{fingerprint, 0}}, peers);
  });
}

void RequestQuarantine::ReportSecondDeath(const Member& peer, std::string_view database_name,
                                          uint64_t fingerprint) {
  const auto publish_record = [&](const CrashRecord& record, size_t peer_count) {
    table_.MergeRecord(record, runtime_.GetTime());
    std::vector<Member> peers = membership_.RankPeers(database_name, peer_count);
    // After a restart, `peer` can serve before this node stops suspecting it.
    if (std::ranges::find(peers, peer) == peers.end()) peers.push_back(peer);
    PublishRecords({record}, peers);
  };
  const CrashRecord held_record{.fingerprint = fingerprint, .crash_count = 1, .is_held = true};
  const Future<bool> has_died = verifier_.VerifyDeath(peer);
  tasks_.Spawn([this, held_record, has_died] { StoreHold(held_record, has_died); });
  publish_record(held_record, kMaxForwardingAttemptCount);
  GetLogger().warn("request {:016x} is held while the death of node {} is verified", fingerprint,
                   peer.node_id);
  while (!has_died.WaitUntil(runtime_.GetTime() + kHoldInterval)) {
    publish_record(held_record, kMaxForwardingAttemptCount);
  }
  if (has_died.WaitForValue()) publish_record({fingerprint, CrashRecord::kRefusedCount}, SIZE_MAX);
}

void RequestQuarantine::ReportCompletedRequest(std::string_view database_name,
                                               uint64_t fingerprint) {
  // Only the record of a suspect is cleared, by the first of its concurrent copies.
  if (table_.FindEntry(fingerprint, runtime_.GetTime()).crash_count != 1) return;
  const CrashRecord cleared_record{fingerprint};
  table_.MergeRecord(cleared_record, runtime_.GetTime());
  tasks_.Spawn([this, cleared_record,
                peers = membership_.RankPeers(database_name, kMaxForwardingAttemptCount)] {
    PublishRecords({cleared_record}, peers);
  });
}

void RequestQuarantine::ReportOwnCrash(uint64_t fingerprint) {
  std::vector<CrashRecord> records = {{fingerprint, CrashRecord::kRefusedCount}};
  if (fingerprint == 0) {
    const MutexLock lock(mutex_);
    records.assign(running_records_.begin(), running_records_.end());
    for (CrashRecord& record : records) ++record.crash_count;
  }
  if (!records.empty()) PublishRecords(records, membership_.RankPeers("", SIZE_MAX));
}

void RequestQuarantine::PublishRecords(const std::vector<CrashRecord>& records,
                                       const std::vector<Member>& peers) {
  const std::string body = EncodeCrashRecords(records);
  const PeerRequest request{.target = kCrashesPath,
                            .body = body,
                            .connect_timeout = kRerunDelay,
                            .silence_timeout = kRerunDelay};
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

void RequestQuarantine::StoreHold(const CrashRecord& record, const Future<bool>& has_died) {
  const auto send_request = [&](StoreMethod method) {
    std::ignore = scheduler_.Execute({.method = method, .key = FormatRecordKey(record)},
                                     MakeQuarantineFetchOptions());
  };
  send_request(StoreMethod::kPut);
  if (!has_died.WaitForValue()) send_request(StoreMethod::kDelete);
}

void RequestQuarantine::StoreRecord(const CrashRecord& record) {
  const Result<StoreResponse> response = scheduler_.Execute(
      {.method = StoreMethod::kPut, .key = FormatRecordKey(record)}, MakeQuarantineFetchOptions());
  GetLogger().error("request {:016x} is quarantined after a crash; storing its record: {}",
                    record.fingerprint, response.status().ToString());
}

}  // namespace coldpage
