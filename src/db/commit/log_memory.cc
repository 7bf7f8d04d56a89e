#include "db/commit/log_memory.h"

#include <algorithm>

namespace coldpage {
namespace {

// The view, the saved manifest, the manifest in flight and its encoding each hold the records.
constexpr uint64_t kRecordCopyCount = 4;
// A log of this size needs no reservation, so other databases cannot slow a sparse writer's small
// commits. The limits on requests and open databases bound the number of such logs.
constexpr uint64_t kMaxUnreservedLogBytes = 128 * kKiB;
constexpr double kMaxDatabaseLogFraction = 0.75;

uint64_t EstimateLogMemoryBytes(const ContentView& view) {
  return view.GetLoggedPageCount() * view.GetContent().page_size() +
         kRecordCopyCount * view.GetLogSize().byte_count;
}

}  // namespace

ResourceBudget CreateLogMemoryBudget(uint64_t max_open_database_bytes) {
  return {static_cast<int64_t>(max_open_database_bytes / 4), kMaxDatabaseLogFraction};
}

bool LogMemory::TryReserveCommit(const ContentView& head, uint64_t page_bytes,
                                 uint64_t max_record_bytes) {
  const uint64_t byte_count = EstimateLogMemoryBytes(head) + page_bytes +
                              kRecordCopyCount * std::min(page_bytes, max_record_bytes);
  const MutexLock lock(mutex_);
  return reservation_.TryResize(static_cast<int64_t>(byte_count)) ||
         byte_count <= kMaxUnreservedLogBytes;
}

void LogMemory::ShrinkReservation(const ContentView* head) {
  const auto byte_count = static_cast<int64_t>(head == nullptr ? 0 : EstimateLogMemoryBytes(*head));
  const MutexLock lock(mutex_);
  reservation_.TryResize(std::min(byte_count, reservation_.GetAmount()));
}

}  // namespace coldpage
