#include "btree/computed_index.h"

#include <map>
#include <optional>
#include <set>

#include "btree/error_recording_source.h"
#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr size_t kMaxListItemCount = 65'536;  // Twice SQLite's highest column limit.

// Returns the text from the start of `span` to the end of `token`.
std::string_view ExtendSpan(std::string_view span, const SqlToken& token) {
  return {span.empty() ? token.text.begin() : span.begin(), token.text.end()};
}

// Reads up to the end of the next list in parentheses, and returns the text of its items.
std::vector<std::string_view> ReadListItems(SqlTokenizer& tokenizer) {
  std::vector<std::string_view> items;
  size_t depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (items.size() > kMaxListItemCount || (depth == 1 && token.Matches(")"))) break;
    if (token.Matches(depth == 0 ? "(" : ",") && depth <= 1) {
      items.emplace_back();
    } else if (depth > 0) {
      items.back() = ExtendSpan(items.back(), token);
    }
    if (token.Matches("(")) ++depth;
    if (token.Matches(")") && depth > 0) --depth;
  }
  return items;
}

bool IsTableConstraint(std::string_view item) {
  return SqlTokenizer(item).ReadToken().MatchesAny(
      {"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"});
}

// Reads the first name of a constraint's key, and returns it in lower case.
std::string ReadKeyColumnName(SqlTokenizer& tokenizer) {
  while (tokenizer.SkipToken("(")) continue;
  return ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
}

// Reads a column's type, and applies SQLite's rules for its affinity.
void ReadColumnType(SqlTokenizer& tokenizer, DeclaredColumn& column) {
  std::string type;
  while (
      tokenizer.PeekToken().IsName() &&
      !tokenizer.PeekToken().MatchesAny({"CONSTRAINT", "PRIMARY", "NOT", "NULL", "UNIQUE", "CHECK",
                                         "DEFAULT", "COLLATE", "REFERENCES", "GENERATED", "AS"})) {
    type += ConvertToLowerCase(tokenizer.ReadToken().text) + ' ';
  }
  const auto contains = [&](const char* part) { return type.find(part) != std::string::npos; };
  column.has_text_affinity =
      !contains("int") && (contains("char") || contains("clob") || contains("text"));
  column.has_numeric_affinity =
      !column.has_text_affinity && !type.empty() && !contains("blob") && !contains("any");
  column.has_real_affinity = column.has_numeric_affinity && !contains("int") &&
                             (contains("real") || contains("floa") || contains("doub"));
}

bool IsRealLiteral(const SqlToken& token) {
  constexpr size_t kMaxIntegerDigitCount = 18;
  return token.kind == SqlTokenKind::kNumber &&
         (token.text.find_first_of(".eE") != std::string_view::npos ||
          token.text.size() > kMaxIntegerDigitCount);
}

// Returns whether `token` is a number that can exceed 31 bits.
bool IsLongNumber(const SqlToken& token) {
  constexpr size_t kMaxShortDigitCount = 9;
  return token.kind == SqlTokenKind::kNumber && token.text.size() > kMaxShortDigitCount;
}

// `tokenizer` is behind the keyword DEFAULT.
bool IsUnstableDefault(SqlTokenizer tokenizer, const DeclaredColumn& column) {
  SqlToken token = tokenizer.ReadToken();
  while (token.MatchesAny({"(", "+", "-"})) token = tokenizer.ReadToken();
  return token.Matches("CAST") ||
         (column.has_text_affinity && token.MatchesAny({"TRUE", "FALSE"})) ||
         (IsLongNumber(token) && (token.text.starts_with('0') || IsRealLiteral(token)));
}

// Returns false only if no column of the table is generated or has an unstable default.
bool MayHaveComputedColumn(std::string_view table_sql) {
  const DeclaredColumn text_column{.has_text_affinity = true};  // Has the most unstable defaults.
  SqlTokenizer tokenizer(table_sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches("AS") ||
        (token.Matches("DEFAULT") && IsUnstableDefault(tokenizer, text_column))) {
      return true;
    }
  }
  return false;
}

