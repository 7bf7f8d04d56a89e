#pragma once

#include <csignal>
#include <cstdint>
#include <memory>

namespace coldpage {

// Makes the lowest quarter of the calling thread's stack inaccessible, and gives the thread a
// signal stack. Deep recursion then raises SIGSEGV while there is still room to continue.
class StackReserve {
 public:
  StackReserve();
  StackReserve(const StackReserve&) = delete;
  StackReserve& operator=(const StackReserve&) = delete;
  ~StackReserve();

  // Makes the reserve accessible from the page of `address` upward. Returns false if `address` is
  // not in its protected part. Async-signal-safe.
  bool UnprotectPages(const void* address);
  // Protects the whole reserve again, unless the caller's own frame is in or near it.
  void RestoreProtection() {
    if (protected_end_address_ != end_address_) ProtectPages();
  }

 private:
  void ProtectPages();

  const uintptr_t page_size_;
  const std::unique_ptr<char[]> signal_stack_;
  stack_t previous_signal_stack_{};
  uintptr_t start_address_ = 0;
  uintptr_t protected_end_address_ = 0;
  uintptr_t end_address_ = 0;
};

}  // namespace coldpage
