#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "cluster/load_meter.h"
#include "cluster/peer_transport.h"
#include "util/mutex.h"

namespace coldpage {

// This node's view of the cluster, and the placement of databases on it. Thread-safe.
//
// A suspected member stays known, and placement skips it. This node suspects itself while it does
// not serve. Placement also skips a member that cannot read the store's format, and a slow one
// unless no other is left.
class Membership {
 public:
  explicit Membership(Member local_member, std::string build_version = "");

  const Member& GetLocalMember() const { return local_member_; }
  const BuildInfo& GetLocalBuild() const { return local_build_; }

  // Adds `member` or updates its URL. Does not change whether it is suspected.
  void AddMember(const Member& member);
  void RemoveMember(std::string_view node_id);
  // Returns whether that changed the member's state.
  bool SetSuspected(std::string_view node_id, bool is_suspected);

  void SetStoreFormat(StoreFormat format);
  // Records a member's build. With nullopt, keeps the last one and marks the member unidentified.
  void SetBuild(std::string_view node_id, const std::optional<BuildInfo>& build);
  std::optional<BuildInfo> FindBuild(std::string_view node_id) const;
  // Returns the unsuspected members whose build is unknown, may have changed, or is too old.
  std::vector<Member> GetMembersToIdentify() const;

  // Records the load that a member, or this node, has just reported.
  void SetLoad(std::string_view node_id, const NodeLoad& load);
  // Keeps a member from getting further load until its next report.
  void ForgetLoad(std::string_view node_id);
  // Returns nullopt if the member has reported no load within the last minute.
  std::optional<NodeLoad> FindLoad(std::string_view node_id) const;
  NodeLoad GetLocalLoad() const { return FindLoad(local_member_.node_id).value_or(NodeLoad()); }
  void RecordProbeDelay(std::string_view node_id, Duration delay);
  PeerObservations GetPeerObservations() const;

  // Also finds a removed member, which can hold streams before this node sees it return.
  std::optional<Member> FindMember(std::string_view node_id) const;
  std::optional<Member> FindActiveMember(std::string_view node_id) const;
  // Returns whether so many members are suspected, or just were, that the network or this node is
  // the likely cause.
  bool HasManySuspects(std::string_view ignored_node_id = {}) const;
  // Each is sorted by node id.
  std::vector<Member> GetActiveMembers() const;
  std::vector<Member> GetSuspectedMembers() const;

  // Returns the active member with the highest rendezvous score for the database. Returns nullopt
  // if that is this node, or if no member is active. With `is_forwarded`, this node is not skipped
  // for being slow: a peer that does not know that would return the request.
  std::optional<Member> FindRemotePlacement(std::string_view database_name,
                                            std::span<const std::string> excluded_node_ids = {},
                                            bool is_forwarded = false) const;
  // False while this node suspects itself.
  bool IsPlacedLocally(std::string_view database_name) const;
  // Returns at most `max_count` active members other than this node, highest score first.
  std::vector<Member> RankPeers(std::string_view database_name, size_t max_count) const;

 private:
  struct Entry {
    uint64_t node_hash = 0;
    bool is_suspected = false;
    Member member;
    std::optional<BuildInfo> build;
    bool is_identified = false;  // False if the member may have restarted since `build` was set.
    TimePoint suspicion_end_time = TimePoint::min();
    NodeLoad load;
    TimePoint load_time = TimePoint::min();
    Duration probe_delay{0};
    TimePoint probe_time = TimePoint::min();

    std::optional<NodeLoad> FindLoad(TimePoint now) const;
    bool IsOlderThan(StoreFormat format) const { return build && build->max_format < format; }
  };

  bool IsActive(const Entry& entry) const;
  // Returns null if no member is active.
  const Member* FindPlacement(std::string_view database_name,
                              std::span<const std::string> excluded_node_ids = {},
                              bool is_forwarded = false) const REQUIRES(mutex_);
  std::vector<Member> SelectMembers(const std::function<bool(const Entry&)>& is_selected) const;

  const Member local_member_;
  const BuildInfo local_build_;
  std::atomic<StoreFormat> store_format_ = kOldestWritableStoreFormat;
  mutable Mutex mutex_;
  std::vector<Entry> entries_ GUARDED_BY(mutex_);  // Sorted by node id.
  // At most one for each lease.
  std::map<std::string, Member, std::less<>> removed_members_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
