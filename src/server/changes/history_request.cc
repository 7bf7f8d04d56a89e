#include "server/changes/history_request.h"

#include "db/commit/time_barrier.h"
#include "db/engine/settings.h"
#include "db/manifest/manifest_times.h"
#include "db/manifest/version_selector.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr Duration kProgressCheckInterval = std::chrono::milliseconds(2);

}  // namespace

Status HistoryRequest::RefreshManifest(uint64_t settled_time) {
  ASSIGN_OR_RETURN(stored_, ReadCurrentManifest(*database_));
  const auto check_token = [this] {
    if (access_.is_admin) return Status();
    return CheckTokenIssueTime(database_->GetName(), GetTokenRevocationTime(GetManifest()),
                               access_.grant.issue_milliseconds);
  };
  RETURN_IF_ERROR(check_token());
  if (GetClosedTimestamp(GetManifest()) >= settled_time) return {};
  ASSIGN_OR_RETURN(stored_,
                   ReadSettledManifest(database_->GetEngine(), database_->GetReader().GetTracker(),
                                       FormatWallTime(ToWallTime(settled_time))));
  return check_token();
}

Status HistoryRequest::StartFollowing() {
  if (follower_.TryResize(1)) return {};
  return {StatusCode::kOverloaded,
          "too many requests wait for changes on this node; try again later, or poll"};
}

bool HistoryRequest::WaitForChange(TimePoint deadline) {
  const uint64_t version = GetManifest().state_version();
  while (GetManifest().state_version() == version && runtime_.GetTime() < deadline) {
    runtime_.SleepFor(std::min(GetManifestPollInterval(*database_), deadline - runtime_.GetTime()));
    // A drain ends only the wait. A request that is reading the history finishes, as a query does.
    if (node_.engine.GetContext().is_draining) return false;
    if (!CheckRequestCanContinue().ok() || !RefreshManifest().ok()) return false;
  }
  return true;
}

Status HistoryRequest::StreamResponse(const std::string& content_type,
                                      const std::function<Status(const BodyConsumer&)>& produce,
                                      const HttpFields& fields) {
  return exchange_.StreamResponse(content_type, produce, fields, [](const auto& send) {
    AdmissionController::Ticket* const ticket = AdmissionController::Ticket::FindCurrent();
    if (ticket != nullptr) ticket->Suspend();
    Status status = send();
    if (ticket != nullptr) ticket->AcquireSlot();
    return status;
  });
}

Status HistoryRequest::RunAdmitted(const std::function<Status()>& read_history) {
  const Duration start_cpu_time = GetThreadCpuTime();
  AdmissionController::Ticket ticket(
      node_.admission,
      {.tenant_name = database_->GetName(),
       .can_be_refused = !exchange_.IsResponseStreamed(),
       .measure_cost = [start_cpu_time] { return GetThreadCpuTime() - start_cpu_time; }});
  RETURN_IF_ERROR(ticket.Admit());
  account_.emplace(node_.budget, database_->GetName());
  Status status = ReserveMemory(0);
  if (status.ok()) status = read_history();
  account_.reset();
  return status;
}

Status HistoryRequest::CheckProgress() {
  if (runtime_.GetTime() < next_check_time_) return {};
  RETURN_IF_ERROR(CheckRequestCanContinue());
  AdmissionController::Ticket::FindCurrent()->AcquireSlot();
  next_check_time_ = runtime_.GetTime() + kProgressCheckInterval;
  return {};
}

Status HistoryRequest::ReserveMemory(uint64_t byte_count) {
  byte_count += std::min(kPageBatchBytes, uint64_t{GetManifest().content().page_count()} *
                                              GetManifest().content().page_size());
  const auto used_bytes = static_cast<uint64_t>(account_->GetUsedBytes());
  return byte_count > used_bytes ? account_->Add(byte_count - used_bytes) : Status();
}

Status HistoryRequest::CheckRequestCanContinue() const {
  if (!access_.is_admin && std::chrono::system_clock::to_time_t(runtime_.GetWallTime()) >=
                               access_.grant.expiry_seconds) {
    return {StatusCode::kTokenRevoked, "the token has expired"};
  }
  if (exchange_.IsClientDisconnected()) return {StatusCode::kCancelled, "the client disconnected"};
  return {};
}

}  // namespace coldpage
