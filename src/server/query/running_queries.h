#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "server/api/pipeline.h"

namespace coldpage {

struct QueryDescription {
  uint64_t number = 0;  // Unique for a node id, also across restarts.
  std::string database_name;
  std::string redacted_sql;  // Of the running statement or script.
  TimePoint start_time;
};

// The pipelines that this node executes. Thread-safe.
class RunningQueries {
 public:
  // Registers a pipeline for its own lifetime, which the arguments must outlast.
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(RunningQueries& queries, const std::string& database_name, const Pipeline& pipeline,
          TimePoint start_time);
    ~Entry();

    bool IsCancelled() const { return is_cancelled_; }
    std::atomic<size_t>& GetStatementIndex() { return statement_index_; }

   private:
    friend class RunningQueries;

    RunningQueries& queries_;
    const std::string& database_name_;
    const Pipeline& pipeline_;
    const TimePoint start_time_;
    uint64_t number_ = 0;
    std::atomic<size_t> statement_index_ = 0;
    std::atomic<bool> is_cancelled_ = false;
  };

  RunningQueries();

  std::vector<QueryDescription> ListQueries() const;
  // Returns false if no such query runs. Does not wait for it to stop.
  bool CancelQuery(uint64_t number);

 private:
  mutable Mutex mutex_;
  uint64_t last_number_ GUARDED_BY(mutex_);
  boost::intrusive::list<Entry> entries_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
