#include "util/fork_safety.h"

#include <spdlog/details/console_globals.h>

#include <mutex>

namespace coldpage {
namespace {

bool is_fork_safety_enabled = false;
unsigned current_fork_generation = 0;  // Written only while the child has one thread.
// The default kind prefers readers, so a waiting fork cannot make two guards wait for each other.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

void PrepareFork() {
  pthread_rwlock_wrlock(&fork_lock);
  spdlog::details::console_mutex::mutex().lock();
}

void ResumeParent() {
  spdlog::details::console_mutex::mutex().unlock();
  pthread_rwlock_unlock(&fork_lock);
}

void StartChild() {
  ++current_fork_generation;
  spdlog::details::console_mutex::mutex().unlock();
  // The lock records the thread id of its writer, which differs in the child.
  pthread_rwlock_init(&fork_lock, nullptr);
}

}  // namespace

unsigned GetForkGeneration() { return current_fork_generation; }

ForkGuard::ForkGuard() {
  if (is_fork_safety_enabled) pthread_rwlock_rdlock(&fork_lock);
}

ForkGuard::~ForkGuard() {
  if (is_fork_safety_enabled) pthread_rwlock_unlock(&fork_lock);
}

void EnableForkSafety() {
  static std::once_flag once;
  std::call_once(once, [] {
    is_fork_safety_enabled = true;
    pthread_atfork(PrepareFork, ResumeParent, StartChild);
  });
}

}  // namespace coldpage
