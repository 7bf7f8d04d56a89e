#include "store/sigv4.h"

#include <fmt/chrono.h>

#include <algorithm>

namespace coldpage {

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
