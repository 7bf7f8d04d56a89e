#include "sql/tokenizer.h"

#include <array>
#include <charconv>
#include <utility>

namespace coldpage {
namespace {

constexpr std::array<bool, 256> kIsWordCharacter = [] {
  std::array<bool, 256> table{};
  for (size_t code = 0; code < table.size(); ++code) {
    table[code] = (code >= 'a' && code <= 'z') || (code >= 'A' && code <= 'Z') ||
                  (code >= '0' && code <= '9') || code == '_' || code == '$' || code >= 0x80;
  }
  return table;
}();

bool IsWordCharacter(char character) {
  return kIsWordCharacter[static_cast<unsigned char>(character)];
}

bool IsHexDigit(char character) {
  return IsDigit(character) || (FoldCase(character) >= 'a' && FoldCase(character) <= 'f');
}

bool IsSpace(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}

// A position in a text that is followed by NUL characters. It never moves past the first one.
class CharacterCursor {
 public:
  explicit CharacterCursor(std::string_view text) : text_(text) {}

  size_t GetOffset() const { return offset_; }
  char PeekCharacter(size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }

  // Each of the following returns whether it found what it skips.
  bool SkipCharacter() {
    if (PeekCharacter() == '\0') return false;
    ++offset_;
    return true;
  }

  // `expected` is not empty.
  [[gnu::always_inline]] bool SkipText(std::string_view expected) {
    if (PeekCharacter() != expected[0] || !text_.substr(offset_).starts_with(expected))
      return false;
    offset_ += expected.size();
    return true;
  }

  // Inlining also inlines a `predicate` that is a function pointer.
  template <typename Predicate>
  [[gnu::always_inline]] bool SkipWhile(Predicate predicate) {
    size_t end = offset_;
    while (end < text_.size() && predicate(text_[end]) && text_[end] != '\0') ++end;
    return std::exchange(offset_, end) != end;
  }

  bool SkipThrough(char terminator) {
    SkipWhile([&](char character) { return character != terminator; });
    return SkipCharacter();
  }

