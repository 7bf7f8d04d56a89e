#pragma once

#include <string>

namespace coldpage {

std::string DecodePercentEscapes(const std::string& text);

}  // namespace coldpage
