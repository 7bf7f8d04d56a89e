#pragma once

// Mutexes whose locking rules clang checks with -Wthread-safety. Other compilers ignore the
// annotations.
//
//   Mutex mutex_;
//   int count_ GUARDED_BY(mutex_) = 0;
//   void Increment() REQUIRES(mutex_);
//   condition.WaitUntil(lock, deadline, [this]() REQUIRES(mutex_) { return count_ > 0; });

#include <mutex>

#ifdef __clang__
#define THREAD_ANNOTATION(attribute) __attribute__((attribute))
#else
#define THREAD_ANNOTATION(attribute)
#endif

// The field is read and written only while `mutex` is held.
#define GUARDED_BY(mutex) THREAD_ANNOTATION(guarded_by(mutex))
// The caller of the function or lambda holds the mutexes.
#define REQUIRES(...) THREAD_ANNOTATION(requires_capability(__VA_ARGS__))
#define NO_THREAD_SAFETY_ANALYSIS THREAD_ANNOTATION(no_thread_safety_analysis)

namespace coldpage {

// Not recursive. Lock it through MutexLock.
class THREAD_ANNOTATION(capability("mutex")) Mutex {
 private:
  friend class MutexLock;
  friend class ScopedUnlock;

  std::mutex native_;
};

// Holds a Mutex. It is a std::unique_lock, so that condition variables accept it.
class THREAD_ANNOTATION(scoped_lockable) MutexLock : public std::unique_lock<std::mutex> {
 public:
  explicit MutexLock(Mutex& mutex) THREAD_ANNOTATION(acquire_capability(mutex))
      : unique_lock(mutex.native_) {}
  ~MutexLock() THREAD_ANNOTATION(release_capability()) {}

  void lock() THREAD_ANNOTATION(acquire_capability()) { unique_lock::lock(); }
  void unlock() THREAD_ANNOTATION(release_capability()) { unique_lock::unlock(); }
};

// Releases a held Mutex until the end of the scope.
class THREAD_ANNOTATION(scoped_lockable) ScopedUnlock {
 public:
  explicit ScopedUnlock(Mutex& mutex) THREAD_ANNOTATION(release_capability(mutex))
      : native_(mutex.native_) {
    native_.unlock();
  }
  ScopedUnlock(const ScopedUnlock&) = delete;
  ScopedUnlock& operator=(const ScopedUnlock&) = delete;
  ~ScopedUnlock() THREAD_ANNOTATION(release_capability()) { native_.lock(); }

 private:
  std::mutex& native_;
};

}  // namespace coldpage
