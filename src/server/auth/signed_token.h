#pragma once

// JSON Web Signatures (RFC 7515) in compact form.

#include <nlohmann/json.hpp>

#include "util/status.h"

namespace coldpage {

std::string EncodeBase64Url(std::string_view bytes);
// Returns nullopt unless `text` is what EncodeBase64Url returns, with or without padding.
std::optional<std::string> DecodeBase64Url(std::string_view text);
// Returns an empty string if `object` has no such member, or it is not a string.
std::string GetStringMember(const nlohmann::json& object, const char* name);

// The parts of a token whose signature is not yet verified. The views refer to its text.
struct SignedToken {
  std::string algorithm;
  std::string key_id;        // Empty if the header has no "kid".
  std::string_view message;  // What the signature covers.
  std::string_view payload;  // In base64url.
  std::string signature;
};

// The error is kPermissionDenied.
Result<SignedToken> ParseSignedToken(std::string_view text);
// Returns a value that is not an object if the payload is malformed.
nlohmann::json ReadClaims(const SignedToken& token);

// These two use HS256. The second returns false if `key` is empty.
std::string SignClaims(const nlohmann::json& claims, std::string_view key);
bool IsSignedWithSecret(const SignedToken& token, std::string_view key);
// Compares in a time that depends only on the lengths.
bool IsEqualSecret(std::string_view text, std::string_view secret);

}  // namespace coldpage
