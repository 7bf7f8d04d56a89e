#include "cli/migration.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <sstream>

#include "cli/script.h"
#include "cli/script_validation.h"
#include "sql/tokenizer.h"
#include "util/backoff.h"
#include "util/checksum.h"
#include "util/text.h"
#include "vfs/migration_log.h"

namespace coldpage {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Backoff kMigrationBackoff{std::chrono::milliseconds(200), std::chrono::seconds(30)};
// Rows are held back until the commit, so that a retry cannot print them twice.
constexpr uint64_t kMaxResultBytes = 64 * kMiB;

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kBusy || code == StatusCode::kStaleSnapshot ||
         code == StatusCode::kFenced || code == StatusCode::kCommitUnknown ||
         code == StatusCode::kOverloaded;
}

std::string HashSql(std::string_view sql) { return fmt::format("{:016x}", ComputeChecksum(sql)); }

// Removes white space around `text` and at the end of each line.
std::string TrimLines(const std::string& text) {
  std::istringstream input(text);
  std::string trimmed;
  for (std::string line; std::getline(input, line);) trimmed += boost::trim_right_copy(line) + '\n';
  return boost::trim_copy(trimmed);
}

// Adds the hashes of `lines`, which has no final LF, with each byte order mark and line end.
void AddHashesOfTextForms(const std::string& lines, bool includes_invalid_forms,
                          std::set<std::string>& hashes) {
  for (const std::string_view prefix : {std::string_view(), kByteOrderMark}) {
    for (const std::string_view line_end : {"\n", "\r\n", "\r"}) {
      for (const char* suffix : {"", "\n", "\n\n"}) {
        const std::string form =
            boost::replace_all_copy(fmt::format("{}{}{}", prefix, lines, suffix), "\n", line_end);
        if (!includes_invalid_forms && line_end == "\r" && !ValidateScript(form).ok()) continue;
        hashes.insert(HashSql(form));
        // A shell's command substitution removes the final LF, and keeps a CR before it.
        hashes.insert(HashSql(form.substr(0, form.find_last_not_of('\n') + 1)));
      }
    }
  }
}

