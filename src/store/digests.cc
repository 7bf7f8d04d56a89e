#include "store/digests.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "net/base64.h"
#include "util/status.h"

namespace coldpage {
namespace {

const unsigned char* GetUnsignedData(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

std::string EncodeHex(std::string_view bytes) {
  std::string text;
  text.reserve(2 * bytes.size());
  for (const unsigned char byte : bytes) {
    text += "0123456789abcdef"[byte >> 4];
    text += "0123456789abcdef"[byte & 15];
  }
  return text;
}

HmacKey CreateHmacKey(std::string_view bytes) {
  static EVP_MAC* const kAlgorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  std::string digest_name = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  HmacKey key(EVP_MAC_CTX_new(kAlgorithm), EVP_MAC_CTX_free);
  COLDPAGE_CHECK(key &&
                 EVP_MAC_init(key.get(), GetUnsignedData(bytes), bytes.size(), parameters) == 1);
  return key;
}

std::string ComputeHmac(const HmacKey& key, std::string_view message) {
  const std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> state(EVP_MAC_CTX_dup(key.get()),
                                                                   EVP_MAC_CTX_free);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  COLDPAGE_CHECK(state &&
                 EVP_MAC_update(state.get(), GetUnsignedData(message), message.size()) == 1 &&
                 EVP_MAC_final(state.get(), reinterpret_cast<unsigned char*>(digest.data()),
                               nullptr, digest.size()) == 1);
  return digest;
}

std::string ComputeSha256Hex(std::string_view bytes) {
  // Every read has an empty body.
  if (bytes.empty()) return "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
  // OpenSSL's lookup of an algorithm takes longer than the hash of a request.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  COLDPAGE_CHECK(EVP_Digest(bytes.data(), bytes.size(),
                            reinterpret_cast<unsigned char*>(digest.data()), nullptr, kAlgorithm,
                            nullptr) == 1);
  return EncodeHex(digest);
}

std::string ComputeMd5Base64(std::string_view bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  size_t digest_size = 0;
  COLDPAGE_CHECK(
      EVP_Q_digest(nullptr, "MD5", "-fips", bytes.data(), bytes.size(), digest, &digest_size) == 1);
  return EncodeBase64({reinterpret_cast<const char*>(digest), digest_size});
}

}  // namespace coldpage
