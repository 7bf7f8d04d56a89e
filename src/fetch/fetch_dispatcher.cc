#include "fetch/fetch_dispatcher.h"

#include <algorithm>
#include <utility>

namespace coldpage {
namespace {

constexpr uint64_t kMinProgressBytes = 16 * kKiB;
constexpr Duration kProgressTimeout = std::chrono::seconds(15);
// The assumed size of a GET without an estimate, and the cost of a request in the fair queue.
constexpr uint64_t kNominalRequestBytes = 64 * kKiB;
// The CPU slowdown is a mean over about this much work. One preempted thread must not dominate it.
constexpr Duration kCpuSlowdownWindow = std::chrono::milliseconds(20);
constexpr double kMaxCpuSlowdown = 8;
constexpr int kRetryCopyCount = 3;
// Requests beyond the scan window start about half a round late. The budget's limit protects a
// link whose state is unknown, so recent transfers can raise it (journal/decode-ahead.md).
constexpr uint64_t kIdleLinkScanWindowFactor = 2;
// A wide round would empty the bucket of a throttling store, which all nodes share. Without load,
// this is the cost of a gap of about 500 KiB.
constexpr Duration kThrottledRequestSurcharge = std::chrono::milliseconds(2);

uint64_t EstimateBytes(const StoreRequest& request, const FetchOptions& options) {
  if (request.method != StoreMethod::kGet) return request.body.size();
  const bool is_bounded = request.range && request.range->length != ByteRange::kToEnd;
  if (!is_bounded && options.expected_bytes == 0) return kNominalRequestBytes;
  return std::min(is_bounded ? request.range->length : options.expected_bytes, kMaxResponseBytes);
}

FetchSchedulerOptions ClampCopyCount(FetchSchedulerOptions options) {
  options.max_copy_count = std::clamp(options.max_copy_count, 1, kMaxCopyCount);
  return options;
}

Status MakeLoadError() { return {StatusCode::kCancelled, "optional work is dropped under load"}; }

Status MakeShutdownError() { return {StatusCode::kCancelled, "the fetch scheduler is shut down"}; }

size_t GetDetectorIndex(StoreMethod method) { return method == StoreMethod::kPut ? 1 : 0; }

}  // namespace

FetchDispatcher::FetchDispatcher(Runtime& runtime, ObjectStore& store,
                                 const FetchSchedulerOptions& options)
    : runtime_(runtime),
      store_(store),
      options_(ClampCopyCount(options)),
      load_monitor_(runtime,
                    [this] {
                      runtime_.StartTimer({}, [self = shared_from_this()] {
                        self->CancelFetches(MakeLoadError(), &Fetch::IsOptional);
                      });
                    }),
      callbacks_finished_(runtime.CreateCondition()),
      hedging_policy_(latency_model_, options_) {
  for (size_t index = 0; index < kPriorityCount; ++index) {
    classes_[index].priority = static_cast<Priority>(index);
  }
}

FetchId FetchDispatcher::Submit(StoreRequest request, FetchOptions options,
                                StoreCallback callback) {
  const auto fetch =
      std::make_shared<Fetch>(Fetch{std::move(request), std::move(options), std::move(callback)});
  const FetchContext& context = fetch->options.context;
  const TimePoint now = runtime_.GetTime();
  fetch->byte_count = EstimateBytes(fetch->request, fetch->options);
  if (context.trace) {
    fetch->trace_event_index = context.trace->StartEvent({.method = fetch->request.method,
                                                          .key = fetch->request.key,
                                                          .range = fetch->request.range,
                                                          .reason = context.reason,
                                                          .request_count = 1,
                                                          .start_time = now});
  }
  const MutexLock lock(mutex_);
  ++pending_callback_count_;
  fetch->id = next_fetch_id_++;
  // The transfers that fill the class have timeouts for their own sizes, which can exceed this one.
  const bool is_queued_upload = context.priority == Priority::kLarge &&
                                fetch->request.method == StoreMethod::kPut && !HasFreeSlot(*fetch);
  if (context.priority < Priority::kSpeculative && !is_queued_upload) fetch->StartTimeout(now);
  Status refusal = is_shut_down_ ? MakeShutdownError()
                                 : GetClass(*fetch).CheckQueueLimits(fetch->options.tenant,
                                                                     fetch->request.body.size());
  if (fetch->IsOptional() && load_monitor_.GetState() != LoadState::kIdle)
    refusal = MakeLoadError();
  if (!refusal.ok()) {
    stats_.refusal_count += refusal.code() == StatusCode::kOverloaded;
    CancelFetch(fetch, std::move(refusal));
    return fetch->id;
  }
  if (context.trace && fetch->trace_event_index == 0) hedging_policy_.RecordQuery();
  fetch->request.is_control = context.priority == Priority::kControl;
  // While the node has spare capacity, scans share the threads and connections of urgent requests.
  fetch->request.is_bulk = context.priority >= Priority::kBackground ||
                           (context.priority == Priority::kSpeculative && IsSaturated());
  fetches_.emplace(fetch->id, fetch);
  if (const TimePoint start_time = GetEarliestStartTime(*fetch); start_time > now) {
    fetch->state = Fetch::State::kBackoff;
    fetch->state_end_time = start_time;
    ScheduleTimer(fetch);
  } else {
    EnqueueFetch(fetch);
  }
  return fetch->id;
}

// Scans leave the shared link to the two rounds of a surge's other wakes, on all nodes.
TimePoint FetchDispatcher::GetEarliestStartTime(const Fetch& fetch) {
  if (!fetch.IsScanRead() || !IsSaturated() || !store_.GetTraits().is_remote) {
    return TimePoint::min();
  }
  return GetSurgeEndTime();
}

TimePoint FetchDispatcher::GetSurgeEndTime() const {
  return load_monitor_.GetSurgeStartTime() + 2 * GetHighLatency();
}

Duration FetchDispatcher::GetHighLatency() const {
  CostInputs inputs = options_.fixed_cost_inputs.value_or(CostInputs());
  if (!options_.fixed_cost_inputs) latency_model_.UpdateCostInputs(inputs);
  return inputs.high_latency;
}

void FetchDispatcher::Cancel(FetchId fetch_id) {
  const MutexLock lock(mutex_);
  const auto entry = fetches_.find(fetch_id);
  if (entry == fetches_.end() || entry->second->state == Fetch::State::kFinished) return;
  CancelFetch(FetchPointer(entry->second), {StatusCode::kCancelled, "the fetch was cancelled"});
  DispatchQueuedFetches();
}

void FetchDispatcher::CancelFetch(const FetchPointer& fetch, Status error) {
  CancelAttempts(*fetch);
  LeaveState(*fetch);
  fetch->state = Fetch::State::kFinished;
  fetch->deadline = kNoDeadline;
  fetches_.erase(fetch->id);
  ScheduleTimer(fetch);
  runtime_.StartTimer({}, [self = shared_from_this(), fetch, error = std::move(error)] {
    MutexLock lock(self->mutex_);
    self->RunCallback(*fetch, error);
  });
}

void FetchDispatcher::CancelFetches(const Status& error,
                                    const std::function<bool(const Fetch&)>& is_selected) {
  const MutexLock lock(mutex_);
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    const FetchPointer fetch = (entry++)->second;
    if (fetch->state != Fetch::State::kFinished && is_selected(*fetch)) CancelFetch(fetch, error);
  }
  DispatchQueuedFetches();
}

