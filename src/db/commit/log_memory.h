#pragma once

// Bounds the memory of the inline logs that a process writes.
//
// A log stays in memory until its flush, and commits can arrive faster than flushes finish. So a
// commit is inlined only if its database's log is small, or fits a budget that all databases share.
// Any other commit is uploaded, which costs a round trip and keeps its pages in the bounded caches.
// journal/bugs/concurrent-commit-memory.md has the measurements.

#include "format/content_view.h"
#include "util/resource_budget.h"

namespace coldpage {

// Returns the budget for logs, which is a part of the memory of open databases.
ResourceBudget CreateLogMemoryBudget(uint64_t max_open_database_bytes);

// One database's part of that budget. Thread-safe.
class LogMemory {
 public:
  LogMemory(ResourceBudget& budget, const std::string& database_name)
      : reservation_(&budget, database_name) {}

  // Returns whether a commit that changes `page_bytes` of `head`, and is encoded in at most
  // `max_record_bytes`, may be inlined.
  bool TryReserveCommit(const ContentView& head, uint64_t page_bytes, uint64_t max_record_bytes);
  // Keeps only what the log of `head` needs. Null means that no snapshot is loaded.
  void ShrinkReservation(const ContentView* head);

 private:
  Mutex mutex_;
  ResourceReservation reservation_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
