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
constexpr Duration kItemMemoryTimeout = std::chrono::seconds(10);
// The rows of an attempt, and the reply while its string grows.
constexpr uint64_t kItemRowCopyCount = 3;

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
            std::string(target.substr(slash_offset + 1)), "", is_disconnected,
            exchange.OpenAccount(node_.scopes.budget, kTenant)};
  const auto run_item = [&]() -> Result<HttpResponse> {
    RETURN_IF_ERROR(ValidateDatabaseName(item.database_name));
    RETURN_IF_ERROR(exchange.ReadBody(kMaxRequestBodyBytes, [&](std::string_view bytes) {
      item.body.append(bytes);
      return item.account.Add(bytes.size());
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
  MemoryAccount account(node_.scopes.budget, kTenant);
  ASSIGN_OR_RETURN(const HttpResponse response, RouteItem({.job_name = FormatRunId(job_id),
                                                           .database_name = database_name,
                                                           .is_cancelled = is_cancelled,
                                                           .account = account},
                                                          {}));
  DiscardingRowSink rows;
  return DecodeItemReply(response, rows);
}

Result<HttpResponse> JobWorker::RouteItem(const Item& item, RoutingHistory history) {
  const std::string target =
      fmt::format("{}{}/{}", kJobItemPathPrefix, item.job_name, item.database_name);
  const auto prepare_copy = [&item](PeerRequest& copy) {
    copy.body = item.body;
    copy.check_progress = [&item](uint64_t body_bytes) -> Status {
      if (item.is_cancelled()) return {StatusCode::kCancelled, "the job has stopped"};
      // Only the reply to a query is large, and a query can run again.
      return item.job_name == kQueryJobName ? item.account.Add(body_bytes) : Status();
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
    return std::move(encoded_rows).EncodeReply(outcome);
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
  const bool runs_sql = operation->GetSpec().kind == JobKind::kSql;
  const bool is_stored_job = item.job_name != kQueryJobName;
  const auto check_cancellation = [&]() -> Status {
    if (!is_cancelled()) return {};
    return {StatusCode::kCancelled, "the job or its node has stopped"};
  };
  RequestScope scope(node_.scopes, {.database_name = name,
                                    .account = item.account,
                                    .start_time = GetSystemRuntime().GetTime(),
                                    .has_deadline = runs_sql,
                                    .check_cancellation = check_cancellation});
  RETURN_IF_ERROR(scope.Admit({.tenant_name = kTenant,
                               .can_be_refused = false,
                               .measure_cost = [start_time = ReadThreadCpuClock()] {
                                 return ReadThreadCpuClock() - start_time;
                               }}));
  // A restore is itself a change that preempts. SQL that only waits for the lock is repeated too.
  RETURN_IF_ERROR(
      scope.StartExecution(ComputeChecksum(item.body + item.job_name + '/' + name),
                           [can_write = runs_sql && is_stored_job] { return can_write; }));
  const HydrationSuppression hydration_suppression;

  const uint64_t body_bytes = item.account.GetUsedBytes();
  FifoSemaphore::Permit wait_permit;
  const auto reserve_memory = [&](uint64_t byte_count) {
    const uint64_t total_bytes = body_bytes + kItemRowCopyCount * byte_count;
    // The share also has SQLite's memory, so a result near it would wait and be repeated in vain.
    const uint64_t max_bytes = node_.session.max_memory_bytes / kItemRowCopyCount;
    Status status = byte_count <= max_bytes
                        ? scope.ReserveMemory(total_bytes)
                        : MakeError(StatusCode::kLimitExceeded,
                                    "the result exceeds {} bytes; raise the node's --memory-limit, "
                                    "or omit --on-nodes",
                                    max_bytes);
    if (status.code() == StatusCode::kOverloaded) {
      if (!wait_permit) wait_permit = memory_waiter_.Acquire(Duration::zero());
      if (wait_permit) status = scope.ReserveMemory(total_bytes, kItemMemoryTimeout);
    }
    if (!status.ok()) item.account.Subtract(item.account.GetUsedBytes() - body_bytes);
    return status;
  };
  // SQLite ignores some failed allocations, so no commit may follow one.
  Status memory_error;
  const MigrationContext context{
      .engine = engine,
      .leased_engine = nullptr,
      .rows = rows,
      .report_warning = [](std::string_view subject,
                           std::string_view text) { GetLogger().warn("{}: {}", subject, text); },
      .connection = node_.session.connection,
      .allows_writes = is_stored_job,
      .omits_values_from_errors = is_stored_job,
      .check_progress = [&scope] { return scope.CheckProgress(); },
      .check_commit =
          [&] {
            return memory_error.ok() ? CheckRequestIsCurrent(engine.GetContext()) : memory_error;
          },
      .reserve_memory = reserve_memory};
  const auto run_operation = [&]() -> Result<ItemOutcome> {
    if (!runs_sql) return operation->RunOnDatabase(context, name);
    MemoryAccount account(node_.scopes.budget, kTenant,
                          static_cast<int64_t>(node_.session.max_memory_bytes));
    const ScopedSqliteAccount account_scope(account,
                                            [&] { memory_error = account.GetLastError(); });
    const StatementWatch watch([&] { return !scope.FindStopReason().ok(); });
    Result<ItemOutcome> result = operation->RunOnDatabase(context, name);
    if (result.ok() || CanHaveSavedWrites(result.status())) return result;
    RETURN_IF_ERROR(memory_error);
    RETURN_IF_ERROR(scope.FindStopReason());
    return result;
  };
  Result<ItemOutcome> outcome = run_operation();
  scope.FinishExecution();
  return SkipDeletedDatabase(engine, name, std::move(outcome));
}

}  // namespace coldpage