// Returns false only if each key of the index is a single name, and it has no condition.
bool MayHaveExpression(std::string_view index_sql) {
  SqlTokenizer tokenizer(index_sql);
  SqlToken token = tokenizer.ReadToken();
  while (token && !token.Matches("(")) token = tokenizer.ReadToken();
  while (token && !token.Matches(")")) {
    if (!tokenizer.ReadToken().IsName()) return true;
    token = tokenizer.ReadToken();
    if (token.MatchesAny({"ASC", "DESC"})) token = tokenizer.ReadToken();
    if (!token.MatchesAny({",", ")"})) return true;
  }
  return static_cast<bool>(tokenizer.ReadToken());
}

// Versions differ in keys that a JSON encoder escapes, and in abbreviated paths that are no words.
bool IsStableJsonPath(const SqlToken& token) {
  const std::string path = ConvertToLowerCase(token.GetUnquotedText());
  const std::string characters =
      std::string("abcdefghijklmnopqrstuvwxyz0123456789_") + (path.starts_with('$') ? "$.[]" : "");
  return token.kind == SqlTokenKind::kString && path.find_first_of("0123456789") != 0 &&
         path.find_first_not_of(characters) == std::string::npos;
}

// Finds the expressions over one table's columns whose value can depend on the SQLite version.
class ExpressionClassifier {
 public:
  explicit ExpressionClassifier(std::string_view table_sql, IndexUser user = IndexUser::kWriter)
      : user_(user) {
    std::vector<DeclaredColumn> declared_columns = ParseDeclaredColumns(table_sql);
    for (DeclaredColumn& column : declared_columns) {
      if (user == IndexUser::kReplica && column.is_stored) column.expression = {};
    }
    // A generated column counts as dependent until it is classified, which avoids recursion.
    for (const DeclaredColumn& column : declared_columns) {
      const bool is_dependent = !column.expression.empty() || column.has_unstable_default;
      columns_[ConvertToLowerCase(column.name)] = {column.has_text_affinity,
                                                   column.has_numeric_affinity,
                                                   is_dependent,
                                                   {!column.expression.empty(), is_dependent}};
    }
    for (const DeclaredColumn& column : declared_columns) {
      if (column.expression.empty()) continue;
      Uses uses = FindUses(column.expression);
      uses.converts_to_text |= column.has_text_affinity;
      uses.converts_to_number |= column.has_numeric_affinity;
      columns_[ConvertToLowerCase(column.name)].is_dependent = uses.IsDependent();
      columns_[ConvertToLowerCase(column.name)].traits = uses.GetTraits();
      has_dependent_stored_column_ |= uses.IsDependent() && column.is_stored;
      has_dependent_unique_column_ |= uses.IsDependent() && column.is_in_unique_constraint;
    }
  }

  // Sets the properties of `index`, and returns whether it is a computed index.
  bool ClassifyIndex(std::string_view index_sql, ComputedIndex& index) const {
    IndexExpressions expressions = ParseIndexExpressions(index_sql);
    expressions.keys.push_back(expressions.condition);
    // The index of a constraint has no SQL.
    bool reads_dependent_column = index_sql.empty() && has_dependent_unique_column_;
    bool is_dependent = reads_dependent_column;
    for (const std::string_view expression : expressions.keys) {
      const Uses uses = FindUses(expression);
      is_dependent |= uses.IsDependent();
      reads_dependent_column |= uses.reads_dependent_column;
    }
    index.is_partial = !expressions.condition.empty();
    index.uses_stored_column = reads_dependent_column && has_dependent_stored_column_;
    return is_dependent;
  }

  ExpressionTraits ClassifyExpression(std::string_view expression) const {
    return FindUses(expression).GetTraits();
  }

 private:
  struct Column {
    bool is_text = false;
    bool is_number = false;
    bool is_dependent = false;
    ExpressionTraits traits;
  };

  struct Uses {
    bool has_unstable_operation = false;
    bool has_conditional = false;
    bool extracts_json = false;
    bool calls_text_function = false;
    bool reads_dependent_column = false;
    bool converts_to_text = false;
    bool converts_to_number = false;
    bool can_read_text = false;
    bool can_read_real = false;
    bool has_long_number = false;  // Old versions truncate the arguments of substr to 32 bits.

