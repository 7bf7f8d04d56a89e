#pragma once

#include <string>
#include <string_view>

#include "btree/value.h"

namespace coldpage {

// Removes one code point from the front of UTF-16 `text`, which has at least 2 bytes. An unpaired
// surrogate is returned as it is.
uint32_t ConsumeUtf16CodePoint(std::string_view& text, TextEncoding encoding);

std::string ConvertToUtf8(std::string_view text, TextEncoding encoding);
// Malformed sequences become U+FFFD when `encoding` is UTF-16.
std::string ConvertFromUtf8(std::string_view text, TextEncoding encoding);

}  // namespace coldpage
