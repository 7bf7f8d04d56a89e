#include "store/sigv4.h"

#include <fmt/chrono.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>

#include "net/base64.h"

namespace coldpage {
namespace {

const unsigned char* GetUnsignedData(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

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

}  // namespace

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

void RequestSigner::SignRequest(HttpClientRequest& request, std::string_view payload_hash,
                                const AwsCredentials& credentials, WallTime time) {
  const std::string_view url = request.url;
  const size_t host_start = url.find("://") + 3;
  const size_t path_start = url.find('/', host_start);
  const size_t path_end = std::min(url.find('?'), url.size());
  const std::string timestamp =
      fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
  const std::string date = timestamp.substr(0, 8);

  HttpHeaders& headers = request.headers;
  headers.emplace_back("host", url.substr(host_start, path_start - host_start));
  headers.emplace_back("x-amz-content-sha256", payload_hash);
  headers.emplace_back("x-amz-date", timestamp);
  if (!credentials.session_token.empty()) {
    headers.emplace_back("x-amz-security-token", credentials.session_token);
  }
  std::ranges::sort(headers);
  std::string canonical_headers;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    canonical_headers.append(name).append(":").append(value).append("\n");
    header_names.append(header_names.empty() ? "" : ";").append(name);
  }

  const std::string canonical_request = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method,
                                                    url.substr(path_start, path_end - path_start),
                                                    url.substr(std::min(path_end + 1, url.size())),
                                                    canonical_headers, header_names, payload_hash);
  const std::string scope = fmt::format("{}/{}/{}/aws4_request", date, region_, service_name_);
  const std::string signature =
      EncodeHex(ComputeHmac(GetSigningKey(credentials.secret_access_key, date),
                            fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                        ComputeSha256Hex(canonical_request))));
  headers.emplace_back(
      "authorization",
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                  credentials.access_key_id, scope, header_names, signature));
}

HmacKey RequestSigner::GetSigningKey(const std::string& secret_access_key, std::string_view date) {
  const MutexLock lock(mutex_);
  if (secret_access_key != key_secret_ || date != key_date_) {
    key_secret_ = secret_access_key;
    key_date_ = date;
    signing_key_ = CreateHmacKey("AWS4" + secret_access_key);
    for (const std::string_view part :
         {key_date_.c_str(), region_.c_str(), service_name_, "aws4_request"}) {
      signing_key_ = CreateHmacKey(ComputeHmac(signing_key_, part));
    }
  }
  return signing_key_;
}

}  // namespace coldpage
