#include "sqlite_guard/abandonable_call.h"

#include <csignal>

#include "sqlite_guard/call_stack.h"
#include "sqlite_guard/stack_reserve.h"
#include "util/sqlite_api.h"
#include "util/status.h"

namespace coldpage {
namespace {

// Its default action is to ignore it, and the kernel sends it only to the owner of a socket.
constexpr int kStopSignal = SIGURG;

sigset_t stop_signal_set;
struct sigaction previous_fault_action;
sqlite3_mutex_methods original_mutex_methods;

constinit thread_local StackReserve* thread_stack_reserve = nullptr;

bool CanAbandonCall(const AbandonableCall& call, const void* hook_return_address) {
  return !HoldsSqliteMutex() && CanDiscardFrames(call.frame_address, hook_return_address);
}

// Returns true if that removes the reason to abandon `call`. It locks a mutex, so a signal handler
// may call it only where it could also jump.
bool TryChargeStack(AbandonableCall& call) {
  if (call.reason != AbandonReason::kStackNotCharged) return false;
  call.reason = AbandonReason::kNone;
  if (thread_stack_reserve->TryChargePages()) return true;
  call.reason = AbandonReason::kStackNotCharged;
  return false;
}

[[noreturn]] void JumpFromSignalHandler(AbandonableCall& call, void* signal_context) {
  call.signal_mask = static_cast<ucontext_t*>(signal_context)->uc_sigmask;
  siglongjmp(call.jump_buffer, 1);
}

// For a null dereference. An extension that checks its allocations never gets here, and so releases
// its own locks.
void AbandonAfterFailedAllocation(void* signal_context) {
  AbandonableCall* const call = AbandonableCall::innermost_call;
  if (call == nullptr || call->failed_allocation_caller == nullptr || HoldsSqliteMutex() ||
      !CanDiscardExtensionFrames(call->frame_address, call->failed_allocation_caller)) {
    return;
  }
  call->reason = AbandonReason::kExtensionAllocationFailed;
  JumpFromSignalHandler(*call, signal_context);
}

void AbandonFromSignalHandler(AbandonReason reason, void* signal_context) {
  AbandonableCall* const call = AbandonableCall::innermost_call;
  if (call == nullptr) return;
  if (reason != AbandonReason::kStackNotCharged || call->reason == AbandonReason::kNone) {
    call->reason = reason;
  }
  if (!CanAbandonCall(*call, nullptr) || TryChargeStack(*call)) return;
  JumpFromSignalHandler(*call, signal_context);
}

void HandleStopSignal(int /*signal_number*/, siginfo_t* /*info*/, void* signal_context) {
  // The signal can arrive after its StopTarget is destroyed, or from another process.
  if (StopTarget::IsStopRequested()) {
    AbandonFromSignalHandler(AbandonReason::kStopRequested, signal_context);
  }
}

// Such an access changes no memory. A call of a null function is excluded, because the unwinder
// would fault on its frame.
bool IsNullDereference(const siginfo_t& info, const void* signal_context) {
  constexpr uintptr_t kNullPageBytes = 4096;
  const mcontext_t& registers = static_cast<const ucontext_t*>(signal_context)->uc_mcontext;
#ifdef __aarch64__
  const uintptr_t instruction_address = registers.pc;
#else
  const uintptr_t instruction_address = registers.gregs[REG_RIP];
#endif
  return info.si_code == SEGV_MAPERR &&
         reinterpret_cast<uintptr_t>(info.si_addr) < kNullPageBytes &&
         instruction_address >= kNullPageBytes;
}

void HandleFaultSignal(int signal_number, siginfo_t* info, void* signal_context) {
  const bool is_from_kernel = info->si_code > 0;
  if (is_from_kernel && thread_stack_reserve != nullptr &&
      thread_stack_reserve->UnprotectPages(info->si_addr)) {
    AbandonFromSignalHandler(thread_stack_reserve->IsReserveInUse()
                                 ? AbandonReason::kStackExhausted
                                 : AbandonReason::kStackNotCharged,
                             signal_context);
    return;
  }
  if (IsNullDereference(*info, signal_context)) {
    AbandonAfterFailedAllocation(signal_context);
    AbandonFromSignalHandler(AbandonReason::kNullDereference, signal_context);
  }
  // Any other fault is fatal. The previous handler needs the original sender of the signal.
  if ((previous_fault_action.sa_flags & SA_SIGINFO) != 0) {
    return previous_fault_action.sa_sigaction(signal_number, info, signal_context);
  }
  // The instruction runs again, under the previous action.
  sigaction(signal_number, &previous_fault_action, nullptr);
  if (!is_from_kernel) raise(signal_number);
}

// A thread inherits its signal mask, possibly from a library or from the parent process.
void UnblockGuardSignals() {
  sigset_t signals = stop_signal_set;
  sigaddset(&signals, SIGSEGV);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

void InstallMutexHooks() {
  COLDPAGE_CHECK(sqlite3_config(SQLITE_CONFIG_GETMUTEX, &original_mutex_methods) == SQLITE_OK);
  sqlite3_mutex_methods methods = original_mutex_methods;
  methods.xMutexEnter = [](sqlite3_mutex* mutex) {
    ++held_sqlite_mutex_count;
    original_mutex_methods.xMutexEnter(mutex);
  };
  methods.xMutexTry = [](sqlite3_mutex* mutex) {
    const int result_code = original_mutex_methods.xMutexTry(mutex);
    held_sqlite_mutex_count += result_code == SQLITE_OK;
    return result_code;
  };
  methods.xMutexLeave = [](sqlite3_mutex* mutex) {
    original_mutex_methods.xMutexLeave(mutex);
    --held_sqlite_mutex_count;
  };
  COLDPAGE_CHECK(sqlite3_config(SQLITE_CONFIG_MUTEX, &methods) == SQLITE_OK);
}

}  // namespace

AbandonableCall::AbandonableCall(const void* frame_address) : frame_address(frame_address) {
  if (thread_stack_reserve == nullptr) [[unlikely]] {
    UnblockGuardSignals();
    thread_local StackReserve reserve;
    thread_stack_reserve = &reserve;
  }
  thread_stack_reserve->RestoreProtection();
  std::atomic_signal_fence(std::memory_order_release);
  innermost_call = this;
}

AbandonableCall::~AbandonableCall() {
  innermost_call = outer_call;
  if (outer_call == nullptr) thread_stack_reserve->ReleasePages();
}

void InstallAbandonmentHandlers() {
  LocateSqliteCode();
  InstallMutexHooks();
  sigemptyset(&stop_signal_set);
  sigaddset(&stop_signal_set, kStopSignal);
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  action.sa_mask = stop_signal_set;
  action.sa_sigaction = HandleStopSignal;
  COLDPAGE_CHECK(sigaction(kStopSignal, &action, nullptr) == 0);
  action.sa_sigaction = HandleFaultSignal;
  COLDPAGE_CHECK(sigaction(SIGSEGV, &action, &previous_fault_action) == 0);
}

void TryAbandonCall(const void* hook_return_address) {
  AbandonableCall& call = *AbandonableCall::innermost_call;
  if (TryChargeStack(call) || !CanAbandonCall(call, hook_return_address)) return;
  pthread_sigmask(SIG_BLOCK, &stop_signal_set, &call.signal_mask);
  siglongjmp(call.jump_buffer, 1);
}

bool StopTarget::IsStopRequested() {
  for (const StopTarget* target = innermost_target; target != nullptr;
       target = target->outer_target_) {
    if (target->stop_flag_.IsSet() && target->enclosing_call_ != AbandonableCall::innermost_call) {
      return true;
    }
  }
  return false;
}

void StopTarget::RequestStop() {
  SetStopFlag();
  pthread_kill(thread_, kStopSignal);
}

}  // namespace coldpage
