#include "util/fork_safety.h"

#include <mutex>
#include <utility>

namespace coldpage {
namespace {

bool is_fork_safety_enabled = false;
unsigned current_fork_generation = 0;  // Written only while the child has one thread.
// The default kind prefers readers, so a waiting fork cannot make two guards wait for each other.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

thread_local bool holds_fork_lock = false;

// Returns the previous value.
bool SetHoldsForkLock(bool holds_lock) {
  if (!is_fork_safety_enabled || holds_fork_lock == holds_lock) return holds_lock;
  (holds_lock ? pthread_rwlock_rdlock : pthread_rwlock_unlock)(&fork_lock);
  return std::exchange(holds_fork_lock, holds_lock);
}

void StartChild() {
  ++current_fork_generation;
  // The lock records the thread id of its writer, which differs in the child.
  pthread_rwlock_init(&fork_lock, nullptr);
}

}  // namespace

unsigned GetForkGeneration() { return current_fork_generation; }

ForkGuard::ForkGuard(bool is_active) : was_active_(SetHoldsForkLock(is_active)) {}

ForkGuard::~ForkGuard() { SetHoldsForkLock(was_active_); }

void EnableForkSafety() {
  static std::once_flag once;
  std::call_once(once, [] {
    is_fork_safety_enabled = true;
    pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                   [] { pthread_rwlock_unlock(&fork_lock); }, StartChild);
  });
}

}  // namespace coldpage
