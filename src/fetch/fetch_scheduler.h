#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "fetch/cost_model.h"
#include "fetch/fetch_scope.h"
#include "fetch/load_monitor.h"
#include "fetch/query_trace.h"
#include "fetch/run_queue_monitor.h"
#include "fetch/store_clock.h"
#include "store/object_store.h"

namespace coldpage {

// From most to least urgent.
enum class Priority {
  kControl,      // Lease and manifest writes, membership. Never queued or refused.
  kInteractive,  // Round 1 and small exact fetches.
  kLarge,        // Large exact fetches, and the uploads of a commit.
  kSpeculative,  // Whole trees, read-ahead and scans.
  kBackground,   // Flush, compaction, cleanup, hints, import and export.
  kDeferrable,   // Preload that load does not cancel. It stays well below the store's rate limit.
  // Work that may be dropped, such as hydration. It is never hedged. Unless AllowsOptionalWork, it
  // ends with kCancelled, whether it is new, queued or in flight.
  kOptional,
};

using FetchId = uint64_t;

// The caller on whose behalf requests are sent.
struct FetchContext {
  Priority priority = Priority::kInteractive;
  std::shared_ptr<QueryTrace> trace;  // Optional.
  std::string reason;                 // Shown in the trace, such as "notes: exact leaves".
  bool is_read_ahead = false;         // Nothing waits for it yet, so it gets no duplicates.
  std::shared_ptr<FetchScope> scope;  // Null for work that limits its own memory.

  // Returns a context of the same caller.
  FetchContext Derive(Priority new_priority, std::string new_reason,
                      bool new_is_read_ahead = false) const {
    return {new_priority, trace, std::move(new_reason), new_is_read_ahead, scope};
  }
};

struct FetchOptions {
  FetchContext context;
  std::string tenant;           // Requests of one priority are served fairly among tenants.
  uint64_t expected_bytes = 0;  // Size estimate for a GET without a bounded range.
  int copy_count = 1;           // Copies of a GET that are sent at once. The first reply is used.
  // Whether kUnavailable, kThrottled and stalled attempts are retried until `timeout`. A retried
  // conditional write can get kPreconditionFailed because its own earlier attempt applied.
  bool should_retry = true;
  // On expiry the result is kUnavailable. Each 128 KiB beyond the first MiB of the transfer adds a
  // second. From kSpeculative on, it starts when the request leaves the queue.
  Duration timeout = std::chrono::seconds(30);
};

// A set of GETs that are sent together, and that a query waits for as a whole.
struct RoundDescription {
  size_t request_count = 1;
  uint64_t byte_count = 0;
  Priority priority = Priority::kInteractive;
  Duration elapsed_time{0};   // Since the client request started.
  bool is_last_round = true;  // False if another round is expected to depend on this one.
  // True if the client request has made no store request yet, so its database was already awake.
  bool is_first_traffic = false;
  // From the first byte of the last reply until the answer.
  Duration processing_time{0};
  bool has_long_statement = false;  // The query is expected to read thousands of rows.
};

struct ObjectRange {
  uint64_t object_id = 0;  // Chosen by the caller. Only ranges of one object are merged.
  ByteRange range;
};

FetchSize GetFetchSize(std::span<const ObjectRange> requests);

struct FetchSchedulerOptions {
  int max_copy_count = kMaxCopyCount;  // Lowers that of TrafficBudget. 1 turns hedging off.
  // Hedging decreases while the traced queries send more GETs than this on average. A wake with
  // over 150 tables sends about 28 (journal/wide-schema-copies.md).
  double query_request_budget = 32;
  // Without load, the pool grows up to this size when duplicates lack connections.
  size_t max_hedging_connection_count = 0;
  // Failed connections are retried for only this long until the store's first reply, so that a
  // wrong address is reported quickly.
  Duration first_reply_timeout = std::chrono::seconds(3);
  // Optional. A node sets MeasureRecentThreadTimes, which a simulation must not depend on.
  std::function<ThreadTimes()> measure_thread_times;
  // Replaces the measurements behind GetCostModel, so that plans are deterministic.
  std::optional<CostInputs> fixed_cost_inputs;
};

struct FetchStats {
  uint64_t request_count = 0;  // Attempts sent to the store.
  uint64_t put_count = 0;
  uint64_t hedged_request_count = 0;
  uint64_t retry_count = 0;
  uint64_t refusal_count = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t queued_count = 0;
  uint64_t in_flight_count = 0;
  // As GetUnresponsiveDuration, for the PUTs or for the other requests, whichever is longer.
  Duration unresponsive_method_duration{};
};

class FetchDispatcher;

// Carries all store traffic of one process: priorities, fairness among tenants, hedging, retries
// and admission. Thread-safe. The destructor ends outstanding requests with kCancelled.
class FetchScheduler {
 public:
  FetchScheduler(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                 FetchSchedulerOptions options = {});
  ~FetchScheduler();