    ExpressionTraits GetTraits() const {
      return {calls_text_function,
              has_unstable_operation || (converts_to_text && has_long_number) ||
                  (converts_to_number && (can_read_text || extracts_json)),
              has_conditional};
    }
    bool IsDependent() const {
      return GetTraits().has_unstable_operation || extracts_json || reads_dependent_column ||
             (converts_to_text && (can_read_real || converts_to_number));
    }
  };

  // Returns whether one term of `expression` has a comparison, a text column and another column.
  bool ComparesTextWithNumber(std::string_view expression) const {
    bool has_comparison = false;
    bool has_text = false;
    bool has_number = false;
    bool is_in_between = false;
    SqlTokenizer tokenizer(expression);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (token.MatchesAny({"OR", "WHEN", "THEN", "ELSE"}) ||
          (token.Matches("AND") && !std::exchange(is_in_between, false))) {
        has_comparison = has_text = has_number = false;
      }
      is_in_between |= token.Matches("BETWEEN");
      has_comparison |=
          token.MatchesAny({"=", "==", "!=", "<>", "<", "<=", ">", ">=", "IS", "IN", "BETWEEN"});
      const auto column = columns_.find(ConvertToLowerCase(token.GetUnquotedText()));
      if (column == columns_.end() || token.IsLiteral()) continue;
      has_text |= column->second.is_text;
      has_number |= !column->second.is_text;
      if (has_comparison && has_text && has_number) return true;
    }
    return false;
  }

  Uses FindUses(std::string_view expression) const {
    Uses uses{.has_unstable_operation = ComparesTextWithNumber(expression)};
    bool calls_substr = false;
    bool calls_replace = false;
    bool calls_integer_function = false;  // Behind the first call of replace.
    SqlTokenizer tokenizer(expression);
    for (SqlToken previous, token = tokenizer.ReadToken(); token;
         previous = std::exchange(token, tokenizer.ReadToken())) {
      uses.has_long_number |= IsLongNumber(token);
      const bool is_call = token.IsName() && tokenizer.PeekToken().Matches("(");
      calls_substr |= is_call && token.MatchesAny({"substr", "substring"});
      calls_replace |= is_call && token.Matches("replace");
      calls_integer_function |= calls_replace && is_call && token.MatchesAny({"length", "instr"});
      uses.has_long_number |= calls_substr && token.Matches("<<");
      // With an empty pattern, old versions of replace do not convert a number to text.
      uses.has_unstable_operation |=
          calls_replace && (uses.can_read_real || calls_integer_function) &&
          previous.Matches(",") && tokenizer.PeekToken().Matches(",") &&
          (token.Matches("''") ||
           (!token.IsLiteral() && columns_.contains(ConvertToLowerCase(token.GetUnquotedText()))));
      uses.has_conditional |= token.Matches("CASE") || (is_call && token.Matches("iif"));
      const bool is_json_path = previous.MatchesAny({"->", "->>"}) ||
                                (uses.extracts_json && token.text.starts_with("'$"));
      uses.has_unstable_operation |= is_json_path && !IsStableJsonPath(token);
      if (token.MatchesAny({"||", "LIKE", "GLOB"}) ||
          (is_call && token.MatchesAny({"lower", "upper", "length", "substr", "substring", "trim",
                                        "ltrim", "rtrim", "replace", "instr", "hex"}))) {
        uses.converts_to_text = true;
        uses.calls_text_function |= !token.Matches("||");
      } else if (token.MatchesAny({"->", "->>"}) || (is_call && token.Matches("json_extract"))) {
        uses.extracts_json = true;
      } else if (token.MatchesAny({"+", "-", "*", "/", "%"}) || (is_call && token.Matches("abs"))) {
        const bool is_sign =
            previous.MatchesAny({"(", ","}) && tokenizer.PeekToken().kind == SqlTokenKind::kNumber;
        uses.converts_to_number |= !is_sign;
      } else if (is_call) {
        uses.has_unstable_operation |=
            !token.MatchesAny({"AND", "OR", "NOT", "IS", "IN", "BETWEEN", "CASE", "WHEN", "THEN",
                               "ELSE", "coalesce", "ifnull", "nullif", "iif", "typeof"});
      } else if (IsRealLiteral(token)) {
        uses.has_unstable_operation = true;
      } else if (token.IsName()) {
        const auto column = columns_.find(ConvertToLowerCase(token.GetUnquotedText()));
        if (column == columns_.end()) continue;
        uses.reads_dependent_column |= column->second.is_dependent;
        uses.calls_text_function |= column->second.traits.calls_text_function;
        uses.has_unstable_operation |= column->second.traits.has_unstable_operation;
        uses.has_conditional |= column->second.traits.has_conditional;
        uses.has_long_number |= calls_substr && previous.Matches(",");
        uses.can_read_text |= !column->second.is_number;
        uses.can_read_real |= !column->second.is_text;
      }
    }
    if (user_ == IndexUser::kReplica && std::exchange(uses.extracts_json, false)) {
      uses.can_read_text = uses.can_read_real = true;
    }
    return uses;
  }

  const IndexUser user_;
  std::map<std::string, Column> columns_;  // By name in lower case.
  bool has_dependent_stored_column_ = false;
  bool has_dependent_unique_column_ = false;
};

}  // namespace

