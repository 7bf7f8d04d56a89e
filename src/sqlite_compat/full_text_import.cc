#include "sqlite_compat/full_text_import.h"

#include <map>
#include <set>

#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/virtual_table_definition.h"
#include "sql/cpu_limit.h"
#include "sqlite_compat/index_check.h"
#include "sqlite_compat/legacy_functions.h"
#include "sqlite_file/sqlite_file.h"
#include "util/checksum.h"
#include "util/thread_cpu_time.h"

namespace coldpage {
namespace {

constexpr int kRealDigitsVersion = 3'052'000;  // The first version with SetRealDigitCount.

// FTS5 takes an abbreviation for the first option that starts with it, and `content` precedes
// `content_rowid`.
bool IsOption(const VirtualTableDefinition& table, std::span<const SqlToken> tokens,
              std::string_view name) {
  if (tokens.size() != 3 || !tokens[1].Matches("=")) return false;
  const auto abbreviates = [&](std::string_view option) {
    return tokens[0].Matches(option.substr(0, tokens[0].text.size()));
  };
  return table.IsFts5() ? abbreviates(name) && (name == "content" || !abbreviates("content"))
                        : tokens[0].Matches(name);
}

// Returns nullopt if `table` stores its own content, and "" if it is contentless.
std::optional<std::string> FindContentOption(const VirtualTableDefinition& table) {
  for (const std::vector<SqlToken>& tokens : table.arguments) {
    if (IsOption(table, tokens, "content")) return std::string(tokens[2].GetUnquotedText());
  }
  return std::nullopt;
}

bool IsColumnIndexed(const VirtualTableDefinition& table, std::string_view column_name) {
  const auto names_column = [&](const SqlToken& token) {
    return ConvertToLowerCase(token.GetUnquotedText()) == ConvertToLowerCase(column_name);
  };
  return std::ranges::none_of(table.arguments, [&](const std::vector<SqlToken>& tokens) {
    return table.IsFts5()
               ? tokens.size() == 2 && tokens[1].Matches("UNINDEXED") && names_column(tokens[0])
               : IsOption(table, tokens, "notindexed") && names_column(tokens[2]);
  });
}

// Returns the external content of `table`, and the tables and views that it can read.
std::vector<const SchemaEntry*> ListContentSources(const SchemaEntry& table,
                                                   std::span<const SchemaEntry> schema) {
  std::map<std::string, const SchemaEntry*> unvisited_entries;
  for (const SchemaEntry& entry : schema) {
    if (entry.type != "table" && entry.type != "view") continue;
    unvisited_entries[ConvertToLowerCase(entry.name)] = &entry;
  }
  std::vector<const SchemaEntry*> sources;
  const auto add_source = [&](std::string_view name) {
    const auto entry = unvisited_entries.extract(ConvertToLowerCase(name));
    if (!entry.empty()) sources.push_back(entry.mapped());
  };
  add_source(FindContentOption(VirtualTableDefinition(table)).value_or(""));
  for (size_t visited_count = 0; visited_count < sources.size();) {
    const SchemaEntry& source = *sources[visited_count++];
    if (source.type != "view") continue;
    SqlTokenizer tokenizer(source.sql);
    while (const SqlToken token = tokenizer.ReadToken()) add_source(token.GetUnquotedText());
  }
  return sources;
}

std::set<std::string> ListLowerCaseTokens(std::string_view sql) {
  std::set<std::string> tokens;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    tokens.insert(ConvertToLowerCase(token.GetUnquotedText()));
  }
  return tokens;
}

// Returns the text of each call in lower case, without quotes, `new.` and `old.`. A nested call is
// only part of the outer one.
std::set<std::string> ListRoundingCalls(std::string_view sql) {
  std::set<std::string> calls;
  SqlTokenizer tokenizer(sql);
  while (const SqlToken name = tokenizer.ReadToken()) {
    if (!name.MatchesAny({"round", "printf", "format"}) || !tokenizer.PeekToken().Matches("(")) {
      continue;
    }
    std::string call(name.GetUnquotedText());
    int depth = 0;
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (token.MatchesAny({"new", "old"}) && tokenizer.SkipToken(".")) continue;
      call += token.GetUnquotedText();
      depth += int{token.Matches("(")} - int{token.Matches(")")};
      if (depth == 0) break;
    }
    calls.insert(ConvertToLowerCase(call));
  }
  return calls;
}

