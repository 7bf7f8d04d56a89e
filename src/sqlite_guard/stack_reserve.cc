#include "sqlite_guard/stack_reserve.h"

#include <alloca.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "sqlite_guard/connection_resources.h"
#include "util/bytes.h"
#include "util/status.h"

namespace coldpage {
namespace {

// Applies where RLIMIT_STACK is larger or unlimited.
constexpr size_t kMaxStackBytes = 8 * kMiB;
constexpr size_t kSignalStackBytes = 64 * kKiB;
constexpr size_t kUnchargedStackBytes = 128 * kKiB;
// Each step costs a signal, whose handler unwinds the whole stack.
constexpr size_t kStackStepBytes = 256 * kKiB;

// The kernel maps the main thread's stack only as far as it has been used.
[[gnu::noinline]] void GrowStack(uintptr_t lowest_address) {
  const auto frame_address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  *static_cast<volatile char*>(alloca(frame_address - lowest_address)) = 0;
}

bool SetProtection(uintptr_t start_address, uintptr_t end_address, int protection) {
  return mprotect(reinterpret_cast<void*>(start_address), end_address - start_address,
                  protection) == 0;
}

}  // namespace

StackReserve::StackReserve()
    : page_size_(getpagesize()), signal_stack_(new char[kSignalStackBytes]) {
  pthread_attr_t attributes;
  void* stack = nullptr;
  size_t stack_bytes = 0;
  COLDPAGE_CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
  pthread_attr_getstack(&attributes, &stack, &stack_bytes);
  pthread_attr_destroy(&attributes);

  const uintptr_t top_page = (reinterpret_cast<uintptr_t>(stack) + stack_bytes) / page_size_;
  // GrowStack overshoots by its own frame, for which two pages are left.
  const uintptr_t page_count = std::min(stack_bytes, kMaxStackBytes) / page_size_ - 2;
  start_address_ = protected_end_address_ = (top_page - page_count) * page_size_;
  end_address_ = start_address_ + page_count / 4 * page_size_;
  if (gettid() == getpid()) GrowStack(start_address_);

  const stack_t signal_stack{.ss_sp = signal_stack_.get(), .ss_size = kSignalStackBytes};
  COLDPAGE_CHECK(sigaltstack(&signal_stack, &previous_signal_stack_) == 0);
  const auto frame_address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  metered_end_address_ =
      std::max(end_address_, (frame_address - kUnchargedStackBytes) / page_size_ * page_size_);
  ProtectPages(metered_end_address_);
}

StackReserve::~StackReserve() {
  UnprotectPages(reinterpret_cast<void*>(start_address_));  // libc reuses the stacks of threads.
  sigaltstack(&previous_signal_stack_, nullptr);
}

bool StackReserve::UnprotectPages(const void* address) {
  uintptr_t page_address = reinterpret_cast<uintptr_t>(address) / page_size_ * page_size_;
  if (page_address < start_address_ || page_address >= protected_end_address_) return false;
  if (page_address > end_address_) {
    page_address = std::max(end_address_, page_address - kStackStepBytes);
  }
  if (!SetProtection(page_address, protected_end_address_, PROT_READ | PROT_WRITE)) return false;
  protected_end_address_ = page_address;
  return true;
}

bool StackReserve::ProtectPages(uintptr_t end_address) {
  const auto frame_address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  if (frame_address < end_address + page_size_) return false;
  protected_end_address_ = end_address;
  COLDPAGE_CHECK(SetProtection(start_address_, end_address, PROT_NONE));
  madvise(reinterpret_cast<void*>(start_address_), end_address - start_address_, MADV_DONTNEED);
  return true;
}

bool StackReserve::TryChargePages() {
  const auto byte_count = static_cast<int64_t>(metered_end_address_ - protected_end_address_);
  if (!TryChargeSqliteMemory(byte_count - charged_bytes_)) return false;
  charged_bytes_ = byte_count;
  return true;
}

void StackReserve::ReleaseUnprotectedPages() {
  if (ProtectPages(metered_end_address_)) TryChargePages();
}

}  // namespace coldpage
