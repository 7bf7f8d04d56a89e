#pragma once

#include <list>

#include "server/api/pipeline.h"
#include "util/runtime.h"

namespace coldpage {

// Orders the transactions of each database, so that one that reads in one request and writes in a
// later one finds its snapshot current (journal/deferred-transactions.md). Thread-safe.
//
// It is an advisory, phase-fair reader-writer lock with permits. Such a transaction holds it
// exclusively from its first read. Transactions that start with a write share it, since the writer
// lock orders them. Isolation never depends on it: without a permit, a write on a stale snapshot
// fails with SQLITE_BUSY.
class TransactionQueue {
 public:
  class QueuePermit;
  struct PermitReleaser {
    void operator()(QueuePermit* permit) const;
  };
  using PermitPointer = std::unique_ptr<QueuePermit, PermitReleaser>;

  // A query whose transactions have never written takes no permit after this many of them.
  static constexpr int kMaxReadOnlyCount = 16;

  // `permit_time` counts from the grant, and again from each request of a transaction that writes.
  TransactionQueue(Runtime& runtime, Duration permit_time)
      : runtime_(runtime), permit_time_(permit_time) {}

  // Call it before each request of a stream that may write. `permit` is that of the stream's open
  // transaction, or null. Blocks for a bounded time, or until `is_cancelled` returns true.
  // Returns whether the request writes after a first query that has led to a write before.
  // `before_first_query`, if set, is called before a request waits for an exclusive permit.
  bool BeginRequest(const std::string& database_name, const Pipeline& pipeline,
                    bool is_in_transaction, const std::function<bool()>& is_cancelled,
                    PermitPointer& permit, const Task& before_first_query = nullptr);
  void RenewWriterPermit(QueuePermit& permit, Duration extra_time = {});
  // Postpones the expiry of `permit`, if it is granted, and of the permits that it shares the queue
  // with. Call it before the node delays the permit's stream by `delay`. Without a renewal, a
  // permit still expires within GetMaxWaitTime.
  void ExtendPermit(QueuePermit& permit, Duration delay);
  // Restarts the permit time of the database's granted permits, unless one is exclusive.
  void RenewSharedPermits(const std::string& database_name);
  // Call it after a request that leaves a deferred transaction open, which has not written. A
  // shared `permit` is then that of an earlier write. If `query` has taken the transaction's
  // snapshot, the permit becomes exclusive unless another stream shares it. If `query` is empty, it
  // is released.
  void ReplaceWriterPermit(PermitPointer& permit, std::string_view query);
  Duration GetMaxWaitTime() const;
  // Returns the databases that have a waiting or unexpired permit.
  std::vector<std::string> ListDatabaseNames();

 private:
  struct DatabaseQueue {
    std::list<QueuePermit*> permits;            // The granted ones are first.
    std::shared_ptr<Condition> permit_granted;  // Null until a request waits.
  };
  struct QueryHistory {
    bool has_written = false;
    int read_only_count = 0;
  };

  bool HasQueryWritten(const QueuePermit& permit);
  void WaitForGrant(QueuePermit& permit, const std::function<bool()>& is_cancelled);
  bool IsPredictedReadOnly(const QueuePermit& permit) REQUIRES(mutex_);
  QueryHistory& GetHistory(uint64_t query_hash) REQUIRES(mutex_);
  // Removes the expired permits, grants the next ones, and removes the queue if it is empty.
  void AdvanceQueue(const std::string& database_name) REQUIRES(mutex_);
  void RemovePermit(QueuePermit& permit) REQUIRES(mutex_);

  Runtime& runtime_;
  const Duration permit_time_;
  Mutex mutex_;
  std::unordered_map<std::string, DatabaseQueue> queues_ GUARDED_BY(mutex_);
  // By the hash of a database name and of the first query of a transaction.
  std::unordered_map<uint64_t, QueryHistory> histories_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
