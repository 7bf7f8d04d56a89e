#pragma once

// A held stream with only stored SQL, or a transaction that has not read yet, follows its database
// to another node. Otherwise its writes would take the database back from the placement node.

#include "server/api/pipeline.h"

namespace coldpage {

// Returns whether AppendMovedStream certainly keeps a body of `body_bytes` within the size limit.
bool CanMoveStoredSql(const StoredSql& stored_sql, size_t body_bytes);

// Adds the field "moved_stream" to `body`, the JSON of `pipeline`. It replaces the body's baton by
// `stateless_baton`, and lists the texts that `stored_sql` had before it resolved `pipeline`.
void AppendMovedStream(std::string& body, const Pipeline& pipeline, const StoredSql& stored_sql,
                       std::string_view stateless_baton);

}  // namespace coldpage
