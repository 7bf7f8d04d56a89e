#pragma once

#include <atomic>

#include "util/bytes.h"
#include "util/status.h"

namespace coldpage {

// The memory that all requests of a node share, beyond the allowance of each account. Thread-safe.
class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(static_cast<int64_t>(limit_bytes)) {}

  int64_t GetUsedBytes() const { return used_bytes_; }

 private:
  friend class MemoryAccount;

  const int64_t limit_bytes_;
  std::atomic<int64_t> used_bytes_ = 0;
};

// Counts the memory of one request or SQLite connection. Not thread-safe.
class MemoryAccount {
 public:
  // An account below this size does not use the budget, so large requests cannot starve small ones.
  static constexpr int64_t kAllowanceBytes = 4 * kMiB;

  explicit MemoryAccount(MemoryBudget& budget, int64_t limit_bytes = INT64_MAX)
      : budget_(budget), limit_bytes_(limit_bytes) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { budget_.used_bytes_ -= reserved_bytes_; }

  // Adds `byte_count`, which may be negative. Returns false, with no change, past a limit.
  bool TryAdd(int64_t byte_count);
  Status Add(uint64_t byte_count);
  // The cause of the last failure: kLimitExceeded for this account, or kOverloaded for the budget.
  Status GetLastError() const;
  int64_t GetUsedBytes() const { return used_bytes_; }

 private:
  MemoryBudget& budget_;
  const int64_t limit_bytes_;
  int64_t used_bytes_ = 0;
  int64_t reserved_bytes_ = 0;  // Taken from the budget.
  bool has_exceeded_own_limit_ = false;
};

// Routes SQLite's allocations through the current account of each thread. Call it before any
// connection is open.
void InstallSqliteMemoryAccounting();

// Makes `account` this thread's current account while it exists.
class ScopedSqliteAccount {
 public:
  explicit ScopedSqliteAccount(MemoryAccount& account);
  ScopedSqliteAccount(const ScopedSqliteAccount&) = delete;
  ScopedSqliteAccount& operator=(const ScopedSqliteAccount&) = delete;
  ~ScopedSqliteAccount();

 private:
  MemoryAccount* const previous_account_;
};

}  // namespace coldpage
