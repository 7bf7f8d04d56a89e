#include "cluster/crash_report.h"

#include "cluster/peer_protocol.h"

namespace coldpage {

FetchOptions MakeQuarantineFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "quarantine"},
          .timeout = std::chrono::seconds(2)};
}

void BroadcastCrashReport(Runtime& runtime, PeerTransport& transport, const Membership& membership,
                          std::string_view path, std::string_view body,
                          const std::vector<Task>& store_tasks) {
  constexpr Duration kReportTimeout = std::chrono::milliseconds(200);
  const std::vector<Member> peers = membership.RankPeers("", SIZE_MAX);
  const PeerRequest request{.target = path,
                            .body = body,
                            .connect_timeout = kReportTimeout,
                            .inactivity_timeout = kReportTimeout};
  const auto send_request = [&](size_t index) {
    if (index < store_tasks.size()) {
      store_tasks[index]();
    } else {
      transport.Send(peers[index - store_tasks.size()], request);
    }
    return Status();
  };
  std::ignore = RunInParallel(runtime, store_tasks.size() + peers.size(), kBroadcastConcurrency,
                              send_request);
}

}  // namespace coldpage