// Editors, git and shells change a file's byte order mark, line ends and white space. The first
// hash is that of the text without those differences. Version 0.1.0 recorded a hash of the exact
// text, so the hashes of the other forms follow. In an invalid form, a comment hid statements.
std::vector<std::string> ListTextHashes(const std::string& sql, bool includes_invalid_forms) {
  std::string text = sql.substr(sql.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  boost::replace_all(text, "\r\n", "\n");
  boost::replace_all(text, "\r", "\n");
  const std::string trimmed = TrimLines(text);
  std::set<std::string> other_hashes = {HashSql(sql)};
  AddHashesOfTextForms(trimmed, includes_invalid_forms, other_hashes);
  AddHashesOfTextForms(text.substr(0, text.find_last_not_of('\n') + 1), includes_invalid_forms,
                       other_hashes);
  std::vector<std::string> hashes = {HashSql(trimmed)};
  other_hashes.erase(hashes.front());
  hashes.insert(hashes.end(), other_hashes.begin(), other_hashes.end());
  return hashes;
}

// White space at a line end inside a string or a quoted name is data, so the first hash covers it.
std::vector<std::string> ListSqlHashes(const std::string& sql) {
  std::vector<std::string> hashes = ListTextHashes(sql, /*includes_invalid_forms=*/false);
  std::string multiline_tokens;
  for (SqlTokenizer tokenizer(sql); const SqlToken token = tokenizer.ReadToken();) {
    if (token.text.find_first_of("\r\n") != std::string_view::npos) multiline_tokens += token.text;
  }
  boost::replace_all(multiline_tokens, "\r\n", "\n");
  if (!multiline_tokens.empty()) {
    hashes.insert(hashes.begin(), HashSql(hashes.front() + multiline_tokens));
  }
  return hashes;
}

// One attempt, on a connection of its own, because a fenced connection stays fenced.
class MigrationAttempt {
 public:
  MigrationAttempt(Connection& connection, const Migration& migration)
      : connection_(connection), migration_(migration) {}

  Result<ItemOutcome> Run(bool takes_writer_lock, const RowVisitor& visit_row) {
    RETURN_IF_ERROR(
        RunStatements(connection_, "BEGIN", {}, {.takes_writer_lock = takes_writer_lock}));
    ASSIGN_OR_RETURN(const bool is_applied, IsApplied());
    if (is_applied) return ItemOutcome::kSkipped;

    RETURN_IF_ERROR(
        RunStatements(connection_, migration_.sql, visit_row, {.is_transaction_implicit = true}));
    if (sqlite3_txn_state(connection_.GetHandle(), "main") == SQLITE_TXN_WRITE) {
      RETURN_IF_ERROR(RecordId());
    }
    return ItemOutcome::kDone;
  }

 private:
  Result<bool> IsApplied() {
    const std::vector<std::string>& hashes = migration_.sql_hashes;
    for (const std::string& id : migration_.ids) {
      std::optional<std::string> recorded_hash;
      if (FindMigration(connection_.GetHandle(), id, recorded_hash) != SQLITE_OK) {
        return GetConnectionError(connection_);
      }
      if (!recorded_hash) continue;
      if (std::ranges::count(hashes, *recorded_hash) != 0) return true;
      return MakeError(StatusCode::kAlreadyExists, "migration {} was applied with other SQL", id);
    }
    return false;
  }

  Status RecordId() {
    const int result_code = RecordMigration(connection_.GetHandle(), migration_.ids.front(),
                                            migration_.sql_hashes.front());
    if (result_code != SQLITE_OK) return GetConnectionError(connection_);
    return CheckMigrationIdsAreComplete(connection_.GetHandle());
  }

  Connection& connection_;
  const Migration& migration_;
};

Result<ItemOutcome> AttemptMigration(Engine& engine, const std::string& database_name,
                                     const Migration& migration, bool takes_writer_lock,
                                     RowPrinter& printer) {
  ASSIGN_OR_RETURN(const auto connection, Connection::Open(engine, database_name));
  std::vector<std::string> rows;
  uint64_t result_bytes = 0;
  const auto add_row = [&](sqlite3_stmt* statement) {
    if (result_bytes > kMaxResultBytes) return;
    rows.push_back(printer.FormatRow(statement, database_name));
    result_bytes += sizeof(std::string) + rows.back().size();
  };
  ItemOutcome outcome = ItemOutcome::kDone;
  RETURN_IF_ERROR(RunRequest(*connection, migration.sql, {}, [&]() -> Status {
    ASSIGN_OR_RETURN(outcome,
                     MigrationAttempt(*connection, migration).Run(takes_writer_lock, add_row));
    if (result_bytes <= kMaxResultBytes) return RunStatements(*connection, "COMMIT");
    return MakeError(StatusCode::kLimitExceeded, "the result exceeds {} bytes", kMaxResultBytes);
  }));
  for (const std::string& row : rows) printer.PrintRow(row);
  return outcome;
}

}  // namespace

Migration::Migration(std::string sql_text, const std::string& id)
    : sql(std::move(sql_text)),
      sql_hashes(ListSqlHashes(sql)),
      ids(id.empty() ? ListTextHashes(sql, /*includes_invalid_forms=*/true) : std::vector{id}) {}

Result<ItemOutcome> ApplyMigration(Engine& engine, LeasedEngine& leased_engine,
                                   const std::string& database_name, const Migration& migration,
                                   RowPrinter& printer) {
  Result<Engine*> attempt_engine = &engine;
  Status unknown_outcome;
  for (int attempt = 1;; ++attempt) {
    // The first attempt reads first, so that a query or a finished migration takes no ownership.
    Result<ItemOutcome> outcome =
        attempt_engine.ok()
            ? AttemptMigration(**attempt_engine, database_name, migration, attempt > 1, printer)
            : attempt_engine.status();
    const StatusCode code = outcome.status().code();
    if (code == StatusCode::kCommitUnknown) unknown_outcome = outcome.status();
    if (attempt == kMaxAttemptCount || !IsRetryable(code)) {
      if (unknown_outcome.ok()) return outcome;
      // Only a successful attempt resolves the outcome of an earlier one.
      if (outcome.ok()) return ItemOutcome::kDone;
      return unknown_outcome;
    }
    if (code == StatusCode::kFenced) attempt_engine = leased_engine.GetEngine();
    Runtime& runtime = engine.GetRuntime();
    runtime.SleepFor(kMigrationBackoff.ComputeDelay(attempt, runtime.GenerateRandom()));
  }
}

}  // namespace coldpage
