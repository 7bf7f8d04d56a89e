#include "util/wait_observer.h"

#include <utility>

#include "util/exceptions.h"

namespace coldpage {
namespace {

thread_local const WaitObserver* thread_wait_observer = nullptr;

}  // namespace

WaitObserver::WaitObserver(Callback callback) : callback_(std::move(callback)) {
  thread_wait_observer = this;
}

WaitObserver::~WaitObserver() { thread_wait_observer = nullptr; }

void WaitObserver::ReportWaitStart() {
  if (thread_wait_observer != nullptr) RunCallback(true);
}

void WaitObserver::ReportWaitEnd(std::unique_lock<std::mutex>& lock) {
  if (thread_wait_observer == nullptr) return;
  lock.unlock();
  RunCallback(false);
  lock.lock();
}

void WaitObserver::RunCallback(bool is_waiting) {
  const WaitObserver* const observer = std::exchange(thread_wait_observer, nullptr);
  LogExceptions([&] { observer->callback_(is_waiting); });
  thread_wait_observer = observer;
}

}  // namespace coldpage
