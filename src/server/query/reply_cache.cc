#include "server/query/reply_cache.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr Duration kLockCancellationInterval = std::chrono::milliseconds(100);
// The map's node, the key, the header fields and the allocator's headers.
constexpr uint64_t kReplyOverheadBytes = 512;
constexpr size_t kMaxCancelledNonceCount = 4096;

uint64_t GetReplyBytes(const ReplyCache::Reply& reply) {
  return kReplyOverheadBytes + reply.response.body.size();
}

}  // namespace

Result<ReplyCache::KeyLock> ReplyCache::LockKey(const Key& key,
                                                const std::function<bool()>& is_cancelled) {
  for (;;) {
    MutexLock lock(mutex_);
    const auto insertion = locks_.try_emplace(key, LockState{Future<bool>(runtime_)});
    const Future<bool> unlock_event = insertion.first->second.unlock_event;
    if (!insertion.second) insertion.first->second.last_wait_time = runtime_.GetTime();
    lock.unlock();
    if (insertion.second) {
      return KeyLock(this, [entry = insertion.first](ReplyCache* self) {
        const MutexLock self_lock(self->mutex_);
        entry->second.unlock_event.SetValue(true);
        self->locks_.erase(entry);
      });
    }
    if (!unlock_event.WaitUntil(runtime_.GetTime() + kLockCancellationInterval) && is_cancelled()) {
      return Status(StatusCode::kCancelled, "the client disconnected");
    }
  }
}

TimePoint ReplyCache::GetLastWaitTime(const Key& key) const {
  const MutexLock lock(mutex_);
  const auto entry = locks_.find(key);
  return entry == locks_.end() ? TimePoint() : entry->second.last_wait_time;
}

void ReplyCache::CancelRequest(uint64_t nonce) {
  const MutexLock lock(mutex_);
  cancelled_nonces_.push_front(nonce);
  if (cancelled_nonces_.size() > kMaxCancelledNonceCount) cancelled_nonces_.pop_back();
}

bool ReplyCache::IsRequestCancelled(uint64_t nonce) const {
  const MutexLock lock(mutex_);
  return std::ranges::find(cancelled_nonces_, nonce) != cancelled_nonces_.end();
}

std::optional<ReplyCache::Reply> ReplyCache::FindReply(const Key& key) const {
  const MutexLock lock(mutex_);
  const auto entry = replies_.find(key);
  return entry == replies_.end() ? std::nullopt : std::optional(entry->second);
}

void ReplyCache::AddReply(const Key& key, Reply reply) {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = replies_.try_emplace(key, std::move(reply));
  if (!is_new) return;
  expiry_order_.emplace_back(runtime_.GetTime() + kRetention, entry);
  byte_count_ += GetReplyBytes(entry->second);
  EvictReplies();
}

void ReplyCache::RemoveExpiredReplies() {
  const MutexLock lock(mutex_);
  EvictReplies();
}

void ReplyCache::RemoveReplies(const std::string& database_name) {
  const MutexLock lock(mutex_);
  std::erase_if(expiry_order_, [&](const auto& entry) REQUIRES(mutex_) {
    if (entry.second->first.second != database_name) return false;
    byte_count_ -= GetReplyBytes(entry.second->second);
    replies_.erase(entry.second);
    return true;
  });
}

void ReplyCache::EvictReplies() {
  const TimePoint now = runtime_.GetTime();
  while (!expiry_order_.empty() && (byte_count_ > kMaxBytes || expiry_order_.front().first < now)) {
    byte_count_ -= GetReplyBytes(expiry_order_.front().second->second);
    replies_.erase(expiry_order_.front().second);
    expiry_order_.pop_front();
  }
}

}  // namespace coldpage
