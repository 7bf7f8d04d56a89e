#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "util/bytes.h"
#include "util/resource_budget.h"
#include "util/runtime.h"
#include "util/status.h"

namespace coldpage {

class MemoryAccount;

// A response keeps its memory until it has waited this long for its client.
inline constexpr Duration kMinReclaimedResponseAge = std::chrono::seconds(1);

// The bytes of memory that the requests and streams of a node share. Thread-safe.
class MemoryBudget : public ResourceBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes)
      : ResourceBudget(static_cast<int64_t>(limit_bytes), /*tenant_fraction=*/0.6) {}

  bool IsMajorConsumer(const std::string& database_name) const {
    return GetUsage(database_name) > GetLimit() / 8;
  }

  // Ends one request of a database to free its memory, or returns false. It is called inside
  // allocations, so it must neither wait nor add to an account.
  using ReclaimFunction = std::function<bool(const std::string& database_name)>;
  void SetReclaimFunction(ReclaimFunction reclaim);
  // As ResourceReservation::TryResize. Past the share, it first reclaims memory of the databases
  // that hold much more than this one would, since enough of them leave any other no share.
  bool TryResize(ResourceReservation& reservation, int64_t byte_count);
  // Calls `send`, which must not use `account`. If that stalls while a database that holds no more
  // memory lacks some, this empties `account`, calls `abort_send` on another thread, and returns
  // kOverloaded. It is for a response that its client can resume.
  Status RunReclaimableSend(MemoryAccount& account, const std::function<Status()>& send,
                            const Task& abort_send);

  // Accounts that keep their memory while they wait for more would deadlock, so only the largest
  // may wait. Returns whether that is `account`. Call it before each sleep, and EndWait at the end.
  bool TryWait(const MemoryAccount& account);
  void EndWait(const MemoryAccount& account);
  bool HasWaiter(const std::string& database_name);

 private:
  struct RunningSend {
    MemoryAccount& account;
    const Task& abort;
    TimePoint start_time;
    bool is_reclaimed = false;
  };

  bool ReclaimStalledSends(ResourceReservation& reservation, int64_t byte_count)
      REQUIRES(reclaim_mutex_);

  Mutex reclaim_mutex_;
  std::list<RunningSend*> running_sends_ GUARDED_BY(reclaim_mutex_);  // Oldest first.
  ReclaimFunction reclaim_ GUARDED_BY(reclaim_mutex_);
  Mutex waiter_mutex_;
  const MemoryAccount* waiter_ GUARDED_BY(waiter_mutex_) = nullptr;
  int64_t waiter_bytes_ GUARDED_BY(waiter_mutex_) = 0;
};

// Counts the memory of one request or SQLite connection. Not thread-safe.
class MemoryAccount {
 public:
  // The budget counts whole multiples of this, so most allocations do not take its mutex.
  static constexpr int64_t kGranuleBytes = 64 * kKiB;

  MemoryAccount(MemoryBudget& budget, std::string database_name, int64_t limit_bytes = INT64_MAX)
      : budget_(budget),
        reservation_(&budget, std::move(database_name)),
        limit_bytes_(std::min(limit_bytes, budget.GetShare())) {}

  // Adds `byte_count`, which may be negative. Returns false, with no change, past a limit.
  bool TryAdd(int64_t byte_count);
  Status Add(uint64_t byte_count);
  // For memory that cannot be refused. Past the share, it leaves the database none for others.
  void ForceAdd(uint64_t byte_count);
  void Subtract(uint64_t byte_count) { TryAdd(-static_cast<int64_t>(byte_count)); }
  // The cause of the last failure: kLimitExceeded for this account, or kOverloaded for the budget.
  Status GetLastError() const;
  const std::string& GetDatabaseName() const { return reservation_.GetTenant(); }
  int64_t GetLimitBytes() const { return limit_bytes_; }
  int64_t GetUsedBytes() const { return used_bytes_; }

 private:
  MemoryBudget& budget_;
  ResourceReservation reservation_;
  const int64_t limit_bytes_;
  int64_t used_bytes_ = 0;
  bool has_exceeded_own_limit_ = false;
};

}  // namespace coldpage
