#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns kUnsupported for invalid CBOR, and for nesting that no job has. The library's decoder
// recurses without a limit, and its conversion of a float to an integer can overflow.
Result<nlohmann::json> DecodeJobCbor(std::string_view bytes, bool allows_floats);
// The same for a request's body, which is MessagePack. CBOR also nests strings, and the library
// does not report that depth.
Result<nlohmann::json> DecodeJobRequest(std::string_view bytes);

}  // namespace coldpage
