#pragma once

#include <array>
#include <atomic>
#include <map>

#include "fetch/congestion_controller.h"
#include "fetch/fetch.h"
#include "fetch/hedging_policy.h"
#include "fetch/priority_class.h"
#include "fetch/range_merger.h"
#include "fetch/silence_detector.h"

namespace coldpage {

// The state machine behind FetchScheduler. A fetch goes from kQueued to kActive, from there to
// kBackoff and back to kQueued on each transient failure, and from any state to kFinished. It has
// one timer, for its next event. Timers and store callbacks keep the dispatcher alive; after
// Shutdown it does not use the store. Thread-safe.
class FetchDispatcher : public std::enable_shared_from_this<FetchDispatcher> {
 public:
  FetchDispatcher(Runtime& runtime, ObjectStore& store, const FetchSchedulerOptions& options);

  // See FetchScheduler.
  void Submit(StoreRequest request, FetchOptions options, StoreCallback callback);
  int ChooseCopyCount(const RoundDescription& round);
  MergeLimits GetMergeLimits(Priority priority);
  double GetSpeculationFactor();
  void ReportBurst();
  bool IsInBurst() const;
  bool IsOverloaded();
  Duration GetSilenceDuration();
  void Shutdown();
  FetchStats GetStats();
  StoreClock& GetClock() { return clock_; }

 private:
  using FetchPointer = std::shared_ptr<Fetch>;
  using Lock = MutexLock;

  // Entry points for timers and the store.
  void HandleTimer(const FetchPointer& fetch, uint64_t timer_generation);
  void HandleHeaders(const FetchPointer& fetch, size_t attempt_index, uint64_t body_size);
  void HandleReply(const FetchPointer& fetch, size_t attempt_index, Result<StoreResponse> result);

  // The rest require `mutex_`.
  PriorityClass& GetClass(const Fetch& fetch);
  double GetCapacityFactor();
  double GetDispatchFactor();
  bool CanHedge(const Fetch& fetch) const;
  void EnqueueFetch(const FetchPointer& fetch);
  void DispatchQueuedFetches();
  void ActivateFetch(const FetchPointer& fetch);
  void SendAttempt(const FetchPointer& fetch);
  void RecordFirstByte(Fetch& fetch, size_t attempt_index, uint64_t body_size);
  void RecordReply(Fetch& fetch, size_t attempt_index, const Result<StoreResponse>& result);
  void CancelAttempts(Fetch& fetch, std::optional<size_t> kept_index = std::nullopt);
  void StartStallTimeout(Fetch& fetch, uint64_t byte_count);
  void StartBackoff(const FetchPointer& fetch, Status error);
  void LeaveState(Fetch& fetch);
  void ScheduleTimer(const FetchPointer& fetch);
  // Releases `lock` while the callback runs.
  void FinishFetch(Lock& lock, const FetchPointer& fetch, Result<StoreResponse> result);
  void RunCallback(Lock& lock, Fetch& fetch, Result<StoreResponse> result);

  Runtime& runtime_;
  ObjectStore& store_;
  const FetchSchedulerOptions options_;
  StoreClock clock_{runtime_};

  std::atomic<TimePoint> burst_start_time_ = TimePoint::min();
  std::atomic<TimePoint> burst_end_time_ = TimePoint::min();

  Mutex mutex_;
  const std::unique_ptr<Condition> callbacks_finished_;
  std::map<uint64_t, FetchPointer> fetches_;  // Unfinished, or with attempts in flight.
  std::array<PriorityClass, kPriorityCount> classes_;
  std::map<std::string, size_t> throttled_fetch_counts_;  // Interactive, by tenant.
  LatencyModel latency_model_;
  HedgingPolicy hedging_policy_;
  CongestionController congestion_controller_;
  SilenceDetector silence_detector_;
  FetchStats stats_;
  uint64_t next_fetch_id_ = 1;
  size_t pending_callback_count_ = 0;
  bool is_shut_down_ = false;
};

}  // namespace coldpage
