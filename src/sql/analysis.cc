#include "sql/analysis.h"

#include <charconv>
#include <set>
#include <utility>
#include <vector>

#include "util/sqlite_api.h"
#include "util/text.h"

namespace coldpage {
namespace {

StatementKind ClassifyFirstToken(const SqlToken& first) {
  if (!first) return StatementKind::kNone;
  if (first.MatchesAny({"SELECT", "VALUES", "WITH", "EXPLAIN"})) return StatementKind::kQuery;
  if (first.MatchesAny({"INSERT", "UPDATE", "DELETE", "REPLACE", "CREATE", "DROP", "ALTER",
                        "ANALYZE", "REINDEX", "VACUUM"})) {
    return StatementKind::kWrite;
  }
  if (first.Matches("BEGIN")) return StatementKind::kBegin;
  if (first.MatchesAny({"COMMIT", "END", "ROLLBACK"})) return StatementKind::kEndTransaction;
  if (first.MatchesAny({"SAVEPOINT", "RELEASE"})) return StatementKind::kSavepoint;
  return first.MatchesAny({"PRAGMA", "ATTACH", "DETACH"}) ? StatementKind::kConfiguration
                                                          : StatementKind::kInvalid;
}

// Returns the kind of a statement that starts with `first`, and was of `kind` before `token`.
StatementKind RefineKind(StatementKind kind, const SqlToken& first, const SqlToken& token) {
  if (first.Matches("WITH")) {
    // These are reserved words. REPLACE is also a function, but its statement needs INTO.
    if (token.MatchesAny({"INTO", "UPDATE", "DELETE"})) return StatementKind::kWrite;
  } else if (first.Matches("BEGIN")) {
    if (token.MatchesAny({"IMMEDIATE", "EXCLUSIVE"})) return StatementKind::kBeginWithLock;
  } else if (kind == StatementKind::kEndTransaction && token.Matches("TO")) {
    return StatementKind::kSavepoint;
  }
  return kind;
}

bool StartsTriggerDefinition(SqlToken token, SqlTokenizer tokenizer) {
  while (token.MatchesAny({"EXPLAIN", "QUERY", "PLAN"})) token = tokenizer.ReadToken();
  if (!token.Matches("CREATE")) return false;
  token = tokenizer.ReadToken();
  if (token.MatchesAny({"TEMP", "TEMPORARY"})) token = tokenizer.ReadToken();
  return token.Matches("TRIGGER");
}

// Returns the texts of the tokens that are qualified, or stand where no expression can.
std::set<std::string_view> ListCertainNames(const std::vector<SqlToken>& tokens) {
  const auto get_token = [&](size_t index) {
    return index < tokens.size() ? tokens[index] : SqlToken();
  };
  std::set<std::string_view> names;
  bool is_in_column_list = false;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const SqlToken previous = get_token(index - 1);
    if (previous.MatchesAny({"(", ")"})) {
      is_in_column_list = previous.Matches("(") && get_token(index - 3).Matches("INTO");
    }
    if (is_in_column_list || get_token(index + 1).Matches(".") ||
        previous.MatchesAny({".", "AS", "INDEX", "JOIN", "SET", "TABLE", "UPDATE"}) ||
        (previous.MatchesAny({"FROM", "INTO"}) && !get_token(index - 2).Matches("DISTINCT"))) {
      names.insert(tokens[index].text);
    }
  }
  return names;
}

bool IsKeyword(const SqlToken& token) {
  return token.kind == SqlTokenKind::kWord &&
         sqlite3_keyword_check(token.text.data(), static_cast<int>(token.text.size())) != 0;
}

bool IsIdentifier(const SqlToken& token) {
  return token.kind == SqlTokenKind::kQuotedName ||
         (token.kind == SqlTokenKind::kWord && !IsKeyword(token));
}

bool AreAdjacent(const SqlToken& previous, const SqlToken& token) {
  return previous && previous.text.end() == token.text.begin();
}

std::string RedactPreparedSql(std::string_view sql, size_t max_length) {
  std::vector<SqlToken> tokens;
  SqlTokenizer tokenizer(sql);
  for (SqlToken token = tokenizer.ReadToken(); token && tokens.size() < max_length;
       token = tokenizer.ReadToken()) {
    tokens.push_back(token);
  }
  const std::set<std::string_view> names = ListCertainNames(tokens);
  std::string redacted;
  SqlToken previous;
  for (const SqlToken& token : tokens) {
    if (redacted.size() >= max_length) break;
    if (previous && !AreAdjacent(previous, token)) redacted += ' ';
    // DEFAULT takes an identifier as a string, and the rest of 'O'Brien is a valid alias.
    const bool is_value_position =
        previous.Matches("DEFAULT") || (previous.IsLiteral() && AreAdjacent(previous, token));
    const bool can_hold_data = token.IsLiteral() || token.kind == SqlTokenKind::kIllegal ||
                               (token.text[0] == '"' && !names.contains(token.text)) ||
                               (is_value_position && IsIdentifier(token));
    redacted += can_hold_data ? "?" : token.text.substr(0, max_length);
    previous = token;
  }
  return redacted;
}

// Returns whether `token` and the text after it can be part of a value.
bool CanStartValue(const SqlToken& previous, const SqlToken& token) {
  if (!previous) return !IsKeyword(token);
  if (previous.MatchesAny({"WHERE", "SET", "VALUES", "ON", "IS", "HAVING", "DEFAULT"})) return true;
  if (token.kind != SqlTokenKind::kWord && token.kind != SqlTokenKind::kQuotedName) {
    return !token.MatchesAny({",", ".", "*", "(", ")"});
  }
  // SQLite takes a typographic quote as the start of an identifier.
  return static_cast<unsigned char>(token.text[0]) >= 0x80 ||
         (previous.kind == SqlTokenKind::kQuotedName && AreAdjacent(previous, token));
}

void AppendUnpreparedSql(std::string& redacted, std::string_view sql, size_t max_length) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  SqlToken previous;
  for (SqlToken token = tokenizer.ReadToken(); token && redacted.size() < max_length;
       previous = std::exchange(token, tokenizer.ReadToken())) {
    if (!redacted.empty() && !AreAdjacent(previous, token)) redacted += ' ';
    if (CanStartValue(previous, token)) {
      if (!token.Matches(";") || tokenizer.PeekToken()) redacted += "...";
      return;
    }
    const bool is_table_name = previous.MatchesAny({"FROM", "INTO", "JOIN", "TABLE", "UPDATE"});
    redacted += IsIdentifier(token) && !is_table_name ? "?" : token.text.substr(0, max_length);
  }
}

