#include "server/memory_budget.h"

#include <malloc.h>
#include <sqlite3.h>

#include <algorithm>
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

bool MemoryAccount::TryAdd(int64_t byte_count) {
  // A thread can free memory that another account allocated, such as a shared schema.
  const int64_t new_used_bytes = std::max<int64_t>(used_bytes_ + byte_count, 0);
  if (new_used_bytes > limit_bytes_) {
    has_exceeded_own_limit_ = true;
    return false;
  }
  const int64_t increase = std::max<int64_t>(new_used_bytes - kAllowanceBytes, 0) - reserved_bytes_;
  if (increase != 0 && (budget_.used_bytes_ += increase) > budget_.limit_bytes_ && increase > 0) {
    budget_.used_bytes_ -= increase;
    has_exceeded_own_limit_ = reserved_bytes_ + increase > budget_.limit_bytes_;
    return false;
  }
  used_bytes_ = new_used_bytes;
  reserved_bytes_ += increase;
  return true;
}

Status MemoryAccount::Add(uint64_t byte_count) {
  return TryAdd(static_cast<int64_t>(byte_count)) ? Status() : GetLastError();
}

Status MemoryAccount::GetLastError() const {
  if (has_exceeded_own_limit_) {
    return MakeError(StatusCode::kLimitExceeded, "the request needs more than {} bytes of memory",
                     std::min(limit_bytes_, budget_.limit_bytes_));
  }
  return MakeError(StatusCode::kOverloaded, "the node's {} bytes of request memory are in use",
                   budget_.limit_bytes_);
}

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
