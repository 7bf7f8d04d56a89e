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
#include "sqlite_compat/index_queries.h"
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

class IndexChecker {
 public:
  IndexChecker(PageSource& pages, const DatabaseHeader& header, std::vector<SchemaEntry> schema,
               SqliteHandle connection, const KeyCheckOptions& options)
      : pages_(pages),
        header_(header),
        schema_(std::move(schema)),
        connection_(std::move(connection)),
        host_functions_(connection_.get(), options.host),
        hashes_stored_inputs_(options.hashes_stored_inputs) {
    // A stored schema can have string literals in double quotes with any build of SQLite.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_DQS_DML, 1, nullptr);
    // An object that this SQLite cannot parse must not prevent the check of the others.
    sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
    sqlite3_collation_needed(connection_.get(), this, DefinePlaceholderCollation);
  }
  IndexChecker(const IndexChecker&) = delete;
  IndexChecker& operator=(const IndexChecker&) = delete;

  Result<IndexMismatch> CheckIndex(const ComputedIndex& index) {
    IndexMismatch mismatch{index};
    const Status status = FindMismatch(mismatch, /*checks_order=*/false);
    // An index counts as mismatched if the database's contents prevent its check.
    if (status.code() != StatusCode::kInvalidArgument) RETURN_IF_ERROR(status);
    if (!status.ok()) mismatch.key_difference.reset();
    mismatch.has_other_keys |= mismatch.key_difference != 0U;
    return mismatch;
  }

  // Unlike CheckIndex, it also compares the order of keys, and only a finished check can fail.
  Result<IndexMismatch> CheckOrdinaryIndex(const ComputedIndex& index) {
    IndexMismatch mismatch{index};
    const Status status = FindMismatch(mismatch, /*checks_order=*/true);
    if (status.code() != StatusCode::kInvalidArgument) RETURN_IF_ERROR(status);
    mismatch.has_other_keys &= status.ok();
    return mismatch;
  }

  // The tree of a WITHOUT ROWID table is the index of its primary key. Any other table passes.
  Result<IndexMismatch> CheckPrimaryKeyOrder(size_t entry_index) {
    enum { kIsDescending = 3, kCollation = 4, kIsKey = 5 };
    const SchemaEntry& table = schema_[entry_index];
    IndexMismatch mismatch{{table.name, table.root_page, entry_index, entry_index}};
    const StatementHandle columns =
        Prepare(FormatSql("PRAGMA index_xinfo(%Q)", table.name.c_str()));
    std::vector<KeyOrder> orders;
    while (columns && sqlite3_step(columns.get()) == SQLITE_ROW &&
           sqlite3_column_int(columns.get(), kIsKey) != 0) {
      orders.push_back({ParseCollation(GetResultValue(columns.get(), kCollation).bytes),
                        sqlite3_column_int(columns.get(), kIsDescending) != 0});
    }
    if (!columns || sqlite3_reset(columns.get()) != SQLITE_OK) {
      const Status status = MakeCheckError(mismatch);
      if (status.code() != StatusCode::kInvalidArgument) return status;
    } else if (!orders.empty()) {
      mismatch.has_other_keys = !SumStoredKeyHashes(table.root_page, {.orders = orders}).ok();
    }
    return mismatch;
  }

  // See ListKeyDifferences. `source` is this checker's page source.
  Result<KeyDifference> ComputeKeyDifference(PartialTreeSource& source, const IndexPages& part) {
    source.SelectPages(schema_[part.index.table_entry_index].root_page, part.table_pages);
    PartialScan scan{source, part.index_pages};
    partial_scan_ = &scan;
    const Result<IndexMismatch> mismatch = CheckIndex(part.index);
    partial_scan_ = nullptr;
    RETURN_IF_ERROR(mismatch);
    return mismatch->key_difference;
  }

 private:
  struct PartialScan {
    PartialTreeSource& source;
    const std::vector<PageNumber>& index_pages;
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
    ASSIGN_OR_RETURN(const std::string access_path,
                     ReadTableAccessPath(connection_.get(), schema_, index));
    const std::string table_clause =
        fmt::format("FROM {} {}", QuoteIdentifier(table.name), access_path);
    const std::string from_clause = fmt::format("{} WHERE CASE WHEN {} THEN 1 END", table_clause,
                                                index.is_partial ? expressions.condition : "1");
    ASSIGN_OR_RETURN(const bool is_computable, CompareKeys({from_clause, keys, 0, orders}, index));
    if (is_computable) return {};
    index.needs_application = true;
    for (size_t key_index = 0; key_index < keys.size(); ++key_index) {
      RETURN_IF_ERROR(CompareKeys({from_clause, {&keys[key_index], 1}, key_index}, index));
    }
    if (!hashes_stored_inputs_) return {};
    std::vector<std::string_view> inputs(keys.begin(), keys.end());
    inputs.push_back(expressions.condition);
    return SubtractColumnHashes(table_clause, ListStoredDependencies(table.sql, inputs), index);
  }

