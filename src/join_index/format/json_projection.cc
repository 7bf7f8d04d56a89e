#include "join_index/format/json_projection.h"

#include <fmt/format.h>

#include <utility>

#include "join_index/format/column_chunk.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Ends a string that is a prefix. JSON allows this control character without an escape.
constexpr std::string_view kPrefixMarker = "\x7f";
constexpr size_t kMaxObjectDepth = 8;

// Returns the next string with its quotes, bracket, number or keyword, or nothing at the end.
std::string_view ConsumeJsonToken(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(",: \t\r\n"), text.size()));
  size_t size = 1;
  if (text.starts_with('"')) {
    while (size < text.size() && text[size] != '"') size += text[size] == '\\' ? 2 : 1;
    ++size;
  } else {
    size = std::max(size, text.find_first_of(",{}[] \t\r\n"));
  }
  if (size > text.size()) return text = {};
  return std::exchange(text, text.substr(size)).substr(0, size);
}

// Skips the rest of an object or array whose opening bracket was consumed.
void SkipJsonContainer(std::string_view& text) {
  for (size_t depth = 1; depth > 0 && !text.empty();) {
    const std::string_view token = ConsumeJsonToken(text);
    if (token == "{" || token == "[") ++depth;
    if (token == "}" || token == "]") --depth;
  }
}

std::optional<Value> ParseKeyToken(std::string_view token) {
  if (token.starts_with('"') && token.find('\\') == std::string_view::npos)
    return Value::CreateText(token.substr(1, token.size() - 2));
  const std::optional<int64_t> integer = ParseNumber<int64_t>(token);
  return integer ? std::optional(Value::CreateInteger(*integer)) : std::nullopt;
}

std::string FormatMember(const Value& value) {
  if (!value.HasBytes()) return std::to_string(value.integer);
  return fmt::format("\"{}{}\"", value.bytes, value.is_prefix ? kPrefixMarker : "");
}

// Consumes the rest of an object whose opening brace was consumed.
std::string ProjectObject(std::string_view& text, const JsonMemberFilter& filter_member,
                          size_t depth) {
  std::string output;
  for (std::string_view name; (name = ConsumeJsonToken(text)).starts_with('"');) {
    const std::string_view token = ConsumeJsonToken(text);
    std::string member;
    if (token == "{" && depth < kMaxObjectDepth) {
      member = ProjectObject(text, filter_member, depth + 1);
    } else if (token == "{" || token == "[") {
      SkipJsonContainer(text);
    } else if (const std::optional<Value> value = ParseKeyToken(token)) {
      if (const auto kept = filter_member(name.substr(1, name.size() - 2), *value))
        member = FormatMember(*kept);
    }
    if (member.empty()) continue;
    member = fmt::format("{}{}:{}", output.empty() ? '{' : ',', name, member);
    if (output.size() + member.size() < kMaxSummaryValueBytes) output += member;
  }
  return output.empty() ? output : output + '}';
}

}  // namespace

uint64_t GetJsonMemberBit(std::string_view name) {
  return uint64_t{1} << ComputeChecksum(name) % 64;
}

std::string ProjectJson(const Value& document, const JsonMemberFilter& filter_member) {
  if (document.type != ValueType::kText || !document.bytes.starts_with('{')) return {};
  std::string_view text = document.bytes.substr(1);
  return ProjectObject(text, filter_member, 1);
}

Value CreateProjectionValue(std::string_view projection) {
  return {.type = ValueType::kText, .is_prefix = true, .bytes = projection};
}

bool IsJsonProjection(const Value& value) {
  return value.type == ValueType::kText && value.is_prefix && value.bytes.starts_with('{') &&
         value.bytes.ends_with('}');
}

// An absent member can be one that the projection omits, and a nested object can lack members.
Value DecodeProjectedMember(const Value& member) {
  if (member.type == ValueType::kNull || member.bytes.starts_with('{')) return {};
  if (!member.bytes.ends_with(kPrefixMarker)) return member;
  return {.type = ValueType::kText,
          .is_prefix = true,
          .bytes = member.bytes.substr(0, member.bytes.size() - kPrefixMarker.size())};
}

}  // namespace coldpage
