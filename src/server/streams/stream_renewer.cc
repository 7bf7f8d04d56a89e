#include "server/streams/stream_renewer.h"

#include "cluster/peer_protocol.h"
#include "server/api/baton_scanner.h"

namespace coldpage {

void StreamRenewer::RecordPartialBody(std::string baton) {
  if (baton.empty()) return;
  const MutexLock lock(mutex_);
  batons_.insert(std::move(baton));
}

void StreamRenewer::StartRenewals() {
  const MutexLock lock(mutex_);
  if (!batons_.empty()) renewal_task_.TryStartTask([this] { RenewStreams(); });
}

void StreamRenewer::RenewStreams() {
  MutexLock lock(mutex_);
  const std::vector<std::string> batons(batons_.begin(), batons_.end());
  batons_.clear();
  lock.unlock();
  const auto renew_stream = [&](size_t index) {
    const std::string node_id = GetBatonNodeId(batons[index]);
    if (node_id == membership_.GetLocalMember().node_id) {
      streams_.RenewStream(batons[index]);
    } else if (const std::optional<Member> holder = membership_.FindMember(node_id)) {
      const std::string target = std::string(kRenewStreamPathPrefix) + batons[index];
      transport_.Send(*holder, {.target = target,
                                .connect_timeout = kProbeTimeout,
                                .inactivity_timeout = kProbeTimeout});
    }
    return Status();
  };
  std::ignore =
      RunInParallel(GetSystemRuntime(), batons.size(), kBroadcastConcurrency, renew_stream);
}

}  // namespace coldpage
