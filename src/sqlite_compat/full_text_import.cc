#include "sqlite_compat/full_text_import.h"

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "sql/cpu_limit.h"
#include "sqlite_compat/index_check.h"
#include "sqlite_file/sqlite_file.h"
#include "util/checksum.h"
#include "util/text.h"
#include "util/thread_cpu_time.h"

namespace coldpage {
namespace {

constexpr int kRealDigitsVersion = 3'052'000;  // The first version with SetRealDigitCount.

bool ContainsTableName(std::span<const std::string> names, const std::string& table_name) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return ConvertToLowerCase(name) == ConvertToLowerCase(table_name);
  });
}

Result<std::vector<SchemaEntry>> ListFullTextTables(PageSource& pages) {
  if (pages.GetPageCount() == 0) return std::vector<SchemaEntry>();
  return ReadUnlessMalformed(pages, [](PageSource& source) -> Result<std::vector<SchemaEntry>> {
    ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(source));
    ASSIGN_OR_RETURN(std::vector<SchemaEntry> tables, ReadSchema(source, header));
    std::erase_if(tables, [](const SchemaEntry& entry) {
      return !IsVirtualTable(entry) || !VirtualTableDefinition(entry).IsFullText();
    });
    return tables;
  });
}

bool IsColumnIndexed(const VirtualTableDefinition& table, std::string_view column_name) {
  const auto names_column = [&](const SqlToken& token) {
    return ConvertToLowerCase(token.GetUnquotedText()) == ConvertToLowerCase(column_name);
  };
  return std::ranges::none_of(table.arguments, [&](const std::vector<SqlToken>& tokens) {
    return table.IsFts5()
               ? tokens.size() == 2 && tokens[1].Matches("UNINDEXED") && names_column(tokens[0])
               : tokens.size() == 3 && tokens[0].Matches("notindexed") && names_column(tokens[2]);
  });
}

// Returns kUnsupported if the file's contents or the CPU limit caused the connection's last error.
Status MakeFullTextError(sqlite3* connection) {
  const int code = sqlite3_errcode(connection) & 0xff;
  const bool is_unsupported = code == SQLITE_ERROR || code == SQLITE_INTERRUPT ||
                              code == SQLITE_CORRUPT || code == SQLITE_CONSTRAINT ||
                              code == SQLITE_MISMATCH || code == SQLITE_TOOBIG;
  const StatusCode other_code =
      code == SQLITE_NOMEM ? StatusCode::kLimitExceeded : StatusCode::kIoError;
  return MakeError(is_unsupported ? StatusCode::kUnsupported : other_code, "{:?}",
                   std::string_view(sqlite3_errmsg(connection)));
}

// Returns whether a repetition of the check would fail too.
bool IsCheckImpossible(const Status& status) {
  return status.code() == StatusCode::kUnsupported || status.code() == StatusCode::kLimitExceeded;
}

std::string DescribeUncheckedIndex(const SchemaEntry& table, const Status& cause) {
  return fmt::format("cannot check full-text table {:?}: {}", table.name, cause.message());
}

Status VisitFullTextRows(sqlite3* connection, const std::string& sql,
                         const std::function<void(sqlite3_stmt*)>& visit_row) {
  sqlite3_stmt* statement = nullptr;
  int code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  while (statement != nullptr && (code = sqlite3_step(statement)) == SQLITE_ROW) {
    visit_row(statement);
  }
  return code == SQLITE_DONE ? Status() : MakeFullTextError(connection);
}

std::string_view GetColumnText(sqlite3_stmt* row, int column) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(row, column));
  return text == nullptr ? "" : std::string_view(text, sqlite3_column_bytes(row, column));
}

// Hashes all values, in their order. Only integers are not converted to text.
Result<uint64_t> HashQueryResult(sqlite3* connection, const std::string& query) {
  uint64_t hash = 0;
  RETURN_IF_ERROR(VisitFullTextRows(connection, query, [&hash](sqlite3_stmt* row) {
    for (int column = 0; column < sqlite3_column_count(row); ++column) {
      hash = sqlite3_column_type(row, column) == SQLITE_INTEGER
                 ? ComputeChecksum("", hash ^ sqlite3_column_int64(row, column))
                 : ComputeChecksum(GetColumnText(row, column), hash);
    }
  }));
  return hash;
}

