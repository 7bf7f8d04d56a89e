#pragma once

#include <unordered_map>

#include "util/bytes.h"
#include "util/mutex.h"
#include "util/status.h"

namespace coldpage {

// The memory that all requests of a node share, beyond the allowance of each account. The accounts
// of one database, allowances included, have three quarters of it at most. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(static_cast<int64_t>(limit_bytes)) {}

  int64_t GetUsedBytes() const;

 private:
  friend class MemoryAccount;

  int64_t GetDatabaseLimitBytes() const { return limit_bytes_ / 4 * 3; }
  // Changes the size of one account of `database_name`. Returns false, with no change, past a
  // limit.
  bool TryResize(const std::string& database_name, int64_t old_bytes, int64_t new_bytes);

  const int64_t limit_bytes_;
  mutable Mutex mutex_;
  int64_t used_bytes_ = 0;
  std::unordered_map<std::string, int64_t> database_bytes_;
};

// Counts the memory of one request or SQLite connection. Not thread-safe.
class MemoryAccount {
 public:
  // Other databases cannot make an account fail below this size.
  static constexpr int64_t kAllowanceBytes = 4 * kMiB;
  // The budget counts whole multiples of this, so most allocations do not take its mutex.
  static constexpr int64_t kGranuleBytes = 128 * kKiB;

  MemoryAccount(MemoryBudget& budget, std::string database_name, int64_t limit_bytes = INT64_MAX)
      : budget_(budget),
        database_name_(std::move(database_name)),
        limit_bytes_(std::min(limit_bytes, budget.GetDatabaseLimitBytes())) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { TryAdd(-used_bytes_); }

  // Adds `byte_count`, which may be negative. Returns false, with no change, past a limit.
  bool TryAdd(int64_t byte_count);
  Status Add(uint64_t byte_count);
  // The cause of the last failure: kLimitExceeded for this account, or kOverloaded for the budget.
  Status GetLastError() const;
  int64_t GetUsedBytes() const { return used_bytes_; }

 private:
  MemoryBudget& budget_;
  const std::string database_name_;
  const int64_t limit_bytes_;
  int64_t used_bytes_ = 0;
  bool has_exceeded_own_limit_ = false;
};

}  // namespace coldpage
