#include "server/streams/transaction_queue.h"

#include "fleet/statement_fingerprint.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// Waiting requests notice an expired lease and their own cancellation.
constexpr Duration kLeasePollInterval = std::chrono::milliseconds(50);
constexpr int kMaxAwaitedLeaseCount = 10;  // A request waits for this many lease times at most.
constexpr size_t kMaxQueryHistoryCount = 65'536;
// A reader that keeps others waiting for its whole lease counts as this many.
constexpr int kExpiredLeaseWeight = 4;

// What the text of a request tells about its transactions.
struct TransactionHints {
  bool writes = false;
  bool begins_read_only = false;
  std::string_view first_query;
};

TransactionHints FindTransactionHints(const Pipeline& pipeline, bool is_in_transaction) {
  TransactionHints hints{.writes = std::ranges::any_of(pipeline.settings, [](const auto& settings) {
                           return settings.analysis.writes_before_transaction_end ||
                                  settings.analysis.begins_with_lock;
                         })};
  if (hints.writes || ClosesStream(pipeline) ||
      !MayLeaveTransactionOpen(pipeline, is_in_transaction)) {
    return hints;
  }
  for (const BoundStatement& source : pipeline.statements) {
    for (std::string_view sql = source.sql; hints.first_query.empty();) {
      const StatementAnalysis statement = ConsumeStatement(sql);
      if (statement.kind == StatementKind::kNone) break;
      // A pragma can take the snapshot too, and so can a write that is only described.
      const bool may_read = statement.kind == StatementKind::kConfiguration ||
                            statement.kind == StatementKind::kWrite;
      if (statement.kind == StatementKind::kQuery || (is_in_transaction && may_read)) {
        hints.first_query = statement.text;
      }
      is_in_transaction |=
          statement.kind == StatementKind::kBegin || statement.kind == StatementKind::kSavepoint;
      if (statement.kind != StatementKind::kBegin) continue;
      SqlTokenizer tokenizer(statement.text);
      while (const SqlToken token = tokenizer.ReadToken()) {
        hints.begins_read_only |= token.Matches("READONLY");
      }
    }
  }
  return hints;
}

uint64_t ComputeQueryHash(const std::string& database_name, std::string_view query) {
  return ComputeChecksum(database_name) + ComputeStatementFingerprint(query);
}

}  // namespace

class TransactionQueue::Lease {
 public:
  bool IsExclusive() const { return query_hash.has_value(); }

  TransactionQueue& owner;
  const std::string database_name;
  std::optional<uint64_t>
      query_hash;  // Only the lease's stream changes it, under the owner's mutex.
  // The owner's mutex guards these.
  std::optional<std::list<Lease*>::iterator> queue_entry;
  std::optional<TimePoint> expiry_time;  // Set by the grant.
};

void TransactionQueue::LeaseReleaser::operator()(Lease* lease) const {
  const std::unique_ptr<Lease> owned_lease(lease);
  TransactionQueue& owner = lease->owner;
  const MutexLock lock(owner.mutex_);
  owner.RemoveLease(*lease);
  if (!lease->query_hash) return;
  const auto entry = owner.histories_.find(*lease->query_hash);
  if (entry == owner.histories_.end()) return;
  int& read_only_count = entry->second.read_only_count;
  read_only_count = std::min(read_only_count + 1, kMaxReadOnlyCount);
}

Duration TransactionQueue::GetMaxWaitTime() const { return kMaxAwaitedLeaseCount * lease_time_; }

bool TransactionQueue::BeginRequest(const std::string& database_name, const Pipeline& pipeline,
                                    bool is_in_transaction,
                                    const std::function<bool()>& is_cancelled, LeasePointer& lease,
                                    const Task& before_first_query) {
  const TransactionHints hints = FindTransactionHints(pipeline, is_in_transaction);
  if (lease) {
    if (!hints.writes) return false;
    const bool is_expected_write = HasQueryWritten(*lease);
    RenewWriterLease(*lease);
    return is_expected_write;
  }
  std::optional<uint64_t> query_hash;
  if (!hints.writes && !hints.begins_read_only) {
    if (hints.first_query.empty()) return false;
    query_hash = ComputeQueryHash(database_name, hints.first_query);
  }
  lease.reset(new Lease{*this, database_name, query_hash});
  if (hints.begins_read_only) return false;
  if (query_hash && before_first_query) {
    MutexLock lock(mutex_);
    if (IsPredictedReadOnly(*lease)) return false;
    lock.unlock();
    before_first_query();
  }
  WaitForGrant(*lease, is_cancelled);
  return false;
}

std::vector<std::string> TransactionQueue::ListDatabaseNames() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  std::vector<std::string> names;
  for (const auto& [name, queue] : queues_) {
    if (queue.leases.back()->expiry_time.value_or(kNoDeadline) > now) names.push_back(name);
  }
  return names;
}

bool TransactionQueue::HasQueryWritten(const Lease& lease) {
  const MutexLock lock(mutex_);
  return lease.query_hash && GetHistory(*lease.query_hash).has_written;
}

