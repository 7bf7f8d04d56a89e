#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// The number of nodes that have crashed under a request since it last completed.
struct CrashRecord {
  // A fatal signal in the request's own thread sets this count at once.
  static constexpr uint8_t kRefusedCount = 2;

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

 private:
  mutable Mutex mutex_;
  std::unordered_map<uint64_t, Entry> entries_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
