#include "server/hrana/sql_dump.h"

#include <simdjson.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "server/api/statement_codec.h"
#include "server/hrana/single_request.h"
#include "sql/prepare.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kDumpChunkBytes = 64 * kKiB;
constexpr size_t kMaxResultColumnCount = 2000;  // SQLITE_MAX_COLUMN.

// Older versions of SQLite misread some numbers in their shortest form.
std::string FormatRealLiteral(double value) {
  if (std::isinf(value)) return value > 0 ? "1e999" : "-1e999";
  // SQLite 3.40 misrounds the smallest numbers. A division by a power of two is exact.
  if (value != 0 && std::abs(value) < 1e-280) {
    return fmt::format("{0:.17g}/{1}/{1}/{1}", std::ldexp(value, 3 * 62), int64_t{1} << 62);
  }
  std::string text = fmt::format("{:.17g}", value);
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

// A NUL ends a statement, and the shell removes a carriage return at the end of a line.
bool CanQuoteText(std::string_view text) {
  return text.find('\0') == std::string_view::npos && text.find('\r') == std::string_view::npos &&
         simdjson::validate_utf8(text.data(), text.size());
}

// SQLite's conversions change unpaired surrogates, U+FFFE and U+FFFF.
bool CanConvertUtf16(std::string_view bytes, bool is_big_endian) {
  bool expects_low_surrogate = false;
  for (size_t offset = 0; offset + 1 < bytes.size(); offset += 2) {
    const int unit = static_cast<uint8_t>(bytes[offset + (is_big_endian ? 0 : 1)]) << 8 |
                     static_cast<uint8_t>(bytes[offset + (is_big_endian ? 1 : 0)]);
    if (unit >= 0xfffe || expects_low_surrogate != ((unit & 0xfc00) == 0xdc00)) return false;
    expects_low_surrogate = (unit & 0xfc00) == 0xd800;
  }
  return !expects_low_surrogate;
}

// SQLite also accepts a string as a name, which no expression can replace.
bool PrecedesExpression(const SqlToken& earlier_token, const SqlToken& token, int depth,
                        bool is_in_body) {
  if (token.MatchesAny({"(", ",", "MATCH"})) return depth != 1 || is_in_body;  // No column list.
  if (token.Matches("ON")) return depth != 0 || is_in_body;  // No table of an index or trigger.
  if (token.Matches("FROM")) return earlier_token.Matches("DISTINCT");
  if (token.Matches("BY")) return earlier_token.MatchesAny({"ORDER", "GROUP", "PARTITION"});
  if (token.kind == SqlTokenKind::kOperator) return !token.MatchesAny({")", "."});
  return token.MatchesAny({"DEFAULT", "SELECT", "WHEN", "THEN", "ELSE", "IS", "NOT", "LIKE", "GLOB",
                           "REGEXP", "WHERE", "HAVING", "BETWEEN", "AND", "OR", "CASE", "DISTINCT",
                           "ALL"});
}

// Returns whether the parenthesis after `previous` and before `tokenizer` encloses column names.
bool StartsNameList(const SqlToken& earlier, const SqlToken& previous, SqlTokenizer tokenizer) {
  if (previous.MatchesAny({"KEY", "UNIQUE", "USING", "SET"}) ||
      earlier.MatchesAny({"INTO", "REFERENCES"})) {
    return true;
  }
  // The columns of a common table expression.
  while (tokenizer.PeekToken().IsName() || tokenizer.PeekToken().Matches(",")) {
    tokenizer.ReadToken();
  }
  if (!tokenizer.SkipToken(")") || !tokenizer.SkipToken("AS")) return false;
  tokenizer.SkipToken("MATERIALIZED");  // Also a valid alias.
  return tokenizer.PeekToken().MatchesAny({"(", "NOT"});
}

bool IsRestOfLineBlank(const SqlTokenizer& tokenizer) {
  const std::string_view separator(tokenizer.GetRemainingText().begin(),
                                   tokenizer.PeekToken().text.begin());
  return separator.find('\n') != std::string_view::npos;
}

// Returns an equivalent of `sql` that the shell reads unchanged. It takes "/" or "go" alone on a
// line as a semicolon.
std::string EscapeForShell(std::string_view sql) {
  std::string escaped;
  SqlTokenizer tokenizer(sql);
  const char* previous_end = sql.data();
  bool is_in_raise = false;  // Older versions of SQLite accept only a literal there.
  bool is_in_name_list = false;
  int depth = 0;
  bool is_in_body = false;  // Of a view or trigger, or in the condition of a trigger or index.
  for (SqlToken earlier, previous, token = tokenizer.ReadToken(); token;
       earlier = std::exchange(previous, std::exchange(token, tokenizer.ReadToken()))) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    is_in_body |= depth == 0 && token.MatchesAny({"AS", "BEGIN", "WHEN", "WHERE"});
    const std::string_view separator(previous_end, token.text.begin());
    previous_end = token.text.end();
    escaped += separator;
    if (token.MatchesAny({"/", "go"}) && separator.find('\n') != std::string_view::npos &&
        IsRestOfLineBlank(tokenizer)) {
      escaped += "/**/";
    }
    is_in_raise = token.Matches("RAISE") || (is_in_raise && !token.Matches(")"));
    is_in_name_list = (token.Matches("(") && StartsNameList(earlier, previous, tokenizer)) ||
                      (token.Matches("OF") && previous.Matches("UPDATE")) ||
                      (is_in_name_list && !token.MatchesAny({")", "ON"}));
    if (token.kind == SqlTokenKind::kString && !is_in_raise && !is_in_name_list &&
        PrecedesExpression(earlier, previous, depth, is_in_body) &&
        token.text.find("\r\n") != std::string_view::npos) {
      std::string marker = "\\r0;";
      for (int number = 1; token.text.find(marker) != std::string_view::npos; ++number) {
        marker = fmt::format("\\r{};", ComputeChecksum(token.text, number));
      }
      escaped +=
          fmt::format("(replace({},'{}',char(13)))",
                      boost::replace_all_copy(std::string(token.text), "\r", marker), marker);
    } else {
      escaped += token.text;
    }
  }
  return escaped;
}