// `tokenizer` is after the name pragma_optimize. Bit 0 of the mask selects a dry run, and bit 1
// selects ANALYZE.
bool HasAnalyzeMask(SqlTokenizer tokenizer) {
  if (!tokenizer.SkipToken("(") || tokenizer.SkipToken(")")) return true;
  const bool is_negative = tokenizer.SkipToken("-");
  const std::string text = ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
  const bool is_hexadecimal = text.starts_with("0x");
  uint32_t mask = 0;
  std::from_chars(text.data() + (is_hexadecimal ? 2 : 0), text.data() + text.size(), mask,
                  is_hexadecimal ? 16 : 10);
  return tokenizer.SkipToken(")") && (is_negative ? -mask : mask) % 4 == 2;
}

// Follows the clauses of one statement, to tell a table's name from a name in an expression.
class ClauseTracker {
 public:
  enum class Clause : uint8_t { kOther, kWith, kFrom };

  // Returns kWith or kFrom if `token` can name a table of that clause.
  Clause AddToken(const SqlToken& token) {
    const Clause name_clause = next_name_clause_;
    const bool is_from = token.Matches("FROM") && !previous_token_.Matches("DISTINCT");
    if (token.Matches("(")) {
      clauses_.push_back(name_clause);
    } else if (token.Matches(")") && clauses_.size() > 1) {
      clauses_.pop_back();
    } else if (is_from || token.Matches("WITH")) {
      clauses_.back() = is_from ? Clause::kFrom : Clause::kWith;
    } else if (token.MatchesAny({"SELECT", "VALUES", "GROUP", "ORDER", "LIMIT"})) {
      clauses_.back() = Clause::kOther;
    }
    if (is_from || token.MatchesAny({"JOIN", "WITH", "RECURSIVE", ",", "("})) {
      next_name_clause_ = clauses_.back();
    } else {
      next_name_clause_ = token.Matches(".") ? previous_name_clause_ : Clause::kOther;
    }
    previous_token_ = token;
    previous_name_clause_ = name_clause;
    return name_clause;
  }

 private:
  std::vector<Clause> clauses_{Clause::kOther};  // One for each level of parentheses.
  SqlToken previous_token_;
  Clause previous_name_clause_ = Clause::kOther;
  Clause next_name_clause_ = Clause::kOther;
};

}  // namespace

std::optional<bool> ParseForeignKeysAssignment(SqlTokenizer& tokenizer) {
  if (!tokenizer.SkipToken("PRAGMA")) return std::nullopt;
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  if (ConvertToLowerCase(name.GetUnquotedText()) != "foreign_keys" ||
      !tokenizer.ReadToken().MatchesAny({"=", "==", "("})) {
    return std::nullopt;
  }
  tokenizer.SkipToken("+");
  return ParsePragmaBoolean(tokenizer.ReadToken().GetUnquotedText());
}

