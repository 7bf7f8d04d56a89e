#include "server/http/waiting_connections.h"

namespace coldpage {

void WaitingConnections::Add(ConnectionId connection_id, Entry entry) {
  Tenant& tenant = tenants_[entry.tenant];
  tenant.connections.emplace(entry.start_time, connection_id);
  SetTenantWeight(entry.tenant, tenant, tenant.weight + entry.weight);
  COLDPAGE_CHECK(entries_.emplace(connection_id, std::move(entry)).second);
}

bool WaitingConnections::Remove(ConnectionId connection_id) {
  const auto node = entries_.extract(connection_id);
  if (!node) return false;
  const Entry& entry = node.mapped();
  Tenant& tenant = tenants_.at(entry.tenant);
  tenant.connections.erase({entry.start_time, connection_id});
  SetTenantWeight(entry.tenant, tenant, tenant.weight - entry.weight);
  if (tenant.connections.empty()) tenants_.erase(entry.tenant);
  return true;
}

void WaitingConnections::SetTenantWeight(const std::string& name, Tenant& tenant, uint64_t weight) {
  tenants_by_weight_.erase({tenant.weight, name});
  total_weight_ += weight - tenant.weight;
  tenant.weight = weight;
  if (!tenant.connections.empty()) tenants_by_weight_.emplace(weight, name);
}

std::optional<ConnectionId> WaitingConnections::FindEvictionCandidate() const {
  if (tenants_by_weight_.empty()) return std::nullopt;
  return tenants_.at(tenants_by_weight_.rbegin()->second).connections.begin()->second;
}

std::vector<ConnectionId> WaitingConnections::ListTenantConnections(
    const std::string& tenant) const {
  std::vector<ConnectionId> connection_ids;
  if (const auto entry = tenants_.find(tenant); entry != tenants_.end()) {
    for (const auto& [start_time, connection_id] : entry->second.connections) {
      connection_ids.push_back(connection_id);
    }
  }
  return connection_ids;
}

std::vector<ConnectionId> WaitingConnections::ListExpired(TimePoint now) const {
  std::vector<ConnectionId> connection_ids;
  for (const auto& [connection_id, entry] : entries_) {
    if (entry.deadline <= now) connection_ids.push_back(connection_id);
  }
  return connection_ids;
}

}  // namespace coldpage
