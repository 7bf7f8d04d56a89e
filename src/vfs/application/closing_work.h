#pragma once

#include "db/engine/engine.h"

namespace coldpage {

// Runs `task` on another thread, and waits for it unless the store stops replying. It is for the
// work at a close or an exit, which the next writer would otherwise do. `task` can outlive the
// call, which also returns once `ends_wait` returns true.
void RunClosingWork(Engine& engine, Task task, const std::function<bool()>& ends_wait = nullptr);

// Called when the process's exit has closed the stores. CheckStoresAreOpen then returns an error.
void MarkStoresClosed();
Status CheckStoresAreOpen();

}  // namespace coldpage