// A full link saves bytes by more requests, and by closing the connections of duplicates. On a
// machine that lacks CPU time, those requests and the new handshakes delay every wake.
void FetchDispatcher::SampleRunQueueTime() {
  if (!options_.measure_thread_times) return;
  const ThreadTimes times = options_.measure_thread_times();
  const MutexLock lock(mutex_);
  if (run_queue_monitor_.RecordSample(times, runtime_.GetTime()) &&
      load_monitor_.GetBottleneck() == Bottleneck::kLink) {
    load_monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kCpu);
  }
}

int FetchDispatcher::ChooseCopyCount(const RoundDescription& round) {
  if (round.priority < Priority::kBackground) SampleRunQueueTime();
  const MutexLock lock(mutex_);
  if (is_shut_down_) return 1;
  const StoreTraits traits = store_.GetTraits();
  if (!traits.is_remote || round.request_count == 0) return 1;
  const TrafficBudget& budget = load_monitor_.GetBudget();
  const int copy_count = hedging_policy_.ChooseCopyCount(round, MeasureCostModel(), budget);
  const size_t connection_count =
      traits.ready_connection_count -
      std::min(traits.ready_connection_count, budget.reserved_connection_count);
  if (copy_count > 1 && copy_count * round.request_count > connection_count &&
      load_monitor_.GetState() == LoadState::kIdle) {
    // Too late for this round, but later ones keep these connections open.
    size_t required_count = copy_count * round.request_count;
    for (const PriorityClass& priority_class : classes_)
      required_count += priority_class.in_flight_count;
    store_.OpenConnections(std::min(required_count, options_.max_hedging_connection_count));
  }
  return std::clamp<size_t>(connection_count / round.request_count, 1, copy_count);
}

