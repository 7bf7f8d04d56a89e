#pragma once

// A forked child has a copy of its parent's memory, but none of its other threads. It abandons
// every object that those threads can have used, and creates its own.

#include <pthread.h>

#include <atomic>
#include <memory>

namespace coldpage {

// Returns a number that is higher in a forked child than in its parent.
unsigned GetForkGeneration();

// Returns this process's instance of T, which is never destroyed. Threads that race in the first
// call can construct and destroy another one.
template <typename T>
T& GetProcessInstance() {
  struct Entry {
    const unsigned fork_generation = GetForkGeneration();
    T instance;
  };
  static constinit std::atomic<Entry*> current_entry = nullptr;
  Entry* entry = current_entry;
  if (entry != nullptr && entry->fork_generation == GetForkGeneration()) return entry->instance;
  auto created = std::make_unique<Entry>();
  if (current_entry.compare_exchange_strong(entry, created.get())) entry = created.release();
  return entry->instance;
}

// Delays fork while it exists. A background thread has one while it works, because it can hold a
// global lock of SQLite, OpenSSL or the C++ library, which the child could never take again.
class ForkGuard {
 public:
  // The calling thread's innermost guard applies. One that is not active encloses a wait.
  explicit ForkGuard(bool is_active = true);
  ~ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;

  bool IsInsideActiveGuard() const { return was_active_; }

 private:
  const bool was_active_;
};

// Until the first call, the generation stays the same and a ForkGuard does nothing. Call it before
// the first ForkGuard exists.
void EnableForkSafety();

}  // namespace coldpage
