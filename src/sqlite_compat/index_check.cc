// An index is compared with its table by a sum of hashes of its keys. Unlike PRAGMA
// integrity_check, that reads both trees sequentially, and needs none of the application's
// collations.

#include "sqlite_compat/index_check.h"

#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "btree/compare.h"
#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/text_encoding.h"
#include "sql/tokenizer.h"
#include "sqlite_compat/partial_tree_source.h"
#include "sqlite_compat/replaced_functions.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// A record can store a whole real number as an integer, so the two have the same hash.
uint64_t HashKeyValue(Value value, uint64_t seed) {
  if (value.type == ValueType::kReal && value.real == std::trunc(value.real) &&
      std::abs(value.real) < 0x1p63) {
    value = Value::CreateInteger(static_cast<int64_t>(value.real));
  }
  seed += static_cast<uint64_t>(value.type);
  if (value.HasBytes()) return ComputeChecksum(value.bytes, seed);
  const auto bytes = std::bit_cast<std::array<char, 8>>(
      value.type == ValueType::kReal ? std::bit_cast<int64_t>(value.real) : value.integer);
  return ComputeChecksum({bytes.data(), bytes.size()}, seed);
}

// Returns the bytes other than printable ASCII. Versions of SQLite differ in numbers and dates,
// which have none, whereas a text function is replaced for them.
std::string ExtractNonAsciiBytes(std::string_view text) {
  std::string bytes;
  std::ranges::copy_if(text, std::back_inserter(bytes),
                       [](unsigned char byte) { return byte < ' ' || byte > '~'; });
  return bytes;
}

// Identifies a multiset of keys.
struct KeyHashes {
  struct Column {
    uint64_t value_sum = 0;
    uint64_t text_count = 0;
    uint64_t non_ascii_sum = 0;  // Of ExtractNonAsciiBytes.
  };

  explicit KeyHashes(size_t column_count) : columns(column_count) {}

  void AddValue(size_t column_index, Value value, TextEncoding encoding = TextEncoding::kUtf8) {
    Column& column = columns[column_index];
    std::string converted_text;
    if (value.type == ValueType::kText) {
      if (encoding != TextEncoding::kUtf8) {
        converted_text = ConvertToUtf8(value.bytes, encoding);
        value.bytes = converted_text;
      }
      const std::string bytes = ExtractNonAsciiBytes(value.bytes);
      if (!bytes.empty()) column.non_ascii_sum += ComputeChecksum(bytes);
      ++column.text_count;
    }
    const uint64_t hash = HashKeyValue(value, 0);
    column.value_sum += hash;
    key_hash = HashKeyValue(Value::CreateInteger(static_cast<int64_t>(hash)), key_hash);
  }
  void FinishKey() { key_sum += std::exchange(key_hash, 0); }

  uint64_t key_hash = 0;  // Of the unfinished key.
  uint64_t key_sum = 0;
  std::vector<Column> columns;
};

// Text is in UTF-8, or with `keeps_encoding` in the database's encoding.
Value GetResultValue(sqlite3_stmt* statement, int column, bool keeps_encoding = false) {
  const int type = sqlite3_column_type(statement, column);
  if (type == SQLITE_NULL) return Value::CreateNull();
  if (type == SQLITE_INTEGER) return Value::CreateInteger(sqlite3_column_int64(statement, column));
  if (type == SQLITE_FLOAT) return Value::CreateReal(sqlite3_column_double(statement, column));
  const void* data = type == SQLITE_TEXT && !keeps_encoding
                         ? sqlite3_column_text(statement, column)
                         : sqlite3_column_blob(statement, column);
  const std::string_view bytes(static_cast<const char*>(data),
                               data == nullptr ? 0 : sqlite3_column_bytes(statement, column));
  return type == SQLITE_TEXT ? Value::CreateText(bytes) : Value::CreateBlob(bytes);
}

std::string_view GetArgumentText(sqlite3_value* argument) {
  const auto* text = reinterpret_cast<const char*>(sqlite3_value_text(argument));
  return {text, static_cast<size_t>(text == nullptr ? 0 : sqlite3_value_bytes(argument))};
}

void RegisterNonAsciiComparison(sqlite3* connection) {
  const auto compare_values = [](sqlite3_context* context, int, sqlite3_value** arguments) {
    const std::string_view left = GetArgumentText(arguments[0]);
    const std::string_view right = GetArgumentText(arguments[1]);
    sqlite3_result_int(context, ExtractNonAsciiBytes(left) == ExtractNonAsciiBytes(right) ? 1 : 0);
  };
  sqlite3_create_function(connection, "coldpage_has_same_non_ascii", 2, SQLITE_UTF8, nullptr,
                          compare_values, nullptr, nullptr);
}

// Returns whether `expression` has a function that quotes text unless it has the JSON subtype.
bool ReadsJsonSubtype(std::string_view expression) {
  SqlTokenizer tokenizer(expression);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"json_array", "json_array_insert", "json_object", "json_quote",
                          "json_insert", "json_replace", "json_set", "jsonb_array",
                          "jsonb_array_insert", "jsonb_object", "jsonb_insert", "jsonb_replace",
                          "jsonb_set"})) {
      return true;
    }
  }
  return false;
}

bool CallsJsonbFunction(std::string_view expression) {
  SqlTokenizer tokenizer(expression);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (ConvertToLowerCase(token.text).starts_with("jsonb") && tokenizer.PeekToken().Matches("(")) {
      return true;
    }
  }
  return false;
}