Result<bool> HasVersionDependentContent(sqlite3* connection, const SchemaEntry& table) {
  const VirtualTableDefinition definition(table);
  const std::optional<std::string> content_name = definition.FindOption("content");
  if (content_name == "") return false;
  std::vector<std::string> columns;
  std::vector<std::string> stored_reals;  // Reading no other value bounds the memory.
  const Status status =
      VisitFullTextRows(connection, "PRAGMA main.table_info(" + QuoteIdentifier(table.name) + ")",
                        [&](sqlite3_stmt* row) {
                          const std::string_view name = GetColumnText(row, 1);
                          if (!IsColumnIndexed(definition, name)) return;
                          columns.push_back(QuoteIdentifier(name));
                          stored_reals.push_back(fmt::format(
                              "CASE typeof({0}) WHEN 'real' THEN {0} END",
                              QuoteIdentifier(fmt::format("c{}{}", GetColumnText(row, 0),
                                                          definition.IsFts5() ? "" : name))));
                        });
  // ListSchemaProblems reports a table that does not open.
  if (!status.ok() && sqlite3_errcode(connection) != SQLITE_ERROR) return status;
  if (columns.empty()) return false;
  const std::string query =
      content_name ? fmt::format("SELECT t.{} FROM main.{} t", fmt::join(columns, ", t."),
                                 QuoteIdentifier(*content_name))
                   : fmt::format("SELECT {} FROM main.{}", fmt::join(stored_reals, ", "),
                                 QuoteIdentifier(table.name + "_content"));
  // The bytecode shows the functions of views and VIRTUAL columns, also table-valued ones.
  bool calls_function = false;
  if (content_name) {
    RETURN_IF_ERROR(VisitFullTextRows(connection, "EXPLAIN " + query, [&](sqlite3_stmt* row) {
      const std::string_view opcode = GetColumnText(row, 1);
      calls_function |= opcode == "Function" || opcode == "PureFunc" || opcode == "AggStep" ||
                        opcode == "VFilter";
    }));
  }
  if (calls_function) return true;
  SetRealDigitCount(connection, kOldRealDigitCount);
  ASSIGN_OR_RETURN(const uint64_t old_hash, HashQueryResult(connection, query));
  SetRealDigitCount(connection, kRealDigitCount);
  ASSIGN_OR_RETURN(const uint64_t hash, HashQueryResult(connection, query));
  return hash != old_hash;
}

// Removes the other members of `tables`, and adds a problem for each that cannot be checked.
Status SelectVersionDependentTables(PageSource& pages, Duration max_cpu_time,
                                    std::vector<SchemaEntry>& tables,
                                    std::vector<std::string>& problems) {
  // A host with an older SQLite cannot compute the tokens of nodes.
  if (sqlite3_libversion_number() < kRealDigitsVersion) tables.clear();
  if (tables.empty()) return {};
  const auto select_tables = [&]() -> Status {
    ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(pages));
    for (SchemaEntry& table : std::exchange(tables, {})) {
      const Result<bool> is_dependent = HasVersionDependentContent(connection.get(), table);
      if (IsCheckImpossible(is_dependent.status())) {
        problems.push_back(DescribeUncheckedIndex(table, is_dependent.status()));
      } else if (!is_dependent.ok() || *is_dependent) {  // The comparison reports other errors.
        tables.push_back(std::move(table));
      }
    }
    return {};
  };
  Status status;
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_cpu_time, [&] { status = select_tables(); }));
  return status;
}

Status RunFullTextSql(sqlite3* connection, const std::string& sql) {
  return VisitFullTextRows(connection, sql, [](sqlite3_stmt*) {});
}

Status RunFullTextCommand(sqlite3* connection, const SchemaEntry& table, const char* command) {
  // With a rank of 1, FTS5's integrity-check also reads external content.
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  return RunFullTextSql(
      connection,
      fmt::format("INSERT INTO main.{0}({0}{1}) VALUES ('{2}'{3})", QuoteIdentifier(table.name),
                  is_fts5 ? ", rank" : "", command, is_fts5 ? ", 1" : ""));
}

