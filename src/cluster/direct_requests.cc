#include "cluster/direct_requests.h"

#include "cluster/peer_protocol.h"

namespace coldpage {
namespace {

// Most requests end earlier, and cost no message.
constexpr Duration kRequestAnnouncementDelay = std::chrono::milliseconds(200);
// The first of them can be dead without being suspected yet.
constexpr size_t kRequestObserverCount = 2;

}  // namespace

DirectRequests::Registration::Registration(DirectRequests& requests, std::string_view database_name,
                                           uint64_t fingerprint)
    : requests_(requests) {
  const TimePoint announcement_time = requests_.runtime_.GetTime() + kRequestAnnouncementDelay;
  const MutexLock lock(requests_.mutex_);
  request_ = requests_.running_requests_.insert(requests_.running_requests_.end(),
                                                {database_name, {fingerprint}, announcement_time});
}

void DirectRequests::Registration::AnnounceCrashCount(uint8_t crash_count) {
  {
    const MutexLock lock(requests_.mutex_);
    request_->record.crash_count = crash_count;
    request_->announcement_time = TimePoint::min();
  }
  if (crash_count == 0) {
    requests_.tasks_.Spawn([&requests = requests_] { requests.AnnounceRequests(); });
  } else {
    requests_.AnnounceRequests();
  }
}

DirectRequests::Registration::~Registration() {
  const MutexLock lock(requests_.mutex_);
  requests_.running_requests_.erase(request_);
}

std::map<std::string, std::string> DirectRequests::EncodeAnnouncements() const {
  std::map<std::string, std::vector<CrashRecord>> records_by_database;
  const TimePoint now = runtime_.GetTime();
  {
    const MutexLock lock(mutex_);
    for (const RunningRequest& request : running_requests_) {
      if (request.announcement_time > now) continue;
      records_by_database[std::string(request.database_name)].push_back(request.record);
    }
  }
  std::map<std::string, std::string> bodies;
  for (const auto& [database_name, records] : records_by_database) {
    for (const Member& peer : membership_.RankPeers(database_name, kRequestObserverCount)) {
      bodies[peer.node_id] += EncodeCrashRecords(records);
    }
  }
  return bodies;
}

void DirectRequests::AnnounceRequests() {
  const FifoSemaphore::Permit permit = sender_semaphore_.Acquire(Duration::max());
  std::map<std::string, std::string> bodies = EncodeAnnouncements();
  for (const auto& [node_id, body] : sent_bodies_) {
    if (!body || !body->empty()) bodies.try_emplace(node_id);
  }
  std::vector<Member> peers;
  // A suspected peer receives its list when it is active again, so it does not delay the others.
  if (!bodies.empty()) peers = membership_.GetActiveMembers();
  std::erase_if(peers, [&](const Member& peer) {
    const auto body = bodies.find(peer.node_id);
    return body == bodies.end() || body->second == sent_bodies_[peer.node_id];
  });
  const auto send_request = [&](size_t index) {
    const std::string& node_id = peers[index].node_id;
    PeerRequest request{.target = kRunningRequestsPath,
                        .body = bodies.at(node_id),
                        .connect_timeout = kReadSilenceTimeout,
                        .silence_timeout = kReadSilenceTimeout};
    request.fields.Add(kNodeIdField, membership_.GetLocalMember().node_id);
    if (transport_.Send(peers[index], std::move(request)).outcome == PeerOutcome::kReplied) {
      sent_bodies_.at(node_id) = bodies.at(node_id);
    } else {
      sent_bodies_.at(node_id).reset();
    }
    return Status();
  };
  std::ignore = RunInParallel(runtime_, peers.size(), kBroadcastConcurrency, send_request);
}

Status DirectRequests::HandleAnnouncement(const std::string& node_id, std::string_view body) {
  ASSIGN_OR_RETURN(const std::vector<CrashRecord> records, DecodeCrashRecords(body));
  const MutexLock lock(mutex_);
  std::erase_if(announcements_, [&](const auto& item) { return item.second.node_id == node_id; });
  for (const CrashRecord& record : records) {
    // A waiting copy of a request must not replace an active copy on the same node.
    Announcement& announcement = announcements_[record.fingerprint];
    if (announcement.node_id != node_id || record.crash_count != 0)
      announcement = {node_id, record};
  }
  return {};
}

std::optional<DirectRequests::Announcement> DirectRequests::FindAnnouncement(
    uint64_t fingerprint) const {
  const MutexLock lock(mutex_);
  const auto found = announcements_.find(fingerprint);
  return found == announcements_.end() ? std::nullopt : std::optional(found->second);
}

void DirectRequests::RemoveAnnouncement(uint64_t fingerprint) {
  const MutexLock lock(mutex_);
  announcements_.erase(fingerprint);
}

}  // namespace coldpage
