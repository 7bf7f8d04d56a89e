#include "server/sqlite_account.h"

#include <utility>

#include "sqlite_guard/sqlite_guard.h"

namespace coldpage {
namespace {

thread_local MemoryAccount* current_account = nullptr;

}  // namespace

void InstallSqliteMemoryAccounting() {
  SetSqliteMemoryChargeFunction([](int64_t byte_count) {
    return current_account == nullptr || current_account->TryAdd(byte_count);
  });
}

ScopedSqliteAccount::ScopedSqliteAccount(MemoryAccount& account)
    : previous_account_(std::exchange(current_account, &account)) {}

ScopedSqliteAccount::~ScopedSqliteAccount() { current_account = previous_account_; }

}  // namespace coldpage
