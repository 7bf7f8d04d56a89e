#pragma once

// What the parsers of client messages share. simdjson reports errors by exception, and so do they,
// up to ParseJsonObject.

#include <simdjson.h>

#include <functional>
#include <utility>

#include "util/status.h"

namespace coldpage::json_reader {

namespace json = simdjson::ondemand;

// A thread keeps a parser only for texts up to this size, since a parser is 6 times its input.
inline constexpr size_t kMaxReusedParserBytes = 8192;

struct ParseError {
  Status status;
};

template <typename... Args>
void Require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (condition) return;
  throw ParseError{MakeError(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...)};
}

// Calls `visit(key, value)` for each field that is not null.
template <typename Visitor>
void VisitFields(json::object object, Visitor visit) {
  for (json::field field : object) {
    const std::string_view key = field.unescaped_key();
    json::value value = field.value();
    if (value.type() != json::json_type::null) visit(key, value);
  }
}

template <typename Integer>
Integer ParseInteger(json::value value, std::string_view key) {
  const int64_t integer = value.get_int64();
  Require(std::in_range<Integer>(integer), "{} {} is out of range", key, integer);
  return static_cast<Integer>(integer);
}

// Passes the object that `body` consists of to `parse`. If `parse` reads an unpaired surrogate, all
// of them are replaced in `body`, and it is called again.
Status ParseJsonObject(std::string& body, const std::function<void(json::object)>& parse);

}  // namespace coldpage::json_reader
