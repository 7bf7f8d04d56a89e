#include "server/admission/memory_budget.h"

#include "util/exceptions.h"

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
  if (ReclaimStalledSends(reservation, byte_count)) return true;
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

Status MemoryBudget::RunReclaimableSend(MemoryAccount& account, const std::function<Status()>& send,
                                        const Task& abort_send) {
  RunningSend running_send{account, abort_send, GetSystemRuntime().GetTime()};
  MutexLock lock(reclaim_mutex_);
  const auto position = running_sends_.insert(running_sends_.end(), &running_send);
  lock.unlock();
  Status status = CatchExceptions(send);
  lock.lock();
  running_sends_.erase(position);
  if (!running_send.is_reclaimed) return status;
  return {StatusCode::kOverloaded,
          "the node is short of request memory, and the client has stopped reading"};
}

bool MemoryBudget::ReclaimStalledSends(ResourceReservation& reservation, int64_t byte_count) {
  const TimePoint max_start_time = GetSystemRuntime().GetTime() - kMinReclaimedResponseAge;
  for (RunningSend* const send : running_sends_) {
    if (send->start_time > max_start_time) break;
    MemoryAccount& account = send->account;
    if (account.GetUsedBytes() < MemoryAccount::kGranuleBytes ||
        GetUsage(account.GetDatabaseName()) < GetUsage(reservation.GetTenant())) {
      continue;
    }
    send->is_reclaimed = true;
    account.Subtract(account.GetUsedBytes());
    send->abort();
    if (reservation.TryResize(byte_count)) return true;
  }
  return false;
}

bool MemoryBudget::TryWait(const MemoryAccount& account) {
  const MutexLock lock(waiter_mutex_);
  if (waiter_ == nullptr || account.GetUsedBytes() > waiter_bytes_) {
    waiter_ = &account;
    waiter_bytes_ = account.GetUsedBytes();
  }
  return waiter_ == &account;
}

void MemoryBudget::EndWait(const MemoryAccount& account) {
  const MutexLock lock(waiter_mutex_);
  if (waiter_ == &account) waiter_ = nullptr;
}

bool MemoryBudget::HasWaiter(const std::string& database_name) {
  const MutexLock lock(waiter_mutex_);
  return waiter_ != nullptr && waiter_->GetDatabaseName() == database_name;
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
