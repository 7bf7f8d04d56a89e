#pragma once

// Tells all members of a node that has stopped replying. Otherwise each would learn of it from the
// timeout of a client's request, which in a large cluster affects most requests for many seconds.
// See journal/node-loss.md.
//
// Invariants:
//  1. A report only causes a probe. A node suspects a member only after its own timeout.
//  2. A node probes and reports a member at most once in kReportLifetime, and sends at most kFanOut
//     reports in each round. A saturated node does neither, since its timeouts prove little.

#include <set>

#include "cluster/owner_locator.h"

namespace coldpage {

// Thread-safe.
class FailureGossip {
 public:
  static constexpr Duration kRoundInterval = std::chrono::milliseconds(25);

  FailureGossip(Engine& engine, PeerTransport& transport, Membership& membership,
                OwnerLocator& locator)
      : engine_(engine), transport_(transport), membership_(membership), locator_(locator) {}
  ~FailureGossip() { sends_.WaitForTasks(); }

  // Call it every kRoundInterval. Neither function blocks.
  void RunRound();
  // `body` is that of a request for kSilentNodesPath.
  void HandleReport(std::string_view body);

  // Counts the suspicions that followed a report.
  uint64_t GetConfirmedCount() const { return confirmed_count_; }

 private:
  static constexpr Duration kReportLifetime = std::chrono::seconds(5);
  static constexpr size_t kFanOut = 4;

  struct Entry {
    TimePoint start_time;
    std::optional<Future<ProbeResult>> probe;  // Until its reply or its timeout.
    bool was_reported = false;                 // By another member.
    int remaining_round_count = 0;
  };

  bool IsSaturated() const;
  void StartProbe(const Member& member, bool was_reported) REQUIRES(mutex_);
  void CheckProbe(const std::string& node_id, Entry& entry, TimePoint now) REQUIRES(mutex_);
  void SendReport(const std::set<std::string>& node_ids);

  Engine& engine_;
  PeerTransport& transport_;
  Membership& membership_;
  OwnerLocator& locator_;
  TaskGroup sends_{GetSystemRuntime()};
  std::atomic<uint64_t> confirmed_count_ = 0;
  Mutex mutex_;
  std::vector<Member> suspected_members_ GUARDED_BY(mutex_);  // At the last round.
  std::map<std::string, Entry> entries_ GUARDED_BY(mutex_);   // By node id.
};

}  // namespace coldpage