bool CallsRoundingFunction(std::string_view sql) { return !ListRoundingCalls(sql).empty(); }

// Returns whether a statement of `trigger`, before its WHERE clause, names `table` and has a
// rounding call that `column_expression` lacks.
bool FormatsIndexedText(const SchemaEntry& trigger, const SchemaEntry& table,
                        std::string_view column_expression) {
  const std::set<std::string> column_calls = ListRoundingCalls(column_expression);
  SqlTokenizer tokenizer(trigger.sql);
  while (tokenizer.PeekToken() && !tokenizer.SkipToken("BEGIN")) tokenizer.ReadToken();
  const char* statement_start = tokenizer.GetRemainingText().data();
  int depth = 0;
  bool is_in_condition = false;
  while (const SqlToken token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (depth != 0 || !token.MatchesAny({";", "WHERE"})) continue;
    const std::string_view statement(std::exchange(statement_start, token.text.data()),
                                     token.text.data());
    if (std::exchange(is_in_condition, token.Matches("WHERE"))) continue;
    if (!std::ranges::includes(column_calls, ListRoundingCalls(statement)) &&
        ListLowerCaseTokens(statement).contains(ConvertToLowerCase(table.name))) {
      return true;
    }
  }
  return false;
}

bool IsColumnDefinition(std::span<const SqlToken> tokens) {
  return tokens.size() == 1 || !(tokens[1].Matches("=") || tokens[0].Matches("tokenize"));
}

// Returns whether `view` has a column list and an asterisk.
bool RenamesAllColumns(const SchemaEntry& view) {
  SqlTokenizer tokenizer(view.sql);
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.MatchesAny({"(", "AS"})) token = tokenizer.ReadToken();
  return token.Matches("(") && ListLowerCaseTokens(view.sql).contains("*");
}

// Any function can differ between versions of SQLite.
bool CallsFunction(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  // A view's name can precede a column list.
  if (tokenizer.SkipToken("CREATE")) {
    while (tokenizer.PeekToken() && !tokenizer.SkipToken("AS")) tokenizer.ReadToken();
  }
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"->", "->>"}) ||
        (token.IsName() && tokenizer.PeekToken().Matches("(") &&
         sqlite3_keyword_check(token.text.data(), static_cast<int>(token.text.size())) == 0)) {
      return true;
    }
  }
  return false;
}

bool HasUnstableCallInSources(const SchemaEntry& table, std::span<const SchemaEntry> schema) {
  return std::ranges::any_of(ListContentSources(table, schema), [](const SchemaEntry* source) {
    if (CallsRoundingFunction(source->sql)) return true;
    if (source->type == "view") return CallsFunction(source->sql);
    return std::ranges::any_of(ParseDeclaredColumns(source->sql), [](const DeclaredColumn& column) {
      return !column.is_stored && CallsFunction(column.expression);
    });
  });
}

// Returns whether a view or a generated column can round the numbers in a column that `table`
// indexes. A trigger must repeat the rounding of a view, but one that formats a generated column
// indexes other text.
bool HasRoundedContent(const SchemaEntry& table, std::span<const SchemaEntry> schema) {
  const VirtualTableDefinition definition(table);
  std::vector<std::string> names;
  for (const std::vector<SqlToken>& tokens : definition.arguments) {
    if (IsColumnDefinition(tokens) && IsColumnIndexed(definition, tokens[0].GetUnquotedText())) {
      names.push_back(ConvertToLowerCase(tokens[0].GetUnquotedText()));
    }
  }
  bool indexes_all_columns = names.empty();  // FTS4 then takes those of its content.
  const auto add_names = [&](std::string_view sql) {
    std::ranges::copy(ListLowerCaseTokens(sql), std::back_inserter(names));
  };
  std::multimap<std::string, std::string_view> expressions;
  for (const SchemaEntry* source : ListContentSources(table, schema)) {
    if (source->type == "view") {
      if (CallsRoundingFunction(source->sql)) return true;
      add_names(source->sql);
      indexes_all_columns |= RenamesAllColumns(*source);
      continue;
    }
    for (const DeclaredColumn& column : ParseDeclaredColumns(source->sql)) {
      expressions.emplace(ConvertToLowerCase(column.name), column.expression);
      if (indexes_all_columns) names.push_back(ConvertToLowerCase(column.name));
    }
  }
  while (!names.empty()) {
    const auto expression = expressions.extract(names.back());
    if (expression.empty()) {
      names.pop_back();
    } else if (CallsRoundingFunction(expression.mapped())) {
      return std::ranges::none_of(schema, [&](const SchemaEntry& entry) {
        return entry.type == "trigger" && FormatsIndexedText(entry, table, expression.mapped());
      });
    } else {
      add_names(expression.mapped());
    }
  }
  return false;
}