// Returns an expression for the text of `value` without its quotes and backslashes.
std::string FormatUnquotedJson(std::string_view value) {
  return fmt::format(R"(replace(replace({}, '"', ''), '\', '') COLLATE BINARY)", value);
}

// Returns the tokens of `expression` that certainly name a column.
std::vector<SqlToken> ListColumnTokens(std::string_view expression,
                                       const std::set<std::string>& lower_case_names) {
  std::vector<SqlToken> tokens;
  SqlTokenizer tokenizer(expression);
  bool is_in_type = false;
  SqlToken previous;
  while (const SqlToken token = tokenizer.ReadToken()) {
    // A keyword is a name where an operand must begin, unless it can begin an operand itself.
    const bool is_keyword =
        sqlite3_keyword_check(token.text.data(), static_cast<int>(token.text.size())) != 0 &&
        ((previous && !previous.MatchesAny({"(", ",", "+", "||", "THEN", "ELSE"})) ||
         token.MatchesAny({"ALL", "CASE", "DISTINCT", "NOT", "NULL"}));
    previous = token;
    is_in_type = token.Matches("AS") || (is_in_type && !token.Matches(")"));
    if (token.Matches("COLLATE")) tokenizer.ReadToken();
    if (!is_in_type && token.IsName() && !token.IsLiteral() &&
        !tokenizer.PeekToken().Matches("(") && !is_keyword &&
        lower_case_names.contains(ConvertToLowerCase(token.GetUnquotedText()))) {
      tokens.push_back(token);
    }
  }
  return tokens;
}

constexpr size_t kMaxCombinedColumnCount = 4;
constexpr size_t kMaxVariantCount = 16;

// Returns copies of `expression` in which sets of columns have the JSON subtype: each set of a few
// columns, or else single ones and all of them.
std::vector<std::string> ListSubtypeVariants(std::string_view expression,
                                             const std::set<std::string>& lower_case_names) {
  const std::vector<SqlToken> tokens = ListColumnTokens(expression, lower_case_names);
  std::map<std::string, size_t> column_indexes;
  for (const SqlToken& token : tokens) {
    column_indexes.emplace(ConvertToLowerCase(token.GetUnquotedText()), column_indexes.size());
  }
  const size_t column_count = column_indexes.size();
  const bool has_all_sets = column_count <= kMaxCombinedColumnCount;
  std::vector<std::string> variants(has_all_sets ? (size_t{1} << column_count) - 1
                                                 : std::min(column_count + 1, kMaxVariantCount));
  for (size_t index = 0; index < variants.size(); ++index) {
    const char* position = expression.begin();
    for (const SqlToken& token : tokens) {
      const size_t column_index = column_indexes[ConvertToLowerCase(token.GetUnquotedText())];
      const bool has_subtype = has_all_sets ? ((index + 1) >> column_index & 1) != 0
                                            : index == 0 || index == column_index + 1;
      if (!has_subtype) continue;
      variants[index].append(std::exchange(position, token.text.end()), token.text.begin());
      variants[index] += fmt::format(
          "(CASE WHEN typeof({0}) = 'text' AND json_valid({0}) THEN json({0}) ELSE {0} END)",
          token.text);
    }
    variants[index].append(position, expression.end());
  }
  return variants;
}

// Returns whether the outermost operation of `expression` is a function of ReadsJsonSubtype.
bool IsJsonConstruction(std::string_view expression) {
  SqlTokenizer tokenizer(expression);
  if (!ReadsJsonSubtype(tokenizer.ReadToken().text) || !tokenizer.SkipToken("(")) return false;
  for (int depth = 1; const SqlToken token = tokenizer.ReadToken();) {
    if (token.Matches("(")) ++depth;
    if (token.Matches(")") && --depth == 0) break;
  }
  return !tokenizer.ReadToken();
}

std::set<std::string> ListInputNames(std::string_view expression,
                                     const std::set<std::string>& lower_case_names) {
  std::set<std::string> names;
  for (const SqlToken& token : ListColumnTokens(expression, lower_case_names)) {
    names.insert(ConvertToLowerCase(token.GetUnquotedText()));
  }
  return names;
}

// Returns a term that requires at most `max_count` of the columns `names` to contain JSON text.
std::string FormatJsonInputLimit(const std::set<std::string>& names, int max_count) {
  std::string sum = "0";
  for (const std::string& name : names) {
    sum += fmt::format(" + (typeof({0}) = 'text' AND json_valid({0}))", QuoteIdentifier(name));
  }
  return fmt::format(" AND {} <= {}", sum, max_count);
}

// Returns terms that exclude a row in which the value of `column` can depend on JSON subtypes that
// ListSubtypeVariants does not reproduce.
std::string FormatKnownSubtypeTerms(const DeclaredColumn& column,
                                    std::span<const DeclaredColumn> columns,
                                    const std::set<std::string>& lower_case_names) {
  std::string terms;
  // Constructed JSON is compared without its quotes, whichever inputs had the subtype.
  if (ReadsJsonSubtype(column.expression) && !IsJsonConstruction(column.expression)) {
    const std::set<std::string> names = ListInputNames(column.expression, lower_case_names);
    if (names.size() > kMaxCombinedColumnCount) {
      terms = FormatJsonInputLimit(names, names.size() < kMaxVariantCount ? 2 : 1);
    }
  }
  std::map<std::string, std::string_view> virtual_expressions;
  for (const DeclaredColumn& other : columns) {
    if (other.is_stored || other.expression.empty()) continue;
    virtual_expressions[ConvertToLowerCase(other.name)] = other.expression;
  }
  std::vector<std::string_view> expressions = {column.expression};
  for (size_t index = 0; index < expressions.size(); ++index) {
    const std::set<std::string> names = ListInputNames(expressions[index], lower_case_names);
    if (index > 0 && ReadsJsonSubtype(expressions[index])) terms += FormatJsonInputLimit(names, 0);
    for (const std::string& name : names) {
      const auto input = virtual_expressions.extract(name);
      if (!input.empty()) expressions.push_back(input.mapped());
    }
  }
  return terms;
}

// Returns the condition that this SQLite cannot have computed the value of the STORED `column`.
std::string FormatStaleValueCondition(const DeclaredColumn& column,
                                      const std::set<std::string>& lower_case_names) {
  // The unary plus makes the comparison apply the column's affinity to the expression.
  std::string condition = "{0} COLLATE BINARY IS NOT +({1})";
  // A REAL column rounds an integer above 2^53, but a comparison does not.
  if (column.has_numeric_affinity) {
    condition +=
        " AND (typeof({0}) != 'real' OR abs({0}) < 9e15 OR {0} IS NOT CAST(({1}) AS REAL))";
  }
  // An inserted value keeps its JSON subtype until the row is saved.
  if (ReadsJsonSubtype(column.expression)) {
    condition += " AND (typeof({0}) != 'text' OR " + FormatUnquotedJson("{0}") + " IS NOT " +
                 FormatUnquotedJson("({1})") + ")";
    // Flag 8 accepts only well-formed JSONB. A SQLite without JSONB has no such flags.
    if (CallsJsonbFunction(column.expression)) {
      condition += " AND CASE WHEN json_valid({0}, 8) AND json_valid(({1}), 8) THEN " +
                   FormatUnquotedJson("json({0})") + " IS NOT " + FormatUnquotedJson("json({1})") +
                   " ELSE 1 END";
    }
  }
  const std::string name = QuoteIdentifier(column.name);
  condition = fmt::format(fmt::runtime(condition), name, column.expression);
  if (!ReadsJsonSubtype(column.expression)) return condition;
  // A value that is derived from such JSON, such as its length, differs in more than quotes.
  for (const std::string& variant : ListSubtypeVariants(column.expression, lower_case_names)) {
    condition += fmt::format(" AND {} COLLATE BINARY IS NOT +({})", name, variant);
  }
  return condition;
}

struct StoredColumnConditions {
  // One of the given STORED columns of the row differs from its expression.
  std::string is_stale = "0";
  // Any STORED column does. An UPDATE of the row recomputes all of them.
  std::string has_any_difference = "0";
  // Such a column calls a text function, and only the text of a real number could make versions of
  // SQLite differ in that way. This needs RegisterNonAsciiComparison.
  std::string has_replaced_function = "0";
};

StoredColumnConditions FormatStoredColumnConditions(std::string_view table_sql,
                                                    const std::set<std::string>& column_names) {
  const std::vector<DeclaredColumn> all_columns = ParseDeclaredColumns(table_sql);
  std::vector<DeclaredColumn> columns = all_columns;
  std::set<std::string> lower_case_names;
  for (const DeclaredColumn& column : columns)
    lower_case_names.insert(ConvertToLowerCase(column.name));
  std::erase_if(columns, [](const DeclaredColumn& column) { return !column.is_stored; });
  std::vector<std::string> names;
  names.reserve(columns.size());
  for (const DeclaredColumn& column : columns) names.push_back(QuoteIdentifier(column.name));
  const std::vector<ExpressionTraits> traits = ClassifyExpressions(table_sql, names);
  StoredColumnConditions conditions;
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string term = " OR " + FormatStaleValueCondition(columns[index], lower_case_names) +
                             FormatKnownSubtypeTerms(columns[index], all_columns, lower_case_names);
    if (column_names.contains(columns[index].name)) conditions.is_stale += term;
    conditions.has_any_difference += term;
    if (!traits[index].calls_text_function ||
        (traits[index].has_unstable_operation && traits[index].has_conditional)) {
      continue;
    }
    conditions.has_replaced_function += term;
    if (!traits[index].depends_on_version) continue;
    conditions.has_replaced_function +=
        fmt::format(" AND typeof({0}) = typeof({1}) AND NOT coldpage_has_same_non_ascii({0}, {1})",
                    names[index], columns[index].expression);
  }
  return conditions;
}

// Returns kInvalidArgument if the database's contents caused the connection's last error.
Status MakeIndexError(sqlite3* connection, std::string_view operation, const ComputedIndex& index) {
  const int code = sqlite3_errcode(connection) & 0xff;
  StatusCode status_code = StatusCode::kLimitExceeded;
  if (code == SQLITE_IOERR) status_code = StatusCode::kIoError;
  if (code == SQLITE_ERROR || code == SQLITE_CONSTRAINT || code == SQLITE_CORRUPT) {
    status_code = StatusCode::kInvalidArgument;
  }
  return MakeError(status_code, "SQLite {} cannot {} index {:?}: {:?}", sqlite3_libversion(),
                   operation, index.name, std::string_view(sqlite3_errmsg(connection)));
}

// Returns an empty name if columns have all three.
std::string FindRowidName(std::string_view table_sql) {
  std::set<std::string> names = {"rowid", "_rowid_", "oid"};
  for (const DeclaredColumn& column : ParseDeclaredColumns(table_sql)) {
    names.erase(ConvertToLowerCase(column.name));
  }
  return names.empty() ? "" : *names.begin();
}

// NOT INDEXED has no effect on a WITHOUT ROWID table, whose primary key has no schema entry.
std::string FormatTableAccessPath(sqlite3_stmt* index_list, std::span<const SchemaEntry> schema) {
  enum { kName = 1, kOrigin = 3 };
  while (sqlite3_step(index_list) == SQLITE_ROW) {
    const std::string_view name = GetResultValue(index_list, kName).bytes;
    if (GetResultValue(index_list, kOrigin).bytes == "pk" &&
        std::ranges::find(schema, name, &SchemaEntry::name) == schema.end()) {
      return "INDEXED BY " + QuoteIdentifier(name);
    }
  }
  return "NOT INDEXED";
}

StatementHandle PrepareStatement(sqlite3* connection, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  return StatementHandle(statement);
}

