#pragma once

#include <map>

#include "snapshot/boot_part_store.h"
#include "snapshot/hydrated_blocks.h"
#include "snapshot/hydration_policy.h"
#include "snapshot/section_store.h"

namespace coldpage {

// The version that hydration fetches, and the stores of its metadata.
struct HydrationSource {
  std::shared_ptr<const ContentView> view;
  std::shared_ptr<SectionStore> sections;
  std::shared_ptr<BootPartStore> boot_parts;
};

// Fetches the objects of one database, as stored, before statements need them
// (src/snapshot/README.md). Its bytes are unverified: FrameCache checks each frame that it takes
// from them. Thread-safe. No call waits for the store.
class Hydrator : public std::enable_shared_from_this<Hydrator> {
 public:
  // `access` must be valid until Stop.
  explicit Hydrator(const DatabaseAccess& access) : access_(access) {}

  // Cancels the requests. Nothing is added to a cache afterwards.
  void Stop();

  // Requests the hydration copy, which needs no byte of the database. `on_request` is optional, and
  // runs on a timer thread if the requests are sent.
  void RequestAttempt(size_t stripe_count, Task on_request);
  // Returns the CopyStripe::objects_checksum that RequestAttempt found, and forgets it. It is zero
  // for a missing or damaged copy.
  std::optional<uint64_t> TakeCopyChecksum();

  // Reports that a statement waits for a frame of the object.
  void RecordMiss(uint64_t object_identity);
  void RecordTransactionEnd();
  // Requests the blocks and sections of `view` that are worth their cost. The first transaction's
  // wide round keeps the bandwidth: with `has_wide_round`, hydration starts after it.
  void HydrateIfDue(const HydrationSource& source, bool has_wide_round);
  // Returns whether the database is too large to hydrate whole, and the page that woke it
  // is probably still loading. Each miss then delays that page.
  bool IsInUnhydratedPage();

  bool Contains(const FrameLocation& location);
  // Returns the longest hydrated prefix of `range`. The result can be a slice of a reply.
  Bytes ReadRange(const ObjectRange& range);
  // As ReadRange, but returns an empty range unless all of the frame is hydrated.
  Bytes ReadFrame(const FrameLocation& location);
  bool HasPinnedReplies();
  // Removes the blocks of a damaged frame.
  void EraseFrame(const FrameLocation& location);
  // Calls `callback` with the bytes of `range` if the requests in flight deliver them, and
  // otherwise never. It runs on a transfer thread.
  void CallOnArrival(const ObjectRange& range, std::function<void(Bytes)> callback);

 private:
  struct Request {
    std::string key;
    std::optional<uint64_t> object_identity;  // None for a stripe of the copy.
    ByteRange range;
    double cost_round_count = 0;
    FetchId fetch_id = 0;  // Zero while it waits for the HydrationWindow.
  };

  struct Listener {
    ObjectRange range;
    std::function<void(Bytes)> callback;
  };

  bool IsPlanDue() const REQUIRES(mutex_);
  // Returns false if the plan needs parts of the boot segment that have not arrived.
  bool RequestBlocks(const HydrationSource& source) REQUIRES(mutex_);
  void QueuePlan(const Content& content, const HydrationPolicy::Plan& plan, bool has_later_miss)
      REQUIRES(mutex_);
  // Calls RequestBlocks once more, for `deferred_source_`.
  void ResumeDeferredPlan();
  // Returns false if the copy is not worth its cost.
  bool SendCopyRequests(size_t stripe_count);
  // Sends `request` once `window_` grants it. Returns false if the memory for the reply is not
  // available.
  bool QueueRequest(Request request, uint64_t rank) REQUIRES(mutex_);
  void SendRequest(uint64_t request_number) REQUIRES(mutex_);
  void HandleReply(uint64_t request_number, const Result<StoreResponse>& response);
  // Returns the blocks in `response`.
  std::vector<ObjectExtent> ParseReply(const Request& request,
                                       const Result<StoreResponse>& response) REQUIRES(mutex_);
  // Returns whether a request in flight is expected to deliver blocks.
  bool ExpectsBlocks() const REQUIRES(mutex_);
  // Removes the listeners whose ranges have arrived, and returns their calls.
  std::vector<Task> TakeDueCallbacks() REQUIRES(mutex_);
  bool IsDiskWriteDue() const REQUIRES(mutex_);
  void StartTimerIfDue() REQUIRES(mutex_);
  // Writes blocks to disk, and unpins replies.
  void HandleTimer();

  const DatabaseAccess& access_;
  Runtime& runtime_ = access_.GetRuntime();
  const std::shared_ptr<HydrationWindow> window_ = access_.cache->GetHydrationWindow();
  const bool is_enabled_ = access_.cache->GetOptions().hydrates;
  Mutex mutex_;
  HydratedBlocks blocks_ GUARDED_BY(mutex_){access_};
  HydrationPolicy policy_ GUARDED_BY(mutex_);
  std::map<uint64_t, Request> requests_ GUARDED_BY(mutex_);  // Unfinished, by request number.
  uint64_t next_request_number_ GUARDED_BY(mutex_) = 0;
  std::vector<Listener> listeners_ GUARDED_BY(mutex_);
  std::optional<HydrationSource> deferred_source_ GUARDED_BY(mutex_);  // Its parts are in flight.
  std::optional<TimerId> timer_ GUARDED_BY(mutex_);
  TimePoint first_transaction_end_time_ GUARDED_BY(mutex_) = kNoDeadline;
  TimePoint last_use_time_ GUARDED_BY(mutex_) = runtime_.GetTime();
  TimePoint next_touch_time_ GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint next_credit_time_ GUARDED_BY(mutex_) = TimePoint::min();
  TimePoint next_plan_time_ GUARDED_BY(mutex_) = TimePoint::min();  // kNoDeadline until a miss.
  std::optional<uint64_t> copy_checksum_ GUARDED_BY(mutex_);
  uint64_t requested_bytes_ GUARDED_BY(mutex_) = 0;  // Received or in `requests_`.
  int miss_count_ GUARDED_BY(mutex_) = 0;            // Since the last credit.
  int misses_per_credit_ GUARDED_BY(mutex_) = 1;
  bool has_hydrated_sections_ GUARDED_BY(mutex_) = false;
  bool is_too_large_ GUARDED_BY(mutex_) = false;
  bool stays_active_ GUARDED_BY(mutex_) = false;
  bool is_stopped_ GUARDED_BY(mutex_) = false;
};

}  // namespace coldpage