// Returns kUnsupported if the file's contents or the CPU limit caused the connection's last error.
Status MakeFullTextError(sqlite3* connection, const SchemaEntry& table) {
  const int code = sqlite3_errcode(connection) & 0xff;
  const bool is_unsupported = code == SQLITE_ERROR || code == SQLITE_INTERRUPT ||
                              code == SQLITE_CORRUPT || code == SQLITE_CONSTRAINT ||
                              code == SQLITE_MISMATCH || code == SQLITE_TOOBIG;
  const StatusCode other_code =
      code == SQLITE_NOMEM ? StatusCode::kLimitExceeded : StatusCode::kIoError;
  return MakeError(is_unsupported ? StatusCode::kUnsupported : other_code,
                   "cannot check full-text table {:?}: {:?}", table.name,
                   std::string_view(sqlite3_errmsg(connection)));
}

// Hashes the text of the columns of `query` that `table` indexes. Returns zero if `query` does not
// compile. ListSchemaProblems reports a table that does not open.
Result<uint64_t> HashIndexedText(sqlite3* connection, const SchemaEntry& table,
                                 const std::string& query, int real_digit_count) {
  SetRealDigitCount(connection, real_digit_count);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, query.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  const VirtualTableDefinition definition(table);
  std::vector<int> columns;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* name = sqlite3_column_name(statement, column);
    if (name == nullptr || IsColumnIndexed(definition, name)) columns.push_back(column);
  }
  uint64_t hash = 0;
  if (sqlite3_errcode(connection) == SQLITE_INTERRUPT) return MakeFullTextError(connection, table);
  if (columns.empty()) return hash;
  while (sqlite3_step(statement) == SQLITE_ROW) {
    for (const int column : columns) {
      const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, column));
      if (text == nullptr) continue;
      hash = ComputeChecksum(std::string_view(text, sqlite3_column_bytes(statement, column)), hash);
    }
  }
  if (sqlite3_reset(statement) != SQLITE_OK) return MakeFullTextError(connection, table);
  return hash;
}

struct TokenHashes {
  // Omits the last digits of long numbers, which versions of SQLite round differently even with the
  // same digit count.
  uint64_t with_digits = 0;
  uint64_t without_padding = 0;  // Also omits leading and trailing zeros.
  uint64_t without_digits = 0;   // All numbers are equal.
};

// Hashes the multiset of indexed tokens.
Result<TokenHashes> HashTokens(sqlite3* connection, const SchemaEntry& table) {
  constexpr size_t kComparedDigitCount = 8;
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  // The savepoint makes FTS4 write its pending tokens.
  const std::string sql = FormatSql(
      is_fts5
          ? "CREATE VIRTUAL TABLE IF NOT EXISTS temp.tokens USING fts5vocab(main, %Q, row)"
          : "CREATE VIRTUAL TABLE IF NOT EXISTS temp.tokens USING fts4aux(main, %Q); SAVEPOINT s",
      table.name.c_str());
  if (sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
    return MakeFullTextError(connection, table);
  }
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection,
                     is_fts5 ? "SELECT term, coalesce(cnt, doc) FROM temp.tokens"
                             : "SELECT term, occurrences FROM temp.tokens",
                     -1, &statement, nullptr);
  const StatementHandle handle(statement);
  TokenHashes hashes;
  while (statement != nullptr && sqlite3_step(statement) == SQLITE_ROW) {
    const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
    std::string_view token = text == nullptr ? "" : text;
    const auto count = static_cast<uint64_t>(sqlite3_column_int64(statement, 1));
    const bool is_number = token.find_first_not_of("0123456789") >= kComparedDigitCount;
    if (is_number) token = token.substr(0, kComparedDigitCount);
    hashes.with_digits += ComputeChecksum(token) * count;
    while (is_number && token.starts_with('0')) token.remove_prefix(1);
    while (is_number && token.ends_with('0')) token.remove_suffix(1);
    hashes.without_padding += ComputeChecksum(token) * count;
    hashes.without_digits += ComputeChecksum(is_number ? "0" : token) * count;
  }
  if (sqlite3_errcode(connection) != SQLITE_DONE) return MakeFullTextError(connection, table);
  return hashes;
}