// Returns the pages of a tree that have rows or index entries.
Result<std::vector<PageNumber>> ListRecordPages(PageSource& pages, const DatabaseHeader& header,
                                                PageNumber root_page) {
  ASSIGN_OR_RETURN(TreePages tree, ListTreePages(pages, header.usable_size, root_page));
  std::vector<PageNumber> page_numbers;
  if (!tree.is_table) page_numbers = std::move(tree.interior_pages);
  for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
  return page_numbers;
}

// An index of one database version, with the pages whose cells the other version can lack.
struct ChangedIndex {
  ComputedIndex index;
  std::vector<PageNumber> index_pages;
  std::vector<PageNumber> table_pages;
};

class IndexChecker {
 public:
  IndexChecker(PageSource& pages, const DatabaseHeader& header, std::vector<SchemaEntry> schema,
               SqliteHandle connection, sqlite3* host)
      : pages_(pages),
        header_(header),
        schema_(std::move(schema)),
        connection_(std::move(connection)),
        host_functions_(connection_.get(), host) {
    // A stored schema can have string literals in double quotes with any build of SQLite.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
    // An object that this SQLite cannot parse must not prevent the check of the others.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
    sqlite3_collation_needed(connection_.get(), this, DefinePlaceholderCollation);
    RegisterNonAsciiComparison(connection_.get());
  }
  IndexChecker(const IndexChecker&) = delete;
  IndexChecker& operator=(const IndexChecker&) = delete;

  Result<IndexMismatch> CheckIndex(const ComputedIndex& index) {
    IndexMismatch mismatch{index};
    const Status status = FindMismatch(mismatch, /*checks_order=*/false);
    // An index counts as mismatched if the database's contents prevent its check.
    if (status.code() != StatusCode::kInvalidArgument) RETURN_IF_ERROR(status);
    mismatch.has_other_keys |= !status.ok();
    return mismatch;
  }

  // Unlike CheckIndex, it also compares the order of keys, and only a finished check can fail.
  IndexMismatch CheckOrdinaryIndex(const ComputedIndex& index) {
    IndexMismatch mismatch{index};
    const bool is_checked = FindMismatch(mismatch, /*checks_order=*/true).ok();
    mismatch.has_other_keys &= is_checked;
    return mismatch;
  }

  // Returns the sum of the key hashes in `change.index_pages`, less that of the rows in
  // `change.table_pages`. Returns kInvalidArgument if a row is stale or cannot be checked. `source`
  // is this checker's page source.
  Result<uint64_t> ComputeKeyDifference(PartialTreeSource& source, const ChangedIndex& change) {
    source.SelectPages(schema_[change.index.table_entry_index].root_page, change.table_pages);
    PartialScan scan{source, change.index_pages};
    IndexMismatch mismatch{change.index};
    partial_scan_ = &scan;
    const Status status = FindMismatch(mismatch, /*checks_order=*/false);
    partial_scan_ = nullptr;
    RETURN_IF_ERROR(status);
    if (mismatch.has_other_keys || mismatch.has_stale_column) {
      return MakeError(StatusCode::kInvalidArgument, "index {:?} is mismatched", mismatch.name);
    }
    return scan.key_difference;
  }

 private:
  struct PartialScan {
    PartialTreeSource& source;
    const std::vector<PageNumber>& index_pages;
    uint64_t key_difference = 0;
  };

  struct KeyOrder {
    Collation collation = Collation::kBinary;
    bool is_descending = false;
  };

  // A query that computes consecutive columns of an index from its table.
  struct KeyQuery {
    std::string_view from_clause;
    std::span<const std::string> keys;
    size_t first_key_index = 0;
    std::span<const KeyOrder> orders;  // Of the leading columns whose order is checked.
  };

  static void DefinePlaceholderCollation(void* checker, sqlite3* connection, int encoding,
                                         const char* name) {
    if (ParseCollation(name) != Collation::kUnknown) return;
    const auto record_call = [](void* self, int, const void*, int, const void*) {
      static_cast<IndexChecker*>(self)->has_called_placeholder_ = true;
      return 0;
    };
    sqlite3_create_collation(connection, name, encoding, checker, record_call);
  }

