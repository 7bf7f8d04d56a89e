#pragma once

#include <map>

#include "cluster/membership.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Keeps a client that varies its requests from ending one node after another. Thread-safe.
//
// A record says that a request of a database has ended a node. Only that node's process creates
// one, and only from its own evidence, so a kill counts against no other database. Records go to
// all nodes and to the store. See journal/bug-varied-requests-crash-nodes.md.
class DatabaseQuarantine {
 public:
  // A database is refused for kRefusalDuration after a record that is its second in
  // kRecordLifetime.
  static constexpr Duration kRecordLifetime = std::chrono::hours(24);
  static constexpr Duration kRefusalDuration = std::chrono::hours(1);

  DatabaseQuarantine(FetchScheduler& scheduler, PeerTransport& transport, Membership& membership)
      : scheduler_(scheduler), transport_(transport), membership_(membership) {}

  static std::string FormatRecord(std::string_view database_name, uint64_t record_id);

  // Returns kQuarantined for a refused database.
  Status CheckDatabase(const std::string& database_name) const;
  // Handles the body of another node's request to kDatabaseCrashesPath.
  Status HandleReport(std::string_view body);

  // The remaining functions block.
  // Adopts the stored records, and deletes those that have expired.
  Status LoadRecords();
  // Calls LoadRecords if a database was refused since the last call, so that the deletion of its
  // records ends the refusal.
  Status ReloadAfterRefusal();
  void PublishRecord(const std::string& record) { SendReport(StoreMethod::kPut, record); }
  void WithdrawRecord(const std::string& record) { SendReport(StoreMethod::kDelete, record); }

 private:
  void SendReport(StoreMethod method, const std::string& record);

  FetchScheduler& scheduler_;
  PeerTransport& transport_;
  Membership& membership_;
  Runtime& runtime_ = scheduler_.GetRuntime();
  mutable std::atomic<bool> has_refused_ = false;
  mutable Mutex mutex_;
  std::map<std::string, TimePoint, std::less<>> record_times_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
