#include "cluster/request_quarantine.h"

#include <algorithm>
#include <charconv>

#include "cluster/peer_protocol.h"
#include "db/lease_store.h"
#include "format/keys.h"
#include "util/log.h"

namespace coldpage {
namespace {

// The key of a refused request is this prefix and its fingerprint.
constexpr std::string_view kQuarantinePrefix = "quarantine/";
// The key of a held request continues with this separator and the accused node id.
constexpr std::string_view kHeldKeySeparator = ".held.";
// An older object remains from a failed deletion, and its node can have restarted for other
// reasons.
constexpr Duration kStoredHoldLifetime = std::chrono::seconds(30);
// A request runs again only this long after a death. Nodes that are killed together are then all
// dead, so they count as one death for the requests that they ran.
constexpr Duration kRerunDelay = std::chrono::milliseconds(200);
constexpr Duration kHoldPollInterval = std::chrono::milliseconds(50);
// Two lease durations. A verification takes one, unless a pause or an outage blocks it.
constexpr Duration kHoldWaitTimeout = std::chrono::seconds(7);

thread_local uint64_t thread_fingerprint = 0;

FetchOptions MakeQuarantineFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "quarantine"},
          .timeout = std::chrono::seconds(2)};
}

std::string FormatRecordKey(const CrashRecord& record) {
  return fmt::format("{}{:016x}{}{}", kQuarantinePrefix, record.fingerprint,
                     record.accused_node_id.empty() ? "" : kHeldKeySeparator,
                     record.accused_node_id);
}

std::optional<CrashRecord> ParseRecordKey(std::string_view key) {
  CrashRecord record{.crash_count = CrashRecord::kRefusedCount};
  if (const size_t offset = key.find(kHeldKeySeparator); offset != std::string_view::npos) {
    record.crash_count = 1;
    record.accused_node_id = key.substr(offset + kHeldKeySeparator.size());
    if (!ValidateDatabaseName(record.accused_node_id).ok()) return std::nullopt;
  }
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
      const bool is_hold = !record->accused_node_id.empty();
      if (age >= (is_hold ? kStoredHoldLifetime : CrashTable::kRecordLifetime)) {
        RETURN_IF_ERROR(SendStoreRequest(StoreMethod::kDelete, *record));
      } else if (!is_hold) {
        table_.MergeRecord(*record, runtime_.GetTime() - age);
      } else if (record->accused_node_id == membership_.GetLocalMember().node_id) {
        // This process replaces the accused process, which confirms the death.
        const CrashRecord refusal{record->fingerprint, CrashRecord::kRefusedCount};
        table_.MergeRecord(refusal, runtime_.GetTime());
        StoreRecord(refusal);
      } else {
        StartHold(*record, false);
      }
    }
    return {};
  };
  return scheduler_.ListAll({.key = std::string(kQuarantinePrefix)}, MakeQuarantineFetchOptions(),
                            load_page);
}

Status RequestQuarantine::HandleReport(std::string_view body) {
  ASSIGN_OR_RETURN(const std::vector<CrashRecord> records, DecodeCrashRecords(body));
  for (const CrashRecord& record : records) {
    if (record.accused_node_id.empty()) {
      table_.MergeRecord(record, runtime_.GetTime());
    } else {
      RETURN_IF_ERROR(ValidateDatabaseName(record.accused_node_id).AddContext("accused_node_id"));
      StartHold(record, false);
    }
  }
  return {};
}

Result<CrashRecord> RequestQuarantine::CheckRequest(uint64_t fingerprint) const {
  const TimePoint deadline = runtime_.GetTime() + kHoldWaitTimeout;
  while (IsHeld(fingerprint)) {
    if (runtime_.GetTime() >= deadline) {
      return MakeError(StatusCode::kUnavailable,
                       "request {:016x} was not run: the node that last ran it is unreachable, and "
                       "may have crashed",
                       fingerprint);
    }
    runtime_.SleepFor(kHoldPollInterval);
  }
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
  const CrashRecord record{fingerprint, 1, peer.node_id};
  StartHold(record, true);
  std::vector<Member> peers = membership_.RankPeers(database_name, kMaxForwardingAttemptCount);
  std::erase(peers, peer);
  PublishRecords({record}, peers);
  // A peer that missed the hold would run a retry. The repetitions cover a usual verification.
  tasks_.Spawn([this, record, peers, liveness = verifier_.VerifyDeath(peer)] {
    const TimePoint end_time = runtime_.GetTime() + LeaseOptions().duration;
    while (runtime_.GetTime() < end_time &&
           !liveness.WaitUntil(runtime_.GetTime() + kReadSilenceTimeout)) {
      LogExceptions([&] { PublishRecords({record}, peers); });
    }
  });
  GetLogger().warn("request {:016x} is held while the death of node {} is verified", fingerprint,
                   peer.node_id);
}

void RequestQuarantine::StartHold(const CrashRecord& record, bool stores_hold) {
  table_.MergeRecord(record, runtime_.GetTime());
  const MutexLock lock(mutex_);
  if (holds_.contains({record.fingerprint, record.accused_node_id})) return;
  tasks_.Spawn([this, record, stores_hold] {
    LogExceptions([&] { ResolveHold(record, stores_hold); });
    const MutexLock task_lock(mutex_);
    holds_.erase({record.fingerprint, record.accused_node_id});
  });
  holds_.emplace(record.fingerprint, record.accused_node_id);
}

void RequestQuarantine::ResolveHold(const CrashRecord& record, bool stores_hold) {
  const Member peer = FindAccusedMember(record.accused_node_id);
  const Future<PeerLiveness> liveness = verifier_.VerifyDeath(peer);
  if (stores_hold) std::ignore = SendStoreRequest(StoreMethod::kPut, record);
  const CrashRecord refusal{record.fingerprint, CrashRecord::kRefusedCount};
  if (liveness.WaitForValue() == PeerLiveness::kDied) {
    std::vector<Member> peers = membership_.RankPeers("", SIZE_MAX);
    // After a restart, `peer` can serve before this node stops suspecting it.
    if (std::ranges::find(peers, peer) == peers.end()) peers.push_back(peer);
    PublishRecords({refusal}, peers);
    table_.MergeRecord(refusal, runtime_.GetTime());
  } else if (liveness.WaitForValue() == PeerLiveness::kSurvived) {
    // If `peer` restarted before this verification began, its LoadRecords has stored the refusal.
    if (SendStoreRequest(StoreMethod::kGet, refusal).ok()) {
      table_.MergeRecord(refusal, runtime_.GetTime());
    }
    tasks_.Spawn([this, record] { std::ignore = SendStoreRequest(StoreMethod::kDelete, record); });
  }
}

bool RequestQuarantine::IsHeld(uint64_t fingerprint) const {
  // A refusal or a completion on another node ends the wait too.
  if (table_.FindEntry(fingerprint, runtime_.GetTime()).crash_count != 1) return false;
  const MutexLock lock(mutex_);
  const auto hold = holds_.lower_bound({fingerprint, ""});
  return hold != holds_.end() && hold->first == fingerprint;
}

Member RequestQuarantine::FindAccusedMember(const std::string& node_id) {
  if (const std::optional<Member> member = membership_.FindMember(node_id)) return *member;
  // A node that starts after the revocation of a lease does not know its holder.
  const Result<ObservedLease> lease = ReadLease(scheduler_, node_id);
  const std::optional<LeaseRecord> record = lease.ok() ? lease->record : std::nullopt;
  return {node_id, record ? record->url : ""};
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
