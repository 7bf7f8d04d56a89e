#include "server/sql_text.h"

#include <strings.h>

#include <algorithm>

#include "util/text.h"

namespace coldpage {
namespace {

bool IsAnyKeyword(std::string_view token, std::initializer_list<std::string_view> keywords) {
  return std::any_of(keywords.begin(), keywords.end(), [&](std::string_view keyword) {
    return token.size() == keyword.size() &&
           strncasecmp(token.data(), keyword.data(), token.size()) == 0;
  });
}

// Splits SQL into words, quoted texts and single characters.
class Tokenizer {
 public:
  explicit Tokenizer(std::string_view sql) : rest_(sql) {}

  // Returns an empty token at the end.
  std::string_view ReadToken() {
    for (;;) {
      Consume(rest_.find_first_not_of(" \t\n\f\r"));
      if (rest_.starts_with("--")) {
        ConsumeThrough("\n", 2);
      } else if (rest_.starts_with("/*")) {
        ConsumeThrough("*/", 2);
      } else {
        break;
      }
    }
    if (rest_.empty()) return {};
    const char first = rest_.front();
    // A doubled quote reads as two adjacent tokens, which is equivalent here.
    if (first == '\'' || first == '"' || first == '`') return ConsumeThrough(rest_.substr(0, 1), 1);
    if (first == '[') return ConsumeThrough("]", 1);
    if (first == '$' || first == '@' || first == ':' || first == '#') return ConsumeParameter();
    if (!IsSqlWordCharacter(first)) return Consume(1);
    return Consume(std::find_if_not(rest_.begin(), rest_.end(), IsSqlWordCharacter) -
                   rest_.begin());
  }

  // Returns the first token of the next statement, or an empty token.
  std::string_view ReadFirstToken() {
    std::string_view token = ReadToken();
    while (token == ";") token = ReadToken();
    return token;
  }

 private:
  std::string_view Consume(size_t length) {
    const std::string_view consumed = rest_.substr(0, length);
    rest_.remove_prefix(consumed.size());
    return consumed;
  }

  // A parameter name can end in a Tcl array index, in which quotes and semicolons mean nothing.
  std::string_view ConsumeParameter() {
    const size_t length =
        std::find_if_not(rest_.begin() + 1, rest_.end(), IsSqlWordCharacter) - rest_.begin();
    return rest_.substr(length).starts_with('(') ? ConsumeThrough(")", length) : Consume(length);
  }

  std::string_view ConsumeThrough(std::string_view terminator, size_t search_start) {
    const size_t position = rest_.find(terminator, search_start);
    return Consume(position == std::string_view::npos ? position : position + terminator.size());
  }

