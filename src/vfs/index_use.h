#pragma once

// Predicts whether a request needs a repair of unverified indexes before it runs.

#include "vfs/index_guard.h"

namespace coldpage {

// Returns whether the text of `request` has a write, or begins a write transaction. A statement
// that changes only a temporary object of the same request is none.
bool ExpectsWrite(const RequestOptions& request);

// Returns whether `request` can leave a transaction open that may write. `is_in_transaction` is the
// state before it.
bool CanWriteInLaterRequest(const RequestOptions& request, bool is_in_transaction);

// Returns false only if `statements` certainly run without `indexes`, write nothing, and leave no
// transaction open. It compiles them for the schema of `pages`.
bool CanUseIndexes(PageSource& pages, std::span<const BoundStatement> statements,
                   const IndexGuard::IndexesByRootPage& indexes);

}  // namespace coldpage
