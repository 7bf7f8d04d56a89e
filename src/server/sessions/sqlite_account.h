#pragma once

#include "server/admission/memory_budget.h"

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
  explicit ScopedSqliteAccount(MemoryAccount& account);
  ScopedSqliteAccount(const ScopedSqliteAccount&) = delete;
  ScopedSqliteAccount& operator=(const ScopedSqliteAccount&) = delete;
  ~ScopedSqliteAccount();

 private:
  MemoryAccount* const previous_account_;
};

}  // namespace coldpage
