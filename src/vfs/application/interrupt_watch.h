#pragma once

#include <atomic>

#include "util/cancellation.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Makes sqlite3_interrupt end a VFS call that waits for the store. It needs sqlite3_is_interrupted,
// so it does nothing before SQLite 3.41.
//
// A failed read ends its transaction, which an interrupted query otherwise leaves open. So the wait
// first continues for kGracePeriod.
class InterruptWatch {
 public:
  static constexpr Duration kGracePeriod = std::chrono::milliseconds(500);

  // It is false outside RunCall.
  const CancellationCheck& GetCheck() const { return has_expired_; }

  // Returns the result code of `call`, or SQLITE_INTERRUPT for the I/O error of an ended wait.
  // `connection` can be null.
  template <typename Call>
  int RunCall(sqlite3* connection, const Call& call) {
    if (connection_ != nullptr || !CanInterrupt(connection)) return call();
    connection_ = connection;
    deadline_.store(kNoDeadline, std::memory_order_relaxed);
    const std::unique_ptr<InterruptWatch, void (*)(InterruptWatch*)> call_guard(
        this, [](InterruptWatch* self) { self->connection_ = nullptr; });
    const int result_code = call();
    return (result_code & 0xff) == SQLITE_IOERR && HasExpired() ? SQLITE_INTERRUPT : result_code;
  }

 private:
  static bool CanInterrupt(sqlite3* connection);
  bool HasExpired();

  sqlite3* connection_ = nullptr;  // During RunCall.
  std::atomic<TimePoint> deadline_ = kNoDeadline;
  const CancellationCheck has_expired_ = [this] { return HasExpired(); };
};

}  // namespace coldpage
