#pragma once

#include <memory>
#include <vector>

#include "util/bytes.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Counts the planner's own memory against the limits of SQLite's allocator, which on a node are
// those of the request's database. It holds blocks of that allocator, and never touches them.
class MemoryCharge {
 public:
  // Raises the charge to `byte_count`, rounded down to whole blocks. Returns false if a limit
  // refuses that.
  bool TryRaiseTo(size_t byte_count) {
    while (blocks_.size() < byte_count / kBlockBytes) {
      void* const block = sqlite3_malloc(kBlockBytes);
      if (block == nullptr) return false;
      blocks_.emplace_back(block, sqlite3_free);
    }
    return true;
  }

 private:
  static constexpr size_t kBlockBytes = 64 * kKiB;

  std::vector<std::unique_ptr<void, void (*)(void*)>> blocks_;
};

}  // namespace coldpage
