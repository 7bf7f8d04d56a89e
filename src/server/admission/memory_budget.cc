#include "server/admission/memory_budget.h"

namespace coldpage {
namespace {

// With 1, databases of similar usage would keep ending each other's requests.
constexpr int64_t kReclaimUsageFactor = 2;

}  // namespace

void MemoryBudget::SetReclaimFunction(ReclaimFunction reclaim) {
  const MutexLock lock(reclaim_mutex_);
  reclaim_ = std::move(reclaim);
}

bool MemoryBudget::TryResize(ResourceReservation& reservation, int64_t byte_count) {
  if (reservation.TryResize(byte_count)) return true;
  const MutexLock lock(reclaim_mutex_);
  if (!reclaim_) return false;
  const int64_t max_kept_bytes = kReclaimUsageFactor * (GetUsage(reservation.GetTenant()) +
                                                        byte_count - reservation.GetAmount());
  for (const std::string& database_name : ListTenantsAbove(max_kept_bytes)) {
    do {
      if (reservation.TryResize(byte_count)) return true;
    } while (GetUsage(database_name) > max_kept_bytes && reclaim_(database_name));
  }
  return false;
}

bool MemoryAccount::TryAdd(int64_t byte_count) {
  // A thread can free memory that another account allocated, such as a shared schema.
  const int64_t new_used_bytes = std::max<int64_t>(used_bytes_ + byte_count, 0);
  if ((byte_count > 0 && new_used_bytes > limit_bytes_) ||
      !budget_.TryResize(reservation_, new_used_bytes / kGranuleBytes * kGranuleBytes)) {
    has_exceeded_own_limit_ = new_used_bytes > limit_bytes_;
    return false;
  }
  used_bytes_ = new_used_bytes;
  return true;
}

Status MemoryAccount::Add(uint64_t byte_count) {
  return TryAdd(static_cast<int64_t>(byte_count)) ? Status() : GetLastError();
}

void MemoryAccount::ForceAdd(uint64_t byte_count) {
  if (TryAdd(static_cast<int64_t>(byte_count))) return;
  used_bytes_ += static_cast<int64_t>(byte_count);
  reservation_.ForceResize(used_bytes_ / kGranuleBytes * kGranuleBytes);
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
