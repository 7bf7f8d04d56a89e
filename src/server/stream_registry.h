#pragma once

#include <set>

#include "server/sql_session.h"
#include "util/mutex.h"

namespace coldpage {

// The state of a Hrana stream between requests.
struct Stream {
  std::unique_ptr<SqlSession> session;
  StoredSql stored_sql;
};

// Returns the id of the node that issued `baton`, or nullopt if it is no baton for the database.
std::optional<std::string_view> FindBatonNode(std::string_view baton,
                                              std::string_view database_name);

// The streams that wait for their next request. Thread-safe.
//
// A baton is "<node id>:<database name>:<128 random bits>". It is valid once, and only if it equals
// the issued one entirely, so it can be neither guessed nor changed to name another database.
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

  // A stream in a transaction expires after `transaction_idle_timeout`.
  StreamRegistry(std::string node_id, Duration transaction_idle_timeout)
      : node_id_(std::move(node_id)), transaction_idle_timeout_(transaction_idle_timeout) {}

  // Returns kOverloaded if no further stream should be opened for the database.
  Status CheckCapacity(const std::string& database_name) const;
  // Returns the stream's next baton.
  std::string AddStream(Stream stream);
  std::optional<Stream> TakeStream(const std::string& baton);

  // These roll back the streams' transactions.
  void CloseExpiredStreams() { CloseStreams(GetSystemRuntime().GetTime()); }
  void CloseAllStreams() { CloseStreams(kNoDeadline); }
  size_t GetStreamCount() const;

 private:
  struct Entry {
    Stream stream;
    TimePoint expiry_time;
    TimePoint contended_expiry_time;
  };
  using EntryMap = std::unordered_map<std::string, Entry>;

  void CloseStreams(TimePoint max_expiry_time);
  // Requires `mutex_`.
  Stream RemoveEntry(EntryMap::iterator entry);

  const std::string node_id_;
  const Duration transaction_idle_timeout_;
  mutable Mutex mutex_;
  std::multiset<std::string> awaited_database_names_;
  EntryMap entries_;                                       // By baton.
  std::unordered_map<std::string, size_t> stream_counts_;  // By database name.
};

}  // namespace coldpage
