// An index is compared with its table by a sum of hashes of its keys. Unlike PRAGMA
// integrity_check, that reads both trees sequentially, and needs none of the application's
// collations.

#include "pack/index_check.h"

#include <bit>
#include <cmath>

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
uint64_t HashKeyValue(Value value, TextEncoding encoding, uint64_t seed) {
  if (value.type == ValueType::kReal && value.real == std::trunc(value.real) &&
      std::abs(value.real) < 0x1p63) {
    value = Value::CreateInteger(static_cast<int64_t>(value.real));
  }
  seed += static_cast<uint64_t>(value.type);
  if (value.type == ValueType::kText && encoding != TextEncoding::kUtf8) {
    return ComputeChecksum(ConvertToUtf8(value.bytes, encoding), seed);
  }
  if (value.HasBytes()) return ComputeChecksum(value.bytes, seed);
  const auto bytes = std::bit_cast<std::array<char, 8>>(
      value.type == ValueType::kReal ? std::bit_cast<int64_t>(value.real) : value.integer);
  return ComputeChecksum({bytes.data(), bytes.size()}, seed);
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

// Returns a condition for the rows in which a STORED column differs from its expression.
std::string FormatStaleRowCondition(const std::vector<DeclaredColumn>& columns) {
  std::string condition = "0";
  for (const DeclaredColumn& column : columns) {
    if (!column.is_stored) continue;
    // The unary plus makes the comparison apply the column's affinity to the expression.
    condition += fmt::format(" OR {} COLLATE BINARY IS NOT +({})", QuoteIdentifier(column.name),
                             column.expression);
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

class IndexChecker {
 public:
  IndexChecker(PageSource& pages, const DatabaseHeader& header, std::vector<SchemaEntry> schema,
               SqliteHandle connection)
      : pages_(pages),
        header_(header),
        schema_(std::move(schema)),
        connection_(std::move(connection)) {
    // A stored schema can have string literals in double quotes with any build of SQLite.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
    // An object that this SQLite cannot parse must not prevent the check of the others.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
  }

  Result<bool> IsMismatched(const ComputedIndex& index) {
    const SchemaEntry& table = schema_[index.table_entry_index];
    const IndexExpressions expressions = ParseIndexExpressions(schema_[index.entry_index].sql);
    // A table can shadow a table-valued pragma function, but not a PRAGMA statement.
    const StatementHandle columns = Prepare(FormatSql("PRAGMA index_info(%Q)", index.name.c_str()));
    if (!columns) return HandleError(index);
    std::string sql = "SELECT ";
    sql +=
        index.uses_stored_column ? FormatStaleRowCondition(ParseDeclaredColumns(table.sql)) : "0";
    size_t key_count = 0;
    for (; sqlite3_step(columns.get()) == SQLITE_ROW; ++key_count) {
      const Value name = GetResultValue(columns.get(), /*column=*/2);
      const bool is_expression = !name.HasBytes() && key_count < expressions.keys.size();
      sql += ", " + (is_expression ? std::string(expressions.keys[key_count])
                                   : QuoteIdentifier(name.bytes));
    }
    if (sqlite3_reset(columns.get()) != SQLITE_OK) return HandleError(index);
    // This SQLite cannot parse the index, so its ordinary connections reject the whole schema.
    if (key_count == 0) return false;
    const StatementHandle indexes = Prepare(FormatSql("PRAGMA index_list(%Q)", table.name.c_str()));
    if (!indexes) return HandleError(index);
    const std::string access_path = FormatTableAccessPath(indexes.get());
    if (sqlite3_reset(indexes.get()) != SQLITE_OK) return HandleError(index);
    const StatementHandle rows = Prepare(
        fmt::format("{} FROM {} {} WHERE CASE WHEN {} THEN 1 END", sql, QuoteIdentifier(table.name),
                    access_path, index.is_partial ? expressions.condition : "1"));
    if (!rows && IsUnknownFunctionError()) return false;
    if (!rows) return HandleError(index);
    return CompareKeys(index, rows.get(), static_cast<int>(key_count));
  }

 private:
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

  // An index counts as mismatched if the database's contents prevent its check.
  Result<bool> HandleError(const ComputedIndex& index) {
    Status error = MakeIndexError(connection_.get(), "check", index);
    if (error.code() == StatusCode::kInvalidArgument) return true;
    return error;
  }

  // Each row of `rows` has a flag for a stale STORED column, and then the key.
  Result<bool> CompareKeys(const ComputedIndex& index, sqlite3_stmt* rows, int key_count) {
    uint64_t hash_sum = 0;
    while (sqlite3_step(rows) == SQLITE_ROW) {
      if (sqlite3_column_int(rows, 0) != 0) return true;
      uint64_t hash = 0;
      for (int column = 1; column <= key_count; ++column) {
        hash = HashKeyValue(GetResultValue(rows, column), TextEncoding::kUtf8, hash);
      }
      hash_sum += hash;
    }
    if (sqlite3_reset(rows) != SQLITE_OK) return HandleError(index);
    const Result<uint64_t> stored_sum = SumStoredKeyHashes(index.root_page, key_count);
    return !stored_sum.ok() || *stored_sum != hash_sum;
  }

  Result<uint64_t> SumStoredKeyHashes(PageNumber root_page, int key_count) {
    ASSIGN_OR_RETURN(TreePages tree, ListTreePages(pages_, header_.usable_size, root_page));
    std::vector<PageNumber> page_numbers = std::move(tree.interior_pages);
    for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
    Status malformed_error(StatusCode::kCorrupt, "malformed index page");
    // Bounds the work if cells share an overflow chain.
    uint64_t remaining_bytes = uint64_t{pages_.GetPageCount()} * pages_.GetPageSize();
    uint64_t hash_sum = 0;
    const auto add_page_keys = [&](PageNumber page_number, const Bytes& image) -> Status {
      const auto page = BtreePage::Parse(image.view(), page_number, header_.usable_size);
      if (!page) return malformed_error;
      for (size_t cell_index = 0; cell_index < page->GetCellCount(); ++cell_index) {
        const std::optional<Cell> cell = page->GetCell(cell_index);
        if (!cell || cell->payload_size > remaining_bytes) return malformed_error;
        remaining_bytes -= cell->payload_size;
        ASSIGN_OR_RETURN(const std::string record, ReadPayload(pages_, header_.usable_size, *cell));
        RecordReader reader(record);
        uint64_t hash = 0;
        for (int column = 0; column < key_count && reader.HasNext(); ++column) {
          hash = HashKeyValue(reader.ReadNext(), header_.encoding, hash);
        }
        hash_sum += hash;
      }
      return {};
    };
    RETURN_IF_ERROR(pages_.ReadPages(page_numbers, add_page_keys));
    return hash_sum;
  }

  PageSource& pages_;
  const DatabaseHeader header_;
  const std::vector<SchemaEntry> schema_;
  const SqliteHandle connection_;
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

Result<std::vector<ComputedIndex>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ErrorRecordingSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, std::move(schema), std::move(connection));
  std::vector<ComputedIndex> mismatched_indexes;
  for (const ComputedIndex& index : indexes) {
    const Result<bool> is_mismatched = checker.IsMismatched(index);
    RETURN_IF_ERROR(source.GetReadStatus());
    RETURN_IF_ERROR(is_mismatched);
    if (*is_mismatched) mismatched_indexes.push_back(index);
  }
  return mismatched_indexes;
}

Result<IndexRebuildResult> RebuildIndexes(sqlite3* connection, PageSource& pages,
                                          std::span<const ComputedIndex> indexes) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
  sqlite3_exec(connection, "PRAGMA ignore_check_constraints=ON", nullptr, nullptr, nullptr);
  std::vector<Status> errors(indexes.size());
  // The UPDATE of the second pass must find the old keys of its rows in every index.
  for (const bool updates_rows : {false, true}) {
    for (size_t position = 0; position < indexes.size(); ++position) {
      const ComputedIndex& index = indexes[position];
      if (updates_rows && !index.uses_stored_column) continue;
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
