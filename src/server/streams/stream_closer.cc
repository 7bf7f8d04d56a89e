#include "server/streams/stream_closer.h"

#include <algorithm>

#include "cluster/peer_protocol.h"
#include "server/api/baton_scanner.h"

namespace coldpage {
namespace {

constexpr Duration kCloseRetryInterval = std::chrono::seconds(1);
// A body that has arrived in parts can restart its stream's idle timeout this much later.
constexpr Duration kMaxRenewalDelay = std::chrono::seconds(1);
constexpr Duration kLeaseEndPollInterval = std::chrono::milliseconds(20);
constexpr size_t kMaxEndedBatonCount = 4096;

bool MayHoldStreams(const ObservedLease& lease) {
  if (!lease.record) return !lease.etag.empty();
  return !lease.record->url.empty() && lease.record->state != LeaseState::kEnded;
}

}  // namespace

bool StreamCloser::TryCloseStream(const std::string& baton) {
  const std::string node_id = GetBatonNodeId(baton);
  if (node_id == membership_.GetLocalMember().node_id) {
    streams_.TakeStream(baton);
    return true;
  }
  const std::optional<Member> holder = membership_.FindActiveMember(node_id);
  return holder && SendCloseRequests({*holder}, baton);
}

bool StreamCloser::TryCloseRefusedStream(const std::string& baton, Duration elapsed_time) {
  return elapsed_time >= transaction_idle_timeout_ + kMaxRenewalDelay || TryCloseStream(baton) ||
         GetTransactionFingerprint(baton) == 0;
}

void StreamCloser::CloseStream(const std::string& baton, TimePoint request_time) {
  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + transaction_idle_timeout_ + kMaxRenewalDelay;
  if (TryCloseStream(baton) || GetTransactionFingerprint(baton) == 0) return;
  if (!HasTransactionEnded(baton)) {
    WaitForTransactionEnd(baton, deadline);
    RecordTransactionEnd(baton);
  }
  runtime.SleepFor(
      std::max<Duration>(request_time + kUnconfirmedCloseDelay - runtime.GetTime(), {}));
}

bool StreamCloser::HasTransactionEnded(const std::string& baton) {
  const MutexLock lock(mutex_);
  return ended_batons_.contains(baton);
}

void StreamCloser::RecordTransactionEnd(const std::string& baton) {
  const MutexLock lock(mutex_);
  if (ended_batons_.size() >= kMaxEndedBatonCount) ended_batons_.clear();
  ended_batons_.insert(baton);
}

void StreamCloser::WaitForTransactionEnd(const std::string& baton, TimePoint deadline) {
  Runtime& runtime = GetSystemRuntime();
  EngineContext& context = engine_.GetContext();
  const std::string node_id = GetBatonNodeId(baton);
  while (runtime.GetTime() < deadline) {
    const TimePoint retry_time = std::min(deadline, runtime.GetTime() + kCloseRetryInterval);
    const Result<ObservedLease> lease = ReadLease(context.scheduler, node_id);
    if (lease.ok() && !MayHoldStreams(*lease)) return;
    std::vector<Member> peers = membership_.RankPeers(baton, kMaxProberCount);
    uint64_t incarnation = 0;
    if (const auto record = lease.ok() ? lease->record : std::nullopt) {
      incarnation = record->incarnation;
      peers.push_back({node_id, record->url});
      // As for a write, these revoke the lease of a node that has failed.
      locator_.LocateOwner(context, GetHolder(*record));
      if (peers.size() == 1) context.revoker.StartRequest(GetHolder(*record), "");
    }
    if (context.revoker.HasEnded(incarnation) || SendCloseRequests(peers, baton)) return;
    for (; runtime.GetTime() < retry_time; runtime.SleepFor(kLeaseEndPollInterval)) {
      if (context.revoker.HasEnded(incarnation)) return;
    }
  }
}

HttpResponse StreamCloser::HandleRequest(std::string_view path) {
  const std::string baton(path.substr(kCloseStreamPathPrefix.size()));
  return {.status_code =
              IsHeldBaton(baton) && TryCloseStream(baton) ? 200 : kRelayFailedStatusCode};
}

bool StreamCloser::SendCloseRequests(const std::vector<Member>& peers, const std::string& baton) {
  const std::string target = std::string(kCloseStreamPathPrefix) + baton;
  PeerRequest request = MakeProbeRequest(kProbeTimeout);
  request.target = target;
  std::atomic<bool> is_closed = false;
  std::ignore =
      RunInParallel(GetSystemRuntime(), peers.size(), kBroadcastConcurrency, [&](size_t index) {
        const PeerReply reply = transport_.Send(peers[index], request);
        if (reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200) {
          is_closed = true;
        }
        return Status();
      });
  return is_closed;
}

}  // namespace coldpage