// FTS5 lists each occurrence of a token. FTS4 only counts those of each column and language, so
// a search adds the rowids.
Result<uint64_t> HashTokens(sqlite3* connection, const SchemaEntry& table) {
  const VirtualTableDefinition definition(table);
  RETURN_IF_ERROR(RunFullTextSql(connection, "SAVEPOINT s"));  // Writes the pending tokens.
  // fts4aux miscounts the tokens of several segments with order=DESC.
  if (!definition.IsFts5()) RETURN_IF_ERROR(RunFullTextCommand(connection, table, "optimize"));
  RETURN_IF_ERROR(RunFullTextSql(
      connection, FormatSql("CREATE VIRTUAL TABLE IF NOT EXISTS temp.tokens USING %s(main, %Q%s)",
                            definition.IsFts5() ? "fts5vocab" : "fts4aux", table.name.c_str(),
                            definition.IsFts5() ? ", instance" : "")));
  if (definition.IsFts5()) return HashQueryResult(connection, "SELECT * FROM temp.tokens");
  const std::string name = QuoteIdentifier(table.name);
  const std::string language_column =
      QuoteIdentifier(definition.FindOption("languageid").value_or("__langid"));
  return HashQueryResult(connection, fmt::format(R"(
      SELECT *, iif(v.col = '*', (
          SELECT group_concat(t.docid) FROM main.{0} t
          WHERE t.{0} MATCH '"' || replace(v.term, '"', ' ') || '"' AND t.{1} = l.id), 0)
      FROM (SELECT DISTINCT t.{1} AS id FROM main.{0} t) l
      CROSS JOIN temp.tokens v ON v.languageid = l.id)",
                                                 name, language_column));
}

Result<std::unique_ptr<PageSource>> RebuildInCopy(PageSource& pages, const SchemaEntry& table) {
  return CreateModifiedCopy(
      pages, [&](sqlite3* connection) { return RunFullTextCommand(connection, table, "rebuild"); });
}

// Returns a copy of `pages` with a rebuilt index, or null if the index has those tokens already.
Result<std::unique_ptr<PageSource>> RebuildIfDifferent(PageSource& pages,
                                                       const SchemaEntry& table) {
  std::optional<bool> is_equal;
  auto copy = CreateModifiedCopy(pages, [&](sqlite3* connection) -> Status {
    // FTS4's checksum covers the positions that HashTokens lacks. It does not suffice,
    // because two equal changes of a digit can cancel.
    const bool has_wrong_checksum = !VirtualTableDefinition(table).IsFts5() &&
                                    !RunFullTextCommand(connection, table, "integrity-check").ok();
    if (has_wrong_checksum && (sqlite3_errcode(connection) & 0xff) != SQLITE_CORRUPT) {
      return MakeFullTextError(connection);
    }
    ASSIGN_OR_RETURN(const uint64_t stored_hash, HashTokens(connection, table));
    RETURN_IF_ERROR(RunFullTextCommand(connection, table, "rebuild"));
    ASSIGN_OR_RETURN(const uint64_t rebuilt_hash, HashTokens(connection, table));
    is_equal = !has_wrong_checksum && stored_hash == rebuilt_hash;
    return {};
  });
  if (!is_equal.has_value() && !IsCheckImpossible(copy.status())) {
    // An index with the correct checksum must not need space in TMPDIR.
    ASSIGN_OR_RETURN(const SqliteHandle source, OpenIntegrityCheckConnection(pages));
    if (RunFullTextCommand(source.get(), table, "integrity-check").ok()) {
      return std::unique_ptr<PageSource>();
    }
  }
  if (is_equal.value_or(false)) return std::unique_ptr<PageSource>();
  return copy;
}

// Runs `rebuild` with half of `remaining_cpu_time`, and subtracts the time that it has used.
Result<std::unique_ptr<PageSource>> RebuildWithCpuLimit(decltype(&RebuildInCopy) rebuild,
                                                        PageSource& pages, const SchemaEntry& table,
                                                        Duration& remaining_cpu_time) {
  Result<std::unique_ptr<PageSource>> copy = std::unique_ptr<PageSource>();
  const Duration max_cpu_time = remaining_cpu_time / 2;
  const Duration start_time = ReadThreadCpuClock();
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_cpu_time, [&] { copy = rebuild(pages, table); }));
  remaining_cpu_time -= std::min(ReadThreadCpuClock() - start_time, max_cpu_time);
  return copy;
}

}  // namespace