bool HasAutoincrement(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.Matches("AUTOINCREMENT")) token = tokenizer.ReadToken();
  return static_cast<bool>(token);
}

// Lets `connection` scan tables with a value above a node's limit, or with an application's
// collation. A scan compares no keys.
void ConfigureForDump(sqlite3* connection) {
  sqlite3_limit(connection, SQLITE_LIMIT_LENGTH, INT32_MAX);
  sqlite3_collation_needed(connection, nullptr, [](void*, sqlite3* caller, int, const char* name) {
    sqlite3_create_collation(caller, name, SQLITE_UTF8, nullptr,
                             [](void*, int, const void*, int, const void*) { return 0; });
  });
}

Result<std::string> QueryRowid(sqlite3* connection, std::string_view sql) {
  const StatementHandle statement = PrepareFirstStatement(connection, sql).statement;
  if (!statement || sqlite3_step(statement.get()) != SQLITE_ROW) {
    return MakeError(StatusCode::kInternal, "read a rowid: {}", sqlite3_errmsg(connection));
  }
  return std::to_string(sqlite3_column_int64(statement.get(), 0));
}

class SqlDump {
 public:
  SqlDump(QueryRunner& runner, const std::function<PipelineRequest()>& make_query,
          const BodyConsumer& write)
      : runner_(runner), make_query_(make_query), write_(write) {}
  SqlDump(const SqlDump&) = delete;
  SqlDump& operator=(const SqlDump&) = delete;
  ~SqlDump() {
    if (baton_) runner_.GetStreams().TakeStream(*baton_);
  }