  Status FindMismatch(IndexMismatch& index, bool checks_order) {
    enum { kName = 2, kIsDescending = 3, kCollation = 4, kIsKey = 5 };
    const SchemaEntry& table = schema_[index.table_entry_index];
    const IndexExpressions expressions = ParseIndexExpressions(schema_[index.entry_index].sql);
    // A table can shadow a table-valued pragma function, but not a PRAGMA statement.
    const StatementHandle columns =
        Prepare(FormatSql("PRAGMA index_xinfo(%Q)", index.name.c_str()));
    if (!columns) return MakeCheckError(index);
    std::vector<std::string> keys;
    std::vector<KeyOrder> orders;
    // The keys are followed by the rowid or the rest of the primary key.
    while (sqlite3_step(columns.get()) == SQLITE_ROW) {
      const Collation collation = ParseCollation(GetResultValue(columns.get(), kCollation).bytes);
      index.needs_application |= collation == Collation::kUnknown;
      const bool is_key = sqlite3_column_int(columns.get(), kIsKey) != 0;
      if (is_key && checks_order) {
        orders.push_back({collation, sqlite3_column_int(columns.get(), kIsDescending) != 0});
      }
      if (const Value name = GetResultValue(columns.get(), kName); name.HasBytes()) {
        keys.push_back(QuoteIdentifier(name.bytes));
      } else if (is_key) {
        keys.emplace_back(keys.size() < expressions.keys.size() ? expressions.keys[keys.size()]
                                                                : "");
      } else if (std::string rowid_name = FindRowidName(table.sql); !rowid_name.empty()) {
        keys.push_back(std::move(rowid_name));
      }
    }
    if (sqlite3_reset(columns.get()) != SQLITE_OK) return MakeCheckError(index);
    // This SQLite cannot parse the index, so its ordinary connections reject the whole schema.
    if (keys.empty()) return {};
    const StatementHandle indexes = Prepare(FormatSql("PRAGMA index_list(%Q)", table.name.c_str()));
    if (!indexes) return MakeCheckError(index);
    const std::string table_clause = fmt::format("FROM {} {}", QuoteIdentifier(table.name),
                                                 FormatTableAccessPath(indexes.get(), schema_));
    if (sqlite3_reset(indexes.get()) != SQLITE_OK) return MakeCheckError(index);
    // A new value can also move a row into a partial index, so this covers the whole table.
    if (index.uses_stored_column) {
      std::vector<std::string_view> inputs(keys.begin(), keys.end());
      inputs.push_back(expressions.condition);
      index.stored_column_names = ListStoredDependencies(table.sql, std::move(inputs));
    }
    if (!index.stored_column_names.empty()) {
      RETURN_IF_ERROR(CompareStoredColumns(table_clause, index));
    }
    const std::string from_clause = fmt::format("{} WHERE CASE WHEN {} THEN 1 END", table_clause,
                                                index.is_partial ? expressions.condition : "1");
    ASSIGN_OR_RETURN(const bool is_computable, CompareKeys({from_clause, keys, 0, orders}, index));
    if (is_computable) return {};
    index.needs_application = true;
    for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
      RETURN_IF_ERROR(CompareKeys({from_clause, {&keys[key_index], 1}, key_index}, index));
    }
    return {};
  }

  // Sets `has_stale_column` and `needs_application` of `index`.
  Status CompareStoredColumns(std::string_view table_clause, IndexMismatch& index) {
    enum { kIsStale = 0, kHasReplacedFunction = 1 };
    const StoredColumnConditions conditions = FormatStoredColumnConditions(
        schema_[index.table_entry_index].sql, index.stored_column_names);
    // The first column also finds any function or collation that an UPDATE of the row would lack.
    const StatementHandle rows = Prepare(fmt::format(
        "SELECT CASE WHEN {0} THEN {1} END, CASE WHEN {0} THEN {2} END {3}", conditions.is_stale,
        conditions.has_any_difference, conditions.has_replaced_function, table_clause));
    if (!rows && !IsUnknownFunctionError()) return MakeCheckError(index);
    has_called_placeholder_ = false;
    bool has_stale_column = false;
    std::vector<bool> is_suspect_by_row;
    while (rows && !has_called_placeholder_ && StepTableScan(rows.get()) == SQLITE_ROW) {
      has_stale_column |= sqlite3_column_int(rows.get(), kIsStale) != 0;
      is_suspect_by_row.push_back(sqlite3_column_int(rows.get(), kHasReplacedFunction) != 0);
    }
    if (!rows || has_called_placeholder_) {
      index.needs_application = true;
      return {};
    }
    index.has_stale_column = has_stale_column;
    if (sqlite3_reset(rows.get()) != SQLITE_OK) return MakeCheckError(index);
    while (!is_suspect_by_row.empty() && !is_suspect_by_row.back()) is_suspect_by_row.pop_back();
    SetRealDigitCount(connection_.get(), kOldRealDigitCount);
    for (const bool is_suspect : is_suspect_by_row) {
      if (index.needs_application || StepTableScan(rows.get()) != SQLITE_ROW) break;
      index.needs_application =
          is_suspect && sqlite3_column_int(rows.get(), kHasReplacedFunction) != 0;
    }
    SetRealDigitCount(connection_.get(), kRealDigitCount);
    return sqlite3_reset(rows.get()) == SQLITE_OK ? Status() : MakeCheckError(index);
  }

  StatementHandle Prepare(const std::string& sql) {
    return PrepareStatement(connection_.get(), sql);
  }

  int StepTableScan(sqlite3_stmt* rows) const {
    return partial_scan_ != nullptr ? partial_scan_->source.StepScan(rows) : sqlite3_step(rows);
  }

  // The second message is that for a function in a generated column.
  bool IsUnknownFunctionError() const {
    const std::string_view message = sqlite3_errmsg(connection_.get());
    return message.starts_with("no such function: ") || message.starts_with("unknown function: ");
  }

  Status MakeCheckError(const ComputedIndex& index) {
    return MakeIndexError(connection_.get(), "check", index);
  }

  // Adds the differences to `index`. Returns false instead if `query` needs a function or
  // collation of the application.
  Result<bool> CompareKeys(const KeyQuery& query, IndexMismatch& index) {
    const StatementHandle rows =
        Prepare(fmt::format("SELECT {} {}", fmt::join(query.keys, ", "), query.from_clause));
    if (!rows && IsUnknownFunctionError()) return false;
    if (!rows) return MakeCheckError(index);
    has_called_placeholder_ = false;
    const KeyHashes computed = SumComputedKeyHashes(rows.get());
    if (has_called_placeholder_) return false;
    if (sqlite3_reset(rows.get()) != SQLITE_OK) return MakeCheckError(index);
    const Result<KeyHashes> stored = SumStoredKeyHashes(index.root_page, query);
    if (partial_scan_ != nullptr && stored.ok()) {
      partial_scan_->key_difference += stored->key_sum - computed.key_sum;
      return true;
    }
    index.has_other_keys |= !stored.ok() || stored->key_sum != computed.key_sum;
    if (stored.ok() && stored->key_sum != computed.key_sum && !index.needs_application) {
      ASSIGN_OR_RETURN(index.needs_application,
                       HasReplacedFunction(index, query, rows.get(), *stored, computed));
    }
    return true;
  }

  KeyHashes SumComputedKeyHashes(sqlite3_stmt* rows) const {
    const int column_count = sqlite3_column_count(rows);
    KeyHashes hashes(column_count);
    while (!has_called_placeholder_ && StepTableScan(rows) == SQLITE_ROW) {
      for (int column = 0; column < column_count; ++column) {
        hashes.AddValue(column, GetResultValue(rows, column, /*keeps_encoding=*/true),
                        header_.encoding);
      }
      hashes.FinishKey();
    }
    return hashes;
  }

  // Returns whether a key or the condition calls a text function, and differs in a way that no
  // version of SQLite explains. `rows` is the statement of `query`, which has every key.
  Result<bool> HasReplacedFunction(const ComputedIndex& index, const KeyQuery& query,
                                   sqlite3_stmt* rows, const KeyHashes& stored,
                                   const KeyHashes& computed) {
    std::vector<std::string> expressions(query.keys.begin(), query.keys.end());
    // The last column identifies the row. If it differs, the condition is the cause.
    const bool has_same_rows = stored.columns.back().value_sum == computed.columns.back().value_sum;
    if (!has_same_rows) {
      std::ranges::fill(expressions, "");
      expressions.back() = ParseIndexExpressions(schema_[index.entry_index].sql).condition;
    }
    const auto traits = ClassifyExpressions(schema_[index.table_entry_index].sql, expressions);
    const auto has_other_non_ascii = [&](size_t column, const KeyHashes& expected) {
      return has_same_rows &&
             stored.columns[column].text_count == expected.columns[column].text_count &&
             stored.columns[column].non_ascii_sum != expected.columns[column].non_ascii_sum;
    };
    std::vector<size_t> suspect_columns;
    for (size_t column = 0; column < traits.size(); ++column) {
      const KeyHashes::Column& actual = stored.columns[column];
      const KeyHashes::Column& expected = computed.columns[column];
      if (!traits[column].calls_text_function || actual.value_sum == expected.value_sum) continue;
      if (!traits[column].has_unstable_operation ||
          (!traits[column].has_conditional && has_other_non_ascii(column, computed))) {
        suspect_columns.push_back(column);
      }
    }
    if (suspect_columns.empty()) return false;
    // Only the text of a real number can explain these.
    SetRealDigitCount(connection_.get(), kOldRealDigitCount);
    const KeyHashes old_hashes = SumComputedKeyHashes(rows);
    SetRealDigitCount(connection_.get(), kRealDigitCount);
    if (sqlite3_reset(rows) != SQLITE_OK) return MakeCheckError(index);
    return std::ranges::any_of(suspect_columns, [&](size_t column) {
      return old_hashes.columns[column].value_sum == computed.columns[column].value_sum ||
             (has_other_non_ascii(column, computed) && has_other_non_ascii(column, old_hashes));
    });
  }

  // Keys with an unknown collation count as ordered.
  bool AreRecordsOrdered(RecordReader first, RecordReader second,
                         std::span<const KeyOrder> orders) const {
    for (const KeyOrder& key : orders) {
      if (!first.HasNext() || !second.HasNext()) break;
      const std::partial_ordering order =
          CompareValues(first.ReadNext(), second.ReadNext(), key.collation, header_.encoding);
      if (!std::is_eq(order)) return key.is_descending ? !std::is_lt(order) : !std::is_gt(order);
    }
    return true;
  }

  Result<KeyHashes> SumStoredKeyHashes(PageNumber root_page, const KeyQuery& query) {
    ASSIGN_OR_RETURN(const std::vector<PageNumber> page_numbers,
                     partial_scan_ != nullptr ? partial_scan_->index_pages
                                              : ListRecordPages(pages_, header_, root_page));
    Status malformed_error(StatusCode::kCorrupt, "malformed index page");
    // Bounds the work if cells share an overflow chain.
    uint64_t remaining_bytes = uint64_t{pages_.GetPageCount()} * pages_.GetPageSize();
    KeyHashes hashes(query.keys.size());
    const auto add_page_keys = [&](PageNumber page_number, const Bytes& image) -> Status {
      const auto page = BtreePage::Parse(image.view(), page_number, header_.usable_size);
      if (!page) return malformed_error;
      std::string previous_record;
      for (size_t cell_index = 0; cell_index < page->GetCellCount(); ++cell_index) {
        const std::optional<Cell> cell = page->GetCell(cell_index);
        if (!cell || cell->payload_size > remaining_bytes) return malformed_error;
        remaining_bytes -= cell->payload_size;
        ASSIGN_OR_RETURN(std::string record, ReadPayload(pages_, header_.usable_size, *cell));
        RecordReader reader(record);
        if (cell_index > 0 &&
            !AreRecordsOrdered(RecordReader(previous_record), reader, query.orders)) {
          return malformed_error;
        }
        const size_t end_column = query.first_key_index + query.keys.size();
        for (size_t column = 0; column < end_column && reader.HasNext(); ++column) {
          const Value value = reader.ReadNext();
          if (column < query.first_key_index) continue;
          hashes.AddValue(column - query.first_key_index, value, header_.encoding);
        }
        hashes.FinishKey();
        previous_record = std::move(record);
      }
      return {};
    };
    RETURN_IF_ERROR(pages_.ReadPages(page_numbers, add_page_keys));
    return hashes;
  }

  PageSource& pages_;
  const DatabaseHeader header_;
  const std::vector<SchemaEntry> schema_;
  const SqliteHandle connection_;
  HostFunctionProxy host_functions_;
  bool has_called_placeholder_ = false;
  PartialScan* partial_scan_ = nullptr;  // Null in a check of whole trees.
};

// The database before or after a transaction.
struct ComparedVersion {
  PageSource& pages;
  DatabaseHeader header;
  std::vector<SchemaEntry> schema;
  std::vector<ChangedIndex> indexes;
};

Result<ComparedVersion> ReadComparedVersion(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  return ComparedVersion{pages, header, std::move(schema)};
}

struct TreeDifference {
  std::vector<PageNumber> old_pages;
  std::vector<PageNumber> new_pages;
};

