#pragma once

#include <map>
#include <set>
#include <thread>
#include <vector>

#include "server/migration/row_sink.h"
#include "util/mutex.h"

namespace coldpage {

// Collects rows in the table `results` of a new SQLite file. It gains a column for each new name,
// and no column converts a value. Thread-safe.
class ResultFile final : public RowSink {
 public:
  // Returns kAlreadyExists if `path` exists.
  Status Create(const std::string& path);

  std::string FormatRow(sqlite3_stmt* statement, std::string_view database_name) const override;
  void AddRow(std::string_view row) override;
  Status FlushRows() override;
  // Makes the rows durable. Deletes a file without rows, unless `keeps_empty_file`.
  Status Close(bool keeps_empty_file);

 private:
  Status RunSql(const std::string& sql) REQUIRES(mutex_);
  Status MakeSqliteError() const REQUIRES(mutex_);
  Status AddColumn(const std::string& quoted_name) REQUIRES(mutex_);
  Result<sqlite3_stmt*> PrepareInsert(const std::vector<std::string>& names) REQUIRES(mutex_);
  Status InsertRow(std::string_view row) REQUIRES(mutex_);

  Mutex mutex_;
  std::string path_ GUARDED_BY(mutex_);
  SqliteHandle handle_ GUARDED_BY(mutex_);
  std::set<std::string> column_names_ GUARDED_BY(mutex_);  // In lower case.
  std::map<std::vector<std::string>, StatementHandle> inserts_ GUARDED_BY(mutex_);
  Status error_ GUARDED_BY(mutex_);
  // A row with too many columns fails only its database, whose thread calls FlushRows next.
  std::map<std::thread::id, Status> row_errors_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
