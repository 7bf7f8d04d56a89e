#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "db/base/commit_state.h"
#include "execution/sql_limits.h"

namespace coldpage {

struct RequestPermissions {
  bool allows_writes = true;
  // False for a new stream that its sender may resend. The VFS then refuses every commit with
  // changes, and the request fails with kCommitNotAllowed.
  bool allows_commit = true;
  std::optional<uint64_t> token_issue_time;     // See RequestOptions. An admin has none.
  std::shared_ptr<const SqlLimits> sql_limits;  // Null for none.
  std::string token_subject;
};

// Decides whether running statements must stop. Its functions may block.
class ProgressMonitor {
 public:
  enum class Phase {
    kWaiting,   // Before the first statement, or for the store. The check takes no CPU slot.
    kStepping,  // SQLite runs a statement.
    kCheckingIndexes,
    // A statement has ended, and its transaction's changes can still be rolled back. Only the
    // limit of CPU time applies.
    kEndingWrite,
  };

  virtual ~ProgressMonitor() = default;
  virtual Status CheckProgress(Phase phase) = 0;
  virtual bool HasCpuLimit() const { return false; }
  // Selects whether the calling thread's CPU time counts towards that limit. Initially it does not.
  virtual void SetCountsCpuTime(bool /*counts_cpu_time*/) {}
};

// The state of one client request that all layers of a node share: what it may do, whether it must
// stop, why it saves nothing more, and what it may have saved. Not thread-safe, except for
// `is_client_disconnected`.
class RequestContext {
 public:
  // Call it each time that the request runs on this node.
  void BeginAttempt() {
    commits.BeginAttempt();
    failure_ = {};
  }

  // `monitor` can be null. It must outlive its use.
  void SetProgressMonitor(ProgressMonitor* monitor) { monitor_ = monitor; }
  Status CheckProgress(ProgressMonitor::Phase phase) const {
    return monitor_ != nullptr ? monitor_->CheckProgress(phase) : Status();
  }
  bool HasCpuLimit() const { return monitor_ != nullptr && monitor_->HasCpuLimit(); }
  void SetCountsCpuTime(bool counts_cpu_time) const {
    if (monitor_ != nullptr) monitor_->SetCountsCpuTime(counts_cpu_time);
  }

  // Records an error of the node or the store, after which the attempt saves nothing more. Only the
  // first counts. Returns whether this one is that.
  bool RecordFailure(const Status& error) {
    COLDPAGE_CHECK(!error.ok());
    if (!failure_.ok()) return false;
    failure_ = error;
    return true;
  }
  // For an error that invalidates earlier results. It cannot make an unknown outcome known.
  void ReplaceFailure(const Status& error) {
    COLDPAGE_CHECK(!error.ok());
    if (failure_.code() != StatusCode::kCommitUnknown) failure_ = error;
  }
  const Status& GetFailure() const { return failure_; }
  // Returns the error of each write after the failure. Requires one.
  Status GetWriteRefusal() const {
    return failure_.AddContext("refused after the error of an earlier statement");
  }

  RequestPermissions permissions;
  CommitState commits;
  std::function<bool()> is_client_disconnected;

 private:
  ProgressMonitor* monitor_ = nullptr;
  Status failure_;
};

}  // namespace coldpage
