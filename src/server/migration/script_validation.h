#pragma once

#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns kInvalidArgument, with a line number, for text that SQLite would run without an error but
// with another meaning: an unbound parameter, a comment that hides statements, invalid UTF-8, or a
// typographic quote or non-ASCII space that would become part of a name.
Status ValidateScript(std::string_view sql);

// Returns the number, from 1, of the line of `sql` that holds the byte at `offset`.
size_t GetLineNumber(std::string_view sql, size_t offset);

}  // namespace coldpage