CostModel FetchDispatcher::GetCostModel() {
  const MutexLock lock(mutex_);
  return MeasureCostModel();
}

Duration FetchDispatcher::GetRequestSurcharge() {
  const MutexLock lock(mutex_);
  const bool is_limited =
      !options_.fixed_cost_inputs && request_budget_.HasThrottledReads(runtime_.GetTime());
  return is_limited ? kThrottledRequestSurcharge : Duration::zero();
}

CostModel FetchDispatcher::MeasureCostModel() {
  if (options_.fixed_cost_inputs) return CostModel(*options_.fixed_cost_inputs);
  const StoreTraits traits = is_shut_down_ ? StoreTraits() : store_.GetTraits();
  const TrafficBudget& budget = load_monitor_.GetBudget();
  CostInputs inputs{.copy_count = hedging_policy_.GetUsefulCopyCount(budget),
                    .connection_bytes_per_second = bandwidth_model_.GetConnectionBytesPerSecond(),
                    .node_bytes_per_second = bandwidth_model_.GetNodeBytesPerSecond(),
                    .ready_connection_count = traits.ready_connection_count,
                    .connection_setup_time = traits.connection_setup_time,
                    .spare_fraction = budget.spare_fraction,
                    .min_request_spare_fraction = budget.min_request_spare_fraction,
                    .cpu_slowdown = cpu_slowdown_};
  latency_model_.UpdateCostInputs(inputs);
  return CostModel(inputs);
}

void FetchDispatcher::RecordCpuTime(Duration nominal_time, Duration elapsed_time) {
  if (nominal_time <= Duration::zero() || elapsed_time <= Duration::zero()) return;
  const double sample = std::clamp(ToSeconds(elapsed_time) / ToSeconds(nominal_time),
                                   1 / kMaxCpuSlowdown, kMaxCpuSlowdown);
  const double weight = ToSeconds(nominal_time) / ToSeconds(nominal_time + kCpuSlowdownWindow);
  const MutexLock lock(mutex_);
  cpu_slowdown_ = std::lerp(cpu_slowdown_, sample, weight);
}

Duration FetchDispatcher::GetUnresponsiveDuration() {
  const MutexLock lock(mutex_);
  return unresponsive_store_detector_.GetUnresponsiveDuration(runtime_.GetTime());
}

void FetchDispatcher::Shutdown() {
  MutexLock lock(mutex_);
  is_shut_down_ = true;
  if (dispatch_timer_) runtime_.CancelTimer(*dispatch_timer_);
  while (!fetches_.empty()) {
    const FetchPointer fetch = fetches_.extract(fetches_.begin()).mapped();
    CancelAttempts(*fetch);
    FinishFetch(fetch, MakeShutdownError());
  }
  callbacks_finished_->WaitUntil(lock, kNoDeadline,
                                 [&]() REQUIRES(mutex_) { return pending_callback_count_ == 0; });
}

FetchStats FetchDispatcher::GetStats() {
  const MutexLock lock(mutex_);
  FetchStats stats = stats_;
  for (const PriorityClass& priority_class : classes_) {
    stats.queued_count += priority_class.queue.GetItemCount();
    stats.in_flight_count += priority_class.in_flight_count;
  }
  for (const UnresponsiveStoreDetector& detector : detectors_by_method_) {
    stats.unresponsive_method_duration = std::max(
        stats.unresponsive_method_duration, detector.GetUnresponsiveDuration(runtime_.GetTime()));
  }
  return stats;
}

