#pragma once

#include <memory>
#include <optional>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// A value that is set once and awaited by any number of tasks. Copies share it. Thread-safe.
template <typename T>
class Future {
 public:
  explicit Future(Runtime& runtime) : state_(std::make_shared<State>()) {
    state_->condition = runtime.CreateCondition();
  }

  // Calls after the first have no effect.
  void SetValue(T value) const {
    const MutexLock lock(state_->mutex);
    if (state_->value) return;
    state_->value.emplace(std::move(value));
    state_->condition->NotifyAll();
  }

  // Returns false if `deadline` passed before the value was set.
  bool WaitUntil(TimePoint deadline) const {
    MutexLock lock(state_->mutex);
    return state_->condition->WaitUntil(
        lock, deadline, [&]() REQUIRES(state_->mutex) { return state_->value.has_value(); });
  }

  bool IsReady() const {
    const MutexLock lock(state_->mutex);
    return state_->value.has_value();
  }

  // Blocks until the value is set. The reference is valid while a copy of this future exists.
  const T& WaitForValue() const {
    MutexLock lock(state_->mutex);
    while (!state_->value) state_->condition->WaitOnce(lock);
    return *state_->value;
  }

 private:
  struct State {
    Mutex mutex;
    std::unique_ptr<Condition> condition;
    std::optional<T> value GUARDED_BY(mutex);
  };

  std::shared_ptr<State> state_;
};

}  // namespace coldpage