  Status WriteDatabase() {
    RETURN_IF_ERROR(QueryTextRows("BEGIN"));
    // No other stream gets a connection that has run this pragma.
    RETURN_IF_ERROR(RunStatement("PRAGMA data_version", [](sqlite3_stmt* row) {
      ConfigureForDump(sqlite3_db_handle(row));
      return Status();
    }));
    // Triggers follow the rows, so that they do not fire. sqlite_sequence follows the inserts that
    // change it.
    ASSIGN_OR_RETURN(
        const TextRows objects,
        QueryTextRows(
            "SELECT type, name, sql, ifnull(rootpage, 0), rowid FROM sqlite_schema "
            "WHERE sql NOT NULL ORDER BY type != 'table', name = 'sqlite_sequence', rowid"));
    // After exactly these two statements, the shell allows writes to the schema and shadow tables.
    output_ = "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n";
    ASSIGN_OR_RETURN(const TextRows encoding, QueryTextRows("PRAGMA encoding"));
    if (const std::string& name = encoding.at(0).at(0); name != "UTF-8") {
      is_utf16_ = true;
      is_big_endian_ = name == "UTF-16be";
      output_ += fmt::format("PRAGMA encoding='{}';\n", name);
    }
    // A stored row can fail its CHECK, such as one that compares it with CURRENT_TIMESTAMP.
    output_ += "PRAGMA ignore_check_constraints=ON;\n";
    for (const std::vector<std::string>& object : objects) {
      const std::string& name = object[1];
      const std::string& sql = object[2];
      if (object[0] == "view" && EscapeForShell(sql) != sql) {
        RETURN_IF_ERROR(WriteVerbatimView(name, object[4]));
      } else if (object[0] != "table") {
        WriteDefinition(sql);
      } else if (object[3] == "0") {
        // CREATE VIRTUAL TABLE would need the module, and would create the shadow tables itself.
        RETURN_IF_ERROR(WriteSchemaRow(object[4]));
      } else if (name == "sqlite_sequence") {
        RETURN_IF_ERROR(WriteSequences(objects));
      } else if (name == "sqlite_stat1") {
        RETURN_IF_ERROR(WriteRows(name, "ANALYZE sqlite_schema;\n"));
      } else if (!name.starts_with("sqlite_")) {
        WriteDefinition(sql);
        RETURN_IF_ERROR(WriteRows(name, ""));
      }
    }
    for (const char* const pragma : {"PRAGMA user_version", "PRAGMA application_id"}) {
      ASSIGN_OR_RETURN(const TextRows rows, QueryTextRows(pragma));
      if (rows.at(0).at(0) != "0") output_ += fmt::format("{}={};\n", pragma, rows[0][0]);
    }
    RETURN_IF_ERROR(QueryTextRows("COMMIT"));
    WriteSchemaReset();
    output_ += "PRAGMA ignore_check_constraints=OFF;\nCOMMIT;\n";
    return write_(output_);
  }

 private:
  using TextRows = std::vector<std::vector<std::string>>;

  Status RunStatement(const std::string& sql, const RowConsumer& consume_row) {
    PipelineRequest query = make_query_();
    query.context.permissions.allows_writes = false;
    query.consume_row = consume_row;
    query.pipeline = {.baton = baton_,
                      .requests = {{.type = RequestType::kExecute, .statement_count = 1}},
                      .statements = {{.sql = sql}},
                      .settings = {StatementSettings()}};
    if (!baton_) {
      RETURN_IF_ERROR(ResolveStoredSql(query.pipeline, query.stored_sql, *query.account));
    }
    ASSIGN_OR_RETURN(const HttpResponse response, runner_.RunQuery(query));
    baton_ = DecodeSingleResult(response).baton;
    return {};
  }

  Result<TextRows> QueryTextRows(const std::string& sql) {
    TextRows rows;
    RETURN_IF_ERROR(RunStatement(sql, [&rows](sqlite3_stmt* row) -> Status {
      rows.emplace_back();
      for (int column = 0; column < sqlite3_column_count(row); ++column) {
        ASSIGN_OR_RETURN(rows.back().emplace_back(), ReadColumnBytes(row, column, true));
      }
      return {};
    }));
    return rows;
  }

  // A definition can end in a comment, which would hide the semicolon.
  void WriteDefinition(std::string_view sql) {
    output_.append(EscapeForShell(ConsumeStatement(sql).text)) += ";\n";
  }

