#include "util/resource_budget.h"

#include <algorithm>

namespace coldpage {
namespace {

// The last eighth of the limit is given out a quarter at a time, so that it lasts for many tenants.
constexpr int64_t kReserveDivisor = 8;
constexpr int64_t kReserveShareDivisor = 4;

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
  const auto entry = usage_by_tenant_.try_emplace(tenant).first;
  int64_t& tenant_usage = entry->second;
  const bool is_granted = amount <= 0 || tenant_usage + amount <= GetShare(usage_ - tenant_usage);
  if (is_granted) {
    usage_ += amount;
    tenant_usage += amount;
  }
  if (tenant_usage == 0) usage_by_tenant_.erase(entry);
  return is_granted;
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

}  // namespace coldpage