  Status SubtractColumnHashes(std::string_view table_clause,
                              const std::set<std::string>& column_names, IndexMismatch& index) {
    if (column_names.empty() || !index.key_difference) return {};
    std::vector<std::string> columns;
    columns.reserve(column_names.size());
    for (const std::string& name : column_names) columns.push_back(QuoteIdentifier(name));
    const StatementHandle rows =
        Prepare(fmt::format("SELECT {} {}", fmt::join(columns, ", "), table_clause));
    if (!rows) return MakeCheckError(index);
    *index.key_difference -= SumComputedKeyHashes(rows.get()).key_sum;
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
    const KeyHashes computed = SumComputedKeyHashes(rows.get());
    if (has_called_placeholder_) return false;
    if (sqlite3_reset(rows.get()) != SQLITE_OK) return MakeCheckError(index);
    const Result<KeyHashes> stored = SumStoredKeyHashes(index.root_page, query);
    if (!stored.ok()) index.key_difference.reset();
    if (index.key_difference) *index.key_difference += stored->key_sum - computed.key_sum;
    if (partial_scan_ != nullptr) return true;
    index.has_other_keys |= !stored.ok() || stored->key_sum != computed.key_sum;
    if (stored.ok() && stored->key_sum != computed.key_sum && !index.needs_application) {
      ASSIGN_OR_RETURN(index.needs_application,
                       HasReplacedFunction(index, query, rows.get(), *stored, computed));
    }
    return true;
  }

  KeyHashes SumComputedKeyHashes(sqlite3_stmt* rows) {
    has_called_placeholder_ = false;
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
                     partial_scan_ != nullptr
                         ? partial_scan_->index_pages
                         : ListRecordPages(pages_, header_.usable_size, root_page));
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
  const bool hashes_stored_inputs_;
  bool has_called_placeholder_ = false;
  PartialScan* partial_scan_ = nullptr;  // Null in a check of whole trees.
};

}  // namespace

void SetRealDigitCount(sqlite3* connection, int digit_count) {
  constexpr int kOption = 1023;  // SQLITE_DBCONFIG_FP_DIGITS. The system's headers can be older.
  sqlite3_db_config(connection, kOption, digit_count, nullptr);
}

std::string DescribeApplicationIndex(const IndexMismatch& index) {
  return fmt::format(
      "index {:?} has other entries than SQLite {} computes, and can depend on a function or "
      "collation of the application; to use it here, run REINDEX or DROP INDEX outside a "
      "transaction, after loading any such function",
      index.name, sqlite3_libversion());
}

Result<std::vector<IndexMismatch>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes,
                                                         const KeyCheckOptions& options) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  ErrorRecordingSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, std::move(schema), std::move(connection), options);
  std::vector<IndexMismatch> mismatched_indexes;
  for (const ComputedIndex& index : indexes) {
    const Result<IndexMismatch> result = checker.CheckIndex(index);
    RETURN_IF_ERROR(source.GetReadStatus());
    RETURN_IF_ERROR(result);
    if (result->has_other_keys) mismatched_indexes.push_back(*result);
  }
  return mismatched_indexes;
}

Result<std::vector<KeyDifference>> ListKeyDifferences(PageSource& pages,
                                                      const DatabaseHeader& header,
                                                      std::vector<SchemaEntry> schema,
                                                      std::span<const IndexPages> parts,
                                                      const KeyCheckOptions& options) {
  PartialTreeSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, std::move(schema), std::move(connection), options);
  std::vector<KeyDifference> differences;
  for (const IndexPages& part : parts) {
    ASSIGN_OR_RETURN(differences.emplace_back(), checker.ComputeKeyDifference(source, part));
  }
  return differences;
}

Result<std::optional<IndexMismatch>> FindMismatchedOrdinaryIndex(PageSource& pages,
                                                                 OrdinaryIndexKind kind) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  std::set<size_t> computed_entries;
  for (const ComputedIndex& index : ListComputedIndexes(schema)) {
    computed_entries.insert(index.entry_index);
  }
  ErrorRecordingSource source(pages);
  ASSIGN_OR_RETURN(SqliteHandle connection, OpenPageSourceConnection(source));
  IndexChecker checker(source, header, schema, std::move(connection), {});
  // An index follows its table in the schema.
  std::map<std::string, size_t> table_entries;
  std::vector<bool> is_table_replaceable(schema.size());  // A table's SQL is read only once.
  for (size_t entry_index = 0; entry_index < schema.size(); ++entry_index) {
    const SchemaEntry& entry = schema[entry_index];
    if (entry.type == "table") {
      table_entries[ConvertToLowerCase(entry.name)] = entry_index;
      is_table_replaceable[entry_index] = MayUseReplaceableFunction(entry.sql, "");
    }
    if (entry.root_page == 0 || computed_entries.contains(entry_index)) continue;
    const bool is_index = entry.type == "index";
    const auto table = table_entries.find(ConvertToLowerCase(entry.table_name));
    if (table == table_entries.end()) continue;
    const bool is_replaceable = is_table_replaceable[table->second] ||
                                (is_index && MayUseReplaceableFunction("", entry.sql));
    if (is_replaceable != (kind == OrdinaryIndexKind::kReplaceable)) continue;
    Result<IndexMismatch> index =
        is_index
            ? checker.CheckOrdinaryIndex({entry.name, entry.root_page, entry_index, table->second,
                                          !ParseIndexExpressions(entry.sql).condition.empty()})
            : checker.CheckPrimaryKeyOrder(entry_index);
    RETURN_IF_ERROR(source.GetReadStatus());
    RETURN_IF_ERROR(index);
    if (index->has_other_keys) return std::optional(*std::move(index));
  }
  return std::nullopt;
}

}  // namespace coldpage