// Returns false if the command reports that the index differs from its content.
Result<bool> RunFullTextCommand(sqlite3* connection, const SchemaEntry& table, const char* command,
                                int real_digit_count) {
  SetRealDigitCount(connection, real_digit_count);
  const bool is_fts5 = VirtualTableDefinition(table).IsFts5();
  const std::string sql =
      fmt::format("INSERT INTO main.{0}({0}{1}) VALUES ('{2}'{3})", QuoteIdentifier(table.name),
                  is_fts5 ? ", rank" : "", command, is_fts5 ? ", 1" : "");
  const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) & 0xff;
  if (code == SQLITE_OK || code == SQLITE_CORRUPT) return code == SQLITE_OK;
  return MakeFullTextError(connection, table);
}

Status RebuildFullTextIndex(sqlite3* connection, const SchemaEntry& table, int real_digit_count) {
  ASSIGN_OR_RETURN(const bool is_rebuilt,
                   RunFullTextCommand(connection, table, "rebuild", real_digit_count));
  return is_rebuilt ? Status() : MakeFullTextError(connection, table);
}

Status MakeContentMismatchError(const SchemaEntry& table) {
  return MakeError(StatusCode::kUnsupported, "full-text table {:?} differs from its content table",
                   table.name);
}

// Returns false if the index needs no rebuild, and kUnsupported if the changes must be discarded.
Result<bool> RebuildIfComplete(sqlite3* connection, const SchemaEntry& table, bool is_rounded) {
  ASSIGN_OR_RETURN(const bool is_current,
                   RunFullTextCommand(connection, table, "integrity-check", kRealDigitCount));
  if (is_current && !is_rounded) return false;
  if (is_current) {
    // That command compares checksums, in which two equal changes of a digit can cancel.
    ASSIGN_OR_RETURN(const TokenHashes stored, HashTokens(connection, table));
    RETURN_IF_ERROR(RebuildFullTextIndex(connection, table, kRealDigitCount));
    ASSIGN_OR_RETURN(const TokenHashes rebuilt, HashTokens(connection, table));
    if (stored.without_digits != rebuilt.without_digits) return MakeContentMismatchError(table);
    return stored.without_padding != rebuilt.without_padding;
  }
  // An application can index only some rows of external content, or other text.
  if (FindContentOption(VirtualTableDefinition(table))) {
    ASSIGN_OR_RETURN(const TokenHashes stored, HashTokens(connection, table));
    RETURN_IF_ERROR(RebuildFullTextIndex(connection, table, kOldRealDigitCount));
    ASSIGN_OR_RETURN(const TokenHashes complete, HashTokens(connection, table));
    const bool differs_by_rounding = is_rounded &&
                                     stored.without_digits == complete.without_digits &&
                                     stored.without_padding != complete.without_padding;
    // fts4aux lists only the tokens of language 0.
    if ((stored.with_digits != complete.with_digits && !differs_by_rounding) ||
        ConvertToLowerCase(table.sql).find("languageid=") != std::string::npos) {
      return MakeContentMismatchError(table);
    }
  }
  RETURN_IF_ERROR(RebuildFullTextIndex(connection, table, kRealDigitCount));
  return true;
}

struct ContentHashes {
  uint64_t all_rows = 0;
  uint64_t indexed_rows = 0;  // Of all rows if the table does not record which ones it has.
};

// It reads the content directly, because `table` can need the application's tokenizer.
Result<ContentHashes> HashContent(sqlite3* connection, const SchemaEntry& table,
                                  std::span<const SchemaEntry> schema) {
  const VirtualTableDefinition definition(table);
  std::vector<std::string> columns;
  std::string rowid_name = "rowid";
  for (const std::vector<SqlToken>& tokens : definition.arguments) {
    if (IsOption(definition, tokens, "content_rowid")) rowid_name = tokens[2].GetUnquotedText();
    if (!IsColumnDefinition(tokens)) continue;
    columns.push_back(QuoteIdentifier(tokens[0].GetUnquotedText()));
  }
  if (columns.empty()) columns.emplace_back("*");  // FTS4 then takes those of its content.
  std::string query = fmt::format("SELECT {} FROM main.{}", fmt::join(columns, ", "),
                                  QuoteIdentifier(FindContentOption(definition).value_or("")));
  ASSIGN_OR_RETURN(const uint64_t hash, HashIndexedText(connection, table, query, kRealDigitCount));
  const auto sizes = std::ranges::find(schema, table.name + "_docsize", &SchemaEntry::name);
  if (sizes == schema.end()) return ContentHashes{hash, hash};
  query += fmt::format(" WHERE +{} IN (SELECT rowid FROM main.{})", QuoteIdentifier(rowid_name),
                       QuoteIdentifier(sizes->name));
  ASSIGN_OR_RETURN(const uint64_t indexed_hash,
                   HashIndexedText(connection, table, query, kRealDigitCount));
  return ContentHashes{hash, indexed_hash};
}

