#include "server/sessions/session_pool.h"

namespace coldpage {
namespace {

// A session with an ordinary schema takes under a millisecond to open again.
constexpr Duration kSessionIdleTimeout = std::chrono::seconds(30);
// An estimate for the VFS file and the prefetcher, which SQLite's allocator does not see.
constexpr uint64_t kSessionOverheadBytes = 8 * kKiB;
// The most recently used sessions keep their pages, in at least this part of the pool.
constexpr uint64_t kPagedSessionShareDivisor = 4;

uint64_t EstimateSessionBytes(const SqlSession& session) {
  return session.GetMemoryBytes() + kSessionOverheadBytes;
}

}  // namespace

Result<std::unique_ptr<SqlSession>> SessionPool::OpenSession(const std::string& database_name,
                                                             const std::string& version_selector) {
  SessionOptions options = options_;
  options.connection.version_selector = version_selector;
  return SqlSession::Open(engine_, database_name, options, budget_);
}

void SessionPool::ReleaseSession(std::unique_ptr<SqlSession> session) {
  // Other connections keep their statistics after ANALYZE, which need not change the schema.
  const size_t name_hash = std::hash<std::string>()(session->GetDatabaseName());
  std::atomic<TimePoint>& analysis_time = analysis_times_[name_hash % analysis_times_.size()];
  if (session->HasPreparedAnalyze()) {
    analysis_time = engine_.GetRuntime().GetTime();
    CloseIdleSessions(session->GetDatabaseName());
    return;
  }
  if (session->GetOpenTime() < analysis_time.load() || !session->ResetForNextStream()) return;
  if (EstimateSessionBytes(*session) > max_bytes_) session->ReleasePages();
  const uint64_t byte_count = EstimateSessionBytes(*session);
  // It would displace all other sessions, and then be closed too.
  if (byte_count > max_bytes_) return;
  const std::string& database_name = session->GetDatabaseName();
  sessions_.Add(database_name, std::move(session), byte_count);
  // Pages are most of a session's memory, and the node's cache has them too.
  sessions_.ShrinkOldest(max_bytes_, max_bytes_ / kPagedSessionShareDivisor, [](SqlSession& idle) {
    idle.ReleasePages();
    return EstimateSessionBytes(idle);
  });
  sessions_.Trim(max_bytes_, kSessionIdleTimeout);
}

void SessionPool::CloseExpiredSessions() { sessions_.Trim(max_bytes_, kSessionIdleTimeout); }

void SessionPool::CloseAllSessions() { sessions_.Trim(0, kSessionIdleTimeout); }

}  // namespace coldpage
