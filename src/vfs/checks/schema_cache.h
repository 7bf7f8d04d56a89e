#pragma once

// The only cache of a connection that relies on the schema cookie, which UpdateSchemaCookie makes
// identify one schema of a lineage.

#include <set>

#include "btree/computed_index.h"
#include "db/base/database.h"

namespace coldpage {

inline constexpr const char* kMigrationTableName = "_coldpage_migrations";

// Equal for two published versions only if their schemas are equal.
struct SchemaId {
  bool operator==(const SchemaId&) const = default;

  uint64_t lineage_id = 0;
  uint32_t cookie = 0;
};

// Returns nullopt if the version is empty, or its first page is not resident. Does not block.
std::optional<SchemaId> FindSchemaId(const DatabaseVersion& version);

// What the checks of reads and commits need to know about one schema. A malformed schema counts as
// empty, so that it does not block the commit that repairs it. Immutable.
struct Schema {
  std::vector<ComputedIndex> computed_indexes;
  std::vector<SchemaEntry> fts5_data_tables;  // The `sql` of each is that of its virtual table.
  PageNumber migration_root_page = 0;         // Zero without that table.
  uint64_t byte_count = 0;                    // See GetSchemaBytes.
  bool has_rtree = false;
};

using SchemaPointer = std::shared_ptr<const Schema>;

// The two are the same object unless the commit changes the schema.
struct CommitSchemas {
  SchemaPointer base;
  SchemaPointer next;
};

Result<SchemaPointer> ReadSchemaFacts(PageSource& pages);

// One for each connection. Two results are the same object only if the schemas are equal. Its
// functions can block. Not thread-safe.
class SchemaCache {
 public:
  Result<SchemaPointer> ReadVersionSchema(const DatabaseVersion& version);
  // `changes` were made on `base`, and have passed UpdateSchemaCookie. Returns kLimitExceeded if
  // they grow the schema beyond kMaxSchemaBytes.
  Result<CommitSchemas> ReadCommitSchemas(const DatabaseVersion& base, PageSource& changes);
  // Returns whether `changes` have other schema entries than `base`, whatever their cookie.
  Result<bool> HasSchemaChanged(const DatabaseVersion& base, PageChanges& changes);
  // Call it after reading a state that will never be published, whose cookie can be reused.
  void DiscardSchema() { *this = {}; }

 private:
  std::optional<SchemaId> id_;  // Of the next two members.
  SchemaPointer schema_;
  std::optional<std::set<PageNumber>> schema_pages_;  // Of sqlite_schema, without page 1.
};

}  // namespace coldpage
