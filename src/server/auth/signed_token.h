#pragma once

// JSON Web Signatures (RFC 7515) in compact form, with HS256 only.

#include <nlohmann/json.hpp>

#include "util/status.h"

namespace coldpage {

std::string SignClaims(const nlohmann::json& claims, std::string_view key);
// Compares in a time that depends only on the lengths.
bool IsEqualSecret(std::string_view text, std::string_view secret);
// Returns false if `key` is empty.
bool IsSignedWithKey(std::string_view token, std::string_view key);
// Requires IsSignedWithKey. Returns kPermissionDenied for a header that this build must not accept.
Result<nlohmann::json> ReadSignedClaims(std::string_view token);

}  // namespace coldpage