void TransactionQueue::RenewWriterLease(Lease& lease, Duration extra_time) {
  const MutexLock lock(mutex_);
  lease.expiry_time = runtime_.GetTime() + lease_time_ + extra_time;
  if (lease.query_hash) GetHistory(*lease.query_hash).has_written = true;
  if (!lease.queue_entry) return;
  // The other granted writers wait for this one's writer lock, so they cannot renew their leases.
  for (Lease* const granted : queues_.at(lease.database_name).leases) {
    if (!granted->expiry_time) break;
    granted->expiry_time = lease.expiry_time;
  }
}

void TransactionQueue::RenewSharedLeases(const std::string& database_name) {
  const MutexLock lock(mutex_);
  const auto queue = queues_.find(database_name);
  if (queue == queues_.end()) return;
  for (Lease* const lease : queue->second.leases) {
    if (!lease->expiry_time || lease->IsExclusive()) break;
    lease->expiry_time = runtime_.GetTime() + lease_time_;
  }
}

void TransactionQueue::ReplaceWriterLease(LeasePointer& lease, std::string_view query) {
  if (lease->IsExclusive()) return;
  if (query.empty()) return lease.reset();
  const uint64_t query_hash = ComputeQueryHash(lease->database_name, query);
  const MutexLock lock(mutex_);
  if (!lease->queue_entry) return;
  const std::list<Lease*>& leases = queues_.at(lease->database_name).leases;
  const auto is_other_holder = [&](const Lease* other) {
    return other != lease.get() && other->expiry_time;
  };
  if (std::ranges::any_of(leases, is_other_holder)) return;
  lease->query_hash = query_hash;
  if (IsPredictedReadOnly(*lease)) RemoveLease(*lease);
}

void TransactionQueue::WaitForGrant(Lease& lease, const std::function<bool()>& is_cancelled) {
  const TimePoint deadline = runtime_.GetTime() + GetMaxWaitTime();
  MutexLock lock(mutex_);
  if (IsPredictedReadOnly(lease)) return;
  DatabaseQueue& queue = queues_[lease.database_name];
  auto successor = queue.leases.end();
  if (!lease.IsExclusive()) {
    // A writer waits for one exclusive lease at most.
    successor = std::ranges::find_if(queue.leases, &Lease::IsExclusive);
    if (successor != queue.leases.end()) ++successor;
  }
  lease.queue_entry = queue.leases.insert(successor, &lease);
  for (AdvanceQueue(lease.database_name); !lease.expiry_time; AdvanceQueue(lease.database_name)) {
    const TimePoint now = runtime_.GetTime();
    if (now >= deadline || IsPredictedReadOnly(lease)) return RemoveLease(lease);
    if (!queue.lease_granted) queue.lease_granted = runtime_.CreateCondition();
    // The queue can be removed once this lease is granted.
    const std::shared_ptr<Condition> lease_granted = queue.lease_granted;
    if (lease_granted->WaitOnce(lock, now + kLeasePollInterval)) continue;
    lock.unlock();
    const bool should_stop = is_cancelled();
    lock.lock();
    if (should_stop) return RemoveLease(lease);
  }
}

bool TransactionQueue::IsPredictedReadOnly(const Lease& lease) {
  if (!lease.query_hash) return false;
  const QueryHistory& history = GetHistory(*lease.query_hash);
  return !history.has_written && history.read_only_count >= kMaxReadOnlyCount;
}

TransactionQueue::QueryHistory& TransactionQueue::GetHistory(uint64_t query_hash) {
  if (histories_.size() > kMaxQueryHistoryCount) histories_.clear();
  return histories_[query_hash];
}

void TransactionQueue::AdvanceQueue(const std::string& database_name) {
  const auto queue = queues_.find(database_name);
  if (queue == queues_.end()) return;
  auto& [leases, lease_granted] = queue->second;
  const TimePoint now = runtime_.GetTime();
  while (!leases.empty() && leases.front()->expiry_time.value_or(kNoDeadline) <= now) {
    Lease& expired = *leases.front();
    expired.queue_entry.reset();
    leases.pop_front();
    if (expired.query_hash) GetHistory(*expired.query_hash).read_only_count += kExpiredLeaseWeight;
  }
  bool has_granted = false;
  for (Lease* const lease : leases) {
    if (lease != leases.front() && (lease->IsExclusive() || leases.front()->IsExclusive())) break;
    if (lease->expiry_time) continue;
    lease->expiry_time = now + lease_time_;
    has_granted = true;
  }
  if (has_granted && lease_granted) lease_granted->NotifyAll();
  if (leases.empty()) queues_.erase(queue);
}

void TransactionQueue::RemoveLease(Lease& lease) {
  if (!lease.queue_entry) return;
  queues_.at(lease.database_name).leases.erase(*std::exchange(lease.queue_entry, std::nullopt));
  AdvanceQueue(lease.database_name);
}

}  // namespace coldpage
