#include "server/api/json_reader.h"

#include "util/bytes.h"
#include "util/event_loop_pool.h"
#include "util/text.h"

namespace coldpage::json_reader {
namespace {

// A larger body can take over 200 µs, and parsing precedes admission.
constexpr size_t kMaxEventLoopBodyBytes = 32 * kKiB;

// JavaScript produces an unpaired surrogate when it truncates a string inside a character. Replaces
// the escape of each with that of U+FFFD, and returns whether there was one.
bool ReplaceUnpairedSurrogates(std::string& body) {
  constexpr size_t kEscapeLength = 6;
  const auto is_surrogate = [&](size_t offset, std::string_view second_digits) {
    return offset + kEscapeLength <= body.size() && body.compare(offset, 2, "\\u") == 0 &&
           FoldCase(body[offset + 2]) == FoldCase('d') &&
           second_digits.find(body[offset + 3]) != std::string_view::npos;
  };
  bool has_replaced = false;
  for (size_t offset = 0; (offset = body.find('\\', offset)) != std::string::npos; offset += 2) {
    if (is_surrogate(offset, "89abAB") && is_surrogate(offset + kEscapeLength, "cdefCDEF")) {
      offset += kEscapeLength;
    } else if (is_surrogate(offset, "89abcdefABCDEF")) {
      body.replace(offset, kEscapeLength, "\\ufffd");
      has_replaced = true;
    }
  }
  return has_replaced;
}

}  // namespace

Status ParseJsonObject(std::string& body, const std::function<void(json::object)>& parse) {
  if (body.size() > kMaxEventLoopBodyBytes) HandOffEventLoop();
  thread_local json::parser reused_parser;
  json::parser large_parser;
  json::parser& parser = body.size() <= kMaxReusedParserBytes ? reused_parser : large_parser;
  body.reserve(body.size() + simdjson::SIMDJSON_PADDING);
  try {
    json::document document = parser.iterate(body.data(), body.size(), body.capacity());
    parse(document.get_object());
    Require(document.current_location().error() == simdjson::OUT_OF_BOUNDS,
            "the body has text after its JSON object");
  } catch (const simdjson::simdjson_error& error) {
    if (error.error() == simdjson::MEMALLOC) return {StatusCode::kOverloaded, "out of memory"};
    if (error.error() == simdjson::STRING_ERROR && ReplaceUnpairedSurrogates(body)) {
      return ParseJsonObject(body, parse);
    }
    return MakeError(StatusCode::kInvalidArgument, "the body is not Hrana JSON: {}", error.what());
  } catch (const ParseError& error) {
    return error.status;
  }
  return {};
}

}  // namespace coldpage::json_reader