// Returns the ListRecordPages of two versions of a tree, without the unchanged pages of both.
Result<TreeDifference> CompareTrees(const ComparedVersion& old_version, PageNumber old_root_page,
                                    const ComparedVersion& new_version, PageNumber new_root_page,
                                    std::span<const PageNumber> changed_pages) {
  ASSIGN_OR_RETURN(auto old_pages,
                   ListRecordPages(old_version.pages, old_version.header, old_root_page));
  ASSIGN_OR_RETURN(auto new_pages,
                   ListRecordPages(new_version.pages, new_version.header, new_root_page));
  const size_t page_count =
      std::max(old_version.pages.GetPageCount(), new_version.pages.GetPageCount());
  std::vector<bool> is_unchanged_old_page(page_count + 1);
  for (const PageNumber page : old_pages) is_unchanged_old_page[page] = true;
  for (const PageNumber page : changed_pages) is_unchanged_old_page[page] = false;
  std::vector<bool> is_shared(page_count + 1);
  for (const PageNumber page : new_pages) is_shared[page] = is_unchanged_old_page[page];
  for (std::vector<PageNumber>* pages : {&old_pages, &new_pages}) {
    std::erase_if(*pages, [&](PageNumber page) -> bool { return is_shared[page]; });
  }
  return TreeDifference{std::move(old_pages), std::move(new_pages)};
}

// Adds the members of `indexes` that have changed pages to both versions. Returns false if one has
// another definition in `old_version`.
Result<bool> AddChangedIndexes(ComparedVersion& old_version, ComparedVersion& new_version,
                               std::span<const ComputedIndex> indexes,
                               std::span<const PageNumber> changed_pages) {
  std::map<std::string, ComputedIndex> old_indexes;
  for (const ComputedIndex& index : ListComputedIndexes(old_version.schema)) {
    old_indexes[index.name] = index;
  }
  std::map<size_t, TreeDifference> differences;  // By the entry's index in the new schema.
  for (const ComputedIndex& index : indexes) {
    if (!old_indexes.contains(index.name)) return false;
    const ComputedIndex& old_index = old_indexes[index.name];
    for (const auto& [old_entry_index, entry_index] :
         {std::pair(old_index.entry_index, index.entry_index),
          std::pair(old_index.table_entry_index, index.table_entry_index)}) {
      const SchemaEntry& old_entry = old_version.schema[old_entry_index];
      const SchemaEntry& entry = new_version.schema[entry_index];
      if (entry.sql != old_entry.sql) return false;
      if (differences.contains(entry_index)) continue;
      ASSIGN_OR_RETURN(differences[entry_index],
                       CompareTrees(old_version, old_entry.root_page, new_version, entry.root_page,
                                    changed_pages));
    }
    const TreeDifference& keys = differences[index.entry_index];
    const TreeDifference& rows = differences[index.table_entry_index];
    old_version.indexes.push_back({old_index, keys.old_pages, rows.old_pages});
    new_version.indexes.push_back({index, keys.new_pages, rows.new_pages});
  }
  return true;
}

// Returns the ComputeKeyDifference of each index of `version`.
Result<std::vector<uint64_t>> ListKeyDifferences(const ComparedVersion& version, sqlite3* host) {
  PartialTreeSource source(version.pages);
  std::optional<IndexChecker> checker;
  std::vector<uint64_t> differences;
  for (const ChangedIndex& index : version.indexes) {
    uint64_t& difference = differences.emplace_back();
    if (index.index_pages.empty() && index.table_pages.empty()) continue;
    if (!checker) {
      ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
      checker.emplace(source, version.header, version.schema, std::move(connection), host);
    }
    ASSIGN_OR_RETURN(difference, checker->ComputeKeyDifference(source, index));
  }
  return differences;
}

// The pages that both versions share contribute equally to their sums of key hashes.
Result<bool> HasEqualKeyDifferences(PageSource& old_pages, PageSource& new_pages,
                                    std::span<const PageNumber> changed_pages,
                                    std::span<const ComputedIndex> indexes, sqlite3* host) {
  ASSIGN_OR_RETURN(ComparedVersion old_version, ReadComparedVersion(old_pages));
  ASSIGN_OR_RETURN(ComparedVersion new_version, ReadComparedVersion(new_pages));
  ASSIGN_OR_RETURN(const bool has_same_definitions,
                   AddChangedIndexes(old_version, new_version, indexes, changed_pages));
  if (!has_same_definitions) return false;
  ASSIGN_OR_RETURN(const auto old_differences, ListKeyDifferences(old_version, host));
  ASSIGN_OR_RETURN(const auto new_differences, ListKeyDifferences(new_version, host));
  return old_differences == new_differences;
}

// Appends the text of `columns` in each row of `sql` to `rows`.
Status ReadTextRows(sqlite3* connection, const ComputedIndex& index, const std::string& sql,
                    std::initializer_list<int> columns,
                    std::vector<std::vector<std::string>>& rows) {
  sqlite3_stmt* statement = nullptr;
  int code = sqlite3_prepare_v2(connection, sql.c_str(), -1, &statement, nullptr);
  const StatementHandle handle(statement);
  while (statement != nullptr && (code = sqlite3_step(statement)) == SQLITE_ROW) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const int column : columns) {
      row.emplace_back(GetArgumentText(sqlite3_column_value(statement, column)));
    }
  }
  return code == SQLITE_DONE ? Status() : MakeIndexError(connection, "rebuild", index);
}

Status RunRebuildSql(sqlite3* connection, const ComputedIndex& index, const std::string& sql) {
  const int code = sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr);
  return code == SQLITE_OK ? Status() : MakeIndexError(connection, "rebuild", index);
}

std::string FormatReindex(const ComputedIndex& index) {
  return fmt::format("REINDEX main.{};", QuoteIdentifier(index.name));
}

// Returns the FormatTableAccessPath of the table of `index`.
Result<std::string> ReadAccessPath(sqlite3* connection, std::span<const SchemaEntry> schema,
                                   const ComputedIndex& index) {
  const SchemaEntry& table = schema[index.table_entry_index];
  const StatementHandle index_list =
      PrepareStatement(connection, FormatSql("PRAGMA main.index_list(%Q)", table.name.c_str()));
  if (!index_list) return MakeIndexError(connection, "rebuild", index);
  std::string access_path = FormatTableAccessPath(index_list.get(), schema);
  if (sqlite3_reset(index_list.get()) != SQLITE_OK) {
    return MakeIndexError(connection, "rebuild", index);
  }
  return access_path;
}

// Returns a hash of the values of each expression, in the row order of the table of `index`.
Result<std::vector<uint64_t>> HashExpressions(sqlite3* connection,
                                              std::span<const SchemaEntry> schema,
                                              const ComputedIndex& index,
                                              std::span<const std::string> expressions) {
  const SchemaEntry& table = schema[index.table_entry_index];
  ASSIGN_OR_RETURN(const std::string access_path, ReadAccessPath(connection, schema, index));
  const StatementHandle rows = PrepareStatement(
      connection, fmt::format("SELECT {} FROM main.{} {}", fmt::join(expressions, ", "),
                              QuoteIdentifier(table.name), access_path));
  std::vector<uint64_t> hashes(expressions.size());
  while (rows && sqlite3_step(rows.get()) == SQLITE_ROW) {
    for (int column = 0; uint64_t & hash : hashes) {
      const Value value = GetResultValue(rows.get(), column++, /*keeps_encoding=*/true);
      // The type is part of the seed, because an expression can distinguish 1 from 1.0.
      hash = HashKeyValue(value, hash + static_cast<uint64_t>(value.type));
    }
  }
  if (!rows || sqlite3_reset(rows.get()) != SQLITE_OK) {
    return MakeIndexError(connection, "rebuild", index);
  }
  return hashes;
}

// Returns a hash of the values of each STORED column in the table of `index`, by column name.
Result<std::map<std::string, uint64_t>> HashStoredColumns(sqlite3* connection,
                                                          std::span<const SchemaEntry> schema,
                                                          const ComputedIndex& index) {
  std::map<std::string, uint64_t> hashes;
  std::vector<std::string> quoted_names;
  for (const DeclaredColumn& column : ParseDeclaredColumns(schema[index.table_entry_index].sql)) {
    if (column.is_stored) hashes[column.name] = 0;
  }
  quoted_names.reserve(hashes.size());
  for (const auto& [name, hash] : hashes) quoted_names.push_back(QuoteIdentifier(name));
  ASSIGN_OR_RETURN(const auto values, HashExpressions(connection, schema, index, quoted_names));
  for (size_t column = 0; auto& [name, hash] : hashes) hash = values[column++];
  return hashes;
}

struct ForeignKey {
  struct Column {
    std::string parent_name;  // Empty for an implicit reference to the primary key.
    std::string child_name;
  };

  std::string parent_table;
  std::vector<Column> columns;
};

