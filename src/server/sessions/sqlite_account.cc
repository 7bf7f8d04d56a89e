#include "server/sessions/sqlite_account.h"

#include <utility>

#include "server/admission/slot_releasing_runtime.h"
#include "sql/cpu_limit.h"
#include "sqlite_guard/connection_resources.h"
#include "sqlite_guard/sqlite_guard.h"
#include "sqlite_guard/statement_watch.h"

namespace coldpage {
namespace {

// Twice the largest chunk of sqlite-vec. A failed statement reads no page, so it fills little of
// it.
constexpr int64_t kMaxReserveBytes = 256 * kMiB;
constexpr Duration kReserveTimeout = std::chrono::seconds(30);

thread_local ScopedSqliteAccount* current_account = nullptr;
thread_local bool has_reserve_access = false;

// Counts the memory of one thread's work on a schema. It waits instead of failing when the memory
// is in use, since a failure would cause a false warning or the loss of a join index.
class SchemaAccount {
 public:
  static inline int64_t max_bytes = 0;
  static inline thread_local SchemaAccount* current = nullptr;

  SchemaAccount() : previous_(std::exchange(current, this)) {}
  SchemaAccount(const SchemaAccount&) = delete;
  SchemaAccount& operator=(const SchemaAccount&) = delete;
  ~SchemaAccount() { current = previous_; }

  bool TryAdd(int64_t byte_count) {
    if (used_bytes_ + byte_count > max_bytes) return false;
    // The holder of the permit can need any of SQLite's mutexes.
    if (byte_count > 0 && used_bytes_ + byte_count > kAllowanceBytes && !permit_ &&
        !HoldsSqliteMutex()) {
      if (wait_status_.ok()) wait_status_ = AcquirePermit();
      if (!wait_status_.ok()) return false;
    }
    used_bytes_ += byte_count;
    return true;
  }

  const Status& GetWaitStatus() const { return wait_status_; }

 private:
  static constexpr int64_t kAllowanceBytes = kMiB;

  Status AcquirePermit() {
    // The holder can need a CPU slot of this request's tenant.
    static auto* const semaphore = new FifoSemaphore(GetSlotReleasingRuntime(), 1);
    ASSIGN_OR_RETURN(permit_, semaphore->AcquireUnlessCancelled("memory to parse a large schema"));
    return {};
  }

  SchemaAccount* const previous_;
  int64_t used_bytes_ = 0;
  FifoSemaphore::Permit permit_;
  Status wait_status_;
};

}  // namespace

void InstallSqliteMemoryAccounting(uint64_t max_schema_bytes) {
  SchemaAccount::max_bytes = static_cast<int64_t>(max_schema_bytes);
  SetSqliteCpuLimiter([](Duration max_cpu_time, const std::function<void()>& run) -> Status {
    SchemaAccount account;
    RETURN_IF_ERROR(RunWithCpuTimeWatch(max_cpu_time, run));
    return account.GetWaitStatus();
  });
  SetSqliteMemoryChargeFunction([](int64_t byte_count) {
    if (current_account != nullptr) return current_account->TryAdd(byte_count);
    return SchemaAccount::current == nullptr || SchemaAccount::current->TryAdd(byte_count);
  });
}

ScopedSqliteAccount::ScopedSqliteAccount(MemoryAccount& account,
                                         std::function<void()> handle_refusal)
    : account_(account),
      handle_refusal_(std::move(handle_refusal)),
      previous_account_(std::exchange(current_account, this)) {}

ScopedSqliteAccount::~ScopedSqliteAccount() { current_account = previous_account_; }

bool ScopedSqliteAccount::TryAdd(int64_t byte_count) {
  if (byte_count < 0 && HoldsReserve()) {
    const int64_t returned_bytes = std::min(-byte_count, reserve_bytes_);
    byte_count += returned_bytes;
    reserve_bytes_ -= returned_bytes;
    if (!HoldsReserve()) reserve_permit_.reset();
  }
  if (account_.TryAdd(byte_count)) return true;
  // The guard itself fails a call whose stack is refused.
  if (!handle_refusal_ || IsChargingStack()) return false;
  handle_refusal_();
  return has_reserve_access && TryAddToReserve(byte_count);
}

bool ScopedSqliteAccount::TryAddToReserve(int64_t byte_count) {
  // The holder can need a CPU slot, and any of SQLite's mutexes.
  static auto* const semaphore = new FifoSemaphore(GetSlotReleasingRuntime(), 1);
  if (reserve_bytes_ + byte_count > kMaxReserveBytes) return false;
  if (!reserve_permit_ && !HoldsSqliteMutex())
    reserve_permit_ = semaphore->Acquire(kReserveTimeout);
  if (reserve_permit_) reserve_bytes_ += byte_count;
  return reserve_permit_ != nullptr;
}

ScopedReserveAccess::ScopedReserveAccess() { has_reserve_access = true; }

ScopedReserveAccess::~ScopedReserveAccess() { has_reserve_access = false; }

}  // namespace coldpage