void FetchDispatcher::HandleTimer(const FetchPointer& fetch, uint64_t timer_generation) {
  MutexLock lock(mutex_);
  if (timer_generation != fetch->timer_generation || is_shut_down_) return;
  const TimePoint now = runtime_.GetTime();
  if (now >= fetch->deadline) {
    CancelAttempts(*fetch);
    const Status& cause = fetch->last_error;
    return FinishFetch(fetch,
                       MakeError(StatusCode::kUnavailable, "{} {} timed out after {} attempts{}{}",
                                 GetMethodName(fetch->request.method), fetch->request.key,
                                 fetch->attempts.size(), cause.ok() ? "" : ": ", cause.message()));
  }
  if (now >= fetch->state_end_time) {
    if (fetch->state == Fetch::State::kActive) {
      ++fetch->stall_count;
      CancelAttempts(*fetch);
      fetch->last_error = {StatusCode::kUnavailable, "the store did not reply"};
    }
    return EnqueueFetch(fetch);
  }
  if (now >= fetch->hedge_time) {
    fetch->hedge_time =
        TrySendLateHedge(fetch, now) ? now + hedging_policy_.GetLateHedgeDelay() : kNoDeadline;
  }
  ScheduleTimer(fetch);
}

void FetchDispatcher::HandleHeaders(const FetchPointer& fetch, size_t attempt_index,
                                    uint64_t body_size) {
  const MutexLock lock(mutex_);
  if (!fetch->attempts[attempt_index].is_in_flight || is_shut_down_) return;
  const bool is_first_reply = !fetch->has_first_byte;
  RecordFirstByte(*fetch, attempt_index, body_size);
  if (!is_first_reply || fetch->state != Fetch::State::kActive) return;
  fetch->hedge_time = kNoDeadline;
  if (body_size != UINT64_MAX && body_size > fetch->byte_count) {
    fetch->deadline +=
        ComputeTimeoutExtension(body_size) - ComputeTimeoutExtension(fetch->byte_count);
    AddActiveBytes(*fetch, body_size - fetch->byte_count);
    fetch->byte_count = body_size;
  }
  // Both times only move later, and the pending timer schedules the next one.
  StartStallTimeout(*fetch, fetch->byte_count);
}

void FetchDispatcher::HandleProgress(const FetchPointer& fetch, size_t attempt_index,
                                     uint64_t received_bytes) {
  const TimePoint now = runtime_.GetTime();  // The wait for `mutex_` is no delay of the transfer.
  const MutexLock lock(mutex_);
  Attempt& attempt = fetch->attempts[attempt_index];
  if (!attempt.is_in_flight || is_shut_down_) return;
  if (!fetch->IsOptional()) {
    // Concurrent transfers share a link, so one that advances is not stalled at any rate.
    if (fetch->state != Fetch::State::kActive ||
        received_bytes < attempt.extension_bytes + kMinProgressBytes)
      return;
    attempt.extension_bytes = received_bytes;
    fetch->deadline = std::max(fetch->deadline, now + kProgressTimeout);
    fetch->state_end_time = std::max(fetch->state_end_time, now + kProgressTimeout);
    return;
  }
  if (!attempt.transfer) return;
  attempt.received_bytes = received_bytes;
  load_monitor_.ReportLoad(bandwidth_model_.RecordProgress(*attempt.transfer, received_bytes, now),
                           Bottleneck::kLink);
}

void FetchDispatcher::HandleReply(const FetchPointer& fetch, size_t attempt_index,
                                  Result<StoreResponse> result) {
  MutexLock lock(mutex_);
  if (!fetch->attempts[attempt_index].is_in_flight || is_shut_down_) return;
  RecordReply(*fetch, attempt_index, result);
  const StatusCode code = result.status().code();
  if (fetch->state == Fetch::State::kActive && IsTransientError(code)) {
    if (fetch->CountAttemptsInFlight() > 0) return;
    if (fetch->options.should_retry) return StartBackoff(fetch, result.status());
  } else if (fetch->IsWrite() && fetch->attempts.size() > 1 && !result.ok() &&
             code != StatusCode::kPreconditionFailed && code != StatusCode::kNotFound) {
    result = MakeError(StatusCode::kUnavailable, "an earlier attempt may have applied, then: {}",
                       result.status().message());
  }
  FinishFetch(fetch, std::move(result));
}

PriorityClass& FetchDispatcher::GetClass(const Fetch& fetch) {
  return classes_[static_cast<size_t>(fetch.options.context.priority)];
}

bool FetchDispatcher::CanHedge(const Fetch& fetch) const {
  return fetch.request.method == StoreMethod::kGet && !fetch.request.is_bulk &&
         fetch.CountAttemptsInFlight() <
             hedging_policy_.GetMaxCopyCount(load_monitor_.GetBudget()) &&
         store_.GetTraits().is_remote;
}

