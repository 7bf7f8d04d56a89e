#pragma once

#include <openssl/types.h>

#include <memory>
#include <vector>

#include "server/auth/signed_token.h"

namespace coldpage {

// A key that verifies tokens of one algorithm: EdDSA with Ed25519, ES256, or RS256.
struct PublicKey {
  // The key's type decides the algorithm, so a token cannot select another one.
  bool VerifySignature(const SignedToken& token) const;

  std::string algorithm;
  std::string key_id;  // If it is empty, a token can have any "kid".
  std::shared_ptr<EVP_PKEY> key;
};

bool IsPublicKeyAlgorithm(std::string_view algorithm);

// Parses a JSON Web Key Set (RFC 7517), and omits the keys of other algorithms and uses.
Result<std::vector<PublicKey>> ParseKeySet(std::string_view text);
// Also accepts one JSON Web Key, PEM public keys and certificates, and the 32 bytes of an Ed25519
// key in base64url. The result is not empty. No error repeats `text`.
// With `allows_empty_set`, a well-formed JSON Web Key Set needs no usable key.
Result<std::vector<PublicKey>> ParseKeyFile(std::string_view text, bool allows_empty_set = false);

}  // namespace coldpage
