#pragma once

#include <functional>

#include "server/admission/memory_budget.h"
#include "util/fifo_semaphore.h"

namespace coldpage {

// Routes SQLite's allocations through the current account of each thread. Call it after
// InstallSqliteGuard, before any connection is open.
//
// Imports and compactions parse schemas with no account, under RunWithSqliteCpuLimit. Each may use
// `max_schema_bytes`, and only one at a time uses more than a small allowance.
void InstallSqliteMemoryAccounting(uint64_t max_schema_bytes);

// Makes `account` this thread's current account while it exists.
class ScopedSqliteAccount {
 public:
  // `handle_refusal` is called inside each allocation that `account` refuses.
  explicit ScopedSqliteAccount(MemoryAccount& account,
                               std::function<void()> handle_refusal = nullptr);
  ScopedSqliteAccount(const ScopedSqliteAccount&) = delete;
  ScopedSqliteAccount& operator=(const ScopedSqliteAccount&) = delete;
  ~ScopedSqliteAccount();

  // As MemoryAccount::TryAdd.
  bool TryAdd(int64_t byte_count);
  // Returns whether a ScopedReserveAccess has allocated memory that is still in use.
  bool HoldsReserve() const { return reserve_bytes_ != 0; }

 private:
  bool TryAddToReserve(int64_t byte_count);

  MemoryAccount& account_;
  const std::function<void()> handle_refusal_;
  ScopedSqliteAccount* const previous_account_;
  int64_t reserve_bytes_ = 0;
  FifoSemaphore::Permit reserve_permit_;
};

// For code that may crash after a failed allocation. While it exists, an allocation that this
// thread's account refuses is made from a reserve, which one thread at a time holds. It applies
// only if the account has a refusal handler, which must fail the statement.
class ScopedReserveAccess {
 public:
  ScopedReserveAccess();
  ScopedReserveAccess(const ScopedReserveAccess&) = delete;
  ScopedReserveAccess& operator=(const ScopedReserveAccess&) = delete;
  ~ScopedReserveAccess();
};

}  // namespace coldpage
