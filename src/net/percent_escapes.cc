#include "net/percent_escapes.h"

#include <curl/curl.h>

#include <memory>

#include "util/status.h"

namespace coldpage {

std::string DecodePercentEscapes(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, void (*)(void*)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), 0, &size), curl_free);
  COLDPAGE_CHECK(decoded != nullptr);
  return {decoded.get(), static_cast<size_t>(size)};
}

}  // namespace coldpage
