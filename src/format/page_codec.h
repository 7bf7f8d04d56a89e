#pragma once

// Encodes single pages, for segments and for the log. An encoded page is never empty.

#include <string>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns an encoding that needs no other page.
std::string EncodePage(std::string_view page);
// Returns an encoding that needs `base_page`, and detects any other base.
std::string EncodePageDiff(std::string_view page, std::string_view base_page);

bool IsPageDiff(std::string_view encoded_page);
// `base_page` is used only for a diff. Returns kCorrupt unless the result has `page_size` bytes.
Result<std::string> DecodePage(std::string_view encoded_page, uint32_t page_size,
                               std::string_view base_page = {});

}  // namespace coldpage
