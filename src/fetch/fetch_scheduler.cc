#include "fetch/fetch_scheduler.h"

#include "fetch/fetch_dispatcher.h"
#include "fetch/range_merger.h"
#include "util/future.h"

namespace coldpage {

FetchSize GetFetchSize(std::span<const ObjectRange> requests) {
  FetchSize size{.request_count = requests.size()};
  for (const ObjectRange& request : requests) {
    const uint64_t byte_count = std::min(request.range.length, kMaxResponseBytes);
    size.byte_count += byte_count;
    size.max_request_bytes = std::max(size.max_request_bytes, byte_count);
  }
  return size;
}

FetchScheduler::FetchScheduler(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                               FetchSchedulerOptions options)
    : runtime_(runtime),
      store_(std::move(store)),
      dispatcher_(std::make_shared<FetchDispatcher>(runtime, *store_, options)) {}

FetchScheduler::~FetchScheduler() { Shutdown(); }

FetchId FetchScheduler::Submit(StoreRequest request, FetchOptions options, StoreCallback callback) {
  return dispatcher_->Submit(std::move(request), std::move(options), std::move(callback));
}

void FetchScheduler::Cancel(FetchId fetch_id) { dispatcher_->Cancel(fetch_id); }

void FetchScheduler::FailQueryReads(const Status& error) {
  dispatcher_->CancelFetches(error, [](const Fetch& fetch) {
    const Priority priority = fetch.options.context.priority;
    return fetch.request.method == StoreMethod::kGet && priority >= Priority::kInteractive &&
           priority <= Priority::kSpeculative;
  });
}

void FetchScheduler::FailReads(const Status& error,
                               const std::function<bool(const std::string&)>& is_match) {
  dispatcher_->CancelFetches(error, [&](const Fetch& fetch) {
    return fetch.request.method == StoreMethod::kGet && is_match(fetch.request.key);
  });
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

Result<StoreResponse> FetchScheduler::ListFirstEntries(StoreRequest request,
                                                       const FetchOptions& options,
                                                       size_t min_entry_count) {
  request.method = StoreMethod::kList;
  StoreResponse result;
  do {
    ASSIGN_OR_RETURN(StoreResponse page, Execute(request, options));
    std::ranges::move(page.objects, std::back_inserter(result.objects));
    std::ranges::move(page.common_prefixes, std::back_inserter(result.common_prefixes));
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty() &&
           result.objects.size() + result.common_prefixes.size() < min_entry_count);
  result.continuation_token = std::move(request.continuation_token);
  return result;
}

int FetchScheduler::ChooseCopyCount(const RoundDescription& round) const {
  return dispatcher_->ChooseCopyCount(round);
}

std::vector<ObjectRange> FetchScheduler::MergeRanges(std::vector<ObjectRange> ranges,
                                                     Priority priority) const {
  return MergeRangesByCost(std::move(ranges), GetCostModel(), priority,
                           dispatcher_->GetRequestSurcharge());
}

CostModel FetchScheduler::GetCostModel() const { return dispatcher_->GetCostModel(); }

void FetchScheduler::RecordCpuTime(Duration nominal_time, Duration elapsed_time) {
  dispatcher_->RecordCpuTime(nominal_time, elapsed_time);
}

LoadMonitor& FetchScheduler::GetLoadMonitor() const { return dispatcher_->GetLoadMonitor(); }

Duration FetchScheduler::GetUnresponsiveDuration() const {
  return dispatcher_->GetUnresponsiveDuration();
}

void FetchScheduler::Shutdown() { dispatcher_->Shutdown(); }

StoreClock& FetchScheduler::GetClock() const { return dispatcher_->GetClock(); }

FetchStats FetchScheduler::GetStats() const { return dispatcher_->GetStats(); }

}  // namespace coldpage
