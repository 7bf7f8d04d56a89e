#include "server/changes/replica_check.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <set>

#include "btree/computed_index.h"
#include "btree/record.h"
#include "sql/tokenizer.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

Status MakeMisreadError(const ReplicaSchema& schema, std::string_view object,
                        std::string_view consequence, std::string_view remedy) {
  return MakeError(StatusCode::kUnsupported, "database {:?} has {}, {}; {}", schema.database_name,
                   object, consequence, remedy);
}

bool DeclaresWithoutRowid(std::string_view table_sql) {
  SqlTokenizer tokenizer(table_sql);
  int depth = 0;
  while (const SqlToken token = tokenizer.ReadToken()) {
    depth += int{token.Matches("(")} - int{token.Matches(")")};
    if (depth == 0 && token.Matches("WITHOUT") && tokenizer.SkipToken("ROWID")) return true;
  }
  return false;
}

// Returns a tokenizer behind the first `keyword` of `sql`.
std::optional<SqlTokenizer> FindKeyword(std::string_view sql, std::string_view keyword) {
  SqlTokenizer tokenizer(sql);
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (token.Matches(keyword)) return tokenizer;
  }
  return std::nullopt;
}

// SQLite removes the quotes of a type and keeps its size. Turso's client does the opposite, except
// for brackets, so they disagree whether such a primary key is the rowid.
bool HasAmbiguousIntegerType(const DeclaredColumn& column) {
  SqlTokenizer tokenizer(column.definition);
  const SqlToken type = tokenizer.ReadToken();
  if (ConvertToLowerCase(type.GetUnquotedText()) != "integer") return false;
  return tokenizer.SkipToken("(") || (type.kind != SqlTokenKind::kWord && type.text.front() != '[');
}

// Returns whether the conversion of `literal` to a number and back can result in another text.
bool IsNoncanonicalNumber(std::string_view literal, bool is_negated) {
  constexpr size_t kMaxIntegerLength = 18;
  constexpr size_t kMaxRealLength = 16;  // 15 digits and the point.
  if (literal.find_first_of(".eE") == std::string_view::npos ||
      literal.find_first_of("xX") != std::string_view::npos) {
    return literal.size() > kMaxIntegerLength;
  }
  double value = 0;
  std::from_chars(literal.begin(), literal.end(), value);
  std::string text = fmt::format("{}", value);
  if (text.find('.') == std::string::npos) text += ".0";
  return text != literal || literal.size() > kMaxRealLength || (is_negated && value == 0);
}

// Returns whether `text` is a real number that INTEGER or NUMERIC affinity converts to an integer.
bool IsIntegralReal(std::string_view text) {
  text = TrimWhitespace(text);
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  return text.find_first_of(".eE") != std::string_view::npos &&
         std::from_chars(text.begin(), text.end(), value).ptr == text.end() &&
         value == std::trunc(value) && std::abs(value) < 0x1p63;
}

// The type ANY has NUMERIC affinity, except in a STRICT table, for which this is conservative.
bool MayConvertRealToInteger(const DeclaredColumn& column) {
  if (column.has_numeric_affinity) return !column.has_real_affinity;
  const SqlToken type = SqlTokenizer(column.definition).ReadToken();
  return ConvertToLowerCase(type.text).find("any") != std::string::npos;
}

bool IsMisreadLiteral(const SqlToken& token, bool is_negated, const DeclaredColumn& column) {
  const std::string text = ConvertToLowerCase(token.GetUnquotedText());
  std::string digits = text;
  if (token.kind == SqlTokenKind::kNumber) std::erase(digits, '_');
  if (MayConvertRealToInteger(column) && IsIntegralReal(digits)) return true;
  if (token.kind == SqlTokenKind::kNumber) {
    if (column.has_text_affinity) return IsNoncanonicalNumber(text, is_negated);
    return is_negated && text == "9223372036854775808" && !column.has_real_affinity;
  }
  if (token.IsLiteral()) return is_negated;
  // SQLite reads a quoted name as text.
  return token.kind != SqlTokenKind::kWord && (text == "true" || text == "false");
}

