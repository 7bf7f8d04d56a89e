#pragma once

#include <csignal>
#include <cstdint>
#include <memory>

namespace coldpage {

// Makes the lowest quarter of the calling thread's stack inaccessible, and gives the thread a
// signal stack. Deep recursion then raises SIGSEGV while there is still room to continue.
//
// The stack above that reserve is also protected, except for what ordinary statements use, so that
// its growth can be charged as memory.
class StackReserve {
 public:
  StackReserve();
  StackReserve(const StackReserve&) = delete;
  StackReserve& operator=(const StackReserve&) = delete;
  ~StackReserve();

  // Makes the stack accessible from the page of `address` upward. Returns false if `address` is not
  // in its protected part. Async-signal-safe.
  bool UnprotectPages(const void* address);
  bool IsReserveInUse() const { return protected_end_address_ < end_address_; }
  // Protects the whole reserve again, unless the caller's own frame is in or near it.
  void RestoreProtection() {
    if (IsReserveInUse()) ProtectPages(end_address_);
  }

  // Charges the unprotected pages to the thread's memory account. Returns false if it refuses.
  bool TryChargePages();
  // Frees, uncharges and protects the unprotected pages, unless the caller's frame is near them.
  void ReleasePages() {
    if (protected_end_address_ != metered_end_address_) ReleaseUnprotectedPages();
  }

 private:
  bool ProtectPages(uintptr_t end_address);
  void ReleaseUnprotectedPages();

  const uintptr_t page_size_;
  const std::unique_ptr<char[]> signal_stack_;
  stack_t previous_signal_stack_{};
  uintptr_t start_address_ = 0;
  uintptr_t protected_end_address_ = 0;
  uintptr_t end_address_ = 0;
  uintptr_t metered_end_address_ = 0;  // The stack above it is neither protected nor charged.
  int64_t charged_bytes_ = 0;
};

}  // namespace coldpage