Result<std::vector<ForeignKey>> ListForeignKeys(sqlite3* connection, const ComputedIndex& index,
                                                const std::string& child_table) {
  enum { kSequence = 1, kParentTable = 2, kChildColumn = 3, kParentColumn = 4 };
  std::vector<std::vector<std::string>> rows;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.foreign_key_list(%Q)", child_table.c_str()),
                               {kSequence, kParentTable, kParentColumn, kChildColumn}, rows));
  std::vector<ForeignKey> keys;
  for (const std::vector<std::string>& row : rows) {
    if (row[0] == "0") keys.push_back({row[1], {}});
    keys.back().columns.push_back({row[2], row[3]});
  }
  return keys;
}

// Fails if `index` finds a parent for a child key, and this SQLite computes another key for that
// row.
Status CheckParentIndex(sqlite3* connection, std::span<const SchemaEntry> schema,
                        const ComputedIndex& index) {
  const SchemaEntry& table = schema[index.table_entry_index];
  enum { kName = 2, kIsKey = 5 };
  std::vector<std::vector<std::string>> columns;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.index_xinfo(%Q)", index.name.c_str()),
                               {kName, kIsKey}, columns));
  std::set<std::string> key_names;
  std::string is_same_row = "1";
  for (const std::vector<std::string>& column : columns) {
    const bool is_key = column[1] == "1";
    const std::string name = is_key || !column[0].empty() ? column[0] : FindRowidName(table.sql);
    if (name.empty()) return {};
    if (is_key) {
      key_names.insert(ConvertToLowerCase(name));
    } else {
      is_same_row += fmt::format(" AND computed.{0} = parent.{0}", QuoteIdentifier(name));
    }
  }
  // The key columns can include a part of the primary key.
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.expression.empty() || !key_names.contains(ConvertToLowerCase(column.name)))
      continue;
    is_same_row += fmt::format(" AND computed.{0} = parent.{0}", QuoteIdentifier(column.name));
  }
  for (const SchemaEntry& child : schema) {
    if (child.type != "table" || child.root_page == 0) continue;
    ASSIGN_OR_RETURN(const auto keys, ListForeignKeys(connection, index, child.name));
    for (const ForeignKey& key : keys) {
      if (ConvertToLowerCase(key.parent_table) != ConvertToLowerCase(table.name)) continue;
      std::set<std::string> parent_names;
      std::string has_old_key = "1";
      std::string has_new_key = "1";
      for (const auto& [parent_name, child_name] : key.columns) {
        parent_names.insert(ConvertToLowerCase(parent_name));
        const std::string term =
            QuoteIdentifier(parent_name) + " = +child." + QuoteIdentifier(child_name);
        has_old_key += " AND parent." + term;
        has_new_key += " AND computed." + term;
      }
      if (parent_names != key_names) continue;
      ASSIGN_OR_RETURN(const std::string access_path, ReadAccessPath(connection, schema, index));
      const std::string sql = fmt::format(
          "SELECT 1 FROM main.{0} AS child CROSS JOIN main.{1} AS parent INDEXED BY {2} "
          "CROSS JOIN main.{1} AS computed {3} WHERE {4} AND {5} AND ({6}) IS NOT 1 LIMIT 1",
          QuoteIdentifier(child.name), QuoteIdentifier(table.name), QuoteIdentifier(index.name),
          access_path, has_old_key, is_same_row, has_new_key);
      std::vector<std::vector<std::string>> rows;
      RETURN_IF_ERROR(ReadTextRows(connection, index, sql, {}, rows));
      if (rows.empty()) continue;
      return MakeError(
          StatusCode::kInvalidArgument,
          "SQLite {} cannot rebuild index {:?}: it computes other values for a VIRTUAL "
          "column that table {:?} references, so make that an ordinary column",
          sqlite3_libversion(), index.name, child.name);
    }
  }
  return {};
}

struct ForeignKeyState {
  std::vector<std::vector<std::string>> orphans;  // Sorted.
  // Of the table's child keys without NULL, and of its parent keys in the rows that have a child.
  std::vector<uint64_t> key_hashes;
};

// Covers the tables with a foreign key on a generated column of the table of `index`. Fails if
// SQLite cannot check such a table.
Result<ForeignKeyState> ReadForeignKeyState(sqlite3* connection,
                                            std::span<const SchemaEntry> schema,
                                            const ComputedIndex& index) {
  const SchemaEntry& table = schema[index.table_entry_index];
  std::set<std::string> generated_names;
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.expression.empty()) generated_names.insert(ConvertToLowerCase(column.name));
  }
  const auto is_generated = [&](std::string_view table_name, std::string_view column_name) {
    return ConvertToLowerCase(table_name) == ConvertToLowerCase(table.name) &&
           generated_names.contains(ConvertToLowerCase(column_name));
  };
  ForeignKeyState state;
  std::vector<std::string> expressions;
  for (const SchemaEntry& child : schema) {
    if (child.type != "table" || child.root_page == 0) continue;
    ASSIGN_OR_RETURN(const auto keys, ListForeignKeys(connection, index, child.name));
    const size_t expression_count = expressions.size();
    for (const ForeignKey& key : keys) {
      std::vector<std::string> parent_values;
      std::vector<std::string> child_values;
      for (const auto& [parent_name, child_name] : key.columns) {
        parent_values.push_back(QuoteIdentifier(parent_name));
        child_values.push_back("+" + QuoteIdentifier(child_name));
      }
      for (const auto& [parent_name, child_name] : key.columns) {
        if (is_generated(child.name, child_name)) {
          expressions.push_back(fmt::format("CASE WHEN {} NOTNULL THEN {} END",
                                            fmt::join(child_values, " NOTNULL AND "),
                                            QuoteIdentifier(child_name)));
        }
        if (!is_generated(key.parent_table, parent_name)) continue;
        expressions.push_back(
            fmt::format("CASE WHEN ({}) IN (SELECT {} FROM main.{}) THEN {} END",
                        fmt::join(parent_values, ", "), fmt::join(child_values, ", "),
                        QuoteIdentifier(child.name), QuoteIdentifier(parent_name)));
      }
    }
    if (expressions.size() == expression_count) continue;
    enum { kChildTable = 0, kRowid = 1, kKeyId = 3 };
    RETURN_IF_ERROR(ReadTextRows(connection, index,
                                 FormatSql("PRAGMA main.foreign_key_check(%Q)", child.name.c_str()),
                                 {kChildTable, kRowid, kKeyId}, state.orphans));
  }
  if (expressions.empty()) return state;
  std::ranges::sort(state.orphans);
  ASSIGN_OR_RETURN(state.key_hashes, HashExpressions(connection, schema, index, expressions));
  return state;
}

// Returns the lower-case names of the STORED `columns`, and of all that they can read.
std::set<std::string> ListReachableColumns(std::span<const DeclaredColumn> columns) {
  std::map<std::string, std::string_view> expressions;
  std::vector<std::string> pending_names;
  for (const DeclaredColumn& column : columns) {
    expressions[ConvertToLowerCase(column.name)] = column.expression;
    if (column.is_stored) pending_names.push_back(ConvertToLowerCase(column.name));
  }
  std::set<std::string> names;
  while (!pending_names.empty()) {
    const auto column = expressions.extract(pending_names.back());
    pending_names.pop_back();
    if (column.empty()) continue;
    names.insert(column.key());
    SqlTokenizer tokenizer(column.mapped());
    while (const SqlToken token = tokenizer.ReadToken()) {
      pending_names.push_back(ConvertToLowerCase(token.GetUnquotedText()));
    }
  }
  return names;
}

// Returns `table_sql` with constants in the VIRTUAL columns that no STORED column reads. An UPDATE
// compiles all of them, although they can call the application's functions.
std::string ReplaceUnusedVirtualColumns(std::string_view table_sql) {
  const std::vector<DeclaredColumn> columns = ParseDeclaredColumns(table_sql);
  const std::set<std::string> needed_names = ListReachableColumns(columns);
  std::string sql;
  const char* position = table_sql.begin();
  for (const DeclaredColumn& column : columns) {
    if (column.expression.empty() || needed_names.contains(ConvertToLowerCase(column.name))) {
      continue;
    }
    sql.append(std::exchange(position, column.expression.end()), column.expression.begin());
    // The constant satisfies NOT NULL, and the column's type in a STRICT table.
    sql += column.has_text_affinity || column.has_numeric_affinity ? "0" : "x''";
  }
  return sql.append(position, table_sql.end());
}

