#include "server/jobs/job_worker.h"

#include <nlohmann/json.hpp>

#include "db/engine/exclusive_write.h"
#include "format/keys.h"
#include "server/admission/limits.h"
#include "server/api/api_error.h"
#include "server/jobs/cbor_decoder.h"
#include "server/jobs/job_item.h"
#include "server/jobs/job_store.h"
#include "server/sessions/sqlite_account.h"
#include "snapshot/hydration_suppression.h"
#include "sqlite_guard/statement_watch.h"
#include "util/checksum.h"
#include "util/log.h"
#include "util/thread_cpu_time.h"

namespace coldpage {
namespace {

constexpr size_t kMaxLoadedOperationCount = 16;
constexpr Duration kItemAdmissionTimeout = std::chrono::milliseconds(500);
constexpr Duration kItemAdmissionPollInterval = std::chrono::milliseconds(20);
constexpr Duration kItemYieldInterval = std::chrono::milliseconds(2);

size_t GetMaxRunningItemCount(LoadState state) {
  if (state == LoadState::kIdle) return kMaxJobConcurrency;
  return state == LoadState::kBusy ? 2 : 0;
}

}  // namespace

HttpResponse JobWorker::HandleRequest(HttpExchange& exchange) {
  const std::string_view target = exchange.GetPath().substr(kJobItemPathPrefix.size());
  const size_t slash_offset = target.find('/');
  const CancellationCheck is_disconnected = [&] { return exchange.IsClientDisconnected(); };
  Item item{std::string(target.substr(0, slash_offset)),
            std::string(target.substr(slash_offset + 1)), "", is_disconnected};
  const auto run_item = [&]() -> Result<HttpResponse> {
    RETURN_IF_ERROR(ValidateDatabaseName(item.database_name));
    RETURN_IF_ERROR(exchange.ReadBody(kMaxRequestBodyBytes, [&](std::string_view bytes) {
      item.body.append(bytes);
      return Status();
    }));
    const HeartbeatSender::Registration heartbeat(node_.heartbeats, exchange.GetConnection(),
                                                  /*acknowledges_at_once=*/false);
    return RouteItem(item, ParseRoutingHistory(exchange.GetHead()));
  };
  Result<HttpResponse> response = run_item();
  return response.ok() ? *std::move(response) : EncodeItemReply(response.status());
}

Result<ItemOutcome> JobWorker::DispatchItem(uint64_t job_id, const std::string& database_name,
                                            const CancellationCheck& is_cancelled) {
  ASSIGN_OR_RETURN(const HttpResponse response, RouteItem({.job_name = FormatRunId(job_id),
                                                           .database_name = database_name,
                                                           .is_cancelled = is_cancelled},
                                                          {}));
  DiscardingRowSink rows;
  return DecodeItemReply(response, rows);
}

Result<HttpResponse> JobWorker::RouteItem(const Item& item, RoutingHistory history) {
  const std::string target =
      fmt::format("{}{}/{}", kJobItemPathPrefix, item.job_name, item.database_name);
  const auto prepare_copy = [&item](PeerRequest& copy) {
    copy.body = item.body;
    copy.check_progress = [&item](uint64_t) {
      return item.is_cancelled() ? Status(StatusCode::kCancelled, "the job has stopped") : Status();
    };
  };
  RoutedRequest request{.database_name = item.database_name,
                        .target = target,
                        .prepare_copy = prepare_copy,
                        .is_client_disconnected = item.is_cancelled,
                        .history = std::move(history)};
  return node_.router.RouteRequest(request, [&]() -> Result<HttpResponse> {
    EncodedRows encoded_rows;
    DiscardingRowSink discarded_rows;
    const Result<ItemOutcome> outcome = item.job_name == kQueryJobName
                                            ? RunItem(item, encoded_rows)
                                            : RunItem(item, discarded_rows);
    if (outcome.status().code() == StatusCode::kFenced) return outcome.status();
    return EncodeItemReply(outcome, encoded_rows.rows);
  });
}

Result<std::shared_ptr<const JobOperation>> JobWorker::LoadOperation(uint64_t job_id) {
  MutexLock lock(mutex_);
  for (const auto& [id, operation] : operations_) {
    if (id == job_id) return operation;
  }
  lock.unlock();
  ASSIGN_OR_RETURN(JobSpec spec, JobStore(node_.engine).ReadSpec(job_id));
  ASSIGN_OR_RETURN(auto operation, JobOperation::Create(std::move(spec), job_id));
  lock.lock();
  std::erase_if(operations_, [&](const auto& entry) { return entry.first == job_id; });
  operations_.emplace_front(job_id, operation);
  if (operations_.size() > kMaxLoadedOperationCount) operations_.pop_back();
  return operation;
}

Result<std::shared_ptr<const JobOperation>> JobWorker::FindOperation(const Item& item) {
  if (item.job_name != kQueryJobName) {
    ASSIGN_OR_RETURN(const uint64_t job_id, ParseRunId(item.job_name));
    return LoadOperation(job_id);
  }
  ASSIGN_OR_RETURN(const nlohmann::json json, DecodeJobRequest(item.body));
  ASSIGN_OR_RETURN(JobSpec spec, ParseJobSpec(JobKind::kSql, json));
  return JobOperation::Create(std::move(spec), 0);
}

Result<std::shared_ptr<void>> JobWorker::AdmitItem() {
  Runtime& runtime = GetSystemRuntime();
  const LoadMonitor& load_monitor = node_.engine.GetScheduler().GetLoadMonitor();
  for (const TimePoint deadline = runtime.GetTime() + kItemAdmissionTimeout;
       runtime.GetTime() < deadline; runtime.SleepFor(kItemAdmissionPollInterval)) {
    MutexLock lock(mutex_);
    if (running_count_ >= GetMaxRunningItemCount(load_monitor.GetState())) continue;
    ++running_count_;
    lock.unlock();
    return std::shared_ptr<void>(this, [](JobWorker* self) {
      const MutexLock release_lock(self->mutex_);
      --self->running_count_;
    });
  }
  return MakeDeferredItemError();
}

Result<ItemOutcome> JobWorker::RunItem(const Item& item, RowSink& rows) {
  Engine& engine = node_.engine;
  const std::string& name = item.database_name;
  // The coordinator repeats an item that it has given up, and the database can change afterwards.
  const NodeLease& lease = *engine.GetContext().lease;
  const CancellationCheck is_cancelled = [&, loss_count = lease.GetLossCount()] {
    return item.is_cancelled() || lease.GetLossCount() != loss_count ||
           engine.GetContext().is_draining;
  };
  const CancellationScope cancellation_scope(&is_cancelled);
  ASSIGN_OR_RETURN(const auto operation, FindOperation(item));
  ASSIGN_OR_RETURN(const auto permit, AdmitItem());
  RETURN_IF_ERROR(node_.quarantine.GetDatabaseQuarantine().CheckDatabase(name));
  const uint64_t fingerprint = ComputeChecksum(item.body + item.job_name + '/' + name);
  ASSIGN_OR_RETURN(const CrashRecord crash_record, node_.quarantine.CheckRequest(fingerprint));
  const RequestQuarantine::Execution execution(node_.quarantine, crash_record, name);
  AdmissionController::Ticket ticket(node_.admission,
                                     {.tenant_name = kTenant,
                                      .can_be_refused = false,
                                      .measure_cost = [start_time = ReadThreadCpuClock()] {
                                        return ReadThreadCpuClock() - start_time;
                                      }});
  RETURN_IF_ERROR(ticket.Admit());
  const HydrationSuppression hydration_suppression;

  Runtime& runtime = GetSystemRuntime();
  const TimePoint deadline = runtime.GetTime() + node_.sql_timeout;
  const auto check_is_current = [&]() -> Status {
    if (is_cancelled()) return {StatusCode::kCancelled, "the job or its node has stopped"};
    if (runtime.GetTime() < deadline) return {};
    return MakeError(StatusCode::kLimitExceeded, "the SQL ran for more than {} ms",
                     ToMilliseconds(node_.sql_timeout));
  };
  // SQLite ignores some failed allocations, so no commit may follow one.
  Status memory_error;
  TimePoint yield_time;
  const auto check_progress = [&]() -> Status {
    if (runtime.GetTime() < yield_time) return {};
    ticket.AcquireSlot();
    yield_time = runtime.GetTime() + kItemYieldInterval;
    return check_is_current();
  };
  const bool is_stored_job = item.job_name != kQueryJobName;
  const MigrationContext context{
      .engine = engine,
      .leased_engine = nullptr,
      .rows = rows,
      .report_warning = [](std::string_view subject,
                           std::string_view text) { GetLogger().warn("{}: {}", subject, text); },
      .connection = node_.session.connection,
      .allows_writes = is_stored_job,
      .omits_values_from_errors = is_stored_job,
      .check_progress = check_progress,
      .check_commit =
          [&] {
            return memory_error.ok() ? CheckRequestIsCurrent(engine.GetContext()) : memory_error;
          }};
  const auto run_operation = [&]() -> Result<ItemOutcome> {
    if (operation->GetSpec().kind != JobKind::kSql) return operation->RunOnDatabase(context, name);
    MemoryAccount account(node_.budget, kTenant,
                          static_cast<int64_t>(node_.session.max_memory_bytes));
    const ScopedSqliteAccount account_scope(account,
                                            [&] { memory_error = account.GetLastError(); });
    const StatementWatch watch([&] { return !check_is_current().ok(); });
    Result<ItemOutcome> result = operation->RunOnDatabase(context, name);
    if (result.ok() || CanHaveSavedWrites(result.status())) return result;
    RETURN_IF_ERROR(memory_error);
    RETURN_IF_ERROR(check_is_current());
    return result;
  };
  Result<ItemOutcome> outcome = run_operation();
  node_.quarantine.ReportCompletedRequest(fingerprint);
  return SkipDeletedDatabase(engine, name, std::move(outcome));
}

}  // namespace coldpage
