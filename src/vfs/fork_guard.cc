#include "vfs/fork_guard.h"

#include <pthread.h>

#include <mutex>

namespace coldpage {
namespace {

// Written only while the child has one thread.
bool is_forked_child = false;

}  // namespace

void EnableForkGuard() {
  static std::once_flag once;
  std::call_once(once, [] { pthread_atfork(nullptr, nullptr, [] { is_forked_child = true; }); });
}

bool IsForkedChild() { return is_forked_child; }

Status MakeForkError() {
  return {StatusCode::kUnsupported,
          "this process was forked after its parent opened a Coldpage database; fork before the "
          "first open, or start the child with exec"};
}

}  // namespace coldpage
