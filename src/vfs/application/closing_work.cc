#include "vfs/application/closing_work.h"

#include <atomic>

#include "util/exceptions.h"
#include "util/future.h"

namespace coldpage {
namespace {

std::atomic<bool> are_stores_closed = false;

}  // namespace

void MarkStoresClosed() { are_stores_closed = true; }

Status CheckStoresAreOpen() {
  if (!are_stores_closed) return {};
  return {StatusCode::kUnsupported,
          "the process is exiting and has closed the store; commit before main returns"};
}

void RunClosingWork(Engine& engine, Task task, const std::function<bool()>& ends_wait) {
  constexpr Duration kStoreCheckInterval = std::chrono::milliseconds(20);
  constexpr Duration kUnresponsiveStoreTimeout = std::chrono::seconds(5);
  Runtime& runtime = engine.GetRuntime();
  const Future<bool> completion(runtime);
  runtime.Spawn([task = std::move(task), completion]() mutable {
    LogExceptions(std::exchange(task, nullptr));
    completion.SetValue(true);
  });
  while (!completion.WaitUntil(runtime.GetTime() + kStoreCheckInterval) &&
         !(ends_wait && ends_wait()) &&
         std::max(engine.GetScheduler().GetUnresponsiveDuration(),
                  engine.GetScheduler().GetStats().unresponsive_method_duration) <
             kUnresponsiveStoreTimeout) {
  }
}

}  // namespace coldpage
