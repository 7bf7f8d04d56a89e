#pragma once

#include <span>

#include "btree/page_source.h"

namespace coldpage {

// Returns kUnsupported, with the table's name, if the rowids in `changed_pages` (sorted) are out of
// order. SQLite before 3.55 writes such pages in a multi-row upsert whose BEFORE UPDATE trigger
// deletes the conflicting row. Reads other pages only to confirm that result.
Status CheckRowidOrder(PageSource& pages, std::span<const PageNumber> changed_pages);

}  // namespace coldpage
