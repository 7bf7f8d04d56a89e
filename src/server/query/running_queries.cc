#include "server/query/running_queries.h"

namespace coldpage {
namespace {

constexpr size_t kMaxListedSqlBytes = 1024;
// Bounds the time under the mutex. A literal that this truncates is malformed, and so is redacted.
constexpr size_t kMaxCopiedSqlBytes = 8 * kKiB;

}  // namespace

RunningQueries::Entry::Entry(RunningQueries& queries, const std::string& database_name,
                             const Pipeline& pipeline, TimePoint start_time)
    : queries_(queries),
      database_name_(database_name),
      pipeline_(pipeline),
      start_time_(start_time) {
  const MutexLock lock(queries_.mutex_);
  number_ = ++queries_.last_number_;
  queries_.entries_.push_back(*this);
}

RunningQueries::Entry::~Entry() {
  const MutexLock lock(queries_.mutex_);
  queries_.entries_.erase(queries_.entries_.iterator_to(*this));
}

// No process starts a query in each microsecond, so a restarted node repeats no number.
RunningQueries::RunningQueries()
    : last_number_(GetSystemRuntime().GetWallTime().time_since_epoch() /
                   std::chrono::microseconds(1)) {}

std::vector<QueryDescription> RunningQueries::ListQueries() const {
  std::vector<QueryDescription> queries;
  std::vector<size_t> prepared_sizes;
  {
    const MutexLock lock(mutex_);
    for (const Entry& entry : entries_) {
      if (entry.pipeline_.statements.empty()) continue;
      const size_t index = entry.statement_index_;
      const std::string& sql = entry.pipeline_.statements[index].sql;
      prepared_sizes.push_back(entry.pipeline_.settings[index].prepared_size.GetBytes());
      queries.push_back({entry.number_, entry.database_name_, sql.substr(0, kMaxCopiedSqlBytes),
                         entry.start_time_});
    }
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    std::string& sql = queries[index].redacted_sql;
    sql = RedactLiterals(sql, kMaxListedSqlBytes, prepared_sizes[index]);
  }
  return queries;
}

bool RunningQueries::CancelQuery(uint64_t number) {
  const MutexLock lock(mutex_);
  const auto entry = std::ranges::find(entries_, number, &Entry::number_);
  if (entry == entries_.end()) return false;
  entry->is_cancelled_ = true;
  return true;
}

}  // namespace coldpage
