#include "server/query/request_meter.h"

#include "server/query/pipeline_request.h"
#include "util/exceptions.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kProgressSampleInterval = std::chrono::milliseconds(100);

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
  // The statements after BEGIN are the cause of the request's first fetches.
  if (statement_index_ &&
      (*statement_index_ != 0 || !IsLoneBegin(query_.pipeline.statements.front().sql))) {
    const TimePoint now = GetSystemRuntime().GetTime();
    RecordSample(now, {.statement_duration = now - std::exchange(statement_start_time_, now)});
  }
  statement_index_ = statement_index;
}

void RequestMeter::RecordProgress(TimePoint now) {
  if (statement_index_ && now >= sample_time_ + kProgressSampleInterval) RecordSample(now, {});
}

void RequestMeter::FinishRequest() {
  const TimePoint now = GetSystemRuntime().GetTime();
  RecordSample(now, {.statement_duration = now - statement_start_time_,
                     .request_duration = now - query_.start_time});
}

void RequestMeter::RecordSample(TimePoint now, RequestSample sample) {
  sample_time_ = now;
  sample.cpu_time = std::max(GetThreadCpuTime() - cpu_time_, Duration::zero());
  cpu_time_ += sample.cpu_time;
  const uint64_t store_bytes = query_.trace ? query_.trace->GetFetchedSize().byte_count : 0;
  sample.store_bytes = std::max(store_bytes, store_bytes_) - store_bytes_;
  store_bytes_ += sample.store_bytes;
  LogExceptions([&] {
    if (!statement_index_) return profile_.RecordSample(query_.database_name, {}, sample);
    const std::string_view sql = query_.pipeline.statements[*statement_index_].sql;
    const size_t prepared_size =
        query_.pipeline.settings[*statement_index_].prepared_size.GetBytes();
    // The profile caches the redaction of prepared texts.
    if (prepared_size == sql.size())
      return profile_.RecordSample(query_.database_name, sql, sample);
    profile_.RecordSample(query_.database_name,
                          RedactLiterals(sql, kMaxProfiledSqlBytes, prepared_size), sample);
  });
}

}  // namespace coldpage