std::vector<ExpressionTraits> ClassifyExpressions(std::string_view table_sql,
                                                  std::span<const std::string> expressions) {
  const ExpressionClassifier classifier(table_sql);
  std::vector<ExpressionTraits> traits;
  for (const std::string& expression : expressions) {
    traits.push_back(classifier.ClassifyExpression(expression));
  }
  return traits;
}

bool MayUseReplaceableFunction(std::string_view table_sql, std::string_view index_sql) {
  if (MayHaveExpression(index_sql)) return true;
  SqlTokenizer tokenizer(table_sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"AS", "COLLATE"})) return true;
  }
  return false;
}

IndexExpressions ParseIndexExpressions(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  IndexExpressions expressions{.keys = ReadListItems(tokenizer)};
  for (std::string_view& key : expressions.keys) {
    SqlTokenizer key_tokenizer(std::exchange(key, {}));
    bool follows_operand = false;  // Otherwise ASC or DESC is a column's name.
    while (const SqlToken token = key_tokenizer.ReadToken()) {
      if (follows_operand && token.MatchesAny({"ASC", "DESC"}) && !key_tokenizer.PeekToken()) break;
      follows_operand = token.kind != SqlTokenKind::kOperator || token.Matches(")");
      key = ExtendSpan(key, token);
    }
  }
  if (!tokenizer.SkipToken("WHERE")) return expressions;
  while (const SqlToken token = tokenizer.ReadToken()) {
    expressions.condition = ExtendSpan(expressions.condition, token);
  }
  return expressions;
}

std::vector<DeclaredColumn> ParseDeclaredColumns(std::string_view sql) {
  std::vector<DeclaredColumn> columns;
  std::set<std::string> unique_names;
  std::set<std::string> child_key_names;
  SqlTokenizer table_tokenizer(sql);
  for (const std::string_view item : ReadListItems(table_tokenizer)) {
    SqlTokenizer tokenizer(item);
    if (IsTableConstraint(item)) {
      while (const SqlToken token = tokenizer.ReadToken()) {
        if (!token.MatchesAny({"UNIQUE", "FOREIGN"})) continue;
        std::set<std::string>& names = token.Matches("UNIQUE") ? unique_names : child_key_names;
        for (const std::string_view key : ReadListItems(tokenizer)) {
          SqlTokenizer key_tokenizer(key);
          names.insert(ReadKeyColumnName(key_tokenizer));
        }
      }
      continue;
    }
    DeclaredColumn& column = columns.emplace_back();
    column.name = tokenizer.ReadToken().GetUnquotedText();
    column.definition = tokenizer.GetRemainingText();
    ReadColumnType(tokenizer, column);
    while (const SqlToken token = tokenizer.ReadToken()) {
      column.is_in_unique_constraint |= token.Matches("UNIQUE");
      column.is_child_key |= token.Matches("REFERENCES");
      if (token.Matches("DEFAULT"))
        column.has_unstable_default |= IsUnstableDefault(tokenizer, column);
      if (!token.Matches("AS") || !tokenizer.PeekToken().Matches("(")) continue;
      column.expression = ReadListItems(tokenizer).front();
      column.is_stored = tokenizer.SkipToken("STORED");
    }
  }
  for (DeclaredColumn& column : columns) {
    column.is_in_unique_constraint |= unique_names.contains(ConvertToLowerCase(column.name));
    column.is_child_key |= child_key_names.contains(ConvertToLowerCase(column.name));
  }
  return columns;
}

