#include "server/memory_budget.h"

#include <algorithm>
#include <utility>

namespace coldpage {

int64_t MemoryBudget::GetUsedBytes() const {
  const MutexLock lock(mutex_);
  return used_bytes_;
}

bool MemoryBudget::TryResize(const std::string& database_name, int64_t old_bytes,
                             int64_t new_bytes) {
  const int64_t shared_increase = std::max(new_bytes, MemoryAccount::kAllowanceBytes) -
                                  std::max(old_bytes, MemoryAccount::kAllowanceBytes);
  const MutexLock lock(mutex_);
  int64_t& database_bytes = database_bytes_[database_name];
  const bool is_within_limits = used_bytes_ + shared_increase <= limit_bytes_ &&
                                database_bytes + new_bytes - old_bytes <= GetDatabaseLimitBytes();
  if (is_within_limits) {
    used_bytes_ += shared_increase;
    database_bytes += new_bytes - old_bytes;
  }
  if (database_bytes == 0) database_bytes_.erase(database_name);
  return is_within_limits;
}

bool MemoryAccount::TryAdd(int64_t byte_count) {
  // A thread can free memory that another account allocated, such as a shared schema.
  const int64_t new_used_bytes = std::max<int64_t>(used_bytes_ + byte_count, 0);
  const int64_t old_counted_bytes = used_bytes_ / kGranuleBytes * kGranuleBytes;
  const int64_t new_counted_bytes = new_used_bytes / kGranuleBytes * kGranuleBytes;
  if (new_used_bytes > limit_bytes_ ||
      (new_counted_bytes != old_counted_bytes &&
       !budget_.TryResize(database_name_, old_counted_bytes, new_counted_bytes))) {
    has_exceeded_own_limit_ = new_used_bytes > limit_bytes_;
    return false;
  }
  used_bytes_ = new_used_bytes;
  return true;
}

Status MemoryAccount::Add(uint64_t byte_count) {
  return TryAdd(static_cast<int64_t>(byte_count)) ? Status() : GetLastError();
}

Status MemoryAccount::GetLastError() const {
  if (has_exceeded_own_limit_) {
    return MakeError(StatusCode::kLimitExceeded, "the request needs more than {} bytes of memory",
                     limit_bytes_);
  }
  return MakeError(StatusCode::kOverloaded,
                   "the node's {} bytes of request memory are in use, or the database's {} bytes",
                   budget_.limit_bytes_, budget_.GetDatabaseLimitBytes());
}

}  // namespace coldpage
