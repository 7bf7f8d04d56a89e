#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/peer_transport.h"
#include "util/mutex.h"

namespace coldpage {

// This node's view of the cluster, and the placement of databases on it. Thread-safe.
//
// A suspected member stays known, and placement skips it. This node suspects itself while it does
// not serve.
class Membership {
 public:
  explicit Membership(Member local_member);

  const Member& GetLocalMember() const { return local_member_; }

  // Adds `member` or updates its URL. Does not change whether it is suspected.
  void AddMember(const Member& member);
  void RemoveMember(std::string_view node_id);
  // Returns whether that changed the member's state.
  bool SetSuspected(std::string_view node_id, bool is_suspected);

  // Also finds a removed member, which can hold streams before this node sees it return.
  std::optional<Member> FindMember(std::string_view node_id) const;
  // Each is sorted by node id.
  std::vector<Member> GetActiveMembers() const { return GetMembers(false); }
  std::vector<Member> GetSuspectedMembers() const { return GetMembers(true); }

  // Returns the active member with the highest rendezvous score for the database. Returns nullopt
  // if that is this node, or if no member is active.
  std::optional<Member> FindRemotePlacement(std::string_view database_name) const;
  // False while this node suspects itself.
  bool IsPlacedLocally(std::string_view database_name) const;
  bool IsPlacedRemotely(std::string_view database_name) const {
    return FindRemotePlacement(database_name).has_value();
  }
  // Returns at most `max_count` active members other than this node, highest score first.
  std::vector<Member> RankPeers(std::string_view database_name, size_t max_count) const;

 private:
  struct Entry {
    uint64_t node_hash = 0;
    bool is_suspected = false;
    Member member;
  };

  // Returns null if no member is active.
  const Member* FindPlacement(std::string_view database_name) const REQUIRES(mutex_);
  std::vector<Member> GetMembers(bool is_suspected) const;

  const Member local_member_;
  mutable Mutex mutex_;
  std::vector<Entry> entries_ GUARDED_BY(mutex_);  // Sorted by node id.
  // At most one for each lease.
  std::map<std::string, Member, std::less<>> removed_members_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