// Hashes the generated columns of `table` that a trigger can copy into the contentless `index`.
Result<uint64_t> HashCopiedColumns(sqlite3* connection, const SchemaEntry& index,
                                   const SchemaEntry& table, std::span<const SchemaEntry> schema) {
  std::set<std::string> copied_names;
  for (const SchemaEntry& trigger : schema) {
    if (trigger.type != "trigger" ||
        ConvertToLowerCase(trigger.table_name) != ConvertToLowerCase(table.name)) {
      continue;
    }
    std::set<std::string> names = ListLowerCaseTokens(trigger.sql);
    if (names.contains(ConvertToLowerCase(index.name))) copied_names.merge(names);
  }
  std::vector<std::string> columns;
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (column.expression.empty() || !copied_names.contains(ConvertToLowerCase(column.name)))
      continue;
    columns.push_back(QuoteIdentifier(column.name));
  }
  if (columns.empty()) return uint64_t{0};
  const std::string query = fmt::format("SELECT {} FROM main.{} NOT INDEXED",
                                        fmt::join(columns, ", "), QuoteIdentifier(table.name));
  return HashIndexedText(connection, index, query, kRealDigitCount);
}

// Returns whether an import keeps the index after `status`, with a warning.
bool IsCheckImpossible(const Status& status) {
  return status.code() == StatusCode::kUnsupported || status.code() == StatusCode::kLimitExceeded;
}

// Omits the unindexed columns, whose values can be large.
std::string FormatIndexedColumnQuery(sqlite3* connection, const SchemaEntry& table) {
  const std::string from_clause = " FROM main." + QuoteIdentifier(table.name);
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, ("SELECT *" + from_clause).c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  const VirtualTableDefinition definition(table);
  std::vector<std::string> columns;
  for (int column = 0; column < sqlite3_column_count(statement); ++column) {
    const char* name = sqlite3_column_name(statement, column);
    if (name != nullptr && IsColumnIndexed(definition, name)) {
      columns.push_back(QuoteIdentifier(name));
    }
  }
  if (columns.empty()) columns.emplace_back("*");
  return fmt::format("SELECT {}{}", fmt::join(columns, ", "), from_clause);
}

enum class FullTextRepair {
  kNone,
  kRebuild,         // The index has exactly the content that an older SQLite computes.
  kCompareRounded,  // Any digits of the content can depend on the version.
  kCompareReals,
};

struct LegacyContent {
  std::optional<uint64_t> hash;  // Absent if the scan failed.
  bool has_overflowing_date = false;
};

// Scans the content of `table` with LegacyFunctions.
Result<LegacyContent> ScanLegacyContent(PageSource& pages, const SchemaEntry& table,
                                        std::span<const SchemaEntry> schema) {
  LegacyContent content;
  if (!HasUnstableCallInSources(table, schema)) return content;
  ASSIGN_OR_RETURN(const SqliteHandle current, OpenIntegrityCheckConnection(pages));
  ASSIGN_OR_RETURN(const SqliteHandle legacy, OpenIntegrityCheckConnection(pages));
  LegacyFunctions functions(legacy.get(), current.get());
  const std::string query = FormatIndexedColumnQuery(current.get(), table);
  const auto hash = HashIndexedText(legacy.get(), table, query, kOldRealDigitCount);
  // A connection that is abandoned at the CPU limit gives the hash of only some rows.
  if (hash.ok() && sqlite3_errcode(legacy.get()) == SQLITE_OK) content.hash = *hash;
  content.has_overflowing_date = functions.HasFormattedOverflowingDate();
  return content;
}

