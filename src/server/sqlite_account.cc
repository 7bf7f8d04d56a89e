#include "server/sqlite_account.h"

#include <malloc.h>
#include <sqlite3.h>

#include <utility>

namespace coldpage {
namespace {

thread_local MemoryAccount* current_account = nullptr;

bool TryCharge(int64_t byte_count) {
  return current_account == nullptr || current_account->TryAdd(byte_count);
}

int GetBlockSize(void* block) { return static_cast<int>(malloc_usable_size(block)); }

void* AllocateBlock(int size) {
  void* block = malloc(size);
  if (TryCharge(GetBlockSize(block))) return block;
  free(block);
  return nullptr;
}

void FreeBlock(void* block) {
  TryCharge(-GetBlockSize(block));
  free(block);
}

void* ReallocateBlock(void* block, int size) {
  const int old_size = GetBlockSize(block);
  if (!TryCharge(size - old_size)) return nullptr;
  void* resized = realloc(block, size);
  const int new_size = resized == nullptr ? old_size : GetBlockSize(resized);
  TryCharge(new_size - size);  // A refusal here leaves out only the allocator's rounding.
  return resized;
}

}  // namespace

void InstallSqliteMemoryAccounting() {
  const sqlite3_mem_methods methods{.xMalloc = AllocateBlock,
                                    .xFree = FreeBlock,
                                    .xRealloc = ReallocateBlock,
                                    .xSize = GetBlockSize,
                                    .xRoundup = [](int size) { return (size + 7) & ~7; },
                                    .xInit = [](void*) { return SQLITE_OK; },
                                    .xShutdown = [](void*) {}};
  // SQLite's own statistics take a process-wide mutex for each allocation.
  COLDPAGE_CHECK(sqlite3_shutdown() == SQLITE_OK &&
                 sqlite3_config(SQLITE_CONFIG_MALLOC, &methods) == SQLITE_OK &&
                 sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0) == SQLITE_OK &&
                 sqlite3_initialize() == SQLITE_OK);
}

ScopedSqliteAccount::ScopedSqliteAccount(MemoryAccount& account)
    : previous_account_(std::exchange(current_account, &account)) {}

ScopedSqliteAccount::~ScopedSqliteAccount() { current_account = previous_account_; }

}  // namespace coldpage
