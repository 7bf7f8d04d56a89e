#pragma once

#include <sys/types.h>

#include <list>

#include "cluster/crash_table.h"
#include "cluster/database_quarantine.h"
#include "fetch/fetch_scheduler.h"
#include "util/database_scope.h"
#include "util/task_group.h"

namespace coldpage {

// Keeps a request that crashes nodes from reaching more of them. Thread-safe.
//
// A request is identified by a fingerprint that its retries share. Only the crashing process
// reports one, since its peers cannot tell a crash from a kill or a partition. A fatal signal in a
// request's thread refuses that request. One in another thread counts against every running
// request, and the second count without a completion refuses it. Records go to all nodes, and those
// of refused requests also to the store, for nodes that start later. See
// journal/crash-containment.md.
class RequestQuarantine {
 public:
  struct ExecutionState {
    uint64_t sequence_number = 0;
    CrashRecord record;
    std::string database_name;
    pid_t thread_id = 0;
  };

  // Marks the calling thread as running a request. `record` is the result of CheckRequest.
  // `database_name` must outlive it.
  class Execution {
   public:
    Execution(RequestQuarantine& quarantine, const CrashRecord& record,
              const std::string& database_name);
    Execution(const Execution&) = delete;
    Execution& operator=(const Execution&) = delete;
    ~Execution();

   private:
    RequestQuarantine& quarantine_;
    const DatabaseScope database_scope_;
    std::list<ExecutionState>::iterator state_;
  };

  // Returns the fingerprint of the calling thread's Execution, or zero. Async-signal-safe.
  static uint64_t GetThreadFingerprint();

  RequestQuarantine(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler), transport_(transport), membership_(membership) {}
  ~RequestQuarantine() { tasks_.WaitForTasks(); }

  DatabaseQuarantine& GetDatabaseQuarantine() { return databases_; }
  std::vector<ExecutionState> ListExecutions() const;

  // Reads the stored records, and deletes those that have expired. Blocks.
  Status LoadRecords();
  // Handles the body of another node's request to kCrashesPath.
  Status HandleReport(std::string_view body);

  // Returns the request's record, or kQuarantined.
  Result<CrashRecord> CheckRequest(uint64_t fingerprint) const;
  // The request has run to its end on this node. Does not block.
  void ReportCompletedRequest(uint64_t fingerprint);
  // This node is about to die. `fingerprint` and `database_name` are those of the faulting thread,
  // or zero and null. Blocks.
  void ReportOwnCrash(uint64_t fingerprint, const std::string* database_name);

 private:
  Result<StoreResponse> SendStoreRequest(StoreMethod method, const CrashRecord& record);
  // Sends `records` to all peers, and stores those of refused requests.
  void PublishRecords(const std::vector<CrashRecord>& records);
  void StoreRecord(const CrashRecord& record);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  Runtime& runtime_ = scheduler_.GetRuntime();
  CrashTable table_;
  DatabaseQuarantine databases_{scheduler_, transport_, membership_};
  TaskGroup tasks_{runtime_};
  mutable Mutex mutex_;
  std::list<ExecutionState> executions_ GUARDED_BY(mutex_);
  uint64_t execution_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
