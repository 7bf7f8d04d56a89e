#pragma once

#include <array>
#include <map>

#include "fetch/fetch.h"
#include "fetch/hedging_policy.h"
#include "fetch/priority_class.h"
#include "fetch/request_budget.h"
#include "fetch/unresponsive_store_detector.h"

namespace coldpage {

// The state machine behind FetchScheduler. A fetch goes from kQueued to kActive, from there to
// kBackoff and back to kQueued on each transient failure, and from any state to kFinished. It has
// one timer, for its next event. Timers and store callbacks keep the dispatcher alive; after
// Shutdown it does not use the store. Thread-safe.
class FetchDispatcher : public std::enable_shared_from_this<FetchDispatcher> {
 public:
  FetchDispatcher(Runtime& runtime, ObjectStore& store, const FetchSchedulerOptions& options);

  // See FetchScheduler.
  FetchId Submit(StoreRequest request, FetchOptions options, StoreCallback callback);
  void Cancel(FetchId fetch_id);
  int ChooseCopyCount(const RoundDescription& round);
  CostModel GetCostModel();
  // Returns what a request costs beyond its price, because the store limits the request rate.
  Duration GetRequestSurcharge();
  void RecordCpuTime(Duration nominal_time, Duration elapsed_time);
  LoadMonitor& GetLoadMonitor() { return load_monitor_; }
  Duration GetUnresponsiveDuration();
  void Shutdown();
  FetchStats GetStats();
  StoreClock& GetClock() { return clock_; }
  // Ends with `error` each unfinished fetch for which `is_selected` is true.
  void CancelFetches(const Status& error, const std::function<bool(const Fetch&)>& is_selected);

 private:
  using FetchPointer = std::shared_ptr<Fetch>;

  // Entry points for timers and the store.
  void HandleTimer(const FetchPointer& fetch, uint64_t timer_generation);
  void HandleHeaders(const FetchPointer& fetch, size_t attempt_index, uint64_t body_size);
  void HandleProgress(const FetchPointer& fetch, size_t attempt_index, uint64_t received_bytes);
  void HandleReply(const FetchPointer& fetch, size_t attempt_index, Result<StoreResponse> result);

  PriorityClass& GetClass(const Fetch& fetch) REQUIRES(mutex_);
  bool IsSaturated() const { return load_monitor_.GetState() >= LoadState::kSaturated; }
  void SampleRunQueueTime();
  CostModel MeasureCostModel() REQUIRES(mutex_);
  bool CanHedge(const Fetch& fetch) const REQUIRES(mutex_);
  bool HasFreeSlot(const Fetch& fetch) REQUIRES(mutex_);
  double EstimateBandwidthDelayBytes() REQUIRES(mutex_);
  void AddActiveBytes(const Fetch& fetch, uint64_t byte_count) REQUIRES(mutex_);
  bool HasToken(const Fetch& fetch, TimePoint now) const REQUIRES(mutex_);
  TimePoint GetEarliestStartTime(const Fetch& fetch) REQUIRES(mutex_);
  // Returns when the first wakes of the last surge have had two rounds.
  TimePoint GetSurgeEndTime() const REQUIRES(mutex_);
  Duration GetHighLatency() const REQUIRES(mutex_);
  bool TrySendLateHedge(const FetchPointer& fetch, TimePoint now) REQUIRES(mutex_);
  void EnqueueFetch(const FetchPointer& fetch) REQUIRES(mutex_);
  void DispatchQueuedFetches() REQUIRES(mutex_);
  void ScheduleDispatch(TimePoint now, Duration delay) REQUIRES(mutex_);
  void ActivateFetch(const FetchPointer& fetch) REQUIRES(mutex_);
  void SendAttempt(const FetchPointer& fetch) REQUIRES(mutex_);
  void RecordFirstByte(Fetch& fetch, size_t attempt_index, uint64_t body_size) REQUIRES(mutex_);
  // Records that the store has replied to `attempt`, other than with a transient error.
  void RecordStoreActivity(const Fetch& fetch, const Attempt& attempt) REQUIRES(mutex_);
  void EndAttempt(const Fetch& fetch, Attempt& attempt, uint64_t body_size) REQUIRES(mutex_);
  void RecordReply(Fetch& fetch, size_t attempt_index, const Result<StoreResponse>& result)
      REQUIRES(mutex_);
  void CancelAttempts(Fetch& fetch, std::optional<size_t> kept_index = std::nullopt)
      REQUIRES(mutex_);
  void StartStallTimeout(Fetch& fetch, uint64_t byte_count) REQUIRES(mutex_);
  void StartBackoff(const FetchPointer& fetch, Status error) REQUIRES(mutex_);
  void LeaveState(Fetch& fetch) REQUIRES(mutex_);
  void ScheduleTimer(const FetchPointer& fetch) REQUIRES(mutex_);
  void CancelFetch(const FetchPointer& fetch, Status error) REQUIRES(mutex_);
  // These release `mutex_` while the callback runs.
  void FinishFetch(const FetchPointer& fetch, Result<StoreResponse> result) REQUIRES(mutex_);
  void RunCallback(Fetch& fetch, Result<StoreResponse> result) REQUIRES(mutex_);

  Runtime& runtime_;
  ObjectStore& store_;
  const FetchSchedulerOptions options_;
  StoreClock clock_{runtime_};
  LoadMonitor load_monitor_;

  Mutex mutex_;
  const std::unique_ptr<Condition> callbacks_finished_;
  // Unfinished, or with attempts in flight.
  std::map<uint64_t, FetchPointer> fetches_ GUARDED_BY(mutex_);
  std::array<PriorityClass, kPriorityCount> classes_ GUARDED_BY(mutex_);
  RequestBudget request_budget_ GUARDED_BY(mutex_);
  // For the queued fetch that gets a token first.
  std::optional<TimerId> dispatch_timer_ GUARDED_BY(mutex_);
  TimePoint dispatch_time_ GUARDED_BY(mutex_);
  LatencyModel latency_model_ GUARDED_BY(mutex_);
  HedgingPolicy hedging_policy_ GUARDED_BY(mutex_);
  RunQueueMonitor run_queue_monitor_ GUARDED_BY(mutex_);
  BandwidthModel bandwidth_model_ GUARDED_BY(mutex_);
  UnresponsiveStoreDetector unresponsive_store_detector_ GUARDED_BY(mutex_);
  std::array<UnresponsiveStoreDetector, 2> detectors_by_method_ GUARDED_BY(mutex_);
  FetchStats stats_ GUARDED_BY(mutex_);
  double cpu_slowdown_ GUARDED_BY(mutex_) = 1;
  uint64_t next_fetch_id_ GUARDED_BY(mutex_) = 1;
  size_t pending_callback_count_ GUARDED_BY(mutex_) = 0;
  bool is_shut_down_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
