#include "sqlite_compat/version_differences.h"

#include "btree/computed_index.h"
#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"
#include "btree/virtual_table_definition.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr size_t kWriterVersionOffset = 96;
constexpr uint32_t kNodeSqliteVersion = 3'054'001;
constexpr size_t kMaxExpressionDepth = 10'000;
constexpr size_t kMaxDifferenceCount = 20;
constexpr size_t kMaxDifferenceNameBytes = 256;

// What an expression can return.
enum class JsonValue : uint8_t { kScalar, kJson, kJsonOfSubquery };

// The expressions between two parentheses.
struct ExpressionList {
  void DiscardExpression() {
    operand = JsonValue::kScalar;
    has_operator = false;
  }
  void FinishExpression() {
    if (!has_operator && !is_behind_results) result = std::max(result, operand);
    DiscardExpression();
  }

  SqlToken previous;                       // Precedes the opening parenthesis.
  JsonValue result = JsonValue::kScalar;   // Of the finished expressions.
  JsonValue operand = JsonValue::kScalar;  // Of the current one.
  bool has_operator = false;               // The current one consumes its operands.
  bool is_case_operand = false;            // The current one follows CASE.
  bool has_comma = false;
  bool is_subquery = false;
  bool is_behind_results = false;  // In a later clause of a subquery.
};

// Returns the token without the quotes that a function's name can have.
SqlToken RemoveNameQuotes(SqlToken token) {
  if (token.kind == SqlTokenKind::kQuotedName)
    token.text = token.text.substr(1, token.text.size() - 2);
  return token;
}

// Returns whether the function `name` nests its JSON arguments.
bool IsJsonContainer(const SqlToken& name) {
  return name.MatchesAny({"json_array", "json_object", "json_group_array", "json_group_object",
                          "json_insert", "json_replace", "json_set", "json_quote", "jsonb_array",
                          "jsonb_object", "jsonb_group_array", "jsonb_group_object", "jsonb_insert",
                          "jsonb_replace", "jsonb_set"});
}

// JSONB is a blob, which needs no subtype. The result of json_extract depends on the row.
bool ReturnsJsonText(const SqlToken& name) {
  return name.MatchesAny({"json", "json_array", "json_object", "json_group_array",
                          "json_group_object", "json_insert", "json_replace", "json_set",
                          "json_quote", "json_patch", "json_remove", "json_extract", "->"});
}

// Returns whether a parenthesis after `previous` passes a value on with its subtype.
bool KeepsSubtype(const SqlToken& previous) {
  return previous.kind == SqlTokenKind::kOperator ||
         previous.MatchesAny({"coalesce",    "ifnull",     "nullif",    "if",       "iif",
                              "min",         "max",        "likely",    "unlikely", "likelihood",
                              "first_value", "last_value", "nth_value", "lag",      "lead",
                              "CAST",        "THEN",       "ELSE",      "SELECT",   "DISTINCT",
                              "ALL",         "VALUES"});
}

// Returns whether `token` ends a condition, or converts the expression to a number.
bool IsValueDiscarded(const SqlToken& token, const SqlToken& previous, const ExpressionList& list) {
  return token.Matches("THEN") || (token.Matches("WHEN") && list.is_case_operand) ||
         (token.Matches(",") && !list.has_comma && list.previous.MatchesAny({"if", "iif"})) ||
         (list.previous.Matches("CAST") && previous.Matches("AS") &&
          token.MatchesAny(
              {"INT", "INTEGER", "BIGINT", "REAL", "FLOAT", "DOUBLE", "NUMERIC", "DECIMAL"}));
}

// A unary plus keeps the subtype, and a sign after -> belongs to its path.
bool IsConsumingOperator(const SqlToken& token, const SqlToken& previous) {
  if (token.MatchesAny({"+", "-"}) && previous.Matches("->")) return false;
  if (token.Matches("+")) return previous.Matches(")") || !KeepsSubtype(previous);
  return (token.kind == SqlTokenKind::kOperator && !token.Matches(".")) ||
         token.MatchesAny({"AND", "OR", "NOT", "IS", "IN", "LIKE", "GLOB", "BETWEEN"});
}