// Returns `table_sql` without UNIQUE constraints, and with `removes_primary_key` without its
// primary key. Appends `added_constraint` to its list of columns and constraints.
std::string ReplaceConstraints(std::string_view table_sql, bool removes_primary_key,
                               std::string_view added_constraint) {
  std::string sql;
  const char* position = table_sql.begin();
  const char* list_end = table_sql.end();
  SqlTokenizer tokenizer(table_sql);
  while (SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches(")")) list_end = token.text.begin();
    if (!token.Matches("UNIQUE") && !(removes_primary_key && token.Matches("PRIMARY"))) continue;
    sql.append(position, token.text.begin());
    while (tokenizer.PeekToken().MatchesAny({"KEY", "ASC", "DESC"})) token = tokenizer.ReadToken();
    // Both replacements have no effect, and accept a constraint name and an ON CONFLICT clause.
    int depth = int{tokenizer.SkipToken("(")};
    sql += depth == 0 ? "NULL" : "CHECK (1)";
    while (depth > 0 && tokenizer.PeekToken()) {
      token = tokenizer.ReadToken();
      depth += int{token.Matches("(")} - int{token.Matches(")")};
    }
    position = list_end = token.text.end();
  }
  return sql.append(position, list_end).append(added_constraint).append(list_end, table_sql.end());
}

// Returns a definition of `table` with the same record format and row order, but without the
// indexes of its constraints.
Result<std::string> FormatUnindexedTable(sqlite3* connection, const SchemaEntry& table,
                                         const ComputedIndex& index) {
  enum { kOrigin = 3 };
  std::vector<std::vector<std::string>> origins;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.index_list(%Q)", table.name.c_str()),
                               {kOrigin}, origins));
  // An alias of the rowid has no index.
  const bool has_key_index =
      std::ranges::any_of(origins, [](const auto& row) { return row[0] == "pk"; });
  // Only a WITHOUT ROWID table has these. Its sort order can be that of an equal UNIQUE constraint.
  enum { kName = 2, kIsDescending = 3, kCollation = 4, kIsKey = 5 };
  std::vector<std::vector<std::string>> columns;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.index_xinfo(%Q)", table.name.c_str()),
                               {kIsKey, kName, kCollation, kIsDescending}, columns));
  std::vector<std::string> keys;
  for (const std::vector<std::string>& column : columns) {
    if (column[0] == "0") continue;
    keys.push_back(fmt::format("{} COLLATE {} {}", QuoteIdentifier(column[1]),
                               QuoteIdentifier(column[2]), column[3] == "0" ? "ASC" : "DESC"));
  }
  return ReplaceConstraints(
      ReplaceUnusedVirtualColumns(table.sql), has_key_index,
      keys.empty() ? "" : fmt::format(", PRIMARY KEY ({})", fmt::join(keys, ", ")));
}

// Calls `run` while each second member of `definitions` replaces the first in sqlite_schema.
Status RunWithDefinitions(sqlite3* connection, const ComputedIndex& index,
                          std::span<const std::pair<SchemaEntry, SchemaEntry>> definitions,
                          const std::function<Status()>& run) {
  const auto format_update = [](const SchemaEntry& source, const SchemaEntry& target) {
    return FormatSql(
        "UPDATE main.sqlite_schema SET name = %Q, sql = %Q WHERE name = %Q AND type = %Q;",
        target.name.c_str(), target.sql.empty() ? nullptr : target.sql.c_str(), source.name.c_str(),
        source.type.c_str());
  };
  std::string replace_sql;
  std::string restore_sql;
  for (const auto& [original, replacement] : definitions) {
    replace_sql += format_update(original, replacement);
    restore_sql += format_update(replacement, original);
  }
  const auto update_schema = [&](const std::string& sql) -> Status {
    Status status = RunRebuildSql(connection, index, "PRAGMA writable_schema=ON;" + sql);
    RETURN_IF_ERROR(RunRebuildSql(connection, index, "PRAGMA writable_schema=RESET"));
    return status;
  };
  RETURN_IF_ERROR(update_schema(replace_sql));
  Status status = run();
  // Any other error is fatal to the transaction and its connection.
  if (status.code() != StatusCode::kInvalidArgument) RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(update_schema(restore_sql));
  return status;
}

// Updates the rows in which one of `column_names` is stale, and changes no index.
Status UpdateWithoutIndexes(sqlite3* connection, std::span<const SchemaEntry> schema,
                            const ComputedIndex& index, const std::set<std::string>& column_names) {
  const SchemaEntry& table = schema[index.table_entry_index];
  // An UPDATE of any ordinary column recomputes every STORED column of its row.
  enum { kName = 1, kKeyPosition = 5 };
  std::vector<std::vector<std::string>> columns;
  RETURN_IF_ERROR(ReadTextRows(connection, index,
                               FormatSql("PRAGMA main.table_info(%Q)", table.name.c_str()),
                               {kKeyPosition, kName}, columns));
  if (columns.empty()) return MakeIndexError(connection, "rebuild", index);
  // A column outside the primary key lets SQLite overwrite each row in one pass.
  const std::string column_name = QuoteIdentifier(std::ranges::min(columns)[1]);
  const std::string table_name = QuoteIdentifier(table.name);
  ASSIGN_OR_RETURN(const std::string table_sql, FormatUnindexedTable(connection, table, index));
  std::vector<std::pair<SchemaEntry, SchemaEntry>> definitions;
  definitions.emplace_back(table, table).second.sql = table_sql;
  for (const SchemaEntry& entry : schema) {
    if (entry.type != "index" ||
        ConvertToLowerCase(entry.table_name) != ConvertToLowerCase(table.name)) {
      continue;
    }
    SchemaEntry& replacement = definitions.emplace_back(entry, entry).second;
    // The primary key of a WITHOUT ROWID table now has the name of the first constraint's index.
    if (entry.sql.empty()) replacement.name += "_disabled";
    replacement.sql = fmt::format("CREATE INDEX {} ON {}({} COLLATE BINARY) WHERE 0",
                                  QuoteIdentifier(replacement.name), table_name, column_name);
  }
  const std::string sql =
      fmt::format("UPDATE OR ABORT main.{0} NOT INDEXED SET {1} = {1} WHERE {2}", table_name,
                  column_name, FormatStoredColumnConditions(table.sql, column_names).is_stale);
  return RunWithDefinitions(connection, index, definitions,
                            [&] { return RunRebuildSql(connection, index, sql); });
}

// Returns the other indexes that a recomputation for `indexes` can affect, and whose keys only the
// application computes.
Result<std::vector<IndexMismatch>> ListApplicationIndexes(PageSource& pages,
                                                          std::span<const SchemaEntry> schema,
                                                          std::span<const IndexMismatch> indexes) {
  std::set<size_t> stale_tables;
  std::set<size_t> rebuilt_entries;
  for (const IndexMismatch& index : indexes) {
    if (index.has_stale_column) stale_tables.insert(index.table_entry_index);
    rebuilt_entries.insert(index.entry_index);
  }
  std::vector<ComputedIndex> other_indexes = ListComputedIndexes(schema);
  std::erase_if(other_indexes, [&](const ComputedIndex& index) {
    return !index.uses_stored_column || !stale_tables.contains(index.table_entry_index) ||
           rebuilt_entries.contains(index.entry_index);
  });
  if (other_indexes.empty()) return std::vector<IndexMismatch>();
  ASSIGN_OR_RETURN(auto mismatches, ListMismatchedIndexes(pages, other_indexes));
  std::erase_if(mismatches, [](const IndexMismatch& index) {
    return !index.needs_application || !index.has_other_keys;
  });
  return mismatches;
}

// Recomputes the rows in which one of `column_names` is stale. That UPDATE can change any STORED
// column without updating its indexes, so each index that reads a changed column is rebuilt.
Status UpdateStaleRows(sqlite3* connection, std::span<const SchemaEntry> schema,
                       const ComputedIndex& index, const std::set<std::string>& column_names,
                       std::span<const IndexMismatch> application_indexes) {
  const SchemaEntry& table = schema[index.table_entry_index];
  ASSIGN_OR_RETURN(const auto old_hashes, HashStoredColumns(connection, schema, index));
  RETURN_IF_ERROR(UpdateWithoutIndexes(connection, schema, index, column_names));
  ASSIGN_OR_RETURN(const auto hashes, HashStoredColumns(connection, schema, index));
  const auto is_changed = [&](const std::string& name) {
    return hashes.at(name) != old_hashes.at(name);
  };
  for (const SchemaEntry& entry : schema) {
    if (entry.type != "index" ||
        ConvertToLowerCase(entry.table_name) != ConvertToLowerCase(table.name)) {
      continue;
    }
    const ComputedIndex table_index{entry.name};
    // The index of a constraint has no SQL, and the pragma omits expressions.
    enum { kColumnName = 2 };
    std::vector<std::vector<std::string>> columns;
    RETURN_IF_ERROR(ReadTextRows(connection, table_index,
                                 FormatSql("PRAGMA main.index_info(%Q)", entry.name.c_str()),
                                 {kColumnName}, columns));
    auto [inputs, condition] = ParseIndexExpressions(entry.sql);
    inputs.push_back(condition);
    for (std::vector<std::string>& column : columns) {
      column[0] = QuoteIdentifier(column[0]);
      inputs.emplace_back(column[0]);
    }
    if (std::ranges::none_of(ListStoredDependencies(table.sql, inputs), is_changed)) continue;
    if (std::ranges::count(application_indexes, entry.name, &ComputedIndex::name) != 0) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "SQLite {} cannot rebuild index {:?}: it needs a function or collation of the "
          "application, and reads a STORED column that must be recomputed, so make that "
          "an ordinary column",
          sqlite3_libversion(), entry.name);
    }
    RETURN_IF_ERROR(RunRebuildSql(connection, table_index, FormatReindex(table_index)));
  }
  return {};
}

