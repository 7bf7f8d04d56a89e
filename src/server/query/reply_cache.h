#pragma once

#include <deque>
#include <map>

#include "db/manifest/request_records.h"
#include "net/http_connection.h"
#include "util/future.h"

namespace coldpage {

// The identified requests that run on this node, and their recent replies. Safety does not depend
// on a reply staying here. Thread-safe.
class ReplyCache {
 public:
  static constexpr uint64_t kMaxBytes = 8 * kMiB;
  static constexpr uint64_t kMaxReplyBytes = 256 * kKiB;
  static constexpr Duration kRetention =
      std::chrono::milliseconds(RequestRecords::kMinKeyRetention);

  // RequestId::nonce or a hash of an IdempotencyKey, and the database's name.
  using Key = std::pair<uint64_t, std::string>;
  using KeyLock = std::shared_ptr<void>;

  struct Reply {
    HttpResponse response;
    IdempotencyKey idempotency_key;  // Zero for a request without one.
    uint64_t token_issue_time = 0;   // The maximum for an admin.
    uint64_t sql_limits_hash = 0;    // Zero for no limits.
  };

  explicit ReplyCache(Runtime& runtime) : runtime_(runtime) {}

  // Blocks while another lock of `key` exists, unless `is_cancelled` returns true.
  Result<KeyLock> LockKey(const Key& key, const std::function<bool()>& is_cancelled);
  // Returns when a call of LockKey last found the current lock of `key`, or the clock's epoch.
  TimePoint GetLastWaitTime(const Key& key) const;
  // Records that no further copy with this RequestId::nonce will arrive.
  void CancelRequest(uint64_t nonce);
  bool IsRequestCancelled(uint64_t nonce) const;
  std::optional<Reply> FindReply(const Key& key) const;
  void AddReply(const Key& key, Reply reply);
  void RemoveExpiredReplies();
  void RemoveReplies(const std::string& database_name);

 private:
  using ReplyMap = std::map<Key, Reply>;

  struct LockState {
    Future<bool> unlock_event;
    TimePoint last_wait_time;
  };

  void EvictReplies() REQUIRES(mutex_);

  Runtime& runtime_;
  mutable Mutex mutex_;
  std::map<Key, LockState> locks_ GUARDED_BY(mutex_);
  std::deque<uint64_t> cancelled_nonces_ GUARDED_BY(mutex_);  // The newest ones.
  ReplyMap replies_ GUARDED_BY(mutex_);
  std::deque<std::pair<TimePoint, ReplyMap::iterator>> expiry_order_ GUARDED_BY(mutex_);
  uint64_t byte_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