// `token` is no parenthesis.
void AddExpressionToken(const SqlToken& token, const SqlToken& previous, ExpressionList& list) {
  if (token.MatchesAny({"SELECT", "VALUES"})) {
    list.FinishExpression();
    list.is_subquery = true;
    list.is_behind_results = false;
  } else if (token.MatchesAny({"FROM", "WHERE", "ORDER", "LIMIT"}) &&
             !previous.Matches("DISTINCT")) {
    list.FinishExpression();
    list.is_behind_results = list.is_subquery;
  } else if (IsValueDiscarded(token, previous, list)) {
    list.DiscardExpression();
    list.is_case_operand = false;
    list.has_comma |= token.Matches(",");
  } else if (token.MatchesAny({",", "WHEN", "ELSE", "END"})) {
    list.FinishExpression();
  } else if (token.Matches("CASE")) {
    list.is_case_operand = true;
  } else if (token.Matches("->")) {
    list.operand = JsonValue::kJson;
    list.has_operator = false;
  } else if (IsConsumingOperator(token, previous)) {
    list.has_operator = true;
  }
}

void AddVirtualChildKeys(const SchemaEntry& table, std::vector<std::string>& messages) {
  std::vector<std::string> names;
  std::vector<std::string> expressions;
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.is_child_key || column.expression.empty() || column.is_stored) continue;
    names.push_back(column.name);
    expressions.push_back(QuoteIdentifier(column.name));
  }
  if (names.empty()) return;
  const std::vector<ExpressionTraits> traits = ClassifyExpressions(table.sql, expressions);
  for (size_t index = 0; index < names.size(); ++index) {
    if (!traits[index].has_unstable_operation) continue;
    messages.push_back(fmt::format(
        "nodes can compute other values for the VIRTUAL child key {:?} of table {:?}, which then "
        "references other parents; make it an ordinary column",
        names[index].substr(0, kMaxDifferenceNameBytes),
        table.name.substr(0, kMaxDifferenceNameBytes)));
  }
}

Result<std::vector<std::string>> DescribeDifferingObjects(PageSource& pages) {
  std::vector<std::string> messages;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const Bytes first_page, pages.ReadPage(1));
  if (LoadBigEndian32(first_page.data() + kWriterVersionOffset) >= kNodeSqliteVersion) {
    return messages;
  }
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  for (const SchemaEntry& entry : schema) {
    if (messages.size() >= kMaxDifferenceCount) break;
    if (entry.type == "table" && !IsVirtualTable(entry)) AddVirtualChildKeys(entry, messages);
    if ((entry.type == "view" || entry.type == "trigger") && NestsJsonOfSubquery(entry.sql)) {
      messages.push_back(
          fmt::format("on nodes, {} {:?} nests the JSON of a subquery as a string; write "
                      "json((SELECT ...)), with json_quote(...) around a json_extract",
                      entry.type, entry.name.substr(0, kMaxDifferenceNameBytes)));
    }
  }
  return messages;
}

}  // namespace

bool NestsJsonOfSubquery(std::string_view sql) {
  std::vector<ExpressionList> stack(1);
  SqlTokenizer tokenizer(sql);
  for (SqlToken previous, token = tokenizer.ReadToken(); token;
       previous = std::exchange(token, tokenizer.ReadToken())) {
    if (token.Matches("(")) {
      // SQLite does not parse a deeper expression.
      if (stack.size() > kMaxExpressionDepth) return false;
      stack.push_back({RemoveNameQuotes(previous)});
    } else if (!token.Matches(")")) {
      AddExpressionToken(token, previous, stack.back());
    } else if (stack.size() > 1) {
      ExpressionList list = stack.back();
      stack.pop_back();
      list.FinishExpression();
      if (list.is_subquery && list.result != JsonValue::kScalar)
        list.result = JsonValue::kJsonOfSubquery;
      if (list.result == JsonValue::kJsonOfSubquery && IsJsonContainer(list.previous)) return true;
      JsonValue& operand = stack.back().operand;
      if (ReturnsJsonText(list.previous)) operand = std::max(operand, JsonValue::kJson);
      if (KeepsSubtype(list.previous)) operand = std::max(operand, list.result);
    }
  }
  return false;
}

Result<std::vector<std::string>> ListVersionDifferences(PageSource& pages) {
  if (pages.GetPageCount() == 0) return std::vector<std::string>();
  return ReadUnlessMalformed(pages, DescribeDifferingObjects);
}

}  // namespace coldpage
