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
class MemberDiscovery {
 public:
  // The time between two calls of Refresh. It must exceed the lease renewal interval.
  static constexpr Duration kRefreshInterval = std::chrono::seconds(6);

  MemberDiscovery(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler), transport_(transport), membership_(membership) {}

  // Lists the leases. After an error the membership is unchanged. Blocks. One call at a time.
  Status Refresh();
  // Ends the suspicion of each other member that replies that it serves. Blocks.
  void ProbeSuspectedMembers();

  // Each tells all other members, and blocks until they have replied or timed out.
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
  // Sends a request without a body to each other member of `members`, and passes on its success.
  void SendToMembers(const std::vector<Member>& members, std::string_view path,
                     const std::function<void(const Member&, bool)>& handle_result);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  std::mutex mutex_;
  std::map<std::string, LeaseState> leases_;
};

}  // namespace coldpage
