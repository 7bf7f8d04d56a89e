#pragma once

#include <cstddef>
#include <vector>

namespace coldpage::simulator {

// One fiber's values of the program's thread_local variables. The server keeps the state of a
// request in such variables while it blocks, so fibers must not share them.
class ThreadLocalStorage {
 public:
  // Holds the values with which a new thread starts.
  ThreadLocalStorage();

  // Exchanges these values with those of the calling thread.
  void SwapWithThread();

 private:
  std::vector<std::byte> bytes_;
};

}  // namespace coldpage::simulator
