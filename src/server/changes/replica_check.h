#pragma once

// Refuses the databases that the client of an embedded replica would misread. Each refusal is
// kUnsupported, and names the object and a way forward. See
// journal/bugs/replica-misreads-database.md.

#include "btree/tree.h"

namespace coldpage {

// Both clients have this size built in.
inline constexpr uint32_t kReplicaPageSize = 4096;

enum class ReplicaClient { kLibsql, kTurso };

// What a client depends on in one version of a database.
struct ReplicaSchema {
  std::string database_name;
  DatabaseHeader header;
  std::vector<SchemaEntry> entries;
};

Status CheckReplicaPageSize(const std::string& database_name, const PageSource& pages);
Result<ReplicaSchema> ReadReplicaSchema(const std::string& database_name, PageSource& pages);
Status CheckReplicaSchema(ReplicaClient client, const ReplicaSchema& schema);

// A column whose default Turso's client misreads in the rows that precede its ADD COLUMN.
struct MisreadDefault {
  const SchemaEntry* table = nullptr;
  std::string name;
  size_t record_index = 0;
};

// Returns the last such column of each table. The result refers to `schema`.
std::vector<MisreadDefault> ListMisreadDefaults(const ReplicaSchema& schema);
// Scans the table for such a row.
Status CheckDefaultIsUnused(const ReplicaSchema& schema, const MisreadDefault& column,
                            PageSource& pages, const std::function<Status()>& check_progress);

// libSQL's open connections keep the encoding with which they have first read a schema.
Status CheckEncodingIsUnchanged(const std::string& database_name, PageSource& base,
                                PageSource& next);
// During a pull, Turso's client repeats its unpushed changes by the positions of their columns.
Status CheckColumnsKeepPositions(const ReplicaSchema& base, const ReplicaSchema& next);

}  // namespace coldpage
