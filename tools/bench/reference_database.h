#pragma once

#include "tools/bench/answer.h"
#include "tools/bench/overlay_file.h"

namespace coldpage::bench {

// A private, writable copy of a database under stock SQLite. Its memory grows only with its
// changes. Not thread-safe.
class ReferenceDatabase {
 public:
  static Result<ReferenceDatabase> Open(FileSource source);

  // Runs `request` as one transaction, which is rolled back unless `should_commit`.
  Answer ExecuteRequest(const TraceRequest& request, bool should_commit = true);
  // Returns true if a statement of `request` writes, or does not compile on the current schema.
  bool IsWrite(const TraceRequest& request);
  // Returns a request that counts the rows of every ordinary table.
  TraceRequest BuildRowCountRequest();
  // Returns the current content. This database must not change while the result is in use.
  FileSource GetSource() const;

 private:
  ReferenceDatabase(std::shared_ptr<OverlayFile> file, SqliteConnection connection)
      : file_(std::move(file)), connection_(std::move(connection)) {}

  // Appends the result of `statement` to `answer`, or sets its error.
  void ExecuteStatement(const Statement& statement, Answer& answer);

  std::shared_ptr<OverlayFile> file_;
  SqliteConnection connection_;
};

}  // namespace coldpage::bench
