// An index is compared with its table by a sum of hashes of its keys. Unlike PRAGMA
// integrity_check, that reads both trees sequentially, and needs none of the application's
// collations.

#include "pack/index_check.h"

#include <bit>
#include <cmath>
#include <set>

#include "btree/compare.h"
#include "btree/error_recording_source.h"
#include "btree/page_source_connection.h"
#include "btree/record.h"
#include "btree/sqlite_coding.h"
#include "btree/text_encoding.h"
#include "sql/tokenizer.h"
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

// Versions of SQLite agree on these bytes of a value, but a Unicode lower() or upper() does not.
std::string ExtractNonAsciiBytes(std::string_view text) {
  std::string bytes;
  std::ranges::copy_if(text, std::back_inserter(bytes),
                       [](char byte) { return (byte & 0x80) != 0; });
  return bytes;
}

// Identifies a multiset of keys.
struct KeyHashes {
  void AddValue(Value value, TextEncoding encoding = TextEncoding::kUtf8) {
    std::string converted_text;
    if (value.type == ValueType::kText) {
      if (encoding != TextEncoding::kUtf8) {
        converted_text = ConvertToUtf8(value.bytes, encoding);
        value.bytes = converted_text;
      }
      const std::string bytes = ExtractNonAsciiBytes(value.bytes);
      if (!bytes.empty()) non_ascii_sum += ComputeChecksum(bytes);
    }
    key_hash = HashKeyValue(value, key_hash);
  }
  void FinishKey() {
    key_sum += std::exchange(key_hash, 0);
    ++key_count;
  }

  uint64_t key_hash = 0;  // Of the unfinished key.
  uint64_t key_sum = 0;
  uint64_t key_count = 0;
  uint64_t non_ascii_sum = 0;  // Of the non-ASCII bytes of each text value.
};

// Applications often replace these functions by ones that also convert non-ASCII letters.
bool CallsCaseFunction(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.MatchesAny({"lower", "upper"}) && tokenizer.PeekToken().Matches("(")) return true;
  }
  return false;
}