  // Only a table with AUTOINCREMENT creates sqlite_sequence, which outlives it.
  Status WriteSequences(const TextRows& objects) {
    std::set<std::string> names;
    for (const std::vector<std::string>& object : objects) {
      names.insert(ConvertToLowerCase(object[1]));
      if (object[3] == "0" || !HasAutoincrement(object[2])) continue;
      output_ += "DELETE FROM sqlite_sequence;\n";
      return WriteRows("sqlite_sequence", "");
    }
    std::string name = "_coldpage_dump";
    while (names.contains(name)) name += '_';
    return WriteRows("sqlite_sequence",
                     fmt::format("CREATE TABLE {0}(id INTEGER PRIMARY KEY AUTOINCREMENT);\n"
                                 "DROP TABLE {0};\nDELETE FROM sqlite_sequence;\n",
                                 name));
  }

  Status WriteSchemaRow(const std::string& rowid) {
    if (!std::exchange(is_schema_writable_, true)) output_ += "PRAGMA writable_schema=ON;\n";
    output_ += "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql) VALUES(";
    return RunStatement("SELECT * FROM sqlite_schema WHERE rowid = " + rowid,
                        std::bind_front(&SqlDump::WriteRowValues, this));
  }

  void WriteSchemaReset() {
    if (std::exchange(is_schema_writable_, false)) output_ += "PRAGMA writable_schema=RESET;\n";
  }

  // An escape would rename a column, whose default name is the text of its expression.
  Status WriteVerbatimView(const std::string& name, const std::string& rowid) {
    // Only a CREATE statement stores the text encoding and changes the schema cookie.
    output_ += fmt::format("CREATE VIEW {0} AS SELECT 1;\nDROP VIEW {0};\n", QuoteIdentifier(name));
    RETURN_IF_ERROR(WriteSchemaRow(rowid));
    WriteSchemaReset();  // A trigger on the view can follow.
    return {};
  }

  // Returns the columns that are not generated. They include the rowid unless a column is its
  // alias, since a full-text index with external content refers to it.
  Result<std::vector<std::string>> ListStoredColumns(const std::string& quoted_name) {
    const auto query_pragma = [&](const char* pragma) {
      return QueryTextRows(fmt::format("PRAGMA {}({})", pragma, quoted_name));
    };
    ASSIGN_OR_RETURN(const TextRows columns, query_pragma("table_xinfo"));
    std::vector<std::string> names;
    std::vector<std::string> rowid_names = {"rowid", "_rowid_", "oid"};
    bool has_separate_rowid = true;
    for (const std::vector<std::string>& column : columns) {
      const bool is_in_primary_key = column.at(5) != "0";
      const bool is_generated = column.at(6) != "0";
      has_separate_rowid &= !is_in_primary_key;
      if (!is_generated) names.push_back(QuoteIdentifier(column[1]));
      std::erase(rowid_names, ConvertToLowerCase(column[1]));
    }
    if (!has_separate_rowid) {
      // An alias of the rowid has no index. index_info accepts only a WITHOUT ROWID table.
      ASSIGN_OR_RETURN(const TextRows indexes, query_pragma("index_list"));
      ASSIGN_OR_RETURN(const TextRows key_columns, query_pragma("index_info"));
      has_separate_rowid =
          key_columns.empty() &&
          std::ranges::any_of(indexes, [](const auto& index) { return index.at(3) == "pk"; });
    }
    if (has_separate_rowid && !rowid_names.empty()) names.insert(names.begin(), rowid_names[0]);
    return names;
  }

  // `setup_sql` precedes the first row.
  Status WriteRows(const std::string& table_name, std::string_view setup_sql) {
    const std::string quoted_name = QuoteIdentifier(table_name);
    ASSIGN_OR_RETURN(std::vector<std::string> columns, ListStoredColumns(quoted_name));
    const std::string insert_prefix =
        fmt::format("INSERT INTO {}({}) VALUES", quoted_name, fmt::join(columns, ","));
    // The rowid of a table with the most columns needs a query of its own.
    std::string rowid_sql;
    if (columns.size() > kMaxResultColumnCount) {
      rowid_sql =
          fmt::format("SELECT min({0}) FROM {1} NOT INDEXED WHERE {0} > ", columns[0], quoted_name);
      columns.erase(columns.begin());
    }
    std::string rowid = "-1e999";
    const auto write_row = [&](sqlite3_stmt* row) -> Status {
      output_.append(std::exchange(setup_sql, {})).append(insert_prefix) += '(';
      if (!rowid_sql.empty()) {
        ASSIGN_OR_RETURN(rowid, QueryRowid(sqlite3_db_handle(row), rowid_sql + rowid));
        output_.append(rowid) += ',';
      }
      return WriteRowValues(row);
    };
    return RunStatement(
        fmt::format("SELECT {} FROM {} NOT INDEXED", fmt::join(columns, ","), quoted_name),
        write_row);
  }

