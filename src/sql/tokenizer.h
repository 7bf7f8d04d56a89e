#pragma once

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>

#include "util/text.h"

namespace coldpage {

enum class SqlTokenKind {
  kEnd,
  kWord,        // A keyword or an unquoted name.
  kQuotedName,  // "name", `name` or [name].
  kString,
  kBlob,
  kNumber,  // Without a sign.
  kParameter,
  kOperator,  // Also punctuation, such as a parenthesis or a semicolon.
  kIllegal,   // SQLite reports an "unrecognized token".
};

struct SqlToken {
  SqlTokenKind kind = SqlTokenKind::kEnd;
  std::string_view text;  // Points into the SQL text, and includes any quotes.

  explicit operator bool() const { return kind != SqlTokenKind::kEnd; }

  // Compares with a keyword or an operator, ignoring letter case.
  bool Matches(std::string_view keyword) const {
    return std::ranges::equal(
        text, keyword, [](char left, char right) { return FoldCase(left) == FoldCase(right); });
  }
  bool MatchesAny(std::initializer_list<std::string_view> keywords) const {
    return std::ranges::any_of(keywords, [&](auto keyword) { return Matches(keyword); });
  }

  // SQLite also accepts a string where it expects a name.
  bool IsName() const {
    return kind == SqlTokenKind::kWord || kind == SqlTokenKind::kQuotedName ||
           kind == SqlTokenKind::kString;
  }
  bool IsLiteral() const {
    return kind == SqlTokenKind::kString || kind == SqlTokenKind::kBlob ||
           kind == SqlTokenKind::kNumber;
  }

  // Returns the value of a string or a quoted name, and the text of any other token.
  std::string GetUnquotedText() const;
  // Returns the value of a blob, and an empty string for any other token.
  std::string DecodeBlob() const;
};

// Splits a text into the same tokens as SQLite does, in linear time and without allocating. As in
// SQLite, a NUL character ends the text. A copy continues independently of the original.
class SqlTokenizer {
 public:
  // `sql` outlives the tokenizer and its tokens.
  explicit SqlTokenizer(std::string_view sql) : remaining_text_(sql) {}

  // Skips white space, comments and U+FEFF. At the end, returns an empty token of kind kEnd.
  SqlToken ReadToken();
  SqlToken PeekToken() const { return SqlTokenizer(*this).ReadToken(); }
  // Reads the next token only if it matches `keyword`.
  bool SkipToken(std::string_view keyword) { return PeekToken().Matches(keyword) && ReadToken(); }

  std::string_view GetRemainingText() const { return remaining_text_; }

 private:
  std::string_view remaining_text_;
};

// Returns a tokenizer at the first keyword of `sql`, after any empty statements.
SqlTokenizer TokenizeFirstStatement(std::string_view sql);

// Reads a CREATE VIRTUAL TABLE statement up to its arguments. Returns the module's name in lower
// case, or an empty text.
std::string ReadModuleName(SqlTokenizer& tokenizer);

// Returns `name` as a quoted SQL identifier.
std::string QuoteIdentifier(std::string_view name);

}  // namespace coldpage
