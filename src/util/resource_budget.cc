#include "util/resource_budget.h"

#include <algorithm>
#include <map>

namespace coldpage {
namespace {

// The last eighth of the limit is given out a quarter at a time, so that it lasts for many tenants.
constexpr int64_t kReserveDivisor = 8;
constexpr int64_t kReserveShareDivisor = 4;
constexpr size_t kRemovalBatchCount = 1024;

}  // namespace

int64_t ResourceBudget::GetShare(int64_t other_usage) const {
  const int64_t limit = limit_;
  const int64_t available = std::max<int64_t>(limit - other_usage, 0);
  const int64_t share_above_reserve = std::min(static_cast<int64_t>(tenant_fraction_ * available),
                                               available - limit / kReserveDivisor);
  const int64_t share_of_reserve = (available + kReserveShareDivisor - 1) / kReserveShareDivisor;
  return std::max(share_above_reserve, share_of_reserve);
}

bool ResourceBudget::TryAdd(const std::string& tenant, int64_t amount) {
  const MutexLock lock(mutex_);
  int64_t& tenant_usage = usage_by_tenant_[tenant];
  const bool is_granted = amount <= 0 || tenant_usage + amount <= GetShare(usage_ - tenant_usage);
  if (is_granted) {
    usage_ += amount;
    tenant_usage += amount;
  }
  // Empty entries are removed in batches, so that a request allocates none.
  if (usage_by_tenant_.size() > max_entry_count_) {
    std::erase_if(usage_by_tenant_, [](const auto& entry) { return entry.second == 0; });
    max_entry_count_ = usage_by_tenant_.size() + kRemovalBatchCount;
  }
  return is_granted;
}

void ResourceBudget::ForceAdd(const std::string& tenant, int64_t amount) {
  const MutexLock lock(mutex_);
  usage_by_tenant_[tenant] += amount;
  usage_ += amount;
}

bool ResourceBudget::IsAboveShare(const std::string& tenant) const {
  const MutexLock lock(mutex_);
  const auto entry = usage_by_tenant_.find(tenant);
  return entry != usage_by_tenant_.end() && entry->second > GetShare(usage_ - entry->second);
}

int64_t ResourceBudget::GetUsage() const {
  const MutexLock lock(mutex_);
  return usage_;
}

int64_t ResourceBudget::GetUsage(const std::string& tenant) const {
  const MutexLock lock(mutex_);
  const auto entry = usage_by_tenant_.find(tenant);
  return entry == usage_by_tenant_.end() ? 0 : entry->second;
}

std::vector<std::string> ResourceBudget::ListTenantsAbove(int64_t amount) const {
  std::multimap<int64_t, std::string, std::greater<>> tenants_by_usage;
  MutexLock lock(mutex_);
  for (const auto& [tenant, usage] : usage_by_tenant_) {
    if (usage > amount) tenants_by_usage.emplace(usage, tenant);
  }
  lock.unlock();
  std::vector<std::string> tenants;
  for (auto& [usage, tenant] : tenants_by_usage) tenants.push_back(std::move(tenant));
  return tenants;
}

}  // namespace coldpage