std::vector<DeclaredKey> ParseDeclaredKeys(std::string_view table_sql) {
  std::vector<DeclaredKey> keys;
  SqlTokenizer table_tokenizer(table_sql);
  for (const std::string_view item : ReadListItems(table_tokenizer)) {
    const bool is_table_constraint = IsTableConstraint(item);
    SqlTokenizer tokenizer(item);
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (!token.MatchesAny({"PRIMARY", "UNIQUE"})) continue;
      DeclaredKey& key = keys.emplace_back(DeclaredKey{.is_primary = token.Matches("PRIMARY")});
      const auto terms = is_table_constraint ? ReadListItems(tokenizer) : std::vector{item};
      for (const std::string_view term : terms) {
        SqlTokenizer term_tokenizer(term);
        key.column_names.push_back(ReadKeyColumnName(term_tokenizer));
        const bool has_collation = is_table_constraint && term_tokenizer.SkipToken("COLLATE");
        key.collation_names.push_back(has_collation ? ReadKeyColumnName(term_tokenizer) : "");
      }
    }
  }
  return keys;
}

std::set<std::string> ListStoredDependencies(std::string_view table_sql,
                                             std::vector<std::string_view> expressions) {
  std::map<std::string, DeclaredColumn> unvisited_columns;
  for (const DeclaredColumn& column : ParseDeclaredColumns(table_sql)) {
    unvisited_columns[ConvertToLowerCase(column.name)] = column;
  }
  std::set<std::string> names;
  while (!expressions.empty()) {
    SqlTokenizer tokenizer(expressions.back());
    expressions.pop_back();
    while (const SqlToken token = tokenizer.ReadToken()) {
      if (!token.IsName() || tokenizer.PeekToken().Matches("(")) continue;
      const auto column = unvisited_columns.extract(ConvertToLowerCase(token.GetUnquotedText()));
      if (column.empty()) continue;
      expressions.push_back(column.mapped().expression);
      if (column.mapped().is_stored) names.insert(column.mapped().name);
    }
  }
  return names;
}

std::vector<ComputedIndex> ListComputedIndexes(std::span<const SchemaEntry> schema,
                                               IndexUser user) {
  std::map<std::string, std::vector<size_t>> entries_by_table;
  for (size_t index = 0; index < schema.size(); ++index) {
    if (schema[index].type != "index") continue;
    entries_by_table[ConvertToLowerCase(schema[index].table_name)].push_back(index);
  }
  std::vector<ComputedIndex> indexes;
  for (size_t table_index = 0; table_index < schema.size(); ++table_index) {
    if (schema[table_index].type != "table") continue;
    const auto entries = entries_by_table.extract(ConvertToLowerCase(schema[table_index].name));
    if (entries.empty()) continue;
    // Each new connection calls this function, and most indexes only copy stored values.
    if (!MayHaveComputedColumn(schema[table_index].sql)) {
      std::erase_if(entries.mapped(), [&](size_t entry_index) {
        return !MayHaveExpression(schema[entry_index].sql);
      });
      if (entries.mapped().empty()) continue;
    }
    const ExpressionClassifier classifier(schema[table_index].sql, user);
    for (const size_t entry_index : entries.mapped()) {
      const SchemaEntry& entry = schema[entry_index];
      ComputedIndex index{entry.name, entry.root_page, entry_index, table_index};
      if (classifier.ClassifyIndex(entry.sql, index)) indexes.push_back(std::move(index));
    }
  }
  return indexes;
}

Result<std::vector<ComputedIndex>> ReadComputedIndexes(PageSource& pages) {
  if (pages.GetPageCount() == 0) return std::vector<ComputedIndex>();
  ASSIGN_OR_RETURN(const Bytes first_page, pages.ReadPage(1));
  const Result<DatabaseHeader> header = ParseDatabaseHeader(first_page.view());
  if (!header.ok() || header->page_size != pages.GetPageSize()) return std::vector<ComputedIndex>();
  const Result<std::vector<SchemaEntry>> schema =
      ReadUnlessMalformed(pages, [&](PageSource& source) { return ReadSchema(source, *header); });
  RETURN_IF_ERROR(schema);
  return ListComputedIndexes(*schema);
}

}  // namespace coldpage
