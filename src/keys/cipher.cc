#include "keys/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <climits>
#include <cstring>

#include "util/status.h"

namespace coldpage {
namespace {

unsigned char* AsUnsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* AsUnsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

BlockCipher MakeValueCipher(const SecretKey& key, std::string_view salt, std::string_view context) {
  return BlockCipher(DeriveKey(key, std::string(salt).append(context)));
}

}  // namespace

SecretKey GenerateKey() {
  SecretKey key;
  COLDPAGE_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
  return key;
}

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  COLDPAGE_CHECK(RAND_bytes(AsUnsigned(bytes.data()), static_cast<int>(byte_count)) == 1);
  return bytes;
}

SecretKey DeriveKey(const SecretKey& key, std::string_view context) {
  SecretKey derived_key;
  COLDPAGE_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), AsUnsigned(context.data()),
                      context.size(), derived_key.data(), nullptr) != nullptr);
  return derived_key;
}

BlockCipher::BlockCipher(const SecretKey& key)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  COLDPAGE_CHECK(context_ && EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                               key.data(), nullptr, 1) == 1);
}

void BlockCipher::StartBlock(uint64_t nonce, bool is_encryption) {
  std::array<unsigned char, 12> initialization_vector{};
  std::memcpy(initialization_vector.data(), &nonce, sizeof(nonce));
  COLDPAGE_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr,
                                   initialization_vector.data(), is_encryption) == 1);
}

void BlockCipher::EncryptBlock(uint64_t nonce, std::string_view plaintext, char* output) {
  COLDPAGE_CHECK(plaintext.size() <= INT_MAX);
  StartBlock(nonce, true);
  char* tag = output + plaintext.size();
  int byte_count = 0;
  COLDPAGE_CHECK(EVP_CipherUpdate(context_.get(), AsUnsigned(output), &byte_count,
                                  AsUnsigned(plaintext.data()),
                                  static_cast<int>(plaintext.size())) == 1 &&
                 EVP_CipherFinal_ex(context_.get(), AsUnsigned(tag), &byte_count) == 1 &&
                 EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool BlockCipher::DecryptBlock(uint64_t nonce, std::string_view block, char* output) {
  if (block.size() < kTagBytes || block.size() > INT_MAX) return false;
  StartBlock(nonce, false);
  const size_t plaintext_bytes = block.size() - kTagBytes;
  char* tag = const_cast<char*>(block.data()) + plaintext_bytes;
  int byte_count = 0;
  return EVP_CipherUpdate(context_.get(), AsUnsigned(output), &byte_count, AsUnsigned(block.data()),
                          static_cast<int>(plaintext_bytes)) == 1 &&
         EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), AsUnsigned(output), &byte_count) == 1;
}

std::string EncryptValue(const SecretKey& key, std::string_view context,
                         std::string_view plaintext) {
  std::string stored_bytes = GenerateRandomBytes(kSaltBytes);
  BlockCipher cipher = MakeValueCipher(key, stored_bytes, context);
  stored_bytes.resize(kSaltBytes + plaintext.size() + kTagBytes);
  cipher.EncryptBlock(0, plaintext, stored_bytes.data() + kSaltBytes);
  return stored_bytes;
}

std::optional<std::string> DecryptValue(const SecretKey& key, std::string_view context,
                                        std::string_view stored_bytes) {
  if (stored_bytes.size() < kSaltBytes + kTagBytes) return std::nullopt;
  std::string plaintext(stored_bytes.size() - kSaltBytes - kTagBytes, '\0');
  if (!MakeValueCipher(key, stored_bytes.substr(0, kSaltBytes), context)
           .DecryptBlock(0, stored_bytes.substr(kSaltBytes), plaintext.data())) {
    return std::nullopt;
  }
  return plaintext;
}

}  // namespace coldpage
