#include "fetch/fetch_scheduler.h"

#include <algorithm>
#include <map>
#include <utility>

#include "util/future.h"

namespace coldpage {

class FetchScheduler::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  struct Fetch {
    uint64_t id = 0;
    StoreRequest request;
    FetchOptions options;
    StoreCallback callback;
    size_t event_index = 0;
    int attempt_count = 0;
    StoreRequestId attempt = 0;
    TimerId timer = 0;
  };

  Implementation(Runtime& runtime, ObjectStore& store) : runtime(runtime), store(store) {}

  // Requires `mutex`.
  void SendAttempt(const std::shared_ptr<Fetch>& fetch) {
    ++fetch->attempt_count;
    ++stats.request_count;
    stats.put_count += fetch->request.method == StoreMethod::kPut;
    stats.sent_bytes += fetch->request.body.size();
    fetch->attempt = store.Submit(
        fetch->request, [self = shared_from_this(), fetch](Result<StoreResponse> result) {
          const StatusCode code = result.status().code();
          if (!fetch->options.should_retry ||
              (code != StatusCode::kUnavailable && code != StatusCode::kThrottled)) {
            return self->FinishFetch(fetch, std::move(result));
          }
          self->runtime.StartTimer(std::chrono::milliseconds(10), [self, fetch] {
            const std::lock_guard lock(self->mutex);
            if (!self->fetches.contains(fetch->id) || self->is_shut_down) return;
            ++self->stats.retry_count;
            self->SendAttempt(fetch);
          });
        });
  }

  void FinishFetch(const std::shared_ptr<Fetch>& fetch, Result<StoreResponse> result) {
    std::unique_lock lock(mutex);
    if (fetches.erase(fetch->id) == 0) return;
    const uint64_t received_bytes = result.ok() ? result->body.size() : 0;
    stats.received_bytes += received_bytes;
    ++callback_count;
    runtime.CancelTimer(fetch->timer);
    if (fetch->attempt_count > 0) store.Cancel(fetch->attempt);
    lock.unlock();
    if (const auto& trace = fetch->options.context.trace) {
      trace->FinishEvent(fetch->event_index, runtime.GetTime(), fetch->attempt_count,
                         received_bytes + fetch->request.body.size());
    }
    std::exchange(fetch->callback, nullptr)(std::move(result));
    lock.lock();
    if (--callback_count == 0) drained->NotifyAll();
  }

  // Requires `mutex`.
  void ScheduleFailure(const std::shared_ptr<Fetch>& fetch, Duration delay, Status error) {
    runtime.CancelTimer(fetch->timer);
    fetch->timer = runtime.StartTimer(
        delay, [self = shared_from_this(), fetch, error] { self->FinishFetch(fetch, error); });
  }

  Runtime& runtime;
  ObjectStore& store;
  std::mutex mutex;
  const std::unique_ptr<Condition> drained = runtime.CreateCondition();
  std::map<uint64_t, std::shared_ptr<Fetch>> fetches;
  uint64_t next_id = 1;
  size_t callback_count = 0;
  bool is_shut_down = false;
  FetchStats stats;
};

FetchScheduler::FetchScheduler(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                               FetchSchedulerOptions)
    : store_(std::move(store)),
      implementation_(std::make_shared<Implementation>(runtime, *store_)) {}

FetchScheduler::~FetchScheduler() { Shutdown(); }

void FetchScheduler::Submit(StoreRequest request, FetchOptions options, StoreCallback callback) {
  Implementation& self = *implementation_;
  const auto fetch = std::make_shared<Implementation::Fetch>(
      Implementation::Fetch{0, std::move(request), std::move(options), std::move(callback)});
  if (const auto& trace = fetch->options.context.trace) {
    fetch->event_index = trace->StartEvent({.method = fetch->request.method,
                                            .key = fetch->request.key,
                                            .range = fetch->request.range,
                                            .reason = fetch->options.context.reason,
                                            .request_count = 1,
                                            .start_time = self.runtime.GetTime()});
  }
  const std::lock_guard lock(self.mutex);
  fetch->id = self.next_id++;
  self.fetches.emplace(fetch->id, fetch);
  if (self.is_shut_down) {
    return self.ScheduleFailure(fetch, {}, {StatusCode::kCancelled, "shutting down"});
  }
  self.ScheduleFailure(fetch, fetch->options.timeout,
                       {StatusCode::kUnavailable, "the store request timed out"});
  self.SendAttempt(fetch);
}

Result<StoreResponse> FetchScheduler::Execute(StoreRequest request, FetchOptions options) {
  const Future<Result<StoreResponse>> future(GetRuntime());
  Submit(std::move(request), std::move(options),
         [future](Result<StoreResponse> result) { future.SetValue(std::move(result)); });
  return future.WaitForValue();
}

Status FetchScheduler::ListAll(StoreRequest request, const FetchOptions& options,
                               const std::function<Status(const StoreResponse&)>& visit_page) {
  request.method = StoreMethod::kList;
  do {
    ASSIGN_OR_RETURN(StoreResponse page, Execute(request, options));
    RETURN_IF_ERROR(visit_page(page));
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  return {};
}

int FetchScheduler::ChooseCopyCount(const RoundDescription&) const { return 1; }

std::vector<ObjectRange> FetchScheduler::MergeRanges(std::vector<ObjectRange> ranges,
                                                     Priority) const {
  std::ranges::sort(ranges, {}, [](const ObjectRange& range) {
    return std::pair(range.object_id, range.range.offset);
  });
  std::vector<ObjectRange> merged;
  for (const ObjectRange& next : ranges) {
    if (!merged.empty() && merged.back().object_id == next.object_id) {
      ByteRange& last = merged.back().range;
      const uint64_t gap_limit = last.length < kMiB ? 128 * kKiB : 0;
      if (next.range.offset < last.offset + last.length + gap_limit) {
        last.length = std::max(last.length, next.range.offset + next.range.length - last.offset);
        continue;
      }
    }
    merged.push_back(next);
  }
  return merged;
}

double FetchScheduler::GetSpeculationFactor() const { return 1; }

bool FetchScheduler::IsOverloaded() const { return false; }

void FetchScheduler::Shutdown() {
  Implementation& self = *implementation_;
  std::unique_lock lock(self.mutex);
  self.is_shut_down = true;
  for (const auto& [id, fetch] : self.fetches) {
    self.ScheduleFailure(fetch, {}, {StatusCode::kCancelled, "shutting down"});
  }
  self.drained->WaitUntil(lock, kNoDeadline,
                          [&] { return self.fetches.empty() && self.callback_count == 0; });
}

FetchStats FetchScheduler::GetStats() const {
  const std::lock_guard lock(implementation_->mutex);
  return implementation_->stats;
}

Runtime& FetchScheduler::GetRuntime() const { return implementation_->runtime; }

}  // namespace coldpage