// Needs no temporary file. Returns kUnsupported for a differing index that no rebuild may replace.
Result<FullTextRepair> ChooseRepair(PageSource& pages, const SchemaEntry& table,
                                    std::span<const SchemaEntry> schema,
                                    const LegacyContent& legacy_content) {
  bool is_rounded = HasRoundedContent(table, schema) || legacy_content.has_overflowing_date;
  const auto get_comparison = [&] {
    return is_rounded ? FullTextRepair::kCompareRounded : FullTextRepair::kCompareReals;
  };
  if (!HasUnstableCallInSources(table, schema)) return get_comparison();
  ASSIGN_OR_RETURN(const SqliteHandle current, OpenIntegrityCheckConnection(pages));
  const std::string query = FormatIndexedColumnQuery(current.get(), table);
  if (!legacy_content.hash && !is_rounded) {
    // A scan without an evaluator is several times faster, so it can reach the remaining dates.
    ASSIGN_OR_RETURN(const SqliteHandle legacy, OpenPageSourceConnection(pages));
    LegacyFunctions functions(legacy.get(), nullptr);
    sqlite3_exec(legacy.get(), query.c_str(), nullptr, nullptr, nullptr);
    is_rounded = functions.HasFormattedOverflowingDate();
  }
  const auto hash = HashIndexedText(current.get(), table, query, kRealDigitCount);
  const auto old_hash = HashIndexedText(current.get(), table, query, kOldRealDigitCount);
  // Only a connection to a copy can sort in temporary files.
  if (!hash.ok() || !old_hash.ok()) return get_comparison();
  if (legacy_content.hash && *legacy_content.hash != *old_hash) {
    ASSIGN_OR_RETURN(const SqliteHandle legacy, OpenIntegrityCheckConnection(pages));
    LegacyFunctions functions(legacy.get(), current.get());
    const Result<bool> is_legacy =
        RunFullTextCommand(legacy.get(), table, "integrity-check", kOldRealDigitCount);
    if (is_legacy.ok() && *is_legacy) return FullTextRepair::kRebuild;
  }
  if (is_rounded || *hash != *old_hash) return get_comparison();
  const Result<bool> is_current =
      RunFullTextCommand(current.get(), table, "integrity-check", kRealDigitCount);
  // A copy would lack the same tokenizer or function.
  if (sqlite3_errcode(current.get()) == SQLITE_ERROR) RETURN_IF_ERROR(is_current);
  if (!is_current.ok()) return get_comparison();
  if (!*is_current) return MakeContentMismatchError(table);
  return FullTextRepair::kNone;
}

// Like RebuildIfComplete, but also returns kUnsupported for a differing index whose content has the
// same text in each version of SQLite.
Result<bool> RebuildIfVersionDependent(sqlite3* connection, const SchemaEntry& table,
                                       FullTextRepair repair) {
  if (repair == FullTextRepair::kRebuild) {
    RETURN_IF_ERROR(RebuildFullTextIndex(connection, table, kRealDigitCount));
    return true;
  }
  const bool is_rounded = repair == FullTextRepair::kCompareRounded;
  ASSIGN_OR_RETURN(const bool is_rebuilt, RebuildIfComplete(connection, table, is_rounded));
  if (!is_rebuilt || is_rounded) return is_rebuilt;
  const std::string query = FormatIndexedColumnQuery(connection, table);
  ASSIGN_OR_RETURN(const uint64_t old_hash,
                   HashIndexedText(connection, table, query, kOldRealDigitCount));
  ASSIGN_OR_RETURN(const uint64_t hash, HashIndexedText(connection, table, query, kRealDigitCount));
  if (hash == old_hash) return MakeContentMismatchError(table);
  return true;
}

std::string DescribeUncheckedIndex(std::string_view cause) {
  return fmt::format(
      "{}; SQLite before 3.52 indexes other tokens for real numbers and for some dates and JSON, "
      "so if it has any, index its rows again on a node",
      cause);
}

