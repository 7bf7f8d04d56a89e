#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "db/base/database.h"
#include "prefetch/prefetcher.h"
#include "vfs/files/spill_file.h"

namespace coldpage {

struct ConnectionOptions {
  PrefetchOptions prefetch;
  std::string version_selector;     // If set, the connection is read-only, on that past version.
  std::string temporary_directory;  // For temporary files that exceed memory. Default: TMPDIR.
  // The total size of the write buffer, journals, sorts and temporary tables, past which a
  // statement fails with SQLITE_FULL. Zero for no limit.
  uint64_t max_temporary_bytes = 0;
  TemporaryBudgets temporary_budgets;  // They must outlive the connection.
  Duration writer_lock_timeout = std::chrono::seconds(5);
  // Whether a missing database reads as empty, and is created by the first write.
  bool creates_database = false;
  // Optional. Called after each page that SQLite reads from a snapshot, with the time of that read.
  std::function<void(const std::shared_ptr<Snapshot>&, PageNumber, Duration)> observe_read;
  // For a process without fleet-wide state: whether a wake reads the section bundle.
  bool reads_section_bundle = false;
};

// What became of the commits with changes that a statement attempted. A later value takes
// precedence over an earlier one.
enum class CommitOutcome { kNotSaved, kSaved, kUnknown };

struct RequestOptions {
  // Everything that the request will run, in order. Must stay valid until EndRequest.
  std::span<const BoundStatement> statements;
  std::shared_ptr<QueryTrace> trace;  // Optional.
  bool allows_writes = true;          // If false, a write fails with SQLITE_READONLY.
  // If false, every commit with changes is refused, and EndRequest returns kCommitNotAllowed.
  bool allows_commit = true;
  // When the client's token was issued, in milliseconds since 1970. If a database of this name has
  // been deleted since, no transaction begins, and the error is kTokenRevoked.
  std::optional<uint64_t> token_issue_time;
  // Whether the caller runs the request again, on any node, if it is fenced before it has saved
  // anything.
  bool is_restartable = false;
  bool expects_commit = false;  // See ReadOptions.
  // How long the first write of a transaction that has read waits for the writer lock.
  Duration upgrade_lock_timeout{0};
  // Optional. Called often while BeginRequest checks or rebuilds indexes. An error stops that work.
  std::function<Status()> check_index_progress;
  // Optional. Called before and after the wait for the writer lock, which includes a takeover.
  std::function<void(bool is_waiting)> report_lock_wait;
  WriterContext writer;
};

}  // namespace coldpage
