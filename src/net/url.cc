#include "net/url.h"

#include <curl/curl.h>

#include "util/text.h"

namespace coldpage {

Result<Url> ParseUrl(const std::string& text) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> handle(curl_url(), curl_url_cleanup);
  const std::string full_text = text.find("://") == std::string::npos ? "http://" + text : text;
  const CURLUcode code =
      curl_url_set(handle.get(), CURLUPART_URL, full_text.c_str(), CURLU_NON_SUPPORT_SCHEME);
  if (code != CURLUE_OK) {
    return MakeError(StatusCode::kInvalidArgument, "invalid URL: {}", curl_url_strerror(code));
  }
  const auto get_part = [&](CURLUPart part, unsigned flags = 0) {
    char* value = nullptr;
    curl_url_get(handle.get(), part, &value, flags);
    const std::unique_ptr<char, void (*)(void*)> owner(value, curl_free);
    return std::string(value == nullptr ? "" : value);
  };
  std::string host = ConvertToLowerCase(get_part(CURLUPART_HOST));
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  return Url{get_part(CURLUPART_SCHEME),
             {std::move(host), ParseNumber<uint16_t>(get_part(CURLUPART_PORT)).value_or(0)},
             get_part(CURLUPART_USER, CURLU_URLDECODE),
             get_part(CURLUPART_PASSWORD, CURLU_URLDECODE)};
}

}  // namespace coldpage
