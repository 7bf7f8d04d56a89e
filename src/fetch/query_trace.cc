#include "fetch/query_trace.h"

#include <algorithm>

namespace coldpage {
namespace {

uint64_t GetBoundedLength(const std::optional<ByteRange>& range) {
  return range && range->length != ByteRange::kToEnd ? range->length : 0;
}

}  // namespace

size_t QueryTrace::StartEvent(FetchEvent event) {
  const MutexLock lock(mutex_);
  event.round = finished_round_ + 1;
  event.end_time = kNoDeadline;
  if (const uint64_t length = GetBoundedLength(event.range); length > 0) {
    pending_bytes_ += length;
    planned_size_ += {1, length};
  }
  events_.push_back(std::move(event));
  return events_.size() - 1;
}

void QueryTrace::FinishEvent(size_t event_index, TimePoint end_time, int request_count,
                             uint64_t byte_count) {
  const MutexLock lock(mutex_);
  FetchEvent& event = events_[event_index];
  event.end_time = end_time;
  event.request_count = request_count;
  event.byte_count = byte_count;
  pending_bytes_ -= GetBoundedLength(event.range);
  finished_bytes_ += byte_count;
  finished_round_ = std::max(finished_round_, event.round);
}

bool QueryTrace::IsEmpty() const {
  const MutexLock lock(mutex_);
  return events_.empty();
}

uint64_t QueryTrace::GetPendingBytes() const {
  const MutexLock lock(mutex_);
  return pending_bytes_;
}

FetchSize QueryTrace::GetPlannedSize() const {
  const MutexLock lock(mutex_);
  return planned_size_;
}

FetchSize QueryTrace::GetFetchedSize() const {
  const MutexLock lock(mutex_);
  return {events_.size(), finished_bytes_ + pending_bytes_};
}

std::vector<FetchEvent> QueryTrace::GetEvents() const {
  const MutexLock lock(mutex_);
  return events_;
}

TraceTotals QueryTrace::GetTotals() const {
  const MutexLock lock(mutex_);
  TraceTotals totals;
  for (const FetchEvent& event : events_) {
    totals.round_count = std::max(totals.round_count, event.round);
    totals.request_count += event.request_count;
    totals.byte_count += event.byte_count;
  }
  return totals;
}

}  // namespace coldpage
