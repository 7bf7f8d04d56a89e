#pragma once

#include <set>

#include "server/sessions/sql_session.h"
#include "server/streams/transaction_queue.h"
#include "util/mutex.h"

namespace coldpage {

// A node that cannot close a transaction's stream sends its HTTP error no earlier than this after
// the request. So a client that returns a baton sooner has had no error for it.
inline constexpr Duration kUnconfirmedCloseDelay = std::chrono::milliseconds(500);

// The state of a Hrana stream between requests.
struct Stream {
  // Returns whether a later statement could have another effect on a new stream.
  bool HasSettings() const {
    return session->HasSessionState() || session->GetPortableState().HasSettings();
  }

  std::unique_ptr<SqlSession> session;
  StoredSql stored_sql;
  uint64_t transaction_fingerprint = 0;   // Zero outside a transaction.
  TransactionQueue::PermitPointer lease;  // Null outside a transaction.
  uint64_t lease_loss_count = 0;          // NodeLease::GetLossCount when the transaction began.
  bool is_dump = false;                   // It only reads its snapshot, which needs no lease.
  TimePoint baton_issue_time;
  // Its transaction has been idle for about kUnconfirmedCloseDelay at a time.
  bool may_have_missed_close = false;
};

// The streams that hold a transaction, stored SQL or session state, and wait for their next
// request. At the node's limit, the database with the most streams loses one to a database with
// fewer, so each has an equal share. Thread-safe.
class StreamRegistry {
 public:
  // While it exists, a stream that holds the database's writer lock expires after a short idle
  // time. Its client may have lost the node through which it was connected.
  class LockWaiter {
   public:
    LockWaiter(StreamRegistry& registry, const std::string& database_name);
    LockWaiter(const LockWaiter&) = delete;
    LockWaiter& operator=(const LockWaiter&) = delete;
    ~LockWaiter();

   private:
    StreamRegistry& registry_;
    std::multiset<std::string>::iterator entry_;
  };

  // What AddStream does when a limit is reached.
  enum class Admission {
    kContinued,  // Nothing: the stream was admitted before.
    kOptional,   // It closes another stream, but no transaction within its database's share.
    kRequired,   // It closes another stream. The request has committed, so it cannot be refused.
  };

  // A stream in a transaction expires after `transaction_idle_timeout`. While the streams hold more
  // than `max_bytes` of memory, those of the database with the most memory are closed.
  StreamRegistry(std::string node_id, Duration transaction_idle_timeout, uint64_t max_bytes)
      : node_id_(std::move(node_id)),
        transaction_idle_timeout_(transaction_idle_timeout),
        max_bytes_(max_bytes) {}

  // Returns the stream's next baton, or closes it and returns kOverloaded.
  Result<std::string> AddStream(Stream stream, Admission admission);
  // Leaves a stream for which `condition`, if given, is false.
  std::optional<Stream> TakeStream(const std::string& baton,
                                   const std::function<bool(const Stream&)>& condition = nullptr);
  // Restarts the idle timeouts of the stream, unless it has expired.
  void RenewStream(const std::string& baton);
  // The kEntryProcessField of the request whose reply has `baton`. Empty for an unknown `baton`.
  void SetEntryProcess(const std::string& baton, std::string process_name);
  std::string GetEntryProcess(const std::string& baton) const;

  // These roll back the streams' transactions. A release counts as a LockWaiter.
  using ReleaseCheck = std::function<bool(const std::string& database_name)>;
  void CloseExpiredStreams(const ReleaseCheck& is_releasing) {
    CloseStreams(GetSystemRuntime().GetTime(), is_releasing);
  }
  void CloseAllStreams() { CloseStreams(kNoDeadline, nullptr); }
  void CloseDatabaseStreams(const std::string& database_name);
  void CloseStreamsIf(const std::function<bool(const Stream&)>& condition);
  bool HasNonPortableStream(const std::string& database_name) const;
  size_t GetStreamCount() const;

 private:
  struct Entry {
    Stream stream;
    bool has_transaction = false;
    TimePoint idle_start_time;
    TimePoint expiry_time;
    TimePoint contended_expiry_time;
    uint64_t byte_count = 0;
    std::string entry_process_name;
  };
  struct Usage {
    size_t stream_count = 0;
    uint64_t byte_count = 0;
  };
  using EntryMap = std::unordered_map<std::string, Entry>;

  void CloseStreams(TimePoint max_expiry_time, const ReleaseCheck& is_releasing);
  // Removes and returns the stream that a new one replaces. It is empty below the limits.
  Result<Stream> EvictStream(const std::string& database_name, Admission admission)
      REQUIRES(mutex_);
  Stream EvictStreamForMemory() REQUIRES(mutex_);
  Stream RemoveEntry(EntryMap::iterator entry) REQUIRES(mutex_);

  const std::string node_id_;
  const Duration transaction_idle_timeout_;
  const uint64_t max_bytes_;
  mutable Mutex mutex_;
  std::multiset<std::string> awaited_database_names_ GUARDED_BY(mutex_);
  EntryMap entries_ GUARDED_BY(mutex_);                               // By baton.
  std::unordered_map<std::string, Usage> usages_ GUARDED_BY(mutex_);  // By database name.
  uint64_t byte_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace coldpage
