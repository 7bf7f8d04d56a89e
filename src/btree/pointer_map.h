#pragma once

// The pointer map of an auto-vacuum database records the parent of each page. SQLite reads it when
// it allocates, frees or moves a page, and to skip overflow pages.

#include <string_view>
#include <vector>

#include "btree/database_header.h"

namespace coldpage {

// Returns the pointer map page that has the entry of `page_number`, or zero if there is none.
PageNumber FindPointerMapPage(const DatabaseHeader& header, PageNumber page_number);

// Returns the pages in ascending order, or none if the database does not use auto-vacuum.
std::vector<PageNumber> ListPointerMapPages(const DatabaseHeader& header, uint32_t page_count);

// Returns the page that points to `page_number`, or zero. `map_image` is its pointer map page, and
// can be empty.
PageNumber ReadParentPage(const DatabaseHeader& header, std::string_view map_image,
                          PageNumber page_number);

}  // namespace coldpage
