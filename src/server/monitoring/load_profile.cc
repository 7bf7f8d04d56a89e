#include "server/monitoring/load_profile.h"

#include <sched.h>

#include <span>
#include <thread>

#include "fleet/statement_fingerprint.h"
#include "sql/analysis.h"
#include "util/bytes.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kBufferedSampleCount = 128;
constexpr size_t kCachedStatementCount = 128;  // For each CPU.
constexpr size_t kMaxWholeSqlBytes = 4 * kKiB;

// A long statement usually holds many values, such as the rows of a bulk insert. Its text up to the
// first one identifies it, at a fraction of the cost.
std::string_view GetIdentifyingPrefix(std::string_view sql) {
  if (sql.size() <= kMaxWholeSqlBytes) return sql;
  sql = sql.substr(0, kMaxWholeSqlBytes);
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.IsLiteral() || token.kind == SqlTokenKind::kParameter ||
        token.kind == SqlTokenKind::kIllegal) {
      return sql.substr(0, token.text.begin() - sql.begin());
    }
  }
  return sql;
}

struct RedactedStatement {
  uint64_t fingerprint = 0;
  std::string sql;
};

// Not thread-safe.
class RedactedStatementCache {
 public:
  const std::shared_ptr<const RedactedStatement>& GetStatement(std::string_view sql) {
    const std::string_view prefix = GetIdentifyingPrefix(sql);
    const uint64_t checksum = ComputeChecksum(prefix);
    auto& [cached_checksum, statement] = by_checksum_[checksum % kCachedStatementCount];
    if (statement && cached_checksum == checksum) return statement;

    const uint64_t fingerprint = ComputeStatementFingerprint(prefix);
    auto& similar = by_fingerprint_[fingerprint % kCachedStatementCount];
    if (!similar || similar->fingerprint != fingerprint) {
      std::string text = RedactLiterals(sql.substr(0, kMaxWholeSqlBytes), kMaxProfiledSqlBytes);
      similar = std::make_shared<const RedactedStatement>(
          RedactedStatement{fingerprint, text.substr(0, kMaxProfiledSqlBytes)});
    }
    cached_checksum = checksum;
    return statement = similar;
  }

 private:
  std::array<std::pair<uint64_t, std::shared_ptr<const RedactedStatement>>, kCachedStatementCount>
      by_checksum_;
  std::array<std::shared_ptr<const RedactedStatement>, kCachedStatementCount> by_fingerprint_;
};

void AddSample(const RequestSample& sample, std::optional<Duration> duration, LoadTotals& totals) {
  totals.cpu_nanoseconds += sample.cpu_time.count();
  totals.store_bytes += sample.store_bytes;
  totals.refused_count += sample.is_refused ? 1 : 0;
  if (duration) totals.latencies.AddBucket({static_cast<uint64_t>(duration->count()), 1});
}

void MergeSketch(const HeavyHitterSketch& sketch, HeavyHitterMap& merged) {
  for (const auto& [key, entry] : sketch.GetEntries()) merged[key].Merge(entry);
}

}  // namespace

// The alignment keeps two buffers out of one cache line.
struct alignas(64) LoadProfile::CpuBuffer {
  struct Entry {
    std::string database_name;
    std::shared_ptr<const RedactedStatement> statement;  // Can be null.
    RequestSample sample;
  };

  Mutex mutex;  // Guards the other members.
  size_t entry_count = 0;
  std::array<Entry, kBufferedSampleCount> entries;
  RedactedStatementCache statements;
};

LoadProfile::LoadProfile(TimePoint start_time)
    : buffers_(std::max(std::thread::hardware_concurrency(), 1U)), current_slice_{start_time} {}

LoadProfile::~LoadProfile() = default;

void LoadProfile::RecordSample(const std::string& database_name, std::string_view sql,
                               const RequestSample& sample) {
  CpuBuffer& buffer = buffers_[static_cast<size_t>(sched_getcpu()) % buffers_.size()];
  const MutexLock lock(buffer.mutex);
  CpuBuffer::Entry& entry = buffer.entries[buffer.entry_count];
  entry.database_name = database_name;
  if (sql.empty()) {
    entry.statement.reset();
  } else {
    entry.statement = buffer.statements.GetStatement(sql);
  }
  entry.sample = sample;
  if (++buffer.entry_count == kBufferedSampleCount) FlushBuffer(buffer);
}

void LoadProfile::FlushBuffer(CpuBuffer& buffer) {
  const std::span entries = std::span(buffer.entries).first(std::exchange(buffer.entry_count, 0));
  const MutexLock lock(mutex_);
  for (const auto& [database_name, statement, sample] : entries) {
    AddSample(sample, sample.request_duration, current_slice_.totals);
    HeavyHitter& database =
        current_slice_.databases.FindOrInsert(ComputeChecksum(database_name), database_name);
    AddSample(sample, sample.request_duration, database.totals);
    if (!statement) continue;
    HeavyHitter& entry =
        current_slice_.statements.FindOrInsert(statement->fingerprint, statement->sql);
    AddSample(sample, sample.statement_duration, entry.totals);
    entry.main_database.AddVote(database_name, sample.cpu_time.count());
  }
}

void LoadProfile::FlushAllBuffers() {
  for (CpuBuffer& buffer : buffers_) {
    const MutexLock lock(buffer.mutex);
    FlushBuffer(buffer);
  }
}

void LoadProfile::AdvanceWindow(TimePoint now) {
  FlushAllBuffers();
  const MutexLock lock(mutex_);
  current_slice_.databases.EvictLightEntries();
  current_slice_.statements.EvictLightEntries();
  earlier_slices_.push_back(std::make_shared<Slice>(std::exchange(current_slice_, Slice{now})));
  // The calls are not exactly periodic.
  const TimePoint min_start_time = now - kMinWindow - kSliceDuration / 2;
  while (!earlier_slices_.empty() && earlier_slices_.front()->start_time < min_start_time) {
    earlier_slices_.pop_front();
  }
}

LoadSummary LoadProfile::Summarize(TimePoint now) {
  FlushAllBuffers();
  MutexLock lock(mutex_);
  std::deque<std::shared_ptr<const Slice>> slices = earlier_slices_;
  slices.push_back(std::make_shared<Slice>(current_slice_));
  lock.unlock();
  LoadSummary summary{.window = now - slices.front()->start_time};
  for (const std::shared_ptr<const Slice>& slice : slices) {
    summary.totals.AddTotals(slice->totals);
    MergeSketch(slice->databases, summary.databases);
    MergeSketch(slice->statements, summary.statements);
  }
  return summary;
}

}  // namespace coldpage
