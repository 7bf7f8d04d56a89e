#pragma once

// A byte-exact columnar encoding of B-tree interior pages, which are most of a large boot segment.
// journal/boot-segment.md compares it with zstd.

#include <optional>
#include <string>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns nullopt unless the result decodes to `page`. Cells with overflow pages and page 1 are
// among those that it does not support.
std::optional<std::string> EncodeInteriorPage(std::string_view page);

Result<std::string> DecodeInteriorPage(std::string_view encoded, uint32_t page_size);

}  // namespace coldpage
