#pragma once

#include <map>

#include "cluster/member_directory.h"
#include "cluster/member_heartbeats.h"
#include "cluster/membership.h"
#include "util/mutex.h"

namespace coldpage {

// Keeps a Membership equal to the set of nodes that hold their leases. Thread-safe.
//
// Every node polls the MemberDirectory. A few random nodes a second, whatever the cluster's size,
// list the MemberHeartbeats and update it. A lease is read only for a new or suspected node.
// Announcements only make changes known sooner.
//
// An overloaded cluster loses leases and suspects members. The requests that this causes are
// bounded for each node, or they would sustain the overload (journal/scale.md).
class MemberDiscovery {
 public:
  // The time between two calls of Refresh.
  static constexpr Duration kRefreshInterval = std::chrono::seconds(3);

  MemberDiscovery(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler),
        transport_(transport),
        membership_(membership),
        directory_(scheduler) {}

  // These three block, and allow one call at a time. An error removes no member.
  // Reads the directory, the listing, and a bounded number of leases.
  Status LoadMembers();
  // Returns whether it is this node's turn to list the leases.
  bool ShouldListMembers();
  // Reads the directory. With `lists_leases`, then updates it.
  Status Refresh(bool lists_leases);

  // Probes a sample of the suspected members, and ends the suspicion of each that serves. Blocks.
  void ProbeSuspectedMembers();
  // Probes a sample of the others, so that a dead node that gets no requests is suspected before
  // its heartbeat expires. Blocks.
  void ProbeActiveMembers();
  // Probes a sample of Membership::GetMembersToIdentify for their builds. Blocks.
  void IdentifyMembers();

  // Each tells the other members, and blocks for a bounded time. AnnounceJoin does nothing soon
  // after an earlier call, which must have returned, or after LoadMembers saw many new nodes.
  void AnnounceJoin();
  void AnnounceLeave();
  // Handles another node's AnnounceJoin.
  void HandleJoin(const Member& member, const std::optional<BuildInfo>& build = std::nullopt);

 private:
  struct HolderState {
    std::string url;
    TimePoint grace_end_time{};  // Until then, an announcement overrides the store.
    // If true, only a directory removes the holder. If false, only this node's listing does, since
    // a directory can be older than the listing or announcement that added it.
    bool was_published = false;
    bool is_absent = false;
  };

  // Returns the holders of live leases that have a heartbeat. Omits those whose URLs it does not
  // know after `max_read_count` lease reads.
  Result<HolderUrls> ListHolders(size_t max_read_count, Duration listing_timeout);
  void ApplyHolders(const HolderUrls& holders, bool is_directory);
  void RemoveAbsentHolders();
  void PostponeAnnouncements(size_t member_count);
  // Sends `request` to each other member of `members`, until a time limit, and records the builds.
  void SendToMembers(
      const std::vector<Member>& members, PeerRequest request,
      const std::function<void(const Member&, const PeerReply&)>& handle_reply = nullptr);
  // Returns at most `count` of `members`, in random order.
  std::vector<Member> SampleMembers(std::vector<Member> members, size_t count);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  MemberDirectory directory_;
  MemberHeartbeats heartbeats_{scheduler_};
  size_t node_count_ = 0;  // That share the listings, by the last listing or new directory.
  TimePoint next_announcement_time_{};
  Mutex mutex_;
  std::map<std::string, HolderState> holders_ GUARDED_BY(mutex_);  // Without this node.
};

}  // namespace coldpage
