#pragma once

#include <cstdint>
#include <vector>

namespace coldpage {

// A sparse histogram with eight buckets for each power of two. Not thread-safe.
class LatencyHistogram {
 public:
  struct Bucket {
    uint64_t max_nanoseconds = 0;  // The largest duration that it has received.
    uint64_t count = 0;
  };

  void AddBucket(const Bucket& bucket);
  // In ascending order.
  const std::vector<Bucket>& GetBuckets() const { return buckets_; }
  uint64_t GetCount() const { return count_; }
  // Returns the 99th percentile, or up to an eighth more. It is zero without samples.
  uint64_t GetP99Nanoseconds() const;

 private:
  std::vector<Bucket> buckets_;
  uint64_t count_ = 0;
};

}  // namespace coldpage