Value GetResultValue(sqlite3_stmt* statement, int column) {
  const int type = sqlite3_column_type(statement, column);
  if (type == SQLITE_NULL) return Value::CreateNull();
  if (type == SQLITE_INTEGER) return Value::CreateInteger(sqlite3_column_int64(statement, column));
  if (type == SQLITE_FLOAT) return Value::CreateReal(sqlite3_column_double(statement, column));
  const void* data = type == SQLITE_TEXT ? sqlite3_column_text(statement, column)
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

// Returns a condition for the rows in which a STORED column differs from its expression, unless a
// replaced lower() or upper() computed it. It needs RegisterNonAsciiComparison.
std::string FormatStaleRowCondition(const std::vector<DeclaredColumn>& columns) {
  std::string condition = "0";
  for (const DeclaredColumn& column : columns) {
    if (!column.is_stored) continue;
    // The unary plus makes the comparison apply the column's affinity to the expression.
    condition += fmt::format(" OR {} COLLATE BINARY IS NOT +({})", QuoteIdentifier(column.name),
                             column.expression);
    if (CallsCaseFunction(column.expression)) {
      condition += fmt::format(" AND coldpage_has_same_non_ascii({}, {})",
                               QuoteIdentifier(column.name), column.expression);
    }
  }
  return condition;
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

// Returns the built-in functions that `connection` defines again.
std::set<std::string> ListReplacedFunctions(sqlite3* connection) {
  enum { kName, kIsBuiltIn };
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection, "PRAGMA function_list", -1, &statement, nullptr);
  const StatementHandle handle(statement);
  std::set<std::string> built_in_names;
  std::set<std::string> names;
  while (statement != nullptr && sqlite3_step(statement) == SQLITE_ROW) {
    (sqlite3_column_int(statement, kIsBuiltIn) != 0 ? built_in_names : names)
        .insert(ConvertToLowerCase(GetResultValue(statement, kName).bytes));
  }
  std::erase_if(names, [&](const std::string& name) { return !built_in_names.contains(name); });
  return names;
}

class IndexChecker {
 public:
  IndexChecker(PageSource& pages, const DatabaseHeader& header, std::vector<SchemaEntry> schema,
               SqliteHandle connection)
      : pages_(pages),
        header_(header),
        schema_(std::move(schema)),
        connection_(std::move(connection)),
        replaced_functions_(ListReplacedFunctions(connection_.get())) {
    // A stored schema can have string literals in double quotes with any build of SQLite.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
    // An object that this SQLite cannot parse must not prevent the check of the others.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
    sqlite3_collation_needed(connection_.get(), this, DefinePlaceholderCollation);
    RegisterNonAsciiComparison(connection_.get());
    DefineFunction("lower", 1, ConvertCase<'A', 'a'>);
    DefineFunction("upper", 1, ConvertCase<'a', 'A'>);
  }
  IndexChecker(const IndexChecker&) = delete;
  IndexChecker& operator=(const IndexChecker&) = delete;

  // Replaces each function that only `host` has replaced by a placeholder.
  void IgnoreReplacedFunctions(sqlite3* host) {
    const auto record_call = [](sqlite3_context* context, int, sqlite3_value**) {
      static_cast<IndexChecker*>(sqlite3_user_data(context))->has_called_placeholder_ = true;
    };
    for (const std::string& name : ListReplacedFunctions(host)) {
      // SQLite prefers a definition with the exact argument count, such as ConvertCase.
      for (const int argument_count : {-1, 1}) DefineFunction(name, argument_count, record_call);
    }
  }

  Result<IndexMismatch> CheckIndex(const ComputedIndex& index) {
    IndexMismatch mismatch{index};
    const Status status = FindMismatch(mismatch);
    // An index counts as mismatched if the database's contents prevent its check.
    if (status.code() != StatusCode::kInvalidArgument) RETURN_IF_ERROR(status);
    mismatch.has_other_keys |= !status.ok();
    return mismatch;
  }

 private:
  // A query that computes consecutive columns of an index from its table.
  struct KeyQuery {
    std::string_view from_clause;
    std::string_view stale_condition;
    std::span<const std::string> keys;
    size_t first_key_index = 0;
  };

  // Keeps a function that a loaded extension has replaced.
  void DefineFunction(const std::string& name, int argument_count,
                      void (*function)(sqlite3_context*, int, sqlite3_value**)) {
    if (replaced_functions_.contains(name)) return;
    sqlite3_create_function(connection_.get(), name.c_str(), argument_count,
                            SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS, this, function,
                            nullptr, nullptr);
  }

  // Equals the built-in lower() or upper(), and records a non-ASCII argument.
  template <char kSourceLetter, char kTargetLetter>
  static void ConvertCase(sqlite3_context* context, int, sqlite3_value** arguments) {
    if (sqlite3_value_type(arguments[0]) == SQLITE_NULL) return;
    const std::string_view text = GetArgumentText(arguments[0]);
    auto* checker = static_cast<IndexChecker*>(sqlite3_user_data(context));
    checker->has_converted_non_ascii_ |= !ExtractNonAsciiBytes(text).empty();
    auto* result = static_cast<char*>(sqlite3_malloc64(text.size() + 1));
    if (result == nullptr) {
      sqlite3_result_error_nomem(context);
      return;
    }
    std::ranges::transform(text, result, [](char byte) {
      const int offset = byte - kSourceLetter;
      return offset >= 0 && offset <= 'z' - 'a' ? static_cast<char>(kTargetLetter + offset) : byte;
    });
    sqlite3_result_text64(context, result, text.size(), sqlite3_free, SQLITE_UTF8);
  }

  static void DefinePlaceholderCollation(void* checker, sqlite3* connection, int encoding,
                                         const char* name) {
    if (ParseCollation(name) != Collation::kUnknown) return;
    const auto record_call = [](void* self, int, const void*, int, const void*) {
      static_cast<IndexChecker*>(self)->has_called_placeholder_ = true;
      return 0;
    };
    sqlite3_create_collation(connection, name, encoding, checker, record_call);
  }

  Status FindMismatch(IndexMismatch& index) {
    enum { kName = 2, kCollation = 4, kIsKey = 5 };
    const SchemaEntry& table = schema_[index.table_entry_index];
    const IndexExpressions expressions = ParseIndexExpressions(schema_[index.entry_index].sql);
    // A table can shadow a table-valued pragma function, but not a PRAGMA statement.
    const StatementHandle columns =
        Prepare(FormatSql("PRAGMA index_xinfo(%Q)", index.name.c_str()));
    if (!columns) return MakeCheckError(index);
    std::vector<std::string> keys;
    while (sqlite3_step(columns.get()) == SQLITE_ROW) {
      index.needs_application |=
          ParseCollation(GetResultValue(columns.get(), kCollation).bytes) == Collation::kUnknown;
      if (sqlite3_column_int(columns.get(), kIsKey) == 0) continue;
      const Value name = GetResultValue(columns.get(), kName);
      const bool is_expression = !name.HasBytes() && keys.size() < expressions.keys.size();
      keys.push_back(is_expression ? std::string(expressions.keys[keys.size()])
                                   : QuoteIdentifier(name.bytes));
    }
    if (sqlite3_reset(columns.get()) != SQLITE_OK) return MakeCheckError(index);
    // This SQLite cannot parse the index, so its ordinary connections reject the whole schema.
    if (keys.empty()) return {};
    const StatementHandle indexes = Prepare(FormatSql("PRAGMA index_list(%Q)", table.name.c_str()));
    if (!indexes) return MakeCheckError(index);
    const std::string from_clause = fmt::format(
        "FROM {} {} WHERE CASE WHEN {} THEN 1 END", QuoteIdentifier(table.name),
        FormatTableAccessPath(indexes.get()), index.is_partial ? expressions.condition : "1");
    if (sqlite3_reset(indexes.get()) != SQLITE_OK) return MakeCheckError(index);
    const std::string stale_condition =
        index.uses_stored_column ? FormatStaleRowCondition(ParseDeclaredColumns(table.sql)) : "0";
    ASSIGN_OR_RETURN(const bool is_computable,
                     CompareKeys({from_clause, stale_condition, keys}, index));
    if (is_computable) return {};
    index.needs_application = true;
    if (index.uses_stored_column)
      RETURN_IF_ERROR(CompareKeys({from_clause, stale_condition}, index));
    for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
      RETURN_IF_ERROR(CompareKeys({from_clause, "0", {&keys[key_index], 1}, key_index}, index));
    }
    return {};
  }

  StatementHandle Prepare(const std::string& sql) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &statement, nullptr);
    return StatementHandle(statement);
  }

  // NOT INDEXED has no effect on a WITHOUT ROWID table, whose primary key has no schema entry.
  std::string FormatTableAccessPath(sqlite3_stmt* index_list) const {
    enum { kName = 1, kOrigin = 3 };
    while (sqlite3_step(index_list) == SQLITE_ROW) {
      const std::string_view name = GetResultValue(index_list, kName).bytes;
      if (GetResultValue(index_list, kOrigin).bytes == "pk" &&
          std::ranges::find(schema_, name, &SchemaEntry::name) == schema_.end()) {
        return "INDEXED BY " + QuoteIdentifier(name);
      }
    }
    return "NOT INDEXED";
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
    std::string sql = fmt::format("SELECT {}", query.stale_condition);
    for (const std::string& key : query.keys) sql += ", " + key;
    const StatementHandle rows = Prepare(fmt::format("{} {}", sql, query.from_clause));
    if (!rows && IsUnknownFunctionError()) return false;
    if (!rows) return MakeCheckError(index);
    has_called_placeholder_ = has_converted_non_ascii_ = false;
    bool has_stale_column = false;
    KeyHashes computed;
    while (!has_called_placeholder_ && sqlite3_step(rows.get()) == SQLITE_ROW) {
      has_stale_column |= sqlite3_column_int(rows.get(), 0) != 0;
      for (int column = 1; std::cmp_less_equal(column, query.keys.size()); ++column) {
        computed.AddValue(GetResultValue(rows.get(), column));
      }
      computed.FinishKey();
    }
    if (has_called_placeholder_) return false;
    index.has_stale_column |= has_stale_column;
    if (sqlite3_reset(rows.get()) != SQLITE_OK) return MakeCheckError(index);
    const Result<KeyHashes> stored = SumStoredKeyHashes(index.root_page, query);
    index.has_other_keys |= !stored.ok() || stored->key_sum != computed.key_sum;
    if (stored.ok() && has_converted_non_ascii_) {
      // Only the index's condition can change the number of keys.
      index.needs_application |=
          stored->key_count == computed.key_count
              ? stored->non_ascii_sum != computed.non_ascii_sum
              : CallsCaseFunction(ParseIndexExpressions(schema_[index.entry_index].sql).condition);
    }
    return true;
  }

  Result<KeyHashes> SumStoredKeyHashes(PageNumber root_page, const KeyQuery& query) {
    ASSIGN_OR_RETURN(TreePages tree, ListTreePages(pages_, header_.usable_size, root_page));
    std::vector<PageNumber> page_numbers = std::move(tree.interior_pages);
    for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
    Status malformed_error(StatusCode::kCorrupt, "malformed index page");
    // Bounds the work if cells share an overflow chain.
    uint64_t remaining_bytes = uint64_t{pages_.GetPageCount()} * pages_.GetPageSize();
    KeyHashes hashes;
    const auto add_page_keys = [&](PageNumber page_number, const Bytes& image) -> Status {
      const auto page = BtreePage::Parse(image.view(), page_number, header_.usable_size);
      if (!page) return malformed_error;
      for (size_t cell_index = 0; cell_index < page->GetCellCount(); ++cell_index) {
        const std::optional<Cell> cell = page->GetCell(cell_index);
        if (!cell || cell->payload_size > remaining_bytes) return malformed_error;
        remaining_bytes -= cell->payload_size;
        ASSIGN_OR_RETURN(const std::string record, ReadPayload(pages_, header_.usable_size, *cell));
        RecordReader reader(record);
        const size_t end_column = query.first_key_index + query.keys.size();
        for (size_t column = 0; column < end_column && reader.HasNext(); ++column) {
          const Value value = reader.ReadNext();
          if (column >= query.first_key_index) hashes.AddValue(value, header_.encoding);
        }
        hashes.FinishKey();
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
  const std::set<std::string> replaced_functions_;
  bool has_called_placeholder_ = false;
  bool has_converted_non_ascii_ = false;
};

// An UPDATE of any ordinary column recomputes every STORED column of its row.
std::string FormatStoredColumnUpdate(const SchemaEntry& table) {
  const std::vector<DeclaredColumn> columns = ParseDeclaredColumns(table.sql);
  const auto ordinary = std::ranges::find(columns, std::string_view(), &DeclaredColumn::expression);
  if (ordinary == columns.end()) return "";
  return fmt::format("UPDATE OR ABORT {0} NOT INDEXED SET {1} = {1} WHERE {2};",
                     QuoteIdentifier(table.name), QuoteIdentifier(ordinary->name),
                     FormatStaleRowCondition(columns));
}

}  // namespace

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

std::string DescribeApplicationIndex(const ComputedIndex& index) {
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
  IndexChecker checker(source, header, std::move(schema), std::move(connection));
  if (host != nullptr) checker.IgnoreReplacedFunctions(host);
  std::vector<IndexMismatch> mismatched_indexes;
  for (const ComputedIndex& index : indexes) {
    const Result<IndexMismatch> result = checker.CheckIndex(index);
    RETURN_IF_ERROR(source.GetReadStatus());
    RETURN_IF_ERROR(result);
    if (result->has_other_keys || result->has_stale_column) mismatched_indexes.push_back(*result);
  }
  return mismatched_indexes;
}

Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const IndexMismatch> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
  sqlite3_exec(connection, "PRAGMA ignore_check_constraints=ON", nullptr, nullptr, nullptr);
  RegisterNonAsciiComparison(connection);
  std::vector<Status> errors(indexes.size());
  // The UPDATE of the second pass must find the old keys of its rows in every index.
  for (const bool updates_rows : {false, true}) {
    for (size_t position = 0; position < indexes.size(); ++position) {
      const IndexMismatch& index = indexes[position];
      if (updates_rows && !index.has_stale_column) continue;
      const std::string sql =
          (updates_rows ? FormatStoredColumnUpdate(schema[index.table_entry_index]) : "") +
          "REINDEX main." + QuoteIdentifier(index.name);
      errors[position] =
          sqlite3_exec(connection, sql.c_str(), nullptr, nullptr, nullptr) == SQLITE_OK
              ? Status()
              : MakeIndexError(connection, "rebuild", index);
      if (!errors[position].ok() && (errors[position].code() != StatusCode::kInvalidArgument ||
                                     sqlite3_get_autocommit(connection) != 0)) {
        return errors[position];
      }
    }
  }
  const size_t rebuilt_count =
      std::erase_if(errors, [](const Status& error) { return error.ok(); });
  return IndexRebuildResult{rebuilt_count, errors.empty() ? Status() : errors.front()};
}

}  // namespace coldpage
