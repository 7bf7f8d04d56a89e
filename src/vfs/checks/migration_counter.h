#pragma once

// Detects the loss of migration ids (vfs/migration_log.h) in the pages of a commit, and therefore
// in every interface.
//
// While _coldpage_migrations has fewer rows than it once had, that earlier row count is stored in
// the reserved bytes of the database header. SQL cannot write them, and they follow every restore
// and fork.

#include "vfs/checks/schema_cache.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

// Returns the row count that the header stores, or zero.
Result<uint32_t> ReadExpectedMigrationCount(PageSource& pages);

// Stores the count in `changes`, which were made on `base`. Requires WriteBuffer::Finish.
Status UpdateMigrationCount(const CommitSchemas& schemas, const DatabaseVersion& base,
                            WriteBuffer& changes);

}  // namespace coldpage
