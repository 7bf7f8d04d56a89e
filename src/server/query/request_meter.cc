#include "server/query/request_meter.h"

#include "server/query/pipeline_request.h"
#include "sqlite_guard/statement_watch.h"
#include "util/exceptions.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kProgressSampleInterval = std::chrono::milliseconds(100);
// It is longer, so that the timer thread skips the requests that record their own progress.
constexpr Duration kBlockedProgressSampleInterval = std::chrono::milliseconds(250);
// Bounds the timer thread's work. A literal that this truncates is malformed, and so is redacted.
constexpr size_t kMaxRedactedSqlBytes = 8 * kKiB;

bool IsLoneBegin(std::string_view sql) {
  constexpr size_t kMaxBeginBytes = 64;
  if (sql.size() > kMaxBeginBytes) return false;
  const StatementKind kind = ConsumeStatement(sql).kind;
  return (kind == StatementKind::kBegin || kind == StatementKind::kBeginWithLock) &&
         !HasStatement(sql);
}

}  // namespace

RequestMeter::RequestMeter(LoadProfile& profile, const PipelineRequest& query)
    : profile_(profile),
      query_(query),
      statement_start_time_(query.start_time),
      sample_time_(query.start_time),
      cpu_time_(query.start_cpu_time) {}

void RequestMeter::BeginStatement(size_t statement_index) {
  const MutexLock lock(mutex_);
  // The statements after BEGIN are the cause of the request's first fetches.
  if (statement_index_ &&
      (*statement_index_ != 0 || !IsLoneBegin(query_.pipeline.statements.front().sql))) {
    const TimePoint now = GetSystemRuntime().GetTime();
    RecordSample(now, GetThreadCpuTime(),
                 {.statement_duration = now - std::exchange(statement_start_time_, now)});
  }
  statement_index_ = statement_index;
}

void RequestMeter::RecordProgress(TimePoint now) {
  const MutexLock lock(mutex_);
  if (statement_index_ && now >= sample_time_ + kProgressSampleInterval) {
    RecordSample(now, GetThreadCpuTime(), {});
  }
}

void RequestMeter::RecordBlockedProgress(TimePoint now, pthread_t request_thread) {
  const MutexLock lock(mutex_);
  if (statement_index_ && now >= sample_time_ + kBlockedProgressSampleInterval) {
    RecordSample(now, GetCpuTimeOfThread(request_thread), {});
  }
}

void RequestMeter::FinishRequest() {
  const MutexLock lock(mutex_);
  const TimePoint now = GetSystemRuntime().GetTime();
  RequestSample sample{.statement_duration = now - statement_start_time_};
  if (!query_.ContinuesDump()) sample.request_duration = now - query_.start_time;
  RecordSample(now, GetThreadCpuTime(), sample);
}

void RequestMeter::RecordSample(TimePoint now, Duration thread_cpu_time, RequestSample sample) {
  sample_time_ = now;
  sample.cpu_time = std::max(thread_cpu_time - cpu_time_, Duration::zero());
  cpu_time_ += sample.cpu_time;
  const uint64_t store_bytes = query_.trace ? query_.trace->GetFetchedSize().byte_count : 0;
  sample.store_bytes = std::max(store_bytes, store_bytes_) - store_bytes_;
  store_bytes_ += sample.store_bytes;
  LogExceptions([&, index = statement_index_] {
    if (!index) return profile_.RecordSample(query_.database_name, {}, sample);
    const std::string_view sql = query_.pipeline.statements[*index].sql;
    const size_t prepared_size = query_.pipeline.settings[*index].prepared_size.GetBytes();
    // The profile caches the redaction of prepared texts.
    if (prepared_size == sql.size())
      return profile_.RecordSample(query_.database_name, sql, sample);
    profile_.RecordSample(
        query_.database_name,
        RedactLiterals(sql.substr(0, kMaxRedactedSqlBytes), kMaxProfiledSqlBytes, prepared_size),
        sample);
  });
}

}  // namespace coldpage
