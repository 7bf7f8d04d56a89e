#pragma once

#include <list>
#include <set>

#include "cluster/crash_table.h"
#include "cluster/death_verifier.h"
#include "cluster/direct_requests.h"
#include "cluster/membership.h"
#include "db/task_group.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Keeps a request that crashes nodes from reaching more of them. Thread-safe.
//
// A request is identified by a fingerprint that its retries share. A death is reported by the node
// that dies, if it gets a fatal signal, by each node that was forwarding to it, and by a node that
// receives the retry of an announced request. The record of a first death goes to the next nodes of
// the database, and is removed when the request completes. The record of a refused request goes to
// all nodes, and to the store for nodes that start later.
//
// A request with one death is a suspect. Peers count a second death only if the suspect was active,
// that is, not waiting for the store, a lock or a CPU slot, and only after DeathVerifier has
// confirmed it. Each node that holds the request meanwhile runs its own verification, so none
// depends on the reporting node. See journal/crash-containment.md.
class RequestQuarantine {
 public:
  // Marks the calling thread as running a request. `record` is the result of AdmitRequest.
  class Execution {
   public:
    Execution(RequestQuarantine& quarantine, const CrashRecord& record);
    Execution(const Execution&) = delete;
    Execution& operator=(const Execution&) = delete;
    ~Execution();

   private:
    RequestQuarantine& quarantine_;
    std::list<CrashRecord>::iterator record_;
  };

  // Returns the fingerprint of the calling thread's Execution, or zero. Async-signal-safe.
  static uint64_t GetThreadFingerprint();

  RequestQuarantine(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler), transport_(transport), membership_(membership) {}
  ~RequestQuarantine() {
    verifier_.CancelVerifications();
    tasks_.WaitForTasks();
  }

  // Reads the stored records, and deletes those that have expired. Blocks.
  Status LoadRecords();
  // Handles the body of another node's request to kCrashesPath.
  Status HandleReport(std::string_view body);
  DirectRequests& GetDirectRequests() { return direct_requests_; }

  // Returns the request's record, or kQuarantined. Blocks while the request is held, and returns
  // kUnavailable if that wait times out.
  Result<CrashRecord> CheckRequest(uint64_t fingerprint) const;
  // As CheckRequest, before this node runs the request. Blocks briefly after a recent death.
  Result<CrashRecord> AdmitRequest(std::string_view database_name, uint64_t fingerprint);

  // Counts a death if `peer`, which ran the request, has died. `record` has the last count that the
  // peer reported. Blocks.
  void ReportLostRequest(const Member& peer, std::string_view database_name, CrashRecord record);
  // The request has run to its end on some node. Does not block.
  void ReportCompletedRequest(std::string_view database_name, uint64_t fingerprint);
  // This node is about to die. `fingerprint` is that of the faulting thread, or zero. Blocks.
  void ReportOwnCrash(uint64_t fingerprint);

 private:
  // Counts a death if a peer has announced the request, and has died.
  void CheckAnnouncingPeer(std::string_view database_name, uint64_t fingerprint);
  // Publishes the record at once, so that failover is not delayed, and withdraws it if `peer`
  // lives.
  void ReportFirstDeath(const Member& peer, std::string_view database_name, uint64_t fingerprint);
  // Holds the request on this node and on the database's next nodes.
  void ReportSecondDeath(const Member& peer, std::string_view database_name, uint64_t fingerprint);
  // Holds the request until ResolveHold returns. `stores_hold` also writes `record` to the store,
  // for nodes that start meanwhile. Does not block.
  void StartHold(const CrashRecord& record, bool stores_hold);
  // Refuses the request if `record.accused_node_id` has died. Blocks until that is verified.
  void ResolveHold(const CrashRecord& record, bool stores_hold);
  bool IsHeld(uint64_t fingerprint) const;
  Member FindAccusedMember(const std::string& node_id);
  Result<StoreResponse> SendStoreRequest(StoreMethod method, const CrashRecord& record);
  // Sends `records` to `peers`, and stores those of refused requests.
  void PublishRecords(const std::vector<CrashRecord>& records, const std::vector<Member>& peers);
  void StoreRecord(const CrashRecord& record);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  Runtime& runtime_ = scheduler_.GetRuntime();
  CrashTable table_;
  DirectRequests direct_requests_{runtime_, transport_, membership_};
  TaskGroup tasks_{runtime_};
  mutable Mutex mutex_;
  // The fingerprint and the accused node id of each hold.
  std::set<std::pair<uint64_t, std::string>> holds_ GUARDED_BY(mutex_);
  std::list<CrashRecord> running_records_ GUARDED_BY(mutex_);
  // Its tasks use the other members, so it is destroyed first.
  DeathVerifier verifier_{scheduler_, transport_};
};

}  // namespace coldpage