Status ValidateFullTextChoices(const FullTextChoices& choices) {
  for (const std::string& name : choices.rebuilt_tables) {
    if (!ContainsTableName(choices.kept_tables, name)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "full-text table {:?} cannot be both rebuilt and kept; choose one", name);
  }
  return {};
}

Status CheckChosenTablesExist(PageSource& pages, const FullTextChoices& choices) {
  if (choices.rebuilt_tables.empty() && choices.kept_tables.empty()) return {};
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> tables, ListFullTextTables(pages));
  std::vector<std::string> names;
  std::ranges::transform(tables, std::back_inserter(names), &SchemaEntry::name);
  for (const auto* chosen_names : {&choices.rebuilt_tables, &choices.kept_tables}) {
    for (const std::string& name : *chosen_names) {
      if (ContainsTableName(names, name)) continue;
      return MakeError(StatusCode::kInvalidArgument,
                       "the file has no full-text table {:?}; name an FTS3, FTS4 or FTS5 table",
                       name);
    }
  }
  return {};
}

Result<std::vector<SchemaEntry>> ListFullTextTablesWithReals(PageSource& pages,
                                                             Duration max_cpu_time) {
  std::vector<std::string> problems;
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> tables, ListFullTextTables(pages));
  RETURN_IF_ERROR(SelectVersionDependentTables(pages, max_cpu_time, tables, problems));
  return tables;
}

Status PrepareFullTextIndexes(std::unique_ptr<PageSource>& pages, const FullTextChoices& choices,
                              Duration max_cpu_time, std::vector<std::string>& warnings) {
  Duration remaining_cpu_time = 2 * max_cpu_time;
  const auto use_copy = [&](const SchemaEntry& table, std::unique_ptr<PageSource> copy) {
    pages = std::move(copy);
    warnings.push_back(fmt::format(
        "full-text table {:?} was rebuilt with SQLite {}; a program with a version that indexes "
        "other tokens must run its 'rebuild' command before it writes",
        table.name, sqlite3_libversion()));
  };
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> all_tables, ListFullTextTables(*pages));
  std::vector<SchemaEntry> tables;
  for (const SchemaEntry& table : all_tables) {
    if (ContainsTableName(choices.rebuilt_tables, table.name)) {
      auto copy = RebuildWithCpuLimit(RebuildInCopy, *pages, table, remaining_cpu_time);
      RETURN_IF_ERROR(copy.status().AddContext(fmt::format(
          "cannot rebuild full-text table {:?}, which --keep-full-text imports unchanged",
          table.name)));
      use_copy(table, *std::move(copy));
    } else if (!ContainsTableName(choices.kept_tables, table.name)) {
      tables.push_back(table);
    }
  }
  std::vector<std::string> problems;
  RETURN_IF_ERROR(SelectVersionDependentTables(*pages, max_cpu_time, tables, problems));
  std::vector<std::string> undecided_names;
  for (const SchemaEntry& table : tables) {
    auto copy = RebuildWithCpuLimit(RebuildIfDifferent, *pages, table, remaining_cpu_time);
    if (IsCheckImpossible(copy.status())) {
      problems.push_back(DescribeUncheckedIndex(table, copy.status()));
      continue;
    }
    RETURN_IF_ERROR(
        copy.status().AddContext(fmt::format("check full-text table {:?}", table.name)));
    if (*copy == nullptr) continue;
    if (VirtualTableDefinition(table).FindOption("content")) {
      undecided_names.push_back(fmt::format("{:?}", table.name));
    } else {
      use_copy(table, *std::move(copy));
    }
  }
  if (!problems.empty()) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{}; SQLite before 3.52 indexes other tokens for real numbers and for some dates and JSON, "
        "so "
        "pass --keep-full-text TABLE (keep_full_text in the APIs), and if the table has any, index "
        "its rows again on a node",
        fmt::join(problems, "; "));
  }
  if (undecided_names.empty()) return {};
  return MakeError(
      StatusCode::kInvalidArgument,
      "the index of full-text table {} differs from its content as SQLite {} computes it; pass "
      "--rebuild-full-text TABLE if it must have exactly that content, or --keep-full-text TABLE "
      "if the application indexes only some rows or other text (rebuild_full_text and "
      "keep_full_text in the APIs)",
      fmt::join(undecided_names, " and "), sqlite3_libversion());
}

}  // namespace coldpage
