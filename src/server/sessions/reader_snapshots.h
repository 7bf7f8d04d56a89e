#pragma once

#include <atomic>
#include <list>

#include "snapshot/snapshot.h"
#include "util/mutex.h"

namespace coldpage {

// Bounds the memory of the versions that long readers keep alive. A database's newest such version
// is exempt, and so is what older ones share with it. Past the limit, the oldest readers of the
// database with the most memory expire. Thread-safe.
class ReaderSnapshots {
 public:
  // One reader, which must end soon after it has expired.
  class Reader {
   public:
    Reader(ReaderSnapshots& owner, std::shared_ptr<Snapshot> snapshot);
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    const std::shared_ptr<Snapshot>& GetSnapshot() const { return snapshot_; }
    bool IsExpired() const { return is_expired_; }

   private:
    friend class ReaderSnapshots;

    ReaderSnapshots& owner_;
    const std::shared_ptr<Snapshot> snapshot_;
    std::list<Reader*>::iterator entry_;
    std::atomic<bool> is_expired_ = false;
  };

  explicit ReaderSnapshots(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  bool HasExpiredReader() const { return expired_count_ != 0; }

 private:
  void ExpireReaders() REQUIRES(mutex_);

  const uint64_t max_bytes_;
  std::atomic<size_t> expired_count_ = 0;
  Mutex mutex_;
  std::list<Reader*> readers_ GUARDED_BY(mutex_);  // Newest first.
  // The last measurement, plus the whole size of each later reader's version.
  uint64_t upper_bound_bytes_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
