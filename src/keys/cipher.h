#pragma once

// AES-256-GCM and HMAC-SHA-256 from OpenSSL. Every message has its own derived key or its own
// counter, so no nonce repeats under a key.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

struct evp_cipher_ctx_st;

namespace coldpage {

using SecretKey = std::array<unsigned char, 32>;

inline constexpr size_t kSaltBytes = 16;
inline constexpr size_t kTagBytes = 16;

// Both use OpenSSL's generator, and never the seeded one of a Runtime.
SecretKey GenerateKey();
std::string GenerateRandomBytes(size_t byte_count);

SecretKey DeriveKey(const SecretKey& key, std::string_view context);

// Encrypts and decrypts the blocks of one key. Not thread-safe.
class BlockCipher {
 public:
  explicit BlockCipher(const SecretKey& key);

  // Writes the ciphertext and then kTagBytes to `output`. No `nonce` may be used twice.
  void EncryptBlock(uint64_t nonce, std::string_view plaintext, char* output);
  // Writes kTagBytes less than `block` to `output`, which is invalid if the result is false.
  [[nodiscard]] bool DecryptBlock(uint64_t nonce, std::string_view block, char* output);

 private:
  void StartBlock(uint64_t nonce, bool is_encryption);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

// Returns a random salt and one block, under a key that is derived from the salt and `context`.
std::string EncryptValue(const SecretKey& key, std::string_view context,
                         std::string_view plaintext);
// Returns nullopt unless `stored_bytes` is a result of EncryptValue for `key` and `context`.
std::optional<std::string> DecryptValue(const SecretKey& key, std::string_view context,
                                        std::string_view stored_bytes);

}  // namespace coldpage
