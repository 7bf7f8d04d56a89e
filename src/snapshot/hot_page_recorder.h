#pragma once

#include <atomic>
#include <vector>

#include "btree/page_source.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// Records the pages that the first queries after a cold load read. Thread-safe.
class HotPageRecorder {
 public:
  explicit HotPageRecorder(Runtime& runtime) : runtime_(runtime) {}

  // Discards earlier pages. Recording ends kRecordingDuration after the first read.
  void StartRecording() {
    const MutexLock lock(mutex_);
    pages_.clear();
    is_recording_ = true;
  }

  void RecordRead(PageNumber page_number) {
    if (!is_recording_.load(std::memory_order_relaxed)) return;
    const TimePoint time = runtime_.GetTime();
    const MutexLock lock(mutex_);
    if (pages_.empty()) end_time_ = time + kRecordingDuration;
    if (time > end_time_ || pages_.size() == kMaxPageCount) {
      is_recording_ = false;
    } else {
      pages_.push_back(page_number);
    }
  }

  // Returns the pages in the order of their reads, with repetitions.
  std::vector<PageNumber> GetPages() const {
    const MutexLock lock(mutex_);
    return pages_;
  }

 private:
  static constexpr Duration kRecordingDuration = std::chrono::seconds(1);
  static constexpr size_t kMaxPageCount = 4096;

  Runtime& runtime_;
  std::atomic<bool> is_recording_ = false;
  mutable Mutex mutex_;
  TimePoint end_time_ GUARDED_BY(mutex_);
  std::vector<PageNumber> pages_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
