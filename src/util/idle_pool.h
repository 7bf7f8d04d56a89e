#pragma once

#include <list>
#include <memory>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// Idle objects that are interchangeable within a key, such as connections. Thread-safe.
template <typename T>
class IdlePool {
 public:
  explicit IdlePool(Runtime& runtime = GetSystemRuntime()) : runtime_(runtime) {}

  // `cost` must be positive.
  void Add(const std::string& key, std::unique_ptr<T> object, uint64_t cost) {
    const MutexLock lock(mutex_);
    entries_.push_back({key, std::move(object), cost, runtime_.GetTime()});
    entries_by_key_[key].push_back(std::prev(entries_.end()));
    total_cost_ += cost;
    unshrunk_cost_ += cost;
    if (first_unshrunk_ == entries_.end()) --first_unshrunk_;
  }

  // Calls `shrink` once for each of the oldest objects, while both limits are exceeded. It returns
  // the object's new cost, and must not block.
  template <typename Function>
  void ShrinkOldest(uint64_t max_total_cost, uint64_t max_unshrunk_cost, const Function& shrink) {
    const MutexLock lock(mutex_);
    while (total_cost_ > max_total_cost && unshrunk_cost_ > max_unshrunk_cost) {
      Entry& entry = *first_unshrunk_++;
      entry.is_shrunk = true;
      unshrunk_cost_ -= entry.cost;
      const uint64_t cost = shrink(*entry.object);
      total_cost_ += cost - std::exchange(entry.cost, cost);
    }
  }

  // Removes and returns the newest object of `key`, or null.
  std::unique_ptr<T> Take(const std::string& key) {
    const MutexLock lock(mutex_);
    const auto group = entries_by_key_.find(key);
    return group == entries_by_key_.end() ? nullptr : Remove(group, group->second.end() - 1);
  }

  // Destroys the oldest objects, outside the lock, until both limits hold.
  void Trim(uint64_t max_total_cost, Duration max_idle_time) {
    std::vector<std::unique_ptr<T>> removed;
    const TimePoint oldest_time = runtime_.GetTime() - max_idle_time;
    const MutexLock lock(mutex_);
    while (total_cost_ > max_total_cost ||
           (!entries_.empty() && entries_.front().add_time < oldest_time)) {
      const auto group = entries_by_key_.find(entries_.front().key);
      removed.push_back(Remove(group, group->second.begin()));
    }
  }

  bool Contains(const std::string& key) const {
    const MutexLock lock(mutex_);
    return entries_by_key_.contains(key);
  }

  size_t GetSize() const {
    const MutexLock lock(mutex_);
    return entries_.size();
  }

 private:
  struct Entry {
    std::string key;
    std::unique_ptr<T> object;
    uint64_t cost = 0;
    TimePoint add_time;
    bool is_shrunk = false;
  };
  using Group = std::vector<typename std::list<Entry>::iterator>;
  using GroupMap = std::unordered_map<std::string, Group>;

  std::unique_ptr<T> Remove(typename GroupMap::iterator group, typename Group::iterator position)
      REQUIRES(mutex_) {
    std::unique_ptr<T> object = std::move((*position)->object);
    total_cost_ -= (*position)->cost;
    if (!(*position)->is_shrunk) unshrunk_cost_ -= (*position)->cost;
    if (first_unshrunk_ == *position) ++first_unshrunk_;
    entries_.erase(*position);
    group->second.erase(position);
    if (group->second.empty()) entries_by_key_.erase(group);
    return object;
  }

  Runtime& runtime_;
  mutable Mutex mutex_;
  std::list<Entry> entries_ GUARDED_BY(mutex_);  // Oldest first, as is each group.
  GroupMap entries_by_key_ GUARDED_BY(mutex_);
  uint64_t total_cost_ GUARDED_BY(mutex_) = 0;
  // The entries before it are shrunk, and the others are not.
  typename std::list<Entry>::iterator first_unshrunk_ GUARDED_BY(mutex_) = entries_.end();
  uint64_t unshrunk_cost_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