// Recomputes the table of `index` for its members of `indexes`, and rebuilds the indexes and
// full-text indexes of the changed columns. After an error, the caller must undo that.
Status RecomputeStoredColumns(sqlite3* connection, std::span<const SchemaEntry> schema,
                              const ComputedIndex& index, std::span<const IndexMismatch> indexes,
                              std::span<const IndexMismatch> application_indexes) {
  std::set<std::string> column_names;
  for (const IndexMismatch& other : indexes) {
    if (!other.has_stale_column || other.table_entry_index != index.table_entry_index) continue;
    column_names.insert(other.stored_column_names.begin(), other.stored_column_names.end());
  }
  const auto update_rows = [&] {
    return UpdateStaleRows(connection, schema, index, column_names, application_indexes);
  };
  const auto make_error = [&](std::string_view dependent) {
    return MakeError(StatusCode::kInvalidArgument,
                     "SQLite {} cannot rebuild index {:?}: it computes other values for a STORED "
                     "column of {}, so make that an ordinary column",
                     sqlite3_libversion(), index.name, dependent);
  };
  ASSIGN_OR_RETURN(const auto old_state, ReadForeignKeyState(connection, schema, index));
  RETURN_IF_ERROR(update_rows());
  ASSIGN_OR_RETURN(const auto state, ReadForeignKeyState(connection, schema, index));
  const bool keeps_parents = state.key_hashes == old_state.key_hashes &&
                             std::ranges::includes(old_state.orphans, state.orphans);
  return keeps_parents ? Status() : make_error("a foreign key");
}

}  // namespace

void SetRealDigitCount(sqlite3* connection, int digit_count) {
  constexpr int kOption = 1023;  // SQLITE_DBCONFIG_FP_DIGITS. The system's headers can be older.
  sqlite3_db_config(connection, kOption, digit_count, nullptr);
}

uint32_t ParseIndexVersion(std::string_view header) {
  const char* field = &header[kIndexVersionFieldOffset];
  const bool is_valid =
      LoadBigEndian32(field + 4) == LoadBigEndian32(&header[kChangeCounterOffset]);
  return is_valid ? LoadBigEndian32(field) : 0;
}

std::string FormatIndexVersionField(std::string_view header, uint32_t version_number) {
  std::string field(kIndexVersionFieldSize, '\0');
  StoreBigEndian32(field.data(), version_number);
  if (version_number != 0) header.copy(&field[4], 4, kChangeCounterOffset);
  return field;
}

std::string DescribeApplicationIndex(const IndexMismatch& index) {
  if (index.has_stale_column) {
    return fmt::format(
        "index {:?} is on a table whose STORED columns have other values than SQLite {} computes, "
        "and can depend on a function or collation of the application; to update that table here, "
        "load any such function, or run REINDEX outside a transaction and then recompute them "
        "as in docs/sqlite.md#exported-files",
        index.name, sqlite3_libversion());
  }
  return fmt::format(
      "index {:?} has other entries than SQLite {} computes, and can depend on a function or "
      "collation of the application; to use it here, run REINDEX or DROP INDEX outside a "
      "transaction, after loading any such function",
      index.name, sqlite3_libversion());
}

Result<std::vector<IndexMismatch>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes,
                                                         sqlite3* host) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ErrorRecordingSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, std::move(schema), std::move(connection), host);
  std::vector<IndexMismatch> mismatched_indexes;
  for (const ComputedIndex& index : indexes) {
    const Result<IndexMismatch> result = checker.CheckIndex(index);
    RETURN_IF_ERROR(source.GetReadStatus());
    RETURN_IF_ERROR(result);
    if (result->has_other_keys || result->has_stale_column) mismatched_indexes.push_back(*result);
  }
  return mismatched_indexes;
}

Result<bool> HasConsistentIndexChanges(PageSource& base, PageChanges& changes,
                                       std::span<const ComputedIndex> indexes, sqlite3* host) {
  ErrorRecordingSource old_pages(base);
  ErrorRecordingSource new_pages(changes);
  Result<bool> result =
      HasEqualKeyDifferences(old_pages, new_pages, changes.ListChangedPages(), indexes, host);
  RETURN_IF_ERROR(old_pages.GetReadStatus());
  RETURN_IF_ERROR(new_pages.GetReadStatus());
  // The database's contents prevent the check.
  const StatusCode code = result.status().code();
  if (code == StatusCode::kInvalidArgument || code == StatusCode::kCorrupt) return false;
  return result;
}

Result<std::optional<IndexMismatch>> FindMismatchedOrdinaryIndex(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  std::set<size_t> computed_entries;
  for (const ComputedIndex& index : ListComputedIndexes(schema)) {
    computed_entries.insert(index.entry_index);
  }
  ErrorRecordingSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, schema, std::move(connection), nullptr);
  // An index follows its table in the schema.
  std::map<std::string, size_t> table_entries;
  for (size_t entry_index = 0; entry_index < schema.size(); ++entry_index) {
    const SchemaEntry& entry = schema[entry_index];
    if (entry.type == "table") table_entries[ConvertToLowerCase(entry.name)] = entry_index;
    if (entry.type != "index" || computed_entries.contains(entry_index)) continue;
    const auto table = table_entries.find(ConvertToLowerCase(entry.table_name));
    if (table == table_entries.end()) continue;
    IndexMismatch index =
        checker.CheckOrdinaryIndex({entry.name, entry.root_page, entry_index, table->second,
                                    !ParseIndexExpressions(entry.sql).condition.empty()});
    RETURN_IF_ERROR(source.GetReadStatus());
    if (index.has_other_keys) return std::optional(std::move(index));
  }
  return std::nullopt;
}

Status CheckReferencedKeys(sqlite3* connection, PageSource& pages,
                           std::span<const IndexMismatch> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  for (const IndexMismatch& index : indexes) {
    if (!index.has_other_keys || index.is_partial) continue;
    RETURN_IF_ERROR(CheckParentIndex(connection, schema, index));
  }
  return {};
}

Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const IndexMismatch> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ASSIGN_OR_RETURN(const auto application_indexes, ListApplicationIndexes(pages, schema, indexes));
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
  sqlite3_exec(connection, "PRAGMA ignore_check_constraints=ON", nullptr, nullptr, nullptr);
  const auto is_fatal = [&](const Status& error) {
    return !error.ok() && (error.code() != StatusCode::kInvalidArgument ||
                           sqlite3_get_autocommit(connection) != 0);
  };
  std::vector<Status> errors;
  // The UPDATE below must find the old keys of its rows in every index.
  for (const IndexMismatch& index : indexes) {
    errors.push_back(RunRebuildSql(connection, index, FormatReindex(index)));
    if (is_fatal(errors.back())) return errors.back();
  }
  std::map<size_t, Status> errors_by_table;
  for (size_t position = 0; position < indexes.size(); ++position) {
    const IndexMismatch& index = indexes[position];
    if (!index.has_stale_column) continue;
    if (!errors_by_table.contains(index.table_entry_index)) {
      RETURN_IF_ERROR(RunRebuildSql(connection, index, "SAVEPOINT stored_columns"));
      const Status error =
          RecomputeStoredColumns(connection, schema, index, indexes, application_indexes);
      if (is_fatal(error)) return error;
      if (!error.ok()) {
        RETURN_IF_ERROR(RunRebuildSql(connection, index, "ROLLBACK TO stored_columns"));
      }
      errors_by_table[index.table_entry_index] = error;
    }
    errors[position] = errors_by_table[index.table_entry_index];
  }
  const size_t rebuilt_count =
      std::erase_if(errors, [](const Status& error) { return error.ok(); });
  return IndexRebuildResult{rebuilt_count, errors.empty() ? Status() : errors.front()};
}

}  // namespace coldpage