  std::string_view rest_;
};

// Reads the rest of a query.
CostClass EstimateQueryCostClass(Tokenizer& tokenizer) {
  bool has_table = false;
  bool has_where = false;
  bool is_bounded = false;
  bool has_grouping = false;
  bool is_simple = true;
  for (auto token = tokenizer.ReadToken(); !token.empty() && token != ";";
       token = tokenizer.ReadToken()) {
    has_table |= IsAnyKeyword(token, {"FROM"});
    has_where |= IsAnyKeyword(token, {"WHERE"});
    has_grouping |= IsAnyKeyword(token, {"GROUP"});
    is_bounded |= IsAnyKeyword(token, {"LIMIT"}) ||
                  (has_where && IsAnyKeyword(token, {"=", "<", ">", "IN", "BETWEEN", "MATCH"}));
    is_simple &= !IsAnyKeyword(token, {"JOIN", "SELECT", "ORDER", "GROUP", "<", ">", "IN",
                                       "BETWEEN", "MATCH", "LIKE", "GLOB"});
  }
  if (has_table && (!is_bounded || (has_grouping && !has_where))) return CostClass::kScan;
  return is_simple ? CostClass::kLookup : CostClass::kModerate;
}

}  // namespace

SqlTextTraits ClassifySql(std::string_view sql, bool stops_at_transaction_end) {
  SqlTextTraits traits;
  Tokenizer tokenizer(sql);
  for (std::string_view first = tokenizer.ReadFirstToken(); !first.empty();
       first = tokenizer.ReadFirstToken()) {
    const bool is_query = IsAnyKeyword(first, {"SELECT", "VALUES"});
    if (is_query && sql.find(';') == std::string_view::npos) break;
    const bool is_common_table_expression = IsAnyKeyword(first, {"WITH"});
    bool is_write = IsAnyKeyword(first, {"INSERT", "UPDATE", "DELETE", "REPLACE", "CREATE", "DROP",
                                         "ALTER", "ANALYZE", "REINDEX", "VACUUM"});
    bool ends_transaction = IsAnyKeyword(first, {"COMMIT", "END", "ROLLBACK"});
    for (auto token = tokenizer.ReadToken(); !token.empty() && token != ";";
         token = tokenizer.ReadToken()) {
      // These are reserved words. REPLACE is also a function, but its statement needs INTO.
      is_write |= is_common_table_expression && IsAnyKeyword(token, {"INTO", "UPDATE", "DELETE"});
      traits.begins_with_lock |=
          IsAnyKeyword(first, {"BEGIN"}) && IsAnyKeyword(token, {"IMMEDIATE", "EXCLUSIVE"});
      ends_transaction = ends_transaction && !IsAnyKeyword(token, {"TO"});
    }
    traits.is_repeatable &=
        !is_write && IsAnyKeyword(first, {"SELECT", "VALUES", "WITH", "EXPLAIN", "BEGIN",
                                          "SAVEPOINT", "RELEASE", "COMMIT", "END", "ROLLBACK"});
    traits.writes_before_transaction_end |= is_write && !traits.ends_transaction;
    traits.ends_transaction |= ends_transaction;
    if (ends_transaction && stops_at_transaction_end) break;
  }
  return traits;
}

CostClass EstimateCostClass(std::string_view sql) {
  CostClass cost_class = CostClass::kLookup;
  Tokenizer tokenizer(sql);
  for (std::string_view first = tokenizer.ReadFirstToken(); !first.empty();
       first = tokenizer.ReadFirstToken()) {
    const CostClass query_class = EstimateQueryCostClass(tokenizer);
    if (IsAnyKeyword(first, {"BEGIN", "COMMIT", "END", "ROLLBACK"})) continue;
    const bool is_query = IsAnyKeyword(first, {"SELECT", "VALUES", "WITH"});
    cost_class = std::max(cost_class, is_query ? query_class : CostClass::kModerate);
  }
  return cost_class;
}

StatementKind GetStatementKind(std::string_view sql) {
  Tokenizer tokenizer(sql);
  const std::string_view first = tokenizer.ReadFirstToken();
  if (IsAnyKeyword(first, {"PRAGMA"})) return StatementKind::kPragma;
  if (IsAnyKeyword(first, {"VACUUM"})) return StatementKind::kVacuum;
  if (!IsAnyKeyword(first, {"BEGIN"})) return StatementKind::kOther;
  // SQLite parses READONLY as the name of the transaction, and ignores it.
  for (auto token = first; !token.empty() && token != ";"; token = tokenizer.ReadToken()) {
    if (IsAnyKeyword(token, {"READONLY"})) return StatementKind::kBeginReadOnly;
  }
  return StatementKind::kOther;
}

bool HasStatement(std::string_view sql) { return !Tokenizer(sql).ReadFirstToken().empty(); }

std::string RedactLiterals(std::string_view sql, size_t max_length) {
  std::string redacted;
  const char* previous_end = nullptr;
  Tokenizer tokenizer(sql);
  for (auto token = tokenizer.ReadToken(); !token.empty() && redacted.size() < max_length;
       token = tokenizer.ReadToken()) {
    if (previous_end != nullptr && previous_end != token.data()) redacted += ' ';
    previous_end = token.data() + token.size();
    const bool is_literal = token[0] == '\'' || token[0] == '"' || IsDigit(token[0]);
    redacted += is_literal ? "?" : token.substr(0, max_length);
  }
  return redacted;
}

}  // namespace coldpage
