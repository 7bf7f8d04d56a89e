#include "server/streams/transaction_queue.h"

#include "fleet/statement_fingerprint.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// Waiting requests notice an expired permit and their own cancellation.
constexpr Duration kPermitPollInterval = std::chrono::milliseconds(50);
constexpr int kMaxAwaitedPermitCount = 10;  // A request waits for this many permit times at most.
constexpr size_t kMaxQueryHistoryCount = 65'536;
// A reader that keeps others waiting for its whole permit counts as this many.
constexpr int kExpiredPermitWeight = 4;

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

class TransactionQueue::QueuePermit {
 public:
  bool IsExclusive() const { return query_hash.has_value(); }

  TransactionQueue& owner;
  const std::string database_name;
  std::optional<uint64_t>
      query_hash;  // Only the permit's stream changes it, under the owner's mutex.
  // The owner's mutex guards these.
  std::optional<std::list<QueuePermit*>::iterator> queue_entry;
  std::optional<TimePoint> expiry_time;  // Set by the grant.
  Duration total_extension{0};           // Since the grant, or since RenewWriterPermit.
};

void TransactionQueue::PermitReleaser::operator()(QueuePermit* permit) const {
  const std::unique_ptr<QueuePermit> owned_permit(permit);
  TransactionQueue& owner = permit->owner;
  const MutexLock lock(owner.mutex_);
  owner.RemovePermit(*permit);
  if (!permit->query_hash) return;
  const auto entry = owner.histories_.find(*permit->query_hash);
  if (entry == owner.histories_.end()) return;
  int& read_only_count = entry->second.read_only_count;
  read_only_count = std::min(read_only_count + 1, kMaxReadOnlyCount);
}

Duration TransactionQueue::GetMaxWaitTime() const { return kMaxAwaitedPermitCount * permit_time_; }

bool TransactionQueue::BeginRequest(const std::string& database_name, const Pipeline& pipeline,
                                    bool is_in_transaction,
                                    const std::function<bool()>& is_cancelled,
                                    PermitPointer& permit, const Task& before_first_query) {
  const TransactionHints hints = FindTransactionHints(pipeline, is_in_transaction);
  if (permit) {
    if (!hints.writes) return false;
    const bool is_expected_write = HasQueryWritten(*permit);
    RenewWriterPermit(*permit);
    return is_expected_write;
  }
  std::optional<uint64_t> query_hash;
  if (!hints.writes && !hints.begins_read_only) {
    if (hints.first_query.empty()) return false;
    query_hash = ComputeQueryHash(database_name, hints.first_query);
  }
  permit.reset(new QueuePermit{*this, database_name, query_hash});
  if (hints.begins_read_only) return false;
  if (query_hash && before_first_query) {
    MutexLock lock(mutex_);
    if (IsPredictedReadOnly(*permit)) return false;
    lock.unlock();
    before_first_query();
  }
  WaitForGrant(*permit, is_cancelled);
  return false;
}

std::vector<std::string> TransactionQueue::ListDatabaseNames() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  std::vector<std::string> names;
  for (const auto& [name, queue] : queues_) {
    if (queue.permits.back()->expiry_time.value_or(kNoDeadline) > now) names.push_back(name);
  }
  return names;
}

bool TransactionQueue::HasQueryWritten(const QueuePermit& permit) {
  const MutexLock lock(mutex_);
  return permit.query_hash && GetHistory(*permit.query_hash).has_written;
}

void TransactionQueue::RenewWriterPermit(QueuePermit& permit, Duration extra_time) {
  const MutexLock lock(mutex_);
  permit.expiry_time = runtime_.GetTime() + permit_time_ + extra_time;
  permit.total_extension = {};
  if (permit.query_hash) GetHistory(*permit.query_hash).has_written = true;
  if (!permit.queue_entry) return;
  // The other granted writers wait for this one's writer lock, so they cannot renew their permits.
  for (QueuePermit* const granted : queues_.at(permit.database_name).permits) {
    if (!granted->expiry_time) break;
    granted->expiry_time = permit.expiry_time;
  }
}

void TransactionQueue::ExtendPermit(QueuePermit& permit, Duration delay) {
  const MutexLock lock(mutex_);
  if (!permit.queue_entry || !permit.expiry_time) return;
  // A writer that has waited for GetMaxWaitTime commits, and then a reader's permit is useless.
  const Duration extension =
      std::min(delay, GetMaxWaitTime() - permit_time_ - permit.total_extension);
  permit.total_extension += extension;
  const TimePoint expiry_time = *permit.expiry_time + extension;
  for (QueuePermit* const granted : queues_.at(permit.database_name).permits) {
    if (!granted->expiry_time) break;
    granted->expiry_time = std::max(*granted->expiry_time, expiry_time);
  }
}

