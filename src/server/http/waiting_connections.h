#pragma once

#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "util/runtime.h"

namespace coldpage {

using ConnectionId = uint64_t;

// The connections that wait for their client, indexed to choose the ones to close. Not thread-safe.
class WaitingConnections {
 public:
  struct Entry {
    std::string tenant;   // Empty for a connection that never authenticated.
    uint64_t weight = 1;  // What the connection costs the node.
    TimePoint start_time;
    TimePoint deadline = kNoDeadline;

    bool operator==(const Entry&) const = default;
  };

  // Requires that `connection_id` is absent.
  void Add(ConnectionId connection_id, Entry entry);
  // Returns false if `connection_id` is absent.
  bool Remove(ConnectionId connection_id);

  bool Contains(ConnectionId connection_id) const { return entries_.contains(connection_id); }
  uint64_t GetTotalWeight() const { return total_weight_; }
  // Returns the oldest connection of the tenant with the most weight, so that a tenant that exceeds
  // the limits loses its own connections.
  std::optional<ConnectionId> FindEvictionCandidate() const;
  std::vector<ConnectionId> ListTenantConnections(const std::string& tenant) const;
  std::vector<ConnectionId> ListExpired(TimePoint now) const;

 private:
  struct Tenant {
    uint64_t weight = 0;
    std::set<std::pair<TimePoint, ConnectionId>> connections;
  };

  void SetTenantWeight(const std::string& name, Tenant& tenant, uint64_t weight);

  std::unordered_map<ConnectionId, Entry> entries_;
  std::unordered_map<std::string, Tenant> tenants_;
  std::set<std::pair<uint64_t, std::string>> tenants_by_weight_;
  uint64_t total_weight_ = 0;
};

}  // namespace coldpage
