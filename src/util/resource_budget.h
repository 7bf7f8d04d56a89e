#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <unordered_map>
#include <vector>

#include "util/mutex.h"

namespace coldpage {

// A limited resource that tenants share, such as bytes of memory or running requests. Thread-safe.
//
// A tenant may hold a fraction of what the other tenants leave, so no tenant takes the last of it.
// Fixed shares would not do: two tenants with half each leave nothing (journal/node-limits.md).
class ResourceBudget {
 public:
  ResourceBudget(int64_t limit, double tenant_fraction)
      : limit_(limit), tenant_fraction_(tenant_fraction) {}

  // Adds `amount` to the usage of `tenant`. Returns false, with no change, past the tenant's share.
  // A negative amount always succeeds.
  bool TryAdd(const std::string& tenant, int64_t amount);
  // As TryAdd, also past the share.
  void ForceAdd(const std::string& tenant, int64_t amount);
  bool IsAboveShare(const std::string& tenant) const;
  // A lower limit takes nothing from a tenant. It only refuses growth.
  void SetLimit(int64_t limit) { limit_ = limit; }

  int64_t GetLimit() const { return limit_; }
  // Returns the most that a tenant may hold while the others hold `other_usage`.
  int64_t GetShare(int64_t other_usage = 0) const;
  int64_t GetUsage() const;
  int64_t GetUsage(const std::string& tenant) const;
  // Returns the tenants that hold more than `amount`, in descending order of usage.
  std::vector<std::string> ListTenantsAbove(int64_t amount) const;

 private:
  std::atomic<int64_t> limit_;
  const double tenant_fraction_;
  mutable Mutex mutex_;
  int64_t usage_ GUARDED_BY(mutex_) = 0;
  std::unordered_map<std::string, int64_t> usage_by_tenant_ GUARDED_BY(mutex_);
  size_t max_entry_count_ GUARDED_BY(mutex_) = 0;
};

// An amount that a tenant holds in a budget until destruction. Not thread-safe.
class ResourceReservation {
 public:
  // With a null `budget`, every amount is granted.
  ResourceReservation(ResourceBudget* budget, std::string tenant)
      : budget_(budget), tenant_(std::move(tenant)) {}
  ResourceReservation(const ResourceReservation&) = delete;
  ResourceReservation& operator=(const ResourceReservation&) = delete;
  ~ResourceReservation() { TryResize(0); }

  // Returns false, with no change, past the tenant's share.
  bool TryResize(int64_t amount) {
    if (amount == amount_) return true;
    if (budget_ != nullptr && !budget_->TryAdd(tenant_, amount - amount_)) return false;
    amount_ = amount;
    return true;
  }
  void ForceResize(int64_t amount) {
    if (budget_ != nullptr) budget_->ForceAdd(tenant_, amount - amount_);
    amount_ = amount;
  }
  int64_t GetAmount() const { return amount_; }
  const std::string& GetTenant() const { return tenant_; }

 private:
  ResourceBudget* const budget_;
  const std::string tenant_;
  int64_t amount_ = 0;
};

}  // namespace coldpage
