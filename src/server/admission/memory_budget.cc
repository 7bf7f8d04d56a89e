#include "server/admission/memory_budget.h"

namespace coldpage {

bool MemoryAccount::TryAdd(int64_t byte_count) {
  // A thread can free memory that another account allocated, such as a shared schema.
  const int64_t new_used_bytes = std::max<int64_t>(used_bytes_ + byte_count, 0);
  if (new_used_bytes > limit_bytes_ ||
      !reservation_.TryResize(new_used_bytes / kGranuleBytes * kGranuleBytes)) {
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
                   "the database has used its share of the node's {} bytes of request memory",
                   budget_.GetLimit());
}

}  // namespace coldpage
