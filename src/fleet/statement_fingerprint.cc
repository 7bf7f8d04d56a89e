#include "fleet/statement_fingerprint.h"

#include <algorithm>
#include <string>

#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Returns the length of `text` up to and including `terminator`, which is searched from `start`.
size_t FindTokenEnd(std::string_view text, std::string_view terminator, size_t start) {
  const size_t position = text.find(terminator, start);
  return position == std::string_view::npos ? text.size() : position + terminator.size();
}

size_t FindWordEnd(std::string_view text, bool includes_period) {
  const auto end = std::find_if(text.begin() + 1, text.end(), [&](char character) {
    return !IsSqlWordCharacter(character) && !(includes_period && character == '.');
  });
  return end - text.begin();
}

enum class TokenKind { kIgnored, kValue, kOther };

struct Token {
  TokenKind kind;
  size_t length;
};

// A doubled quote splits a literal or name into two tokens, which does not matter for a hash.
Token ReadToken(std::string_view text) {
  const char first = text.front();
  if (static_cast<unsigned char>(first) <= ' ' || first == ';') return {TokenKind::kIgnored, 1};
  if (text.starts_with("--")) return {TokenKind::kIgnored, FindTokenEnd(text, "\n", 2)};
  if (text.starts_with("/*")) return {TokenKind::kIgnored, FindTokenEnd(text, "*/", 2)};
  if (first == '\'') return {TokenKind::kValue, FindTokenEnd(text, "'", 1)};
  if (text.starts_with("x'") || text.starts_with("X'"))
    return {TokenKind::kValue, FindTokenEnd(text, "'", 2)};
  if (first == '"' || first == '`')
    return {TokenKind::kOther, FindTokenEnd(text, text.substr(0, 1), 1)};
  if (IsDigit(first)) return {TokenKind::kValue, FindWordEnd(text, true)};
  if (first == '?' || first == ':' || first == '@' || first == '$')
    return {TokenKind::kValue, FindWordEnd(text, false)};
  // The sign of a literal is part of the value.
  if (first == '-') return {TokenKind::kIgnored, 1};
  return {TokenKind::kOther, IsSqlWordCharacter(first) ? FindWordEnd(text, false) : 1};
}

}  // namespace

uint64_t ComputeTableMask(std::string_view sql_text) {
  uint64_t mask = 0;
  uint64_t last_bit = 0;
  bool expects_table = false;
  while (!sql_text.empty()) {
    const Token token = ReadToken(sql_text);
    std::string word;
    for (const char character : sql_text.substr(0, token.length)) {
      if (IsSqlWordCharacter(character)) word.push_back(FoldCase(character));
    }
    const char first = sql_text.front();
    sql_text.remove_prefix(token.length);
    if (token.kind == TokenKind::kIgnored || first == '[' || first == ']') continue;
    // A name before a period is that of a schema.
    const bool is_table = first != '.' && expects_table && !word.empty();
    expects_table = (first == '.' && last_bit != 0) || word == "from" || word == "join" ||
                    word == "into" || word == "update";
    if (first != '.') mask |= last_bit;
    last_bit = is_table ? uint64_t{1} << ComputeChecksum(word) % 64 : 0;
  }
  return mask | last_bit;
}

uint64_t ComputeStatementFingerprint(std::string_view sql_text) {
  std::string normalized;
  while (!sql_text.empty()) {
    const Token token = ReadToken(sql_text);
    if (token.kind == TokenKind::kOther) {
      for (const char character : sql_text.substr(0, token.length)) {
        normalized.push_back(FoldCase(character));
      }
      normalized.push_back(' ');
      // The rows of a VALUES clause count as one.
      constexpr std::string_view kTwoRows = "( ?) , ( ?) ";
      if (normalized.ends_with(kTwoRows))
        normalized.resize(normalized.size() - kTwoRows.size() + kTwoRows.find(','));
    } else if (token.kind == TokenKind::kValue && normalized.ends_with("?, ")) {
      normalized.resize(normalized.size() - 2);
    } else if (token.kind == TokenKind::kValue && !normalized.ends_with('?')) {
      normalized.push_back('?');
    }
    sql_text.remove_prefix(token.length);
  }
  return ComputeChecksum(normalized);
}

}  // namespace coldpage
