#pragma once

#include <map>
#include <mutex>

#include "cluster/membership.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Keeps a Membership equal to the set of nodes that renew their lease objects. Thread-safe.
//
// The listing alone tells which leases are renewed: their ETags change. A lease is read only to
// learn its URL, so a refresh of an unchanged cluster is one LIST for each 1,000 lease objects.
// Announcements only make changes known sooner.
//
// An overloaded cluster loses leases and suspects members. The requests that this causes are
// bounded for each node, or they would sustain the overload (journal/scale.md).
class MemberDiscovery {
 public:
  // The time between two calls of Refresh. It must exceed the lease renewal interval.
  static constexpr Duration kRefreshInterval = std::chrono::seconds(6);

  MemberDiscovery(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler), transport_(transport), membership_(membership) {}

  // Lists the leases. After an error the membership is unchanged. Blocks. One call at a time.
  Status Refresh();
  // Probes a sample of the suspected members, and ends the suspicion of each that serves. Blocks.
  void ProbeSuspectedMembers();

  // Each tells the other members, and blocks for a bounded time. AnnounceJoin does nothing soon
  // after an earlier call, which must have returned.
  void AnnounceJoin();
  void AnnounceLeave();
  // Handles another node's AnnounceJoin.
  void HandleJoin(const Member& member);

 private:
  struct LeaseState {
    std::string etag;
    bool is_read = false;   // The URL of this run of renewals is known.
    TimePoint join_time{};  // Of the last announcement.
  };

  // Applies a listing that started at `start_time`, and returns the node ids whose leases to read.
  std::vector<std::string> ApplyListing(const std::vector<ListedObject>& leases,
                                        TimePoint start_time);
  // Reads the node's lease, and adds or removes the member.
  void UpdateMember(const std::string& node_id, TimePoint start_time);
  // Sends a request without a body to each other member of `members`, until a time limit.
  void SendToMembers(const std::vector<Member>& members, std::string_view path,
                     const std::function<void(const Member&, const PeerReply&)>& handle_reply);
  // Returns at most `count` of `members`, in random order.
  std::vector<Member> SampleMembers(std::vector<Member> members, size_t count);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  TimePoint next_announcement_time_{};
  std::mutex mutex_;
  std::map<std::string, LeaseState> leases_;
};

}  // namespace coldpage