// Rows that are older than an added column have its default, which must be a constant.
bool HasMisreadDefault(const DeclaredColumn& column) {
  std::optional<SqlTokenizer> tokenizer = FindKeyword(column.definition, "DEFAULT");
  if (!tokenizer) return false;
  bool has_cast = false;
  bool is_negated = false;
  SqlToken token = tokenizer->ReadToken();
  for (; token.MatchesAny({"(", "+", "-", "CAST"}); token = tokenizer->ReadToken()) {
    has_cast |= token.Matches("CAST");
    is_negated |= token.Matches("-");
  }
  if (!has_cast) return IsMisreadLiteral(token, is_negated, column);
  while (tokenizer->SkipToken(")")) continue;
  return (token.IsLiteral() || token.MatchesAny({"TRUE", "FALSE"})) && tokenizer->SkipToken("AS");
}

// Returns whether a row of `table` has no value at `column_index`. Reads up to all of its rows.
Result<bool> HasRowWithoutColumn(PageSource& pages, uint32_t usable_size, const SchemaEntry& table,
                                 size_t column_index,
                                 const std::function<Status()>& check_progress) {
  ASSIGN_OR_RETURN(const auto page_numbers, ListRecordPages(pages, usable_size, table.root_page));
  bool is_found = false;
  const Status status =
      pages.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& image) -> Status {
        const auto page = BtreePage::Parse(image.view(), page_number, usable_size);
        for (size_t index = 0; page && index < page->GetCellCount() && !is_found; ++index) {
          const std::optional<Cell> cell = page->GetCell(index);
          if (!cell) continue;
          std::string payload;
          if (RecordReader(cell->local_payload).IsHeaderIncomplete()) {
            ASSIGN_OR_RETURN(payload, ReadPayload(pages, usable_size, *cell));
          }
          is_found =
              !ReadRecordColumn(payload.empty() ? cell->local_payload : payload, column_index);
        }
        return is_found ? Status(StatusCode::kCancelled, "a row was found") : check_progress();
      });
  if (!is_found) RETURN_IF_ERROR(status);
  return is_found;
}

Status CheckTursoDefinitions(const ReplicaSchema& schema, const SchemaEntry& table) {
  std::map<std::vector<std::string>, std::vector<std::string>> collations_by_columns;
  std::optional<std::string> key_column_name;
  for (const DeclaredKey& key : ParseDeclaredKeys(table.sql)) {
    if (key.is_primary && key.column_names.size() == 1) key_column_name = key.column_names.front();
    const std::set<std::string> distinct_names(key.column_names.begin(), key.column_names.end());
    if (key.is_primary && distinct_names.size() < key.column_names.size() &&
        DeclaresWithoutRowid(table.sql)) {
      return MakeMisreadError(
          schema, fmt::format("a repeated column in the primary key of table {:?}", table.name),
          "with which Turso's client reads the values of other columns",
          "rebuild the table with a key that names each column once");
    }
    if (collations_by_columns.try_emplace(key.column_names, key.collation_names).first->second !=
        key.collation_names) {
      return MakeMisreadError(
          schema,
          fmt::format("two constraints that differ only in COLLATE in table {:?}", table.name),
          "which Turso's client cannot load",
          "rebuild the table, and replace one of them by CREATE UNIQUE INDEX");
    }
  }
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (column.is_stored) {
      return MakeMisreadError(
          schema, fmt::format("the STORED column {:?} in table {:?}", column.name, table.name),
          "which Turso's client cannot load",
          "make it VIRTUAL, and enable the client's experimental feature generated_columns");
    }
    if (HasAmbiguousIntegerType(column) && ConvertToLowerCase(column.name) == key_column_name &&
        !DeclaresWithoutRowid(table.sql)) {
      return MakeMisreadError(schema,
                              fmt::format("quotes or a size in the type of key {:?} in table {:?}",
                                          column.name, table.name),
                              "which Turso's client reads as NULL or cannot load",
                              "rebuild the table with the type INTEGER");
    }
  }
  return {};
}

Status CheckTursoTable(const ReplicaSchema& schema, const SchemaEntry& table, bool has_index) {
  if (table.root_page == 0) {
    return MakeMisreadError(schema, fmt::format("the virtual table {:?}", table.name),
                            "at which Turso's client stops loading the schema",
                            "move it to another database, or use a replica of libSQL's client");
  }
  if (has_index && DeclaresWithoutRowid(table.sql)) {
    return MakeMisreadError(
        schema,
        fmt::format("an index or UNIQUE constraint on the WITHOUT ROWID table {:?}", table.name),
        "through which Turso's client reads NULL for other columns",
        "drop that index, or rebuild the table with rowids");
  }
  return CheckTursoDefinitions(schema, table);
}

