#include "tools/store/signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>

#include "tools/store/s3_xml.h"

namespace coldpage::rig {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr time_t kMaxClockSkewSeconds = 15 * 60;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string ComputeSha256Hex(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(GetBytes(text), text.size(), reinterpret_cast<unsigned char*>(digest.data()));
  return boost::algorithm::hex_lower(digest);
}

std::string ComputeHmac(std::string_view key, std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), GetBytes(text), text.size(),
       reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

// Returns the fields of the component `name` of an Authorization header.
std::vector<std::string> SplitComponent(std::string_view header, std::string_view name,
                                        const char* separator) {
  const size_t name_index = header.find(name);
  if (name_index == std::string_view::npos) return {};
  const std::string_view value = header.substr(name_index + name.size());
  std::vector<std::string> fields;
  return boost::split(fields, value.substr(0, value.find(',')), boost::is_any_of(separator));
}

std::string BuildCanonicalRequest(const Request& request,
                                  const std::vector<std::string>& signed_headers) {
  StringMap encoded_query;
  for (const auto& [name, value] : request.query) {
    encoded_query[EncodePercent(name, false)] = EncodePercent(value, false);
  }
  std::string query;
  for (const auto& [name, value] : encoded_query) {
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, value);
  }
  std::string headers;
  for (const std::string& name : signed_headers) {
    headers += fmt::format("{}:{}\n", name, request.GetHeader(name));
  }
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, EncodePercent(request.path, true),
                     query, headers, fmt::join(signed_headers, ";"),
                     request.GetHeader("x-amz-content-sha256"));
}

std::optional<Response> CheckSignedValues(const Request& request,
                                          const std::vector<std::string>& signed_headers,
                                          time_t unix_time) {
  for (const auto& [name, value] : request.headers) {
    if ((name == "host" || name.starts_with("x-amz-")) &&
        std::ranges::count(signed_headers, name) == 0) {
      return MakeErrorResponse(403, "AccessDenied", "the header " + name + " is not signed");
    }
  }
  std::tm date{};
  const std::string date_text(request.GetHeader("x-amz-date"));
  if (strptime(date_text.c_str(), "%Y%m%dT%H%M%SZ", &date) == nullptr ||
      std::abs(timegm(&date) - unix_time) > kMaxClockSkewSeconds) {
    return MakeErrorResponse(403, "RequestTimeTooSkewed", "x-amz-date is off by over 15 minutes");
  }
  const std::string_view payload_hash = request.GetHeader("x-amz-content-sha256");
  if (payload_hash != "UNSIGNED-PAYLOAD" && payload_hash != ComputeSha256Hex(request.body)) {
    return MakeErrorResponse(400, "XAmzContentSHA256Mismatch",
                             "x-amz-content-sha256 is not the hash of the body");
  }
  return std::nullopt;
}

}  // namespace

std::optional<Response> CheckSignature(const Request& request, const Credentials& credentials,
                                       time_t unix_time) {
  const std::string_view header = request.GetHeader("authorization");
  // The access key id, then the scope: date, region, service and terminator.
  const std::vector<std::string> credential = SplitComponent(header, "Credential=", "/");
  const std::vector<std::string> signed_headers = SplitComponent(header, "SignedHeaders=", ";");
  const std::vector<std::string> signature = SplitComponent(header, "Signature=", " ");
  if (!header.starts_with(kAlgorithm) || credential.size() != 5 || signature.empty() ||
      credential[3] != "s3" || credential[4] != "aws4_request" ||
      !request.GetHeader("x-amz-date").starts_with(credential[1])) {
    return MakeErrorResponse(403, "AccessDenied", "Authorization is missing or malformed");
  }
  if (credential[0] != credentials.access_key_id ||
      request.GetHeader("x-amz-security-token") != credentials.session_token) {
    return MakeErrorResponse(403, "InvalidAccessKeyId", "unknown access key id or session token");
  }

  const auto scope = std::span(credential).subspan(1);
  std::string signing_key = "AWS4" + credentials.secret_access_key;
  for (const std::string& field : scope) signing_key = ComputeHmac(signing_key, field);
  const std::string string_to_sign = fmt::format(
      "{}\n{}\n{}\n{}", kAlgorithm, request.GetHeader("x-amz-date"), fmt::join(scope, "/"),
      ComputeSha256Hex(BuildCanonicalRequest(request, signed_headers)));
  const std::string expected =
      boost::algorithm::hex_lower(ComputeHmac(signing_key, string_to_sign));
  if (signature[0].size() != expected.size() ||
      CRYPTO_memcmp(signature[0].data(), expected.data(), expected.size()) != 0) {
    return MakeErrorResponse(403, "SignatureDoesNotMatch", "the signature is wrong");
  }
  return CheckSignedValues(request, signed_headers, unix_time);
}

}  // namespace coldpage::rig