  // `callback` runs exactly once, never inside Submit, and must not block. Past the queue limits
  // the result is kOverloaded, and the request was not sent.
  FetchId Submit(StoreRequest request, FetchOptions options, StoreCallback callback);
  // Ends a fetch with kCancelled, unless it has ended. Its callback never runs inside Cancel. A
  // cancelled write may still apply.
  void Cancel(FetchId fetch_id);
  // Ends with `error` each unfinished GET from kInteractive to kSpeculative. See Cancel.
  void FailQueryReads(const Status& error);
  // Likewise, for the unfinished GETs of any priority whose key matches.
  void FailReads(const Status& error, const std::function<bool(const std::string&)>& is_match);
  // Submits `request` and blocks until its result.
  Result<StoreResponse> Execute(StoreRequest request, FetchOptions options);
  // Calls `visit_page` with each page of the listing `request`, until it returns an error.
  Status ListAll(StoreRequest request, const FetchOptions& options,
                 const std::function<Status(const StoreResponse&)>& visit_page);

  // Returns the start of the listing `request` as one page, which has a continuation token only if
  // it has `min_entry_count` entries. A store can end any page early, also an empty one. Blocks.
  Result<StoreResponse> ListFirstEntries(StoreRequest request, const FetchOptions& options,
                                         size_t min_entry_count);

  bool CanCopyInStore() const { return store_->GetTraits().can_copy; }
  // See ObjectStore::OpenConnections.
  void OpenConnections(size_t request_count) { store_->OpenConnections(request_count); }

  // Returns FetchOptions::copy_count for the requests of `round`, from observed latencies and load.
  int ChooseCopyCount(const RoundDescription& round) const;
  // Returns the requests that cover `ranges`, sorted by object and offset. Each input range lies
  // inside exactly one result. Gaps are included where that costs less than another request.
  std::vector<ObjectRange> MergeRanges(std::vector<ObjectRange> ranges, Priority priority) const;
  // Returns a model of the latency, bandwidth and load that this process has measured so far.
  CostModel GetCostModel() const;
  // Reports that work of `nominal_time` took `elapsed_time`. See CostModel::EstimateCpuTime.
  void RecordCpuTime(Duration nominal_time, Duration elapsed_time);
  LoadMonitor& GetLoadMonitor() const;
  // Returns whether the process and the store have capacity for work that may be dropped: learning,
  // disk writes, hydration, preload and early ownership. Takes no lock.
  bool AllowsOptionalWork() const { return GetLoadMonitor().GetState() == LoadState::kIdle; }
  // Returns for how long several requests have had no reply except transient errors, or zero if the
  // observed latencies explain that time.
  Duration GetUnresponsiveDuration() const;
  // Ends outstanding and future requests with kCancelled, and waits for their callbacks.
  void Shutdown();

  FetchStats GetStats() const;
  StoreClock& GetClock() const;
  Runtime& GetRuntime() const { return runtime_; }

 private:
  Runtime& runtime_;
  const std::shared_ptr<ObjectStore> store_;
  const std::shared_ptr<FetchDispatcher> dispatcher_;
};

// Returns kUnsupported, naming the ignored condition, unless the store enforces If-Match and
// If-None-Match on writes. Blocks.
Status ProbeConditionalWrites(FetchScheduler& scheduler);

}  // namespace coldpage