StatementAnalysis ConsumeStatement(std::string_view& sql) {
  SqlTokenizer tokenizer(sql);
  SqlToken first = tokenizer.ReadToken();
  while (first.Matches(";")) first = tokenizer.ReadToken();
  StatementAnalysis analysis{.text = first.text, .kind = ClassifyFirstToken(first)};
  bool is_in_trigger = StartsTriggerDefinition(first, tokenizer);
  int64_t depth = 0;  // The arguments of a virtual table can hold semicolons.
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("(")) ++depth;
    if (token.Matches(")")) --depth;
    if (token.Matches(";") && depth <= 0) {
      if (!is_in_trigger) break;
      // The END of a CASE expression never follows a semicolon.
      is_in_trigger = !tokenizer.PeekToken().Matches("END");
    }
    analysis.text = {first.text.begin(), token.text.end()};
    analysis.kind = RefineKind(analysis.kind, first, token);
  }
  sql = tokenizer.GetRemainingText();
  return analysis;
}

bool IsReadOnlyPragma(std::string_view sql) {
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  if (!tokenizer.SkipToken("PRAGMA")) return false;
  SqlToken name = tokenizer.ReadToken();
  if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
  if (const SqlToken next = tokenizer.ReadToken(); !next || next.Matches(";")) {
    return name.kind == SqlTokenKind::kWord &&
           !name.MatchesAny({"incremental_vacuum", "optimize", "wal_checkpoint"});
  }
  return name.MatchesAny({"busy_timeout", "cache_size", "case_sensitive_like", "foreign_key_check",
                          "foreign_key_list", "foreign_keys", "index_info", "index_list",
                          "index_xinfo", "integrity_check", "mmap_size", "query_only",
                          "quick_check", "recursive_triggers", "synchronous", "table_info",
                          "table_list", "table_xinfo", "temp_store"});
}

bool HasWritingOptimize(std::string_view sql) {
  using enum ClauseTracker::Clause;
  SqlTokenizer tokenizer = TokenizeFirstStatement(sql);
  if (tokenizer.SkipToken("EXPLAIN")) return false;
  ClauseTracker clauses;
  bool is_pragma_shadowed = false;
  SqlToken previous_token;
  while (const SqlToken token = tokenizer.ReadToken()) {
    const ClauseTracker::Clause clause = clauses.AddToken(token);
    const bool is_type_or_table = std::exchange(previous_token, token).MatchesAny({"AS", "IN"});
    if (token.IsLiteral()) continue;
    const std::string name = ConvertToLowerCase(token.GetUnquotedText());
    if (name == "pragma_optimize") {
      is_pragma_shadowed |= clause == kWith;
      if (clause == kFrom && !is_pragma_shadowed && HasAnalyzeMask(tokenizer)) return true;
    } else if (name == "optimize" && clause == kOther && !is_type_or_table &&
               tokenizer.PeekToken().Matches("(")) {
      return true;
    }
  }
  return false;
}

SqlAnalysis AnalyzeSql(std::string_view sql, bool stops_at_transaction_end) {
  SqlAnalysis analysis;
  // Most requests are a single SELECT, whose later tokens cannot change the result.
  if (SqlTokenizer(sql).ReadToken().Matches("SELECT") && sql.find(';') >= sql.size() - 1) {
    return analysis;
  }
  while (!stops_at_transaction_end || !analysis.ends_transaction) {
    const StatementAnalysis statement = ConsumeStatement(sql);
    const StatementKind kind = statement.kind;
    if (kind == StatementKind::kNone) break;
    const bool is_write = kind == StatementKind::kWrite;
    analysis.is_repeatable &=
        !is_write && kind != StatementKind::kInvalid &&
        (kind != StatementKind::kConfiguration || IsReadOnlyPragma(statement.text));
    analysis.writes_before_transaction_end |= is_write && !analysis.ends_transaction;
    analysis.ends_transaction |= kind == StatementKind::kEndTransaction;
    analysis.begins_with_lock |= kind == StatementKind::kBeginWithLock;
    analysis.may_leave_transaction_open &= kind != StatementKind::kEndTransaction;
    analysis.may_leave_transaction_open |= kind == StatementKind::kBegin ||
                                           kind == StatementKind::kBeginWithLock ||
                                           kind == StatementKind::kSavepoint;
  }
  return analysis;
}

size_t MeasureSuffixFromLastWrite(std::string_view sql) {
  size_t suffix_size = sql.size();
  for (;;) {
    const size_t remaining_size = sql.size();
    const StatementKind kind = ConsumeStatement(sql).kind;
    if (kind == StatementKind::kNone) return suffix_size;
    if (kind == StatementKind::kWrite || kind == StatementKind::kConfiguration) {
      suffix_size = remaining_size;
    }
  }
}

std::string RedactLiterals(std::string_view sql, size_t max_length, size_t prepared_size) {
  std::string redacted = RedactPreparedSql(sql.substr(0, prepared_size), max_length);
  if (prepared_size < sql.size()) {
    AppendUnpreparedSql(redacted, sql.substr(prepared_size), max_length);
  }
  return redacted;
}

}  // namespace coldpage
