#pragma once

#include <span>
#include <string>
#include <vector>

#include "prefetch/prefetcher.h"

namespace coldpage {

struct PageRead {
  PageNumber page_number = 0;
  size_t statement_index = 0;
};

// Returns the pages that SQLite reads for `statements` on a new connection, in order. The file at
// `path` is never written. The connection enforces foreign keys, and has the function
// app_identity(x) and the collation APP_ORDER. Throws std::runtime_error if a statement fails.
std::vector<PageRead> TracePageReads(const std::string& path, uint32_t page_size,
                                     std::span<const BoundStatement> statements);

}  // namespace coldpage
