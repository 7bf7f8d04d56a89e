#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace coldpage {

// With padding.
std::string EncodeBase64(std::string_view bytes);
// Returns nullopt unless `text` is what EncodeBase64 returns, with or without padding.
std::optional<std::string> DecodeBase64(std::string_view text);

}  // namespace coldpage
