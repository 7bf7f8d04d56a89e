#pragma once

// libSQL's Rust client, which its native packages wrap, appends a close request to a statement that
// it expects to end outside a transaction, and decides that when it prepares the statement. If it
// is wrong, the close rolls the transaction back, and the later statements commit by themselves.
// The close also undoes PRAGMA foreign_keys=OFF, so that a later statement would cascade, and
// resets last_insert_rowid() and changes().

#include "server/api/pipeline.h"

namespace coldpage {

// If the pipeline has such a close request and its text leaves a transaction open, or turns foreign
// keys off only for later calls, returns a reply that fails each request and keeps the baton valid.
// The same holds for a cursor that begins a transaction: its reply has no autocommit state, so the
// client would close the stream in its next call, and its application could omit ROLLBACK.
// It also holds for a statement that reads the change counters of a stream that has not written,
// and for the preparation of LIMIT a, b, whose values the client swaps when it prints the
// statement. Requires the pipeline as the client sent it. `enforces_foreign_keys` applies to a new
// stream.
std::optional<HttpResponse> RefuseImplicitClose(const Pipeline& pipeline,
                                                std::string_view database_name,
                                                bool enforces_foreign_keys);

}  // namespace coldpage
