#include "cli/script_output.h"

#include "cli/terminal.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

// Above this size, the script waits for its deferred commits.
constexpr uint64_t kMaxBufferedRowBytes = kMiB;

}  // namespace

void ScriptOutput::AddRow(sqlite3_stmt* statement) {
  std::string text = printer_.FormatRow(statement, {});
  // The rows of an INSERT can be read again.
  waits_for_output_ = !TokenizeFirstStatement(sqlite3_sql(statement)).SkipToken("INSERT");
  if (sqlite3_stmt_readonly(statement) == 0 &&
      sqlite3_get_autocommit(connection_.GetHandle()) != 0) {
    returning_rows_.push_back(std::move(text));
  } else {
    BufferRow(std::move(text));
  }
}

Status ScriptOutput::FinishStatement() {
  for (; !returning_rows_.empty(); returning_rows_.pop_front()) {
    BufferRow(std::move(returning_rows_.front()));
  }
  // No later statement may commit if these rows cannot be written.
  if (std::exchange(waits_for_output_, false) && !buffered_rows_.empty()) {
    RETURN_IF_ERROR(connection_.WaitForDeferredCommits());
  }
  PrintSavedRows();
  return FlushOutput();
}

void ScriptOutput::BufferRow(std::string text) {
  if (buffered_bytes_ > kMaxBufferedRowBytes && !connection_.WaitForDeferredCommits().ok()) return;
  buffered_bytes_ += sizeof(BufferedRow) + text.size();
  buffered_rows_.push_back(
      {std::move(text), connection_.GetSavedCommitCount() + connection_.GetUnsavedCommitCount()});
  PrintSavedRows();
}

void ScriptOutput::PrintSavedRows() {
  for (; !buffered_rows_.empty(); buffered_rows_.pop_front()) {
    const BufferedRow& row = buffered_rows_.front();
    if (row.required_commit_count > connection_.GetSavedCommitCount()) return;
    printer_.PrintRow(row.text);
    buffered_bytes_ -= sizeof(BufferedRow) + row.text.size();
    has_printed_rows_ = true;
  }
}

}  // namespace coldpage
