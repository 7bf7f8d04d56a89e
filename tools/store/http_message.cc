#include "tools/store/http_message.h"

#include <fmt/chrono.h>

#include <boost/beast/http/status.hpp>
#include <charconv>

namespace coldpage::rig {
namespace {

// Removes the text up to the first `separator` from `text`, and returns it.
std::string_view TakeField(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

std::string_view FindValue(const StringMap& map, std::string_view name) {
  const auto entry = map.find(name);
  return entry == map.end() ? std::string_view() : entry->second;
}

}  // namespace

void Request::ParseTarget(std::string_view target) {
  path = DecodePercent(TakeField(target, '?'));
  while (!target.empty()) {
    std::string_view parameter = TakeField(target, '&');
    const std::string_view name = TakeField(parameter, '=');
    query[DecodePercent(name)] = DecodePercent(parameter);
  }

  std::string_view remainder = path;
  TakeField(remainder, '/');
  std::string_view authority = GetHeader("host");
  const std::string_view host = TakeField(authority, ':');
  constexpr std::string_view kVirtualHostSuffix = ".localhost";
  bucket = host.ends_with(kVirtualHostSuffix)
               ? host.substr(0, host.size() - kVirtualHostSuffix.size())
               : TakeField(remainder, '/');
  key = remainder;
}

std::string_view Request::GetHeader(std::string_view lower_case_name) const {
  return FindValue(headers, lower_case_name);
}

std::string_view Request::GetParameter(std::string_view name) const {
  return FindValue(query, name);
}

std::string Request::GetCopySource() const {
  const std::string_view source = GetHeader("x-amz-copy-source");
  return DecodePercent(source.substr(source.starts_with('/') ? 1 : 0));
}

std::string Request::GetResource() const {
  return fmt::format("{}/{}", bucket, IsListing() ? GetParameter("prefix") : key);
}

void Response::AddHeader(std::string_view name, std::string_view value) {
  fmt::format_to(std::back_inserter(header_lines), "{}: {}\r\n", name, value);
}

std::string Response::FormatHead(bool keeps_alive) const {
  const std::string reason =
      boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(status));
  std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nDate: {:%a, %d %b %Y %T} GMT\r\n{}", status, reason,
      fmt::gmtime(std::chrono::system_clock::to_time_t(std::chrono::system_clock::now())),
      header_lines);
  if (status != 204 && status != 304) {
    head += fmt::format("Content-Length: {}\r\n", GetContentLength());
  }
  return head + (keeps_alive ? "\r\n" : "Connection: close\r\n\r\n");
}

std::string DecodePercent(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    const char* digits = text.data() + index + 1;
    uint8_t byte = 0;
    if (text[index] == '%' && index + 2 < text.size() &&
        std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2) {
      decoded.push_back(static_cast<char>(byte));
      index += 2;
    } else {
      decoded.push_back(text[index]);
    }
  }
  return decoded;
}

std::string EncodePercent(std::string_view text, bool keeps_slashes) {
  const std::string_view unreserved_marks = keeps_slashes ? "-._~/" : "-._~";
  std::string encoded;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isalnum(byte) != 0 || unreserved_marks.find(character) != std::string_view::npos) {
      encoded.push_back(character);
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  return encoded;
}

}  // namespace coldpage::rig
