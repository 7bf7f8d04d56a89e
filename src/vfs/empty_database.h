#pragma once

#include <span>

namespace coldpage {

// Makes `page` the only page of a database without tables, whose page size is `page.size()`. As in
// a database that SQLite initializes, the first table sets the text encoding and the schema format.
void FormatEmptyDatabase(std::span<char> page, bool is_auto_vacuum, bool is_incremental_vacuum);

}  // namespace coldpage
