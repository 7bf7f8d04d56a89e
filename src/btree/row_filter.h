#pragma once

#include <functional>
#include <map>

#include "btree/database_header.h"

namespace coldpage {

// Page images that replace those of a PageSource.
using PageOverlay = std::map<PageNumber, Bytes>;

struct RowFilter {
  size_t column = 0;
  // Receives the UTF-8 text of `column`, and returns whether the row is kept.
  std::function<bool(std::string_view)> is_kept;
};

// Returns the pages with which a full scan of the rowid table at `root_page` sees only the rows
// that `filter` keeps. SQLite can read that tree but must not write it, because its free space is
// not updated and its leaves can differ in depth. A tree above kMaxSchemaBytes counts as malformed.
Result<PageOverlay> FilterTableRows(PageSource& pages, const DatabaseHeader& header,
                                    PageNumber root_page, const RowFilter& filter);

}  // namespace coldpage
