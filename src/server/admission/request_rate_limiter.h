#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>
#include <unordered_map>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// A token bucket for each recently used database that has a limit on its request rate. A bucket
// holds the requests of one second, and can owe those of another. Thread-safe.
class RequestRateLimiter {
 public:
  struct Decision {
    uint32_t max_rate = 0;  // Zero if the database has no bucket.
    bool is_refused = false;
    Duration delay{0};  // At most one second.
  };

  // Takes a token. If there is none, the request is refused, or else gets a delay. Takes no lock
  // while the shard of the database has no bucket.
  Decision AcquireToken(const std::string& database_name, bool can_be_refused, TimePoint now);
  bool HasLimit(const std::string& database_name);
  // `max_rate` is in requests per second. Zero removes the bucket, and another rate fills it.
  void SetLimit(const std::string& database_name, uint32_t max_rate);
  void RemoveIdleBuckets(TimePoint idle_since);

 private:
  struct Bucket {
    uint32_t max_rate = 0;
    TimePoint full_time = TimePoint::min();  // When it will have all of its tokens again.
  };
  struct alignas(64) Shard {
    std::atomic<bool> is_empty = true;
    Mutex mutex;
    std::unordered_map<std::string, Bucket> buckets GUARDED_BY(mutex);
  };

  Shard& GetShard(const std::string& database_name);

  std::array<Shard, 64> shards_;
};

}  // namespace coldpage