bool FetchDispatcher::TrySendLateHedge(const FetchPointer& fetch, TimePoint now) {
  const bool is_admitted = CanHedge(*fetch) && !load_monitor_.GetBudget().saves_requests &&
                           HasToken(*fetch, now) && hedging_policy_.AdmitLateHedge();
  if (is_admitted) SendAttempt(fetch);
  return is_admitted;
}

void FetchDispatcher::EnqueueFetch(const FetchPointer& fetch) {
  LeaveState(*fetch);
  fetch->state = Fetch::State::kQueued;
  PriorityClass& priority_class = GetClass(*fetch);
  fetch->queue_tag = priority_class.queue.PushItem(fetch->id, fetch->options.tenant,
                                                   fetch->byte_count + kNominalRequestBytes);
  priority_class.queued_upload_bytes += fetch->request.body.size();
  DispatchQueuedFetches();
  if (fetch->state == Fetch::State::kQueued) ScheduleTimer(fetch);
}

// Optional bytes beyond the bandwidth-delay product would only slow down the transfers of queries.
bool FetchDispatcher::HasFreeSlot(const Fetch& fetch) {
  const PriorityClass& priority_class = GetClass(fetch);
  if (!priority_class.HasFreeSlot(load_monitor_.GetBudget())) return false;
  if (fetch.IsOptional()) return priority_class.active_bytes <= EstimateBandwidthDelayBytes();
  // A manifest, a key ring or another small object must not wait for the end of a long transfer.
  const bool is_small_object = !fetch.request.range && fetch.byte_count <= kNominalRequestBytes;
  return !fetch.IsScanRead() || is_small_object || priority_class.scan_window.HasRoom() ||
         !store_.GetTraits().is_remote;
}

double FetchDispatcher::EstimateBandwidthDelayBytes() {
  const CostModel model = MeasureCostModel();
  return model.GetInputs().node_bytes_per_second *
         ToSeconds(std::max(model.GetInputs().high_latency, model.EstimateRoundTime()));
}

void FetchDispatcher::AddActiveBytes(const Fetch& fetch, uint64_t byte_count) {
  PriorityClass& priority_class = GetClass(fetch);
  priority_class.active_bytes += byte_count;
  if (!fetch.IsScanRead()) return;
  if (priority_class.scan_window.IsEmpty()) {
    const bool is_link_idle = load_monitor_.GetState() == LoadState::kIdle &&
                              bandwidth_model_.WasLinkRecentlyFast(runtime_.GetTime());
    const uint64_t max_bytes = load_monitor_.GetBudget().max_initial_scan_bytes *
                               (is_link_idle ? kIdleLinkScanWindowFactor : 1);
    priority_class.scan_window.SetLimit(std::min<double>(EstimateBandwidthDelayBytes(), max_bytes));
  }
  priority_class.scan_window.AddBytes(byte_count);
}

bool FetchDispatcher::HasToken(const Fetch& fetch, TimePoint now) const {
  return request_budget_.ComputeDelay(fetch, now) == Duration::zero();
}

// A class with a queue waits for `dispatch_timer_` or has an attempt in flight. Both call this
// again.
void FetchDispatcher::DispatchQueuedFetches() {
  bool is_backlog_long = false;
  for (PriorityClass& priority_class : classes_) {
    FairQueue& queue = priority_class.queue;
    while (!is_shut_down_ && queue.GetItemCount() > 0) {
      const Fetch& next = *fetches_.at(queue.GetFirstItem());
      if (!HasFreeSlot(next)) break;
      const TimePoint now = runtime_.GetTime();
      const Duration delay = request_budget_.ComputeDelay(next, now);
      if (delay == Duration::zero()) {
        ActivateFetch(fetches_.at(queue.PopItem()));
        continue;
      }
      if (!next.IsWrite() && priority_class.priority < Priority::kBackground) {
        load_monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kRequestRate);
        is_backlog_long |= priority_class.priority == Priority::kInteractive &&
                           request_budget_.IsReadBacklogLong(queue.GetTenantCount(), now);
      }
      ScheduleDispatch(now, delay);
      break;
    }
  }
  load_monitor_.SetThrottled(is_backlog_long);
}

void FetchDispatcher::ScheduleDispatch(TimePoint now, Duration delay) {
  if (dispatch_timer_ && dispatch_time_ <= now + delay) return;
  if (dispatch_timer_) runtime_.CancelTimer(*dispatch_timer_);
  dispatch_time_ = now + delay;
  dispatch_timer_ = runtime_.StartTimer(delay, [self = shared_from_this(), time = dispatch_time_] {
    const MutexLock lock(self->mutex_);
    if (time != self->dispatch_time_) return;
    self->dispatch_timer_.reset();
    self->DispatchQueuedFetches();
  });
}