// Returns the full-text tables whose tokens can depend on the version of SQLite, and sets `schema`.
Result<std::vector<SchemaEntry>> ListAffectedTables(
    PageSource& pages, Duration max_cpu_time,
    bool (*can_be_rounded)(const SchemaEntry&, std::span<const SchemaEntry>),
    std::vector<SchemaEntry>& schema, std::vector<std::string>& warnings) {
  if (pages.GetPageCount() == 0 || sqlite3_libversion_number() < kRealDigitsVersion) {
    return std::vector<SchemaEntry>();
  }
  const auto list_tables = [&](PageSource& source) -> Result<std::vector<SchemaEntry>> {
    ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(source));
    ASSIGN_OR_RETURN(schema, ReadSchema(source, header));
    std::vector<SchemaEntry> tables = schema;
    std::erase_if(tables, [](const SchemaEntry& entry) {
      if (!IsVirtualTable(entry)) return true;
      const VirtualTableDefinition table(entry);
      return !table.IsFullText() || FindContentOption(table) == "";
    });
    if (tables.empty()) return tables;
    ASSIGN_OR_RETURN(const SqliteHandle connection, OpenPageSourceConnection(source));
    std::vector<SchemaEntry> affected_tables;
    for (const SchemaEntry& entry : tables) {
      const std::string query = FormatIndexedColumnQuery(connection.get(), entry);
      const auto old_hash = HashIndexedText(connection.get(), entry, query, kOldRealDigitCount);
      const auto hash = old_hash.ok()
                            ? HashIndexedText(connection.get(), entry, query, kRealDigitCount)
                            : old_hash;
      if (IsCheckImpossible(hash.status())) {
        warnings.push_back(DescribeUncheckedIndex(hash.status().message()));
      } else if (!hash.ok() || *old_hash != *hash || can_be_rounded(entry, schema)) {
        affected_tables.push_back(entry);
      }
    }
    return affected_tables;
  };
  Result<std::vector<SchemaEntry>> tables = std::vector<SchemaEntry>();
  RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_cpu_time,
                                        [&] { tables = ReadUnlessMalformed(pages, list_tables); }));
  return tables;
}

}  // namespace

Result<std::vector<SchemaEntry>> ListFullTextTablesWithReals(PageSource& pages,
                                                             Duration max_cpu_time) {
  std::vector<SchemaEntry> schema;
  std::vector<std::string> warnings;
  return ListAffectedTables(pages, max_cpu_time, HasRoundedContent, schema, warnings);
}

bool HasExternalContent(const SchemaEntry& entry) {
  return IsVirtualTable(entry) && FindContentOption(VirtualTableDefinition(entry)).has_value();
}

Status RebuildFullTextReals(std::unique_ptr<PageSource>& pages, Duration max_cpu_time,
                            std::vector<std::string>& warnings) {
  std::vector<SchemaEntry> schema;
  // HasRoundedContent is lexical, so a differing index that it misses must still get a warning.
  const auto tables =
      ListAffectedTables(*pages, max_cpu_time, HasUnstableCallInSources, schema, warnings);
  RETURN_IF_ERROR(tables);
  Duration max_legacy_cpu_time = max_cpu_time;
  for (const SchemaEntry& table : *tables) {
    Result<LegacyContent> legacy_content = LegacyContent();
    const Duration scan_start_time = ReadThreadCpuClock();
    RETURN_IF_ERROR(RunWithSqliteCpuLimit(
        max_legacy_cpu_time, [&] { legacy_content = ScanLegacyContent(*pages, table, schema); }));
    const Duration scan_end_time = ReadThreadCpuClock();
    // ListAffectedTables does not bound these scans. Their total is twice the initial limit.
    max_legacy_cpu_time -= std::min(scan_end_time - scan_start_time, max_legacy_cpu_time) / 2;
    const Duration max_table_cpu_time = max_cpu_time;
    Result<FullTextRepair> repair = FullTextRepair::kNone;
    RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_table_cpu_time, [&] {
      repair = legacy_content.ok() ? ChooseRepair(*pages, table, schema, *legacy_content)
                                   : Result<FullTextRepair>(legacy_content.status());
    }));
    if (ReadThreadCpuClock() - scan_end_time >= max_table_cpu_time) max_cpu_time /= 2;
    if (IsCheckImpossible(repair.status())) {
      warnings.push_back(DescribeUncheckedIndex(repair.status().message()));
      continue;
    }
    RETURN_IF_ERROR(repair);
    if (*repair == FullTextRepair::kNone) continue;
    Result<bool> is_rebuilt = false;
    auto copy = CreateModifiedCopy(*pages, [&](sqlite3* connection) -> Status {
      RETURN_IF_ERROR(RunWithSqliteCpuLimit(max_table_cpu_time, [&] {
        is_rebuilt = RebuildIfVersionDependent(connection, table, *repair);
      }));
      // Bounds the total time of the tables that reach the limit.
      if (sqlite3_errcode(connection) == SQLITE_INTERRUPT) max_cpu_time = max_table_cpu_time / 2;
      return is_rebuilt.status();
    });
    if (IsCheckImpossible(is_rebuilt.status())) {
      warnings.push_back(DescribeUncheckedIndex(is_rebuilt.status().message()));
      continue;
    }
    RETURN_IF_ERROR(copy);
    if (!*is_rebuilt) continue;
    pages = *std::move(copy);
    warnings.push_back(fmt::format(
        "full-text table {:?} has real numbers, dates or JSON for which SQLite before 3.52 indexes "
        "other "
        "tokens; it was rebuilt, so such a program must run its 'rebuild' command before it writes",
        table.name));
  }
  return {};
}

