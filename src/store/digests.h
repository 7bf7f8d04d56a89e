#pragma once

// The hashes in the signatures and checksums of store requests.

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

namespace coldpage {

// The state of HMAC-SHA256 after its key. It is copied for each message.
using HmacKey = std::shared_ptr<EVP_MAC_CTX>;

HmacKey CreateHmacKey(std::string_view bytes);
std::string ComputeHmac(const HmacKey& key, std::string_view message);

// In lower case.
std::string EncodeHex(std::string_view bytes);
// Returns the SHA-256 of `bytes` in lower-case hexadecimal.
std::string ComputeSha256Hex(std::string_view bytes);
// Returns the value of Content-MD5, which protects a body that no signature covers.
std::string ComputeMd5Base64(std::string_view bytes);

}  // namespace coldpage
