#pragma once

// The rules for all work that a node does on a database for a request: a query, a read of the
// history, or an item of a job. See journal/request-scope.md.
//
// Invariants:
//  1. Work starts only outside a quarantine, with a valid token, and after its admission.
//  2. A crash or memory growth during the work is attributed to its request and database.
//  3. The work stops after its cancellation, its deadline, the end of a drain, a revocation, or the
//     preemption of its writer lock. That includes its waits, also those for its client.
//  4. A wait holds no CPU slot.
//  5. Its memory is in an account that lasts until its response is sent.

#include "cluster/request_quarantine.h"
#include "db/engine/engine.h"
#include "server/admission/admission_controller.h"
#include "server/admission/memory_budget.h"
#include "server/auth/token_validity.h"
#include "util/cancellation.h"

namespace coldpage {

// What the scopes of one node share. Thread-safe.
struct ScopeContext {
  Engine& engine;
  AdmissionController& admission;
  RequestQuarantine& quarantine;
  MemoryBudget& budget;
  const Duration timeout;
  // While true, databases that hold much memory start no request that can be refused.
  std::atomic<bool> has_memory_pressure = false;
  // For a shutdown. Stops the requests that started before it.
  std::atomic<TimePoint> min_start_time = TimePoint::min();
};

// One attempt of a request. Use it on one thread, except where stated.
class RequestScope {
 public:
  struct Request {
    const std::string& database_name;
    MemoryAccount& account;  // It must last until the response is sent.
    TimePoint start_time;
    bool has_deadline = true;
    std::optional<uint64_t> token_issue_time;      // Of a database token.
    ManifestAge manifest_age = ManifestAge::kAny;  // For the check at the start.
    // Returns an error once the result is not needed. Thread-safe, and must not block.
    std::function<Status()> check_cancellation;
    // A query cancels its waits through its StatementWatch instead, which spares those of a commit.
    bool cancels_all_waits = true;
  };

  RequestScope(ScopeContext& node, Request request);
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;
  ~RequestScope();

  // Blocks until the request may run, and has a CPU slot. Call it once.
  Status Admit(AdmissionRequest admission);
  // Call it after Admit, and before reading the database. Retries share `fingerprint`.
  // `holds_writer_lock` is optional. It must be thread-safe, and valid at each check of progress.
  Status StartExecution(uint64_t fingerprint, std::function<bool()> holds_writer_lock = nullptr);
  // Call it when the request has run to its end, even with an error.
  void FinishExecution() { node_.quarantine.ReportCompletedRequest(fingerprint_); }

  // Call it after every few milliseconds of computation. May block.
  Status CheckProgress() {
    if (runtime_.GetTime() < next_check_time_.load()) return {};
    RETURN_IF_ERROR(FindStopReason());
    return YieldSlot();
  }
  // The two parts of CheckProgress, and the time from which they are due. All but YieldSlot are
  // thread-safe, and do not block.
  Status FindStopReason();
  Status YieldSlot();
  TimePoint GetNextCheckTime() const { return next_check_time_; }
  // Replaces the error of a wait that this scope has ended by the reason.
  Status ExplainError(const Status& error);

  // While it is false, the work continues without its client and its token.
  void SetServesClient(bool serves_client) {
    serves_client_.store(serves_client, std::memory_order_relaxed);
  }
  // For a delay that the node has imposed. Call it before another thread uses the scope.
  void ExtendDeadline(Duration delay) { deadline_ += delay; }

  // Raises the account to at least `byte_count`. Waits up to `timeout` for other requests to end.
  Status ReserveMemory(uint64_t byte_count, Duration timeout = {});
  // Polls `is_satisfied` for up to `timeout`. The error is the reason of a stop.
  Status WaitUntil(const std::function<bool()>& is_satisfied, Duration timeout);
  // An HttpExchange::SendRunner, for the scope that this thread has at each call, if any.
  static Status RunSend(const std::function<Status()>& send);

 private:
  bool IsPreempted();
  Status CheckToken(ManifestAge manifest_age);

  ScopeContext& node_;
  const Request request_;
  Runtime& runtime_ = GetSystemRuntime();
  TimePoint deadline_;
  std::atomic<TimePoint> next_check_time_;
  TimePoint next_token_check_time_;
  std::atomic<bool> serves_client_ = true;
  std::atomic<bool> was_preempted_ = false;  // A stop must outlast its cause.
  uint64_t fingerprint_ = 0;
  std::function<bool()> holds_writer_lock_;
  const CancellationCheck is_stopped_ = [this] { return !FindStopReason().ok(); };
  std::optional<CancellationScope> cancellation_scope_;
  std::optional<AdmissionController::Ticket> ticket_;
  std::optional<RequestQuarantine::Execution> execution_;
};

}  // namespace coldpage
