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
constexpr size_t kMaxDifferenceCount = 20;
constexpr size_t kMaxDifferenceNameBytes = 256;

// Where the value of an expression goes.
enum class JsonTarget : uint8_t { kOther, kContainer, kContainerThroughSubquery };

struct OpenParenthesis {
  JsonTarget target = JsonTarget::kOther;  // Of the result columns, or of the only expression.
  bool is_behind_results = false;          // In the FROM or WHERE clause of a subquery.
  bool has_arrow = false;                  // The last JSON operator is ->, and not ->>.
};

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
                          "json_quote", "json_patch", "json_remove", "json_extract"});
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
  std::vector<OpenParenthesis> stack(1);
  SqlTokenizer tokenizer(sql);
  for (SqlToken previous, token = tokenizer.ReadToken(); token;
       previous = std::exchange(token, tokenizer.ReadToken())) {
    OpenParenthesis& top = stack.back();
    const JsonTarget target = top.is_behind_results ? JsonTarget::kOther : top.target;
    if (target == JsonTarget::kContainerThroughSubquery) {
      if (token.Matches("(") && ReturnsJsonText(previous)) return true;
      if (top.has_arrow && token.MatchesAny({")", ",", "FROM", "WHEN", "ELSE", "END"})) return true;
      if (token.MatchesAny({"->", "->>"})) top.has_arrow = token.Matches("->");
    }
    if (token.Matches("(")) {
      const JsonTarget outer_target = KeepsSubtype(previous) ? target : JsonTarget::kOther;
      stack.push_back({IsJsonContainer(previous) ? JsonTarget::kContainer : outer_target});
    } else if (token.Matches(")") && stack.size() > 1) {
      stack.pop_back();
    } else if (token.MatchesAny({"SELECT", "VALUES"}) && top.target != JsonTarget::kOther) {
      top = {JsonTarget::kContainerThroughSubquery};
    } else if (token.MatchesAny({"FROM", "WHERE"}) && !previous.Matches("DISTINCT")) {
      top.is_behind_results = true;
    }
  }
  return false;
}

Result<std::vector<std::string>> ListVersionDifferences(PageSource& pages) {
  if (pages.GetPageCount() == 0) return std::vector<std::string>();
  return ReadUnlessMalformed(pages, DescribeDifferingObjects);
}

}  // namespace coldpage
