#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "server/monitoring/heavy_hitters.h"
#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

// What a request has used since its previous sample.
struct RequestSample {
  Duration cpu_time{0};
  uint64_t store_bytes = 0;
  std::optional<Duration> statement_duration;  // Set if the statement has ended.
  std::optional<Duration> request_duration;    // Set if the request has ended.
  bool is_refused = false;                     // By a rate limit.
};

inline constexpr size_t kMaxProfiledSqlBytes = 512;

// The load of one or more nodes.
struct LoadSummary {
  Duration window{0};
  LoadTotals totals;
  HeavyHitterMap databases;
  HeavyHitterMap statements;  // Their names are SQL without literals.
};

// The databases and statements that have loaded this node in about the last minute, in bounded
// memory. Thread-safe.
//
// Each CPU has a buffer of samples with its own mutex. Only a full buffer takes the shared one.
class LoadProfile {
 public:
  static constexpr Duration kSliceDuration = std::chrono::seconds(10);
  static constexpr Duration kMinWindow = std::chrono::minutes(1);

  explicit LoadProfile(TimePoint start_time);
  ~LoadProfile();

  // `sql` is a text that SQLite has prepared, or a result of RedactLiterals. If it is empty, the
  // sample counts only for the database.
  void RecordSample(const std::string& database_name, std::string_view sql,
                    const RequestSample& sample);
  // Starts a slice of the window, and drops the expired ones. Call it every kSliceDuration.
  void AdvanceWindow(TimePoint now);
  LoadSummary Summarize(TimePoint now);

 private:
  struct CpuBuffer;
  struct Slice {
    TimePoint start_time;
    LoadTotals totals;
    HeavyHitterSketch databases;
    HeavyHitterSketch statements;
  };

  // The caller holds the mutex of `buffer`.
  void FlushBuffer(CpuBuffer& buffer);
  void FlushAllBuffers();

  std::vector<CpuBuffer> buffers_;
  Mutex mutex_;
  Slice current_slice_ GUARDED_BY(mutex_);
  std::deque<std::shared_ptr<const Slice>> earlier_slices_ GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace coldpage
