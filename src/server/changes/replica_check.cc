#include "server/changes/replica_check.h"

#include <map>
#include <set>

#include "btree/computed_index.h"
#include "sql/tokenizer.h"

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
  for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
    if (!column.is_stored) continue;
    return MakeMisreadError(
        schema, fmt::format("the STORED column {:?} in table {:?}", column.name, table.name),
        "which Turso's client cannot load",
        "make it VIRTUAL, and enable the client's experimental feature generated_columns");
  }
  return {};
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
    if (entry.type != "table") continue;
    RETURN_IF_ERROR(CheckTursoTable(schema, entry,
                                    indexed_table_names.contains(ConvertToLowerCase(entry.name))));
  }
  return {};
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
  std::map<std::string, std::string_view> base_table_sql;
  for (const SchemaEntry& entry : base.entries) {
    if (entry.type == "table") base_table_sql[ConvertToLowerCase(entry.name)] = entry.sql;
  }
  for (const SchemaEntry& table : next.entries) {
    const auto base_sql = base_table_sql.find(ConvertToLowerCase(table.name));
    if (table.type != "table" || base_sql == base_table_sql.end() ||
        base_sql->second == table.sql) {
      continue;
    }
    std::map<std::string, size_t> base_indexes;
    size_t index = 0;
    for (const DeclaredColumn& column : ParseDeclaredColumns(base_sql->second)) {
      base_indexes[ConvertToLowerCase(column.name)] = index++;
    }
    index = 0;
    for (const DeclaredColumn& column : ParseDeclaredColumns(table.sql)) {
      const auto base_index = base_indexes.find(ConvertToLowerCase(column.name));
      if (base_index != base_indexes.end() && base_index->second != index) {
        return MakeMisreadError(
            next, fmt::format("moved column {:?} of table {:?}", column.name, table.name),
            "so this pull would put the replica's unpushed values into other columns",
            "call push(), and then pull once with a read-only token or create the replica again");
      }
      ++index;
    }
  }
  return {};
}

}  // namespace coldpage
