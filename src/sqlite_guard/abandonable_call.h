#pragma once

#include <pthread.h>

#include <atomic>
#include <csetjmp>
#include <csignal>

#include "util/stop_flag.h"

namespace coldpage {

enum class AbandonReason {
  kNone,
  kStackNotCharged,  // The stack has grown. The call continues if its memory account accepts that.
  kStackExhausted,
  kStopRequested,
  kExtensionAllocationFailed,
  kNullDereference,  // By SQLite's own code.
};

// A call into SQLite that can end with a jump to `jump_buffer` instead of a return. The jump
// happens only while the thread holds no mutex of SQLite, which protect all of its process-wide
// state, and only if CanDiscardFrames allows it. Calls nest, and the innermost one is abandoned.
struct AbandonableCall {
  // `frame_address` is that of the function that calls sigsetjmp and then SQLite, directly.
  explicit AbandonableCall(const void* frame_address);
  AbandonableCall(const AbandonableCall&) = delete;
  AbandonableCall& operator=(const AbandonableCall&) = delete;
  ~AbandonableCall();

  static inline constinit thread_local AbandonableCall* volatile innermost_call = nullptr;

  sigjmp_buf jump_buffer;
  // The target of a jump restores this. Saving it in sigsetjmp would cost a system call for each
  // row.
  sigset_t signal_mask;
  const void* const frame_address;
  AbandonableCall* const outer_call = innermost_call;
  // Set by a signal handler. If the handler cannot jump, the next safe point does.
  volatile AbandonReason reason = AbandonReason::kNone;
  // An address in a loaded extension that has failed to allocate. If that dereferences a null
  // pointer, the call is abandoned.
  void* volatile failed_allocation_caller = nullptr;
};

// Installs the handlers of SIGSEGV and SIGURG, and the hooks that count SQLite's held mutexes.
// SQLite must have been initialized and then shut down.
void InstallAbandonmentHandlers();

inline constinit thread_local int held_sqlite_mutex_count = 0;
inline bool HoldsSqliteMutex() { return held_sqlite_mutex_count != 0; }

// Abandons the innermost call if that is safe. See CanDiscardFrames for `hook_return_address`.
void TryAbandonCall(const void* hook_return_address);

// Abandons the innermost call if a signal has asked for that. It must be the first statement of a
// hook that SQLite calls.
[[gnu::always_inline]] inline void PollSafePoint() {
  const AbandonableCall* const call = AbandonableCall::innermost_call;
  if (call != nullptr && call->reason != AbandonReason::kNone) [[unlikely]] {
    TryAbandonCall(__builtin_return_address(0));
  }
}

// Lets another thread abandon the calls that the creating thread starts while it exists.
class StopTarget {
 public:
  StopTarget() { innermost_target = this; }
  StopTarget(const StopTarget&) = delete;
  StopTarget& operator=(const StopTarget&) = delete;
  ~StopTarget() { innermost_target = outer_target_; }

  // Returns whether a target has asked to stop this thread's innermost call. Async-signal-safe.
  static bool IsStopRequested();

  // Sets the thread's StopFlag. Its calls are then abandoned after their next file read or lock.
  void SetStopFlag() { stop_flag_.Set(); }
  // Affects only the call that is running when the signal arrives, so the caller repeats it.
  void RequestStop();
  pthread_t GetThread() const { return thread_; }

 private:
  static inline constinit thread_local std::atomic<StopTarget*> innermost_target = nullptr;

  StopTarget* const outer_target_ = innermost_target;
  const AbandonableCall* const enclosing_call_ = AbandonableCall::innermost_call;
  const pthread_t thread_ = pthread_self();
  StopFlag stop_flag_;
};

// As PollSafePoint, for the end of a hook that can block. A blocked thread receives no signal.
[[gnu::always_inline]] inline void PollStopFlag() {
  if (StopTarget::IsStopRequested()) [[unlikely]] {
    AbandonableCall::innermost_call->reason = AbandonReason::kStopRequested;
  }
  PollSafePoint();
}

}  // namespace coldpage
