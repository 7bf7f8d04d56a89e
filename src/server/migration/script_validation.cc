#include "server/migration/script_validation.h"

#include <boost/locale/utf.hpp>

#include "sql/tokenizer.h"

namespace coldpage {
namespace {

constexpr std::string_view kAsciiWhiteSpace = " \t\n\v\f\r";

bool IsTypographicSpaceOrQuote(uint32_t code_point) {
  constexpr std::pair<uint32_t, uint32_t> kRanges[] = {
      {0x85, 0x85},     {0xA0, 0xA0},     {0x2000, 0x200B}, {0x2018, 0x201F}, {0x2028, 0x2029},
      {0x202F, 0x202F}, {0x205F, 0x2060}, {0x3000, 0x3000}, {0xFEFF, 0xFEFF}};
  return std::ranges::any_of(kRanges, [&](const auto& range) {
    return code_point >= range.first && code_point <= range.second;
  });
}

class ScriptValidator {
 public:
  explicit ScriptValidator(std::string_view sql) : sql_(sql) {}

  Status ValidateTokens() const {
    if (const size_t offset = sql_.find('\0'); offset != std::string_view::npos) {
      return MakeLineError(sql_.substr(offset), "a NUL character; it must be UTF-8 text");
    }
    bool is_statement_start = true;
    bool allows_parameters = false;
    for (SqlTokenizer tokenizer(sql_);;) {
      const std::string_view remaining_text = tokenizer.GetRemainingText();
      const SqlToken token = tokenizer.ReadToken();
      RETURN_IF_ERROR(ValidateComments({remaining_text.begin(), token.text.begin()}));
      if (!token) return {};
      RETURN_IF_ERROR(ValidateCharacters(token));
      if (token.kind == SqlTokenKind::kIllegal) {
        return MakeLineError(
            token.text, fmt::format("the unrecognized token {:?}; correct it, or close its quote",
                                    token.text.substr(0, 64)));
      }
      // EXPLAIN evaluates no parameter, and a virtual table module parses its own arguments.
      if (is_statement_start) {
        allows_parameters = token.Matches("EXPLAIN") ||
                            (token.Matches("CREATE") && tokenizer.PeekToken().Matches("VIRTUAL"));
      }
      is_statement_start = token.Matches(";");
      if (token.kind == SqlTokenKind::kParameter && !allows_parameters) {
        return MakeLineError(token.text, fmt::format("the unbound parameter {:.64}, which would be "
                                                     "NULL; replace it with a literal value",
                                                     token.text));
      }
    }
  }

 private:
  // `text` is the white space and the comments between two tokens.
  Status ValidateComments(std::string_view text) const {
    for (size_t start = 0; (start = text.find_first_of("-/")) != std::string_view::npos;) {
      text.remove_prefix(start);
      if (text.starts_with("/*")) {
        const size_t end = text.find("*/", 2);
        if (end == std::string_view::npos) return MakeLineError(text, "a /* comment without */");
        text.remove_prefix(end + 2);
        continue;
      }
      const std::string_view comment = text.substr(0, text.find('\n'));
      if (comment.find_first_not_of(kAsciiWhiteSpace, comment.find('\r')) !=
          std::string_view::npos) {
        return MakeLineError(text,
                             "a -- comment that ends with CR, so SQLite would ignore the following "
                             "lines; convert the line ends to LF or CRLF");
      }
      text.remove_prefix(comment.size());
    }
    return {};
  }

  Status ValidateCharacters(const SqlToken& token) const {
    namespace utf = boost::locale::utf;
    for (const char* position = token.text.begin(); position != token.text.end();) {
      const std::string_view text(position, token.text.end());
      const uint32_t code_point = utf::utf_traits<char>::decode(position, token.text.end());
      if (!utf::is_valid_codepoint(code_point)) {
        return MakeLineError(text, fmt::format("the byte 0x{:02X}, which is not valid UTF-8; "
                                               "convert the SQL to UTF-8",
                                               static_cast<uint8_t>(text.front())));
      }
      const bool is_unquoted = token.kind == SqlTokenKind::kWord ||
                               (token.kind == SqlTokenKind::kIllegal &&
                                token.text.find_first_of("'\"`[") == std::string_view::npos);
      if (is_unquoted && IsTypographicSpaceOrQuote(code_point)) {
        return MakeLineError(text,
                             fmt::format("U+{:04X}, which SQLite reads as part of a name; use "
                                         "an ASCII space or quote, or quote the name",
                                         code_point));
      }
    }
    return {};
  }

  // `location` points into `sql_`.
  Status MakeLineError(std::string_view location, std::string_view cause) const {
    return MakeError(StatusCode::kInvalidArgument, "line {} of the SQL has {}",
                     GetLineNumber(sql_, location.data() - sql_.data()), cause);
  }

  const std::string_view sql_;
};

}  // namespace

Status ValidateScript(std::string_view sql) { return ScriptValidator(sql).ValidateTokens(); }

size_t GetLineNumber(std::string_view sql, size_t offset) {
  size_t line_number = 1;
  for (; offset > 0; --offset, sql.remove_prefix(1)) {
    if (sql[0] == '\n' || (sql[0] == '\r' && !sql.starts_with("\r\n"))) ++line_number;
  }
  return line_number;
}

}  // namespace coldpage
