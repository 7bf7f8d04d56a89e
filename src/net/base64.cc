#include "net/base64.h"

#include <boost/beast/core/detail/base64.hpp>

namespace coldpage {

namespace base64 = boost::beast::detail::base64;

std::string EncodeBase64(std::string_view bytes) {
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return text;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  const auto remove_padding = [](std::string_view padded_text) {
    return padded_text.substr(0, padded_text.find_last_not_of('=') + 1);
  };
  text = remove_padding(text);
  std::string bytes(text.size(), '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  if (remove_padding(EncodeBase64(bytes)) != text) return std::nullopt;
  return bytes;
}

}  // namespace coldpage