void FetchDispatcher::ActivateFetch(const FetchPointer& fetch) {
  PriorityClass& priority_class = GetClass(*fetch);
  priority_class.queued_upload_bytes -= fetch->request.body.size();
  ++priority_class.active_count;
  AddActiveBytes(*fetch, fetch->byte_count);
  fetch->state = Fetch::State::kActive;
  fetch->has_first_byte = false;
  const TimePoint now = runtime_.GetTime();
  if (fetch->deadline == kNoDeadline) fetch->StartTimeout(now);
  const bool is_retry = !fetch->attempts.empty();
  stats_.retry_count += is_retry;
  SendAttempt(fetch);
  if (!is_retry) {
    const bool can_copy = fetch->request.method == StoreMethod::kGet && !fetch->IsOptional();
    const int copy_count =
        can_copy ? std::min(fetch->options.copy_count, options_.max_copy_count) : 1;
    while (std::ssize(fetch->attempts) < copy_count && HasToken(*fetch, now)) SendAttempt(fetch);
    fetch->initial_copy_count = fetch->attempts.size();
  } else if (fetch->failure_count > 0 && fetch->options.context.trace) {
    // Its query is a round late already, and each further failure would cost it another one.
    for (int count = 1; count < kRetryCopyCount && TrySendLateHedge(fetch, now); ++count) {
    }
  }
  if (CanHedge(*fetch)) fetch->hedge_time = now + hedging_policy_.GetLateHedgeDelay();
  StartStallTimeout(*fetch, fetch->request.body.size());
  ScheduleTimer(fetch);
}

void FetchDispatcher::SendAttempt(const FetchPointer& fetch) {
  StoreRequest request = fetch->request;
  // Handshakes would delay the wakes of a surge. Later they replace the closed connections.
  request.is_saturated = IsSaturated() && (load_monitor_.GetBottleneck() != Bottleneck::kLink ||
                                           runtime_.GetTime() < GetSurgeEndTime());
  ++stats_.request_count;
  stats_.put_count += request.method == StoreMethod::kPut;
  stats_.hedged_request_count += fetch->CountAttemptsInFlight() > 0;
  stats_.sent_bytes += request.body.size();
  ++GetClass(*fetch).in_flight_count;
  const size_t index = fetch->attempts.size();
  const auto self = shared_from_this();
  if (request.method == StoreMethod::kGet) {
    if (!request.is_bulk) {
      // A long scan must not exhaust the request budget, which pays for the duplicates of others.
      const FetchContext& context = fetch->options.context;
      hedging_policy_.RecordRequest(context.trace && !context.is_read_ahead, index > 0);
    }
    request.on_headers = [self, fetch, index](uint64_t body_size) {
      self->HandleHeaders(fetch, index, body_size);
    };
    if (fetch->options.context.priority >= Priority::kBackground) {
      request.on_progress = std::bind_front(&FetchDispatcher::HandleProgress, self, fetch, index);
    }
  }
  Attempt& attempt = fetch->attempts.emplace_back(Attempt{.start_time = runtime_.GetTime()});
  request_budget_.RecordAttempt(*fetch, attempt.start_time);
  unresponsive_store_detector_.RecordRequest(request, attempt.start_time);
  detectors_by_method_[GetDetectorIndex(request.method)].RecordRequest(request, attempt.start_time);
  attempt.store_request_id =
      store_.Submit(std::move(request), [self, fetch, index](Result<StoreResponse> result) {
        self->HandleReply(fetch, index, std::move(result));
      });
}

