#include "util/runtime.h"

#include <algorithm>

#include "util/cancellation.h"
#include "util/database_scope.h"
#include "util/exceptions.h"

namespace coldpage {

bool Condition::WaitOnce(std::unique_lock<std::mutex>& lock, TimePoint deadline) {
  return WaitUntil(lock, deadline);
}

void Runtime::SleepFor(Duration duration) {
  Mutex mutex;
  MutexLock lock(mutex);
  CreateCondition()->WaitUntil(lock, GetTime() + duration, [] { return false; });
}

Status RunInParallel(Runtime& runtime, size_t item_count, size_t concurrency,
                     const std::function<Status(size_t)>& run_item) {
  struct State {
    Mutex mutex;
    std::unique_ptr<Condition> item_finished;
    size_t next_index GUARDED_BY(mutex) = 0;
    size_t running_count GUARDED_BY(mutex) = 0;
    Status first_error GUARDED_BY(mutex);
  };
  // A task that starts after the last item touches only `state`, so it can outlive this call.
  const auto state = std::make_shared<State>();
  state->item_finished = runtime.CreateCondition();
  const auto run_items = [state, item_count, &run_item,
                          is_cancelled = CancellationScope::GetCurrentCheck(),
                          database_name = DatabaseScope::GetCurrentName()] {
    const CancellationScope cancellation_scope(is_cancelled);
    MutexLock lock(state->mutex);
    while (state->next_index < item_count && state->first_error.ok()) {
      const size_t index = state->next_index++;
      ++state->running_count;
      lock.unlock();
      Status status = CatchExceptions([&] {
        const DatabaseScope database_scope(database_name);
        return run_item(index);
      });
      lock.lock();
      if (state->first_error.ok()) state->first_error = std::move(status);
      --state->running_count;
    }
    state->item_finished->NotifyAll();
  };
  for (size_t count = 1; count < std::min(item_count, concurrency); ++count) {
    if (!runtime.TrySpawn(run_items)) break;
  }
  run_items();
  MutexLock lock(state->mutex);
  state->item_finished->WaitUntil(
      lock, kNoDeadline, [&]() REQUIRES(state->mutex) { return state->running_count == 0; });
  return state->first_error;
}

}  // namespace coldpage