  // Ends an INSERT statement.
  Status WriteRowValues(sqlite3_stmt* row) {
    for (int column = 0; column < sqlite3_column_count(row); ++column) {
      if (column != 0) output_ += ',';
      RETURN_IF_ERROR(WriteValue(row, column));
    }
    output_ += ");\n";
    return FlushFullChunk();
  }

  Status WriteValue(sqlite3_stmt* row, int column) {
    const int type = sqlite3_column_type(row, column);
    if (type == SQLITE_NULL) {
      output_ += "NULL";
    } else if (type == SQLITE_INTEGER) {
      output_ += std::to_string(sqlite3_column_int64(row, column));
    } else if (type == SQLITE_FLOAT) {
      output_ += FormatRealLiteral(sqlite3_column_double(row, column));
    } else {
      // CAST takes the bytes in the database's encoding, and reading the text converts them.
      std::string stored_bytes;
      if (is_utf16_ && type == SQLITE_TEXT) {
        ASSIGN_OR_RETURN(stored_bytes, ReadColumnBytes(row, column, /*is_text=*/false));
      }
      ASSIGN_OR_RETURN(const std::string_view bytes,
                       ReadColumnBytes(row, column, type == SQLITE_TEXT));
      const bool is_cast = type == SQLITE_TEXT &&
                           !(CanQuoteText(bytes) && CanConvertUtf16(stored_bytes, is_big_endian_));
      if (is_cast) output_ += "CAST(";
      RETURN_IF_ERROR(WriteLiteral(is_cast && is_utf16_ ? std::string_view(stored_bytes) : bytes,
                                   /*is_blob=*/is_cast || type == SQLITE_BLOB));
      if (is_cast) output_ += " AS TEXT)";
    }
    return {};
  }

  Status WriteLiteral(std::string_view bytes, bool is_blob) {
    output_ += is_blob ? "X'" : "'";
    for (size_t offset = 0; offset < bytes.size(); offset += kDumpChunkBytes) {
      const std::string_view chunk = bytes.substr(offset, kDumpChunkBytes);
      if (is_blob) {
        boost::algorithm::hex_lower(chunk.begin(), chunk.end(), std::back_inserter(output_));
      } else {
        for (const char character : chunk) {
          if (character == '\'') output_ += character;
          output_ += character;
        }
      }
      RETURN_IF_ERROR(FlushFullChunk());
    }
    output_ += '\'';
    return {};
  }

  // Called only inside a statement, where the transaction has no idle timeout.
  Status FlushFullChunk() {
    if (output_.size() < kDumpChunkBytes) return {};
    // A slow client must not keep a CPU slot.
    AdmissionController::Ticket& ticket = *AdmissionController::Ticket::FindCurrent();
    ticket.Suspend();
    Status status = write_(output_);
    ticket.AcquireSlot();
    output_.clear();
    return status;
  }

  QueryRunner& runner_;
  const std::function<PipelineRequest()>& make_query_;
  const BodyConsumer& write_;
  std::optional<std::string> baton_;
  std::string output_;
  bool is_schema_writable_ = false;
  bool is_utf16_ = false;
  bool is_big_endian_ = false;
};

}  // namespace

Status DumpDatabase(QueryRunner& runner, const std::function<PipelineRequest()>& make_query,
                    const BodyConsumer& write) {
  return SqlDump(runner, make_query, write).WriteDatabase();
}

}  // namespace coldpage
