#pragma once

#include "store/object_store.h"

namespace coldpage {

// How MemoryStore treats one request. The default applies it once and replies.
struct StoreFault {
  enum class Hold { kNone, kBeforeApply, kBeforeReply };

  // Fails the request without applying it.
  static StoreFault Fail(StatusCode code = StatusCode::kUnavailable) {
    return {.should_apply = false, .error = code};
  }
  // Applies the request, then fails it.
  static StoreFault LoseReply() { return {.error = StatusCode::kUnavailable}; }
  // Fails the request, and applies it `delay` after that reply.
  static StoreFault ApplyLate(Duration delay) {
    return {.should_apply = false, .error = StatusCode::kUnavailable, .late_apply_delay = delay};
  }
  // Applies the request and replies, then applies it again after `delay`.
  static StoreFault ApplyTwice(Duration delay) { return {.late_apply_delay = delay}; }
  // These suspend the request until ReleaseHeldRequests.
  static StoreFault HoldRequest() { return {.hold = Hold::kBeforeApply}; }
  static StoreFault HoldReply() { return {.hold = Hold::kBeforeReply}; }
  // Inverts one byte of the reply's body, at `offset` modulo its size.
  static StoreFault DamageBody(uint64_t offset = 0) { return {.damaged_offset = offset}; }

  Duration apply_delay{0};  // Added to the time before the request applies.
  Duration reply_delay{0};  // Added to the time between its application and its reply.
  Hold hold = Hold::kNone;
  bool should_apply = true;            // False requires an `error`.
  StatusCode error = StatusCode::kOk;  // Any other value replaces the reply.
  std::optional<Duration> late_apply_delay;
  std::optional<uint64_t> damaged_offset;
};

struct StoreCounters {
  uint64_t request_count = 0;  // All methods. A request counts when it is submitted.
  uint64_t get_count = 0;
  uint64_t put_count = 0;
  uint64_t copy_count = 0;
  uint64_t delete_count = 0;
  uint64_t list_count = 0;
  uint64_t get_bytes = 0;  // Bodies of the replies that were delivered.
  uint64_t put_bytes = 0;
};

struct LoggedRequest {
  StoreMethod method = StoreMethod::kGet;
  std::string key;
  std::optional<ByteRange> range;
  std::string if_match;
  std::string if_none_match;
  uint64_t body_size = 0;
  TimePoint start_time;
};

// An object store in memory with S3 semantics, for tests and the simulator. It runs only on the
// timers of `runtime`. A cancelled write still applies. Thread-safe.
class MemoryStore final : public ObjectStore {
 public:
  // Hooks run inside Submit, one at a time. They may call the direct accessors below.
  using DelayFunction = std::function<Duration(const StoreRequest&)>;
  using FaultHook = std::function<StoreFault(const StoreRequest&)>;

  explicit MemoryStore(Runtime& runtime = GetSystemRuntime());
  ~MemoryStore() override;

  // Returns a store on `runtime` that shares these objects, with its own hooks, counters and log.
  std::shared_ptr<MemoryStore> CreateClient(Runtime& runtime) const;

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override;
  void Cancel(StoreRequestId request_id) override;
  // The store is remote, so that its reads are hedged, only while it has a delay.
  StoreTraits GetTraits() const override;

  // A request applies after half of its delay, and is answered after all of it.
  void SetDelay(Duration delay);
  void SetDelayFunction(DelayFunction get_delay);
  // Replaces the hook; nullptr removes it.
  void SetFaultHook(FaultHook hook);
  // Returns false if fewer than `request_count` requests are held after `timeout`.
  bool WaitForHeldRequests(size_t request_count, Duration timeout = std::chrono::seconds(30));
  // Resumes the held requests in the order in which they were held.
  void ReleaseHeldRequests();

  StoreCounters GetCounters() const;
  // Returns the requests since the last ResetCounters, at most the first kMaxLoggedRequestCount.
  std::vector<LoggedRequest> GetRequestLog() const;
  // Clears the counters and the request log.
  void ResetCounters();

  // Direct access: no delay, fault, counter or log entry.
  Result<StoreResponse> ApplyRequest(const StoreRequest& request);
  std::optional<Bytes> GetObject(const std::string& key) const;
  void PutObject(const std::string& key, std::string body);
  void DeleteObject(const std::string& key);
  std::vector<std::string> ListKeys(const std::string& prefix = "") const;

  static constexpr size_t kMaxLoggedRequestCount = 100'000;

 private:
  class Bucket;
  class Client;

  MemoryStore(Runtime& runtime, std::shared_ptr<Bucket> bucket);

  std::shared_ptr<Bucket> bucket_;
  std::shared_ptr<Client> client_;
};

}  // namespace coldpage