void TransactionQueue::RenewSharedPermits(const std::string& database_name) {
  const MutexLock lock(mutex_);
  const auto queue = queues_.find(database_name);
  if (queue == queues_.end()) return;
  for (QueuePermit* const permit : queue->second.permits) {
    if (!permit->expiry_time || permit->IsExclusive()) break;
    permit->expiry_time = runtime_.GetTime() + permit_time_;
  }
}

void TransactionQueue::ReplaceWriterPermit(PermitPointer& permit, std::string_view query) {
  if (permit->IsExclusive()) return;
  if (query.empty()) return permit.reset();
  const uint64_t query_hash = ComputeQueryHash(permit->database_name, query);
  const MutexLock lock(mutex_);
  if (!permit->queue_entry) return;
  const std::list<QueuePermit*>& permits = queues_.at(permit->database_name).permits;
  const auto is_other_holder = [&](const QueuePermit* other) {
    return other != permit.get() && other->expiry_time;
  };
  if (std::ranges::any_of(permits, is_other_holder)) return;
  permit->query_hash = query_hash;
  if (IsPredictedReadOnly(*permit)) RemovePermit(*permit);
}

void TransactionQueue::WaitForGrant(QueuePermit& permit,
                                    const std::function<bool()>& is_cancelled) {
  const TimePoint deadline = runtime_.GetTime() + GetMaxWaitTime();
  MutexLock lock(mutex_);
  if (IsPredictedReadOnly(permit)) return;
  DatabaseQueue& queue = queues_[permit.database_name];
  auto successor = queue.permits.end();
  if (!permit.IsExclusive()) {
    // A writer waits for one exclusive permit at most.
    successor = std::ranges::find_if(queue.permits, &QueuePermit::IsExclusive);
    if (successor != queue.permits.end()) ++successor;
  }
  permit.queue_entry = queue.permits.insert(successor, &permit);
  for (AdvanceQueue(permit.database_name); !permit.expiry_time;
       AdvanceQueue(permit.database_name)) {
    const TimePoint now = runtime_.GetTime();
    if (now >= deadline || IsPredictedReadOnly(permit)) return RemovePermit(permit);
    if (!queue.permit_granted) queue.permit_granted = runtime_.CreateCondition();
    // The queue can be removed once this permit is granted.
    const std::shared_ptr<Condition> permit_granted = queue.permit_granted;
    if (permit_granted->WaitOnce(lock, now + kPermitPollInterval)) continue;
    lock.unlock();
    const bool should_stop = is_cancelled();
    lock.lock();
    if (should_stop) return RemovePermit(permit);
  }
}

bool TransactionQueue::IsPredictedReadOnly(const QueuePermit& permit) {
  if (!permit.query_hash) return false;
  const QueryHistory& history = GetHistory(*permit.query_hash);
  return !history.has_written && history.read_only_count >= kMaxReadOnlyCount;
}

TransactionQueue::QueryHistory& TransactionQueue::GetHistory(uint64_t query_hash) {
  if (histories_.size() > kMaxQueryHistoryCount) histories_.clear();
  return histories_[query_hash];
}

void TransactionQueue::AdvanceQueue(const std::string& database_name) {
  const auto queue = queues_.find(database_name);
  if (queue == queues_.end()) return;
  auto& [permits, permit_granted] = queue->second;
  const TimePoint now = runtime_.GetTime();
  while (!permits.empty() && permits.front()->expiry_time.value_or(kNoDeadline) <= now) {
    QueuePermit& expired = *permits.front();
    expired.queue_entry.reset();
    permits.pop_front();
    if (expired.query_hash) GetHistory(*expired.query_hash).read_only_count += kExpiredPermitWeight;
  }
  bool has_granted = false;
  for (QueuePermit* const permit : permits) {
    if (permit != permits.front() && (permit->IsExclusive() || permits.front()->IsExclusive()))
      break;
    if (permit->expiry_time) continue;
    permit->expiry_time = now + permit_time_;
    has_granted = true;
  }
  if (has_granted && permit_granted) permit_granted->NotifyAll();
  if (permits.empty()) queues_.erase(queue);
}

void TransactionQueue::RemovePermit(QueuePermit& permit) {
  if (!permit.queue_entry) return;
  queues_.at(permit.database_name).permits.erase(*std::exchange(permit.queue_entry, std::nullopt));
  AdvanceQueue(permit.database_name);
}

}  // namespace coldpage
