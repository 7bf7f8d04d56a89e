#pragma once

#include <cstdint>
#include <span>

#include "btree/database_header.h"

namespace coldpage {

// Sets that field of a database header. If SQLite has assumed another size, it reads page 1 again.
void StorePageSize(std::span<char> header, uint32_t page_size);

// Applies an assignment of PRAGMA page_size or auto_vacuum to `header`. Returns false for any other
// `pragma_name`, and for a `value` that SQLite ignores.
bool ApplyLayoutPragma(const char* pragma_name, const char* value, DatabaseHeader& header);

// Makes `page` the only page of a database without tables, whose page size is `page.size()`. As in
// a database that SQLite initializes, the first table sets the text encoding and the schema format.
void FormatEmptyDatabase(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum);

// Two pages of the maximum page size.
inline constexpr uint64_t kPlaceholderFileSize = uint64_t{2} * 65536;

// Makes `page` page 1 of a two-page database whose schema is on page 2, and whose schema cookie
// is 2^31.
void FormatPlaceholderPage(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum);

}  // namespace coldpage
