#include "vfs/application/interrupt_watch.h"

#include <cstddef>
#include <cstring>

#include "vfs/running_statement.h"

namespace coldpage {
namespace {

constexpr int kIsInterruptedVersion = 3041000;

// The headers of SQLite 3.40 lack this routine, which follows their last one.
bool IsConnectionInterrupted(sqlite3* connection) {
  int (*is_interrupted)(sqlite3*) = nullptr;
  constexpr size_t kOffset =
      offsetof(sqlite3_api_routines, value_encoding) + sizeof(is_interrupted);
  std::memcpy(&is_interrupted, reinterpret_cast<const char*>(sqlite3_api) + kOffset,
              sizeof(is_interrupted));
  return is_interrupted(connection) != 0;
}

}  // namespace

// The flag of an earlier interrupt stays set until the next statement, also during a backup.
bool InterruptWatch::CanInterrupt(sqlite3* connection) {
  return connection != nullptr && sqlite3_libversion_number() >= kIsInterruptedVersion &&
         (!IsConnectionInterrupted(connection) || !ListBusyStatements(connection).empty());
}

bool InterruptWatch::HasExpired() {
  if (connection_ == nullptr || !IsConnectionInterrupted(connection_)) return false;
  const TimePoint now = GetSystemRuntime().GetTime();
  TimePoint deadline = kNoDeadline;
  deadline_.compare_exchange_strong(deadline, now + kGracePeriod);
  return now >= deadline;
}

}  // namespace coldpage