// Small duplicates run to their end. That keeps their connections, and gives latencies that are not
// biased towards the fastest copy.
void FetchDispatcher::RecordFirstByte(Fetch& fetch, size_t attempt_index, uint64_t body_size) {
  Attempt& attempt = fetch.attempts[attempt_index];
  const TimePoint now = runtime_.GetTime();
  attempt.first_byte_time = now;
  if (attempt.is_in_flight) attempt.transfer = bandwidth_model_.StartTransfer(now);
  RecordStoreActivity(fetch, attempt);
  const StoreTraits traits = store_.GetTraits();
  const uint64_t max_drain_bytes =
      std::min(traits.max_drain_bytes, load_monitor_.GetBudget().max_drain_bytes);
  if (!std::exchange(fetch.has_first_byte, true) && body_size > max_drain_bytes) {
    CancelAttempts(fetch, attempt_index);
    fetch.are_copies_drained = false;
  }
  if (!traits.is_remote || fetch.request.is_bulk ||
      std::cmp_greater_equal(attempt_index, fetch.initial_copy_count) ||
      (fetch.initial_copy_count > 1 && !fetch.are_copies_drained)) {
    return;
  }
  latency_model_.AddSample(now - attempt.start_time);
  unresponsive_store_detector_.RecordLatency(attempt.start_time, now);
  if (attempt_index >= 2 || fetch.initial_copy_count == 1) return;
  if (const Attempt& other = fetch.attempts[1 - attempt_index]; other.first_byte_time) {
    latency_model_.AddPair(now - attempt.start_time, *other.first_byte_time - other.start_time);
  }
}

void FetchDispatcher::RecordStoreActivity(const Fetch& fetch, const Attempt& attempt) {
  const TimePoint now = runtime_.GetTime();
  const bool ends_outage =
      unresponsive_store_detector_.GetUnresponsiveDuration(now) > Duration::zero() &&
      IsPromptReply(now - attempt.start_time);
  unresponsive_store_detector_.RecordReply(now);
  detectors_by_method_[GetDetectorIndex(fetch.request.method)].RecordReply(now);
  if (!ends_outage) return;
  // The stall timeouts that the outage has doubled would outlast it.
  for (const auto& [id, other] : fetches_) {
    if (other->state != Fetch::State::kActive || other->has_first_byte || other->stall_count == 0 ||
        std::exchange(other->has_reset_stall_count, true)) {
      continue;
    }
    const TimePoint stall_time = other->state_end_time;
    other->stall_count = 0;
    StartStallTimeout(*other, other->request.body.size());
    other->state_end_time = std::min(other->state_end_time, stall_time);
    ScheduleTimer(other);
  }
}

void FetchDispatcher::EndAttempt(const Fetch& fetch, Attempt& attempt, uint64_t body_size) {
  attempt.is_in_flight = false;
  --GetClass(fetch).in_flight_count;
  if (!attempt.transfer) return;
  const TimePoint now = runtime_.GetTime();
  if (fetch.IsScanRead() && fetch.state == Fetch::State::kActive && body_size > 0 &&
      GetClass(fetch).scan_window.RecordTransfer(
          body_size, bandwidth_model_.ComputeSlowdown(*attempt.transfer, body_size, now),
          GetHighLatency())) {
    load_monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kLink);
  }
  load_monitor_.ReportLoad(
      bandwidth_model_.EndTransfer(*attempt.transfer, body_size, fetch.IsOptional(), now,
                                   load_monitor_.GetBottleneck() == Bottleneck::kLink),
      Bottleneck::kLink);
}

void FetchDispatcher::RecordReply(Fetch& fetch, size_t attempt_index,
                                  const Result<StoreResponse>& result) {
  Attempt& attempt = fetch.attempts[attempt_index];
  const StatusCode code = result.status().code();
  const uint64_t body_size = result.ok() ? result->body.size() : 0;
  EndAttempt(fetch, attempt, body_size);
  stats_.received_bytes += body_size;
  if (request_budget_.RecordReply(fetch, code, attempt.start_time, runtime_.GetTime())) {
    load_monitor_.ReportLoad(LoadState::kSaturated, Bottleneck::kRequestRate);
  }
  if (code == StatusCode::kThrottled && !fetch.IsWrite() &&
      request_budget_.HasThrottledReads(runtime_.GetTime())) {
    load_monitor_.ReportThrottledReads();
  }
  if (result.ok() && result->store_time) {
    clock_.RecordReply(*result->store_time, attempt.start_time);
  }
  if (!IsTransientError(code)) RecordStoreActivity(fetch, attempt);
  if (!attempt.first_byte_time && fetch.request.method == StoreMethod::kGet &&
      (result.ok() || code == StatusCode::kNotFound)) {
    RecordFirstByte(fetch, attempt_index, body_size);
  }
}

void FetchDispatcher::CancelAttempts(Fetch& fetch, std::optional<size_t> kept_index) {
  for (size_t index = 0; index < fetch.attempts.size(); ++index) {
    Attempt& attempt = fetch.attempts[index];
    if (index == kept_index || !attempt.is_in_flight) continue;
    EndAttempt(fetch, attempt, attempt.received_bytes);
    store_.Cancel(attempt.store_request_id);
  }
}

