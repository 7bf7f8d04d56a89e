#pragma once

#include <array>

#include "server/sessions/sql_session.h"
#include "util/idle_pool.h"

namespace coldpage {

// Idle SQL sessions, which keep a database's parsed schema, prepared statements and pages. A full
// pool takes the pages of the oldest sessions before it closes any. Thread-safe.
class SessionPool {
 public:
  SessionPool(Engine& engine, SessionOptions options, MemoryBudget& budget, uint64_t max_bytes)
      : engine_(engine),
        options_(std::move(options)),
        budget_(budget),
        max_bytes_(max_bytes),
        reader_snapshots_(budget.GetLimit() / 5 * 2) {
    options_.reader_snapshots = &reader_snapshots_;
  }

  bool HasIdleSession(const std::string& database_name) const {
    return sessions_.Contains(database_name);
  }
  // Returns the database's most recently used idle session, or null.
  std::unique_ptr<SqlSession> TakeIdleSession(const std::string& database_name) {
    return sessions_.Take(database_name);
  }
  // A session on a past version is never kept.
  Result<std::unique_ptr<SqlSession>> OpenSession(const std::string& database_name,
                                                  const std::string& version_selector = {});
  // Keeps `session` if it can be reused, or else closes it, which rolls back its transaction.
  void ReleaseSession(std::unique_ptr<SqlSession> session);

  void CloseExpiredSessions();
  void CloseAllSessions();
  void CloseIdleSessions(const std::string& database_name) {
    while (sessions_.Take(database_name)) {
    }
  }
  size_t GetIdleCount() const { return sessions_.GetSize(); }

 private:
  Engine& engine_;
  SessionOptions options_;
  MemoryBudget& budget_;
  const uint64_t max_bytes_;
  // When the last stream with an ANALYZE ended, by the hash of its database's name.
  std::array<std::atomic<TimePoint>, 1024> analysis_times_{};
  ReaderSnapshots reader_snapshots_;
  IdlePool<SqlSession> sessions_;
};

}  // namespace coldpage