 private:
  std::string_view text_;
  size_t offset_ = 0;
};

bool SkipSpaceOrComment(CharacterCursor& cursor) {
  // A vertical tab can continue white space, but cannot start it.
  if (cursor.PeekCharacter() != '\v' && cursor.SkipWhile(IsSpace)) return true;
  if (cursor.SkipText("--")) {
    cursor.SkipWhile([](char character) { return character != '\n'; });
    return true;
  }
  if (cursor.PeekCharacter(2) != '\0' && cursor.SkipText("/*")) {
    while (cursor.SkipThrough('*') && !cursor.SkipText("/")) {
    }
    return true;
  }
  return cursor.SkipText(kByteOrderMark);
}

SqlTokenKind ScanQuotedText(CharacterCursor& cursor) {
  const char quote = cursor.PeekCharacter();
  // A doubled quote stands for one.
  while (cursor.SkipText({&quote, 1})) {
    if (!cursor.SkipThrough(quote)) return SqlTokenKind::kIllegal;
  }
  return quote == '\'' ? SqlTokenKind::kString : SqlTokenKind::kQuotedName;
}

SqlTokenKind ScanBlob(CharacterCursor& cursor) {
  cursor.SkipThrough('\'');
  const size_t start = cursor.GetOffset();
  cursor.SkipWhile(IsHexDigit);
  const bool is_valid = cursor.PeekCharacter() == '\'' && (cursor.GetOffset() - start) % 2 == 0;
  cursor.SkipThrough('\'');
  return is_valid ? SqlTokenKind::kBlob : SqlTokenKind::kIllegal;
}

void SkipDecimalNumber(CharacterCursor& cursor) {
  const auto continues_digits = [](char character) {
    return IsDigit(character) || character == '_';
  };
  cursor.SkipWhile(continues_digits);
  if (cursor.SkipText(".")) cursor.SkipWhile(continues_digits);
  CharacterCursor exponent = cursor;
  if (!exponent.SkipText("e") && !exponent.SkipText("E")) return;
  if (!exponent.SkipText("+")) exponent.SkipText("-");
  if (!IsDigit(exponent.PeekCharacter())) return;
  cursor = exponent;
  cursor.SkipWhile(continues_digits);
}

SqlTokenKind ScanNumber(CharacterCursor& cursor) {
  if (IsHexDigit(cursor.PeekCharacter(2)) && (cursor.SkipText("0x") || cursor.SkipText("0X"))) {
    cursor.SkipWhile([](char character) { return IsHexDigit(character) || character == '_'; });
  } else {
    SkipDecimalNumber(cursor);
  }
  return cursor.SkipWhile(IsWordCharacter) ? SqlTokenKind::kIllegal : SqlTokenKind::kNumber;
}

// The name can have Tcl's namespace separators and array index, in which quotes mean nothing.
SqlTokenKind ScanNamedParameter(CharacterCursor& cursor) {
  cursor.SkipCharacter();
  bool has_name = false;
  do {
    has_name |= cursor.SkipWhile(IsWordCharacter);
  } while (cursor.SkipText("::"));
  if (!has_name) return SqlTokenKind::kIllegal;
  if (!cursor.SkipText("(")) return SqlTokenKind::kParameter;
  cursor.SkipWhile([](char character) { return character != ')' && !IsSpace(character); });
  return cursor.SkipText(")") ? SqlTokenKind::kParameter : SqlTokenKind::kIllegal;
}

SqlTokenKind ScanOperator(CharacterCursor& cursor) {
  const char first = cursor.PeekCharacter();
  static constexpr std::string_view kLongOperators[] = {"->>", "->", "==", "<=", "<>",
                                                        "<<",  ">=", ">>", "!=", "||"};
  for (const std::string_view text : kLongOperators) {
    if (text[0] == first && cursor.SkipText(text)) return SqlTokenKind::kOperator;
  }
  cursor.SkipCharacter();
  constexpr std::string_view kShortOperators = "(),;.=*+-/%<>|&~";
  return kShortOperators.find(first) == std::string_view::npos ? SqlTokenKind::kIllegal
                                                               : SqlTokenKind::kOperator;
}

SqlTokenKind ScanToken(CharacterCursor& cursor) {
  const char first = cursor.PeekCharacter();
  switch (first) {
    case '\0':
      return SqlTokenKind::kEnd;
    case '\'':
    case '"':
    case '`':
      return ScanQuotedText(cursor);
    case '[':
      return cursor.SkipThrough(']') ? SqlTokenKind::kQuotedName : SqlTokenKind::kIllegal;
    case '?':
      cursor.SkipCharacter();
      cursor.SkipWhile(IsDigit);
      return SqlTokenKind::kParameter;
    case '$':
    case '@':
    case ':':
    case '#':
      return ScanNamedParameter(cursor);
    default:
      break;
  }
  const char second = cursor.PeekCharacter(1);
  if (IsDigit(first) || (first == '.' && IsDigit(second))) return ScanNumber(cursor);
  if (FoldCase(first) == 'x' && second == '\'') return ScanBlob(cursor);
  return cursor.SkipWhile(IsWordCharacter) ? SqlTokenKind::kWord : ScanOperator(cursor);
}

}  // namespace

std::string SqlToken::GetUnquotedText() const {
  if (kind != SqlTokenKind::kString && kind != SqlTokenKind::kQuotedName) return std::string(text);
  std::string value;
  for (size_t index = 1; index + 1 < text.size(); ++index) {
    value += text[index];
    if (text[index] == text.back()) ++index;
  }
  return value;
}

std::string SqlToken::DecodeBlob() const {
  std::string bytes;
  for (size_t index = 2; kind == SqlTokenKind::kBlob && index + 2 < text.size(); index += 2) {
    uint8_t byte = 0;
    std::from_chars(&text[index], &text[index + 2], byte, 16);
    bytes.push_back(static_cast<char>(byte));
  }
  return bytes;
}

SqlToken SqlTokenizer::ReadToken() {
  CharacterCursor cursor(remaining_text_);
  while (SkipSpaceOrComment(cursor)) {
  }
  const size_t start = cursor.GetOffset();
  const SqlTokenKind kind = ScanToken(cursor);
  const SqlToken token{kind, remaining_text_.substr(start, cursor.GetOffset() - start)};
  remaining_text_.remove_prefix(cursor.GetOffset());
  return token;
}

SqlTokenizer TokenizeFirstStatement(std::string_view sql) {
  SqlTokenizer tokenizer(sql);
  while (tokenizer.SkipToken(";")) continue;
  return tokenizer;
}

std::string ReadModuleName(SqlTokenizer& tokenizer) {
  while (!tokenizer.SkipToken("USING") && tokenizer.ReadToken()) {
  }
  return ConvertToLowerCase(tokenizer.ReadToken().GetUnquotedText());
}

std::string QuoteIdentifier(std::string_view name) {
  std::string quoted = "\"";
  for (const char character : name) quoted.append(character == '"' ? 2 : 1, character);
  return quoted + '"';
}

}  // namespace coldpage
