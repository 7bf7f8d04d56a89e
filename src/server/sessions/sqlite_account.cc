#include "server/sessions/sqlite_account.h"

#include <utility>

#include "db/fifo_semaphore.h"
#include "sql/cpu_limit.h"
#include "sqlite_guard/sqlite_guard.h"
#include "sqlite_guard/statement_watch.h"

namespace coldpage {
namespace {

thread_local MemoryAccount* current_account = nullptr;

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
    static auto* const semaphore = new FifoSemaphore(GetSystemRuntime(), 1);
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

ScopedSqliteAccount::ScopedSqliteAccount(MemoryAccount& account)
    : previous_account_(std::exchange(current_account, &account)) {}

ScopedSqliteAccount::~ScopedSqliteAccount() { current_account = previous_account_; }

}  // namespace coldpage
