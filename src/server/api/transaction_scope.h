#pragma once

// What the text of a pipeline shows about its transaction, before its stored SQL is resolved.

#include "server/api/pipeline.h"

namespace coldpage {

// Assumes that every statement succeeds. Unlike MayLeaveTransactionOpen, this also assumes that
// RELEASE ends a transaction that SAVEPOINT began.
bool LeavesTransactionOpen(const Pipeline& pipeline, bool has_begun);
// Other writes, such as REINDEX without an index, can be read-only for sqlite3_stmt_readonly.
bool HasDmlStatement(const Pipeline& pipeline);

}  // namespace coldpage