Status PreserveContentlessIndexes(sqlite3* connection, std::span<const SchemaEntry> schema,
                                  const SchemaEntry& table,
                                  const std::function<Status()>& update_rows) {
  std::vector<std::pair<const SchemaEntry*, uint64_t>> old_hashes;
  for (const SchemaEntry& entry : schema) {
    if (!IsVirtualTable(entry)) continue;
    const VirtualTableDefinition definition(entry);
    if (!definition.IsFullText() || FindContentOption(definition) != "") continue;
    ASSIGN_OR_RETURN(const uint64_t hash, HashCopiedColumns(connection, entry, table, schema));
    old_hashes.emplace_back(&entry, hash);
  }
  RETURN_IF_ERROR(update_rows());
  for (const auto& [index, old_hash] : old_hashes) {
    ASSIGN_OR_RETURN(const uint64_t hash, HashCopiedColumns(connection, *index, table, schema));
    if (hash == old_hash) continue;
    return MakeError(StatusCode::kUnsupported, "full-text table {:?} is contentless", index->name);
  }
  return {};
}

Status UpdateFullTextContent(sqlite3* connection, std::span<const SchemaEntry> schema,
                             std::string_view table_name,
                             const std::function<Status()>& update_rows) {
  struct Dependent {
    const SchemaEntry* table = nullptr;
    ContentHashes old_hashes;
    ContentHashes hashes;
  };
  std::vector<Dependent> dependents;
  for (const SchemaEntry& entry : schema) {
    if (!HasExternalContent(entry) || !VirtualTableDefinition(entry).IsFullText() ||
        std::ranges::count(ListContentSources(entry, schema), table_name, &SchemaEntry::name) ==
            0) {
      continue;
    }
    const Result<ContentHashes> hashes = HashContent(connection, entry, schema);
    // No rebuild can read such content.
    if (!hashes.ok() && sqlite3_errcode(connection) == SQLITE_ERROR) continue;
    RETURN_IF_ERROR(hashes);
    dependents.push_back({&entry, *hashes});
  }
  if (dependents.empty()) return update_rows();
  const auto run_sql = [&](const char* sql) {
    const int code = sqlite3_exec(connection, sql, nullptr, nullptr, nullptr);
    return code == SQLITE_OK ? Status() : Status(StatusCode::kIoError, sqlite3_errmsg(connection));
  };
  RETURN_IF_ERROR(run_sql("SAVEPOINT old_content"));
  RETURN_IF_ERROR(update_rows());
  for (Dependent& dependent : dependents) {
    ASSIGN_OR_RETURN(dependent.hashes, HashContent(connection, *dependent.table, schema));
  }
  std::erase_if(dependents, [](const Dependent& dependent) {
    return dependent.hashes.all_rows == dependent.old_hashes.all_rows;
  });
  if (dependents.empty()) return {};
  // Only the old content shows whether an index has all of it.
  std::vector<const SchemaEntry*> complete_tables;
  for (const auto& [table, old_hashes, hashes] : dependents) {
    RETURN_IF_ERROR(run_sql("ROLLBACK TO old_content"));
    Status status =
        RebuildIfComplete(connection, *table, HasRoundedContent(*table, schema)).status();
    SetRealDigitCount(connection, kRealDigitCount);
    if (status.ok()) {
      complete_tables.push_back(table);
    } else if (status.code() != StatusCode::kUnsupported ||
               hashes.indexed_rows != old_hashes.indexed_rows) {
      return status;
    }
  }
  RETURN_IF_ERROR(run_sql("ROLLBACK TO old_content"));
  RETURN_IF_ERROR(update_rows());
  for (const SchemaEntry* table : complete_tables) {
    RETURN_IF_ERROR(RebuildFullTextIndex(connection, *table, kRealDigitCount));
  }
  return {};
}

}  // namespace coldpage
