#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// The number of nodes that have died under a request since it last completed.
struct CrashRecord {
  // A request that has completed before is refused for a short time after two deaths, which can
  // still be a coincidence.
  static constexpr uint8_t kRefusedCount = 2;
  // A request is the known cause after three deaths, after two if it has never completed, or after
  // a fatal signal in its own thread.
  static constexpr uint8_t kCertainCount = 3;

  uint64_t fingerprint = 0;
  uint8_t crash_count = 0;
};

std::string EncodeCrashRecords(const std::vector<CrashRecord>& records);
Result<std::vector<CrashRecord>> DecodeCrashRecords(std::string_view bytes);

// The crash records that one node knows. Thread-safe.
class CrashTable {
 public:
  static constexpr Duration kRecordLifetime = std::chrono::hours(1);

  struct Entry {
    uint8_t crash_count = 0;
    TimePoint crash_time = TimePoint::min();

    TimePoint GetRefusalEndTime() const;
  };

  // Keeps the higher count. A count of zero removes the entry, unless its request is refused.
  void MergeRecord(const CrashRecord& record, TimePoint crash_time);
  // Returns a default Entry for an unknown request.
  Entry FindEntry(uint64_t fingerprint, TimePoint now) const;

  // Remembers that the request has completed, until another one takes its slot. Takes no lock.
  void RecordCompletion(uint64_t fingerprint);
  // Returns `record` after one more death with no known cause.
  CrashRecord CountDeath(CrashRecord record) const;

 private:
  static constexpr size_t kCompletionSlotCount = 16'384;

  const std::unique_ptr<std::atomic<uint64_t>[]> completed_fingerprints_ =
      std::make_unique<std::atomic<uint64_t>[]>(kCompletionSlotCount);
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Entry> entries_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
