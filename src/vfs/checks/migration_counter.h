#pragma once

// Detects the loss of migration ids (vfs/migration_log.h) in the pages of a commit, and therefore
// in every interface.
//
// While _coldpage_migrations has fewer rows than it once had, that earlier row count is stored in
// the reserved bytes of the database header. SQL cannot write them, and they follow every restore
// and fork.

#include "db/base/database.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

inline constexpr const char* kMigrationTableName = "_coldpage_migrations";

// Returns the row count that the header stores, or zero.
Result<uint32_t> ReadExpectedMigrationCount(PageSource& pages);

// One for each connection. Not thread-safe.
class MigrationCounter {
 public:
  // Stores the count in `changes`, which were made on `base`. Requires WriteBuffer::Finish.
  Status UpdateHeader(const DatabaseVersion& base, WriteBuffer& changes);

 private:
  // Returns zero if the table does not exist.
  Result<PageNumber> FindRootPage(PageSource& pages);

  // The key of the cached `root_page_`.
  uint64_t lineage_id_ = 0;
  std::optional<uint32_t> schema_cookie_;
  PageNumber root_page_ = 0;
};

}  // namespace coldpage