void FetchDispatcher::StartStallTimeout(Fetch& fetch, uint64_t byte_count) {
  if (!fetch.options.should_retry || !store_.GetTraits().is_remote) return;
  fetch.state_end_time =
      runtime_.GetTime() + ComputeStallTimeout(latency_model_, fetch.request.method,
                                               fetch.options.context.priority, byte_count,
                                               fetch.stall_count);
}

void FetchDispatcher::StartBackoff(const FetchPointer& fetch, Status error) {
  LeaveState(*fetch);
  fetch->state = Fetch::State::kBackoff;
  const TimePoint now = runtime_.GetTime();
  const uint64_t random_value = runtime_.GenerateRandom();
  ++fetch->failure_count;
  const bool is_throttled_query = error.code() == StatusCode::kThrottled && !fetch->IsWrite() &&
                                  fetch->options.context.priority == Priority::kInteractive;
  fetch->state_end_time =
      now + (is_throttled_query
                 ? ComputeThrottledQueryBackoff(
                       fetch->failure_count, now - fetch->attempts.front().start_time, random_value)
                 : ComputeBackoff(fetch->failure_count, random_value));
  fetch->last_error = std::move(error);
  if (!store_.GetTraits().has_replied) {
    fetch->deadline = std::min(fetch->deadline,
                               fetch->attempts.front().start_time + options_.first_reply_timeout);
  }
  ScheduleTimer(fetch);
  DispatchQueuedFetches();
}

void FetchDispatcher::LeaveState(Fetch& fetch) {
  PriorityClass& priority_class = GetClass(fetch);
  if (fetch.state == Fetch::State::kQueued) {
    priority_class.queue.RemoveItem(fetch.id, fetch.queue_tag);
    priority_class.queued_upload_bytes -= fetch.request.body.size();
  } else if (fetch.state == Fetch::State::kActive) {
    --priority_class.active_count;
    priority_class.active_bytes -= fetch.byte_count;
    if (fetch.IsScanRead()) priority_class.scan_window.RemoveBytes(fetch.byte_count);
  }
  fetch.hedge_time = fetch.state_end_time = kNoDeadline;
}

void FetchDispatcher::ScheduleTimer(const FetchPointer& fetch) {
  if (fetch->timer) runtime_.CancelTimer(*fetch->timer);
  fetch->timer.reset();
  const uint64_t generation = ++fetch->timer_generation;
  const TimePoint time = std::min({fetch->deadline, fetch->hedge_time, fetch->state_end_time});
  if (time == kNoDeadline) return;
  fetch->timer = runtime_.StartTimer(
      std::max(time - runtime_.GetTime(), Duration::zero()),
      [self = shared_from_this(), fetch, generation] { self->HandleTimer(fetch, generation); });
}

// Called again for each duplicate that ends after the result was delivered.
void FetchDispatcher::FinishFetch(const FetchPointer& fetch, Result<StoreResponse> result) {
  const bool is_first_result = fetch->state != Fetch::State::kFinished;
  const TimePoint drain_deadline = std::min(fetch->deadline, fetch->state_end_time);
  LeaveState(*fetch);
  fetch->state = Fetch::State::kFinished;
  const bool is_draining = fetch->CountAttemptsInFlight() > 0;
  fetch->deadline = is_draining ? drain_deadline : kNoDeadline;
  if (!is_draining) fetches_.erase(fetch->id);
  ScheduleTimer(fetch);
  DispatchQueuedFetches();
  if (is_first_result) RunCallback(*fetch, std::move(result));
}

void FetchDispatcher::RunCallback(Fetch& fetch, Result<StoreResponse> result) {
  const int request_count = fetch.attempts.size();
  const uint64_t byte_count =
      (result.ok() ? result->body.size() : 0) + request_count * fetch.request.body.size();
  {
    const ScopedUnlock unlock(mutex_);
    if (const auto& trace = fetch.options.context.trace) {
      trace->FinishEvent(fetch.trace_event_index, runtime_.GetTime(), request_count, byte_count);
    }
    std::exchange(fetch.callback, nullptr)(std::move(result));
  }
  if (--pending_callback_count_ == 0 && is_shut_down_) callbacks_finished_->NotifyAll();
}

}  // namespace coldpage