Status CheckTursoSchema(const ReplicaSchema& schema) {
  if (schema.header.encoding != TextEncoding::kUtf8) {
    return MakeMisreadError(schema, "the encoding UTF-16", "which Turso's client cannot read",
                            "load its dump into a new file, and import that");
  }
  if (schema.header.is_auto_vacuum) {
    return MakeMisreadError(schema, "auto_vacuum", "with which Turso's client cannot write",
                            "run PRAGMA auto_vacuum=NONE and VACUUM");
  }
  std::set<std::string> indexed_table_names;
  for (const SchemaEntry& entry : schema.entries) {
    if (entry.type == "index") indexed_table_names.insert(ConvertToLowerCase(entry.table_name));
  }
  for (const SchemaEntry& entry : schema.entries) {
    constexpr uint32_t kFirstDescendingFormat = 4;  // Earlier formats ignore DESC.
    if (schema.header.schema_format < kFirstDescendingFormat && entry.root_page != 0 &&
        FindKeyword(entry.sql, "DESC")) {
      return MakeMisreadError(schema,
                              fmt::format("DESC in {:?} and the schema format {}", entry.name,
                                          schema.header.schema_format),
                              "so Turso's client searches that key in the wrong order",
                              "load its dump into a new file, and import that");
    }
    if (entry.type != "table") continue;
    RETURN_IF_ERROR(CheckTursoTable(schema, entry,
                                    indexed_table_names.contains(ConvertToLowerCase(entry.name))));
  }
  return {};
}

// The names of a table's columns, in lower case.
std::vector<std::string> ListLowerCaseColumnNames(const SchemaEntry& table) {
  std::vector<std::string> names;
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    names.push_back(ConvertToLowerCase(column.name));
  }
  return names;
}

struct ChangedTable {
  const SchemaEntry* table = nullptr;
  bool is_rebuilt = false;
  std::vector<std::string> base_columns;
  std::vector<std::string> columns;
};

struct SchemaDifference {
  std::vector<ChangedTable> tables;
  // The least number of statements that make the difference, each of which raises the schema
  // cookie.
  uint32_t min_statement_count = 0;
};

SchemaDifference CompareReplicaSchemas(const ReplicaSchema& base, const ReplicaSchema& next) {
  std::map<std::string, const SchemaEntry*> base_entries;
  for (const SchemaEntry& entry : base.entries) {
    base_entries[entry.type + ConvertToLowerCase(entry.name)] = &entry;
  }
  SchemaDifference difference;
  for (const SchemaEntry& entry : next.entries) {
    const auto base_entry = base_entries.find(entry.type + ConvertToLowerCase(entry.name));
    if (base_entry == base_entries.end()) {
      if (!entry.name.starts_with("sqlite_")) ++difference.min_statement_count;
    } else if (entry.type == "table" && entry.sql != base_entry->second->sql) {
      const ChangedTable& table = difference.tables.emplace_back(
          ChangedTable{.table = &entry,
                       .is_rebuilt = entry.root_page != base_entry->second->root_page,
                       .base_columns = ListLowerCaseColumnNames(*base_entry->second),
                       .columns = ListLowerCaseColumnNames(entry)});
      difference.min_statement_count += std::ranges::count_if(table.columns, [&](const auto& name) {
        return std::ranges::count(table.base_columns, name) == 0;
      });
    }
  }
  return difference;
}

// Returns whether the column at `index`, which has another name, can be another column. ADD COLUMN
// appends, so it cannot precede an old column.
bool MayBeOtherColumn(const ChangedTable& table, size_t index, bool has_further_statement) {
  if (table.is_rebuilt) return true;
  const auto later_columns = std::span(table.columns).subspan(index);
  return has_further_statement &&
         std::ranges::find_first_of(later_columns, table.base_columns) == later_columns.end();
}

}  // namespace

Status CheckReplicaPageSize(const std::string& database_name, const PageSource& pages) {
  if (pages.GetPageCount() == 0 || pages.GetPageSize() == kReplicaPageSize) return {};
  return MakeError(StatusCode::kUnsupported,
                   "database {:?} has page_size={}, but the clients of embedded replicas need "
                   "{}; export it, run PRAGMA page_size={} and VACUUM on the file, and import that",
                   database_name, pages.GetPageSize(), kReplicaPageSize, kReplicaPageSize);
}

