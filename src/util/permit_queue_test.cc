#include "util/permit_queue.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(PermitQueueTest, CallbacksShareOneWaiterAndRunInOrderUnlessCancelled) {
  FifoSemaphore semaphore(GetSystemRuntime(), 1);
  TaskGroup tasks(GetSystemRuntime());
  PermitQueue queue(semaphore, tasks);
  FifoSemaphore::Permit held_permit = semaphore.Acquire(Duration::zero());
  const int owners[2] = {};
  std::vector<int> admitted_indexes;
  std::vector<int> cancelled_indexes;
  for (int index = 0; index < 6; ++index) {
    queue.PushCallback(&owners[index % 2], [&, index](const FifoSemaphore::Permit& permit) {
      (permit ? admitted_indexes : cancelled_indexes).push_back(index);
    });
  }
  queue.CancelCallbacks(&owners[0]);
  EXPECT_LE(semaphore.GetWaiterCount(), 1);
  held_permit.reset();
  tasks.WaitForTasks();
  EXPECT_EQ(admitted_indexes, (std::vector{1, 3, 5}));
  EXPECT_EQ(cancelled_indexes, (std::vector{0, 2, 4}));
  EXPECT_FALSE(semaphore.IsExhausted());
}

}  // namespace
}  // namespace coldpage
