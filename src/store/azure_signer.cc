#include "store/azure_signer.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <charconv>

#include "net/base64.h"
#include "store/azure_protocol.h"
#include "store/text_formats.h"

namespace coldpage {
namespace {

// Appends a line NAME:VALUE for each parameter, whose value comes from EncodeUriComponent.
void AppendCanonicalQuery(std::string_view query, std::string& text) {
  for (size_t index = 0; index < query.size(); ++index) {
    unsigned char byte = query[index];
    if (byte == '%') {
      std::from_chars(query.data() + index + 1, query.data() + index + 3, byte, 16);
      index += 2;
    } else if (byte == '?' || byte == '&') {
      byte = '\n';
    } else if (byte == '=') {
      byte = ':';
    }
    text += static_cast<char>(byte);
  }
}

}  // namespace

void SharedKeySigner::SignRequest(HttpClientRequest& request) const {
  std::string text = request.method + "\n";
  for (const std::string_view name :
       {"content-encoding", "content-language", "content-length", "content-md5", "content-type",
        "date", "if-modified-since", "if-match", "if-none-match", "if-unmodified-since", "range"}) {
    if (name == "content-length" && request.body.size() > 0) {
      text += std::to_string(request.body.size());
    }
    text.append(FindHeader(request.headers, name)).append("\n");
  }
  std::ranges::sort(request.headers);
  for (const auto& [name, value] : request.headers) {
    if (name.starts_with("x-ms-")) text.append(name).append(":").append(value).append("\n");
  }
  const std::string_view url = request.url;
  const size_t path_start = url.find('/', url.find("://") + 3);
  const size_t path_end = std::min(url.find('?'), url.size());
  text.append("/")
      .append(config_.account_name)
      .append(url.substr(path_start, path_end - path_start));
  AppendCanonicalQuery(url.substr(path_end), text);
  request.headers.emplace_back("authorization", fmt::format("SharedKey {}:{}", config_.account_name,
                                                            EncodeBase64(ComputeHmac(key_, text))));
}

std::string SharedKeySigner::CreateReadToken(std::string_view key, WallTime expiry_time) const {
  const std::string expiry = fmt::format(
      "{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(expiry_time)));
  // The fields of a service SAS: permissions, start, expiry, resource, policy, addresses, protocol,
  // version, resource type, snapshot, encryption scope and five response headers.
  const std::string text = fmt::format("r\n\n{}\n/blob/{}/{}/{}\n\n\n\n{}\nb\n\n\n\n\n\n\n", expiry,
                                       config_.account_name, config_.container_name,
                                       GetBlobName(config_, key), kAzureApiVersion);
  return fmt::format("sv={}&sr=b&sp=r&se={}&sig={}", kAzureApiVersion, EncodeUriComponent(expiry),
                     EncodeUriComponent(EncodeBase64(ComputeHmac(key_, text))));
}

}  // namespace coldpage