Result<ReplicaSchema> ReadReplicaSchema(const std::string& database_name, PageSource& pages) {
  ReplicaSchema schema{.database_name = database_name};
  if (pages.GetPageCount() == 0) return schema;
  ASSIGN_OR_RETURN(schema.header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(schema.entries, ReadSchema(pages, schema.header));
  return schema;
}

Status CheckReplicaSchema(ReplicaClient client, const ReplicaSchema& schema) {
  if (client == ReplicaClient::kTurso) RETURN_IF_ERROR(CheckTursoSchema(schema));
  const std::vector<ComputedIndex> indexes =
      ListComputedIndexes(schema.entries, IndexUser::kReplica);
  if (indexes.empty()) return {};
  return MakeMisreadError(schema, fmt::format("the computed index {:?}", indexes.front().name),
                          "for which a replica's SQLite can compute other keys and then miss rows",
                          "drop it, or store its expression in a column and index that");
}

std::vector<MisreadDefault> ListMisreadDefaults(const ReplicaSchema& schema) {
  std::vector<MisreadDefault> defaults;
  for (const SchemaEntry& table : schema.entries) {
    if (table.type != "table" || table.root_page == 0) continue;
    std::optional<MisreadDefault> last_default;
    size_t record_index = 0;
    for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
      if (HasMisreadDefault(column)) last_default = {&table, column.name, record_index};
      if (column.expression.empty() || column.is_stored) ++record_index;
    }
    if (last_default) defaults.push_back(*std::move(last_default));
  }
  return defaults;
}

Status CheckDefaultIsUnused(const ReplicaSchema& schema, const MisreadDefault& column,
                            PageSource& pages, const std::function<Status()>& check_progress) {
  ASSIGN_OR_RETURN(const bool is_used,
                   HasRowWithoutColumn(pages, schema.header.usable_size, *column.table,
                                       column.record_index, check_progress));
  if (!is_used) return {};
  return MakeMisreadError(
      schema,
      fmt::format("rows that are older than the default of column {:?} in table {:?}", column.name,
                  column.table->name),
      "for which Turso's client reads another value",
      fmt::format("store it with UPDATE {0:?} SET {1:?} = {1:?}, which runs the table's triggers",
                  column.table->name, column.name));
}

Status CheckEncodingIsUnchanged(const std::string& database_name, PageSource& base,
                                PageSource& next) {
  if (base.GetPageCount() == 0 || next.GetPageCount() == 0) return {};
  ASSIGN_OR_RETURN(const DatabaseHeader base_header, ReadDatabaseHeader(base));
  ASSIGN_OR_RETURN(const DatabaseHeader next_header, ReadDatabaseHeader(next));
  if (base_header.encoding == next_header.encoding) return {};
  return MakeError(StatusCode::kUnsupported,
                   "the text encoding of database {:?} has changed; create the replica again",
                   database_name);
}

Status CheckColumnsKeepPositions(const ReplicaSchema& base, const ReplicaSchema& next) {
  constexpr std::string_view kPushRemedy =
      "call push(), with a transform that rewrites the changes that name a former column, and then "
      "pull once with a read-only token or create the replica again";
  const SchemaDifference difference = CompareReplicaSchemas(base, next);
  const bool has_further_statement =
      next.header.schema_cookie - base.header.schema_cookie != difference.min_statement_count;
  for (const ChangedTable& table : difference.tables) {
    const std::vector<std::string>& base_columns = table.base_columns;
    for (size_t index = 0; index < table.columns.size(); ++index) {
      const std::string& name = table.columns[index];
      if (index < base_columns.size() && base_columns[index] == name) continue;
      if (std::ranges::count(base_columns, name) == 0) continue;
      return MakeMisreadError(
          next, fmt::format("moved column {:?} of table {:?}", name, table.table->name),
          "so this pull would put the replica's unpushed values into other columns", kPushRemedy);
    }
    for (size_t index = 0; index < std::min(table.columns.size(), base_columns.size()); ++index) {
      if (base_columns[index] == table.columns[index] ||
          !MayBeOtherColumn(table, index, has_further_statement)) {
        continue;
      }
      return MakeMisreadError(
          next,
          fmt::format("column {:?} at the index of {:?} in table {:?}", table.columns[index],
                      base_columns[index], table.table->name),
          "so this pull would put the replica's unpushed values into that column",
          fmt::format("if it was only renamed, pull once with a read-only token; otherwise {}",
                      kPushRemedy));
    }
  }
  return {};
}

}  // namespace coldpage
