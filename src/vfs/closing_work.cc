#include "vfs/closing_work.h"

#include "util/exceptions.h"
#include "util/future.h"

namespace coldpage {

void RunClosingWork(Engine& engine, Task task) {
  constexpr Duration kStoreCheckInterval = std::chrono::milliseconds(100);
  constexpr Duration kUnresponsiveStoreTimeout = std::chrono::seconds(5);
  Runtime& runtime = engine.GetRuntime();
  const Future<bool> completion(runtime);
  runtime.Spawn([task = std::move(task), completion]() mutable {
    LogExceptions(std::exchange(task, nullptr));
    completion.SetValue(true);
  });
  while (!completion.WaitUntil(runtime.GetTime() + kStoreCheckInterval) &&
         engine.GetScheduler().GetUnresponsiveDuration() < kUnresponsiveStoreTimeout) {
  }
}

}  // namespace coldpage
