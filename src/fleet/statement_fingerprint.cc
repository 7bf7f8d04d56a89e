#include "fleet/statement_fingerprint.h"

#include <string>

#include "sql/tokenizer.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

// Statements that differ only after this offset share a prediction, which bounds the memory used.
constexpr size_t kMaxFingerprintedBytes = 1 << 20;

}  // namespace

uint64_t ComputeTableMask(std::string_view sql_text) {
  uint64_t mask = 0;
  SqlTokenizer tokenizer(sql_text.substr(0, kMaxFingerprintedBytes));
  while (const SqlToken token = tokenizer.ReadToken()) {
    if (!token.MatchesAny({"FROM", "JOIN", "INTO", "UPDATE"})) continue;
    if (tokenizer.SkipToken("OR")) tokenizer.ReadToken();  // Such as UPDATE OR IGNORE.
    SqlToken name = tokenizer.ReadToken();
    // A name before a period is that of a schema.
    if (tokenizer.SkipToken(".")) name = tokenizer.ReadToken();
    if (!name.IsName()) continue;
    mask |= uint64_t{1} << ComputeChecksum(ConvertToLowerCase(name.GetUnquotedText())) % 64;
  }
  return mask;
}

uint64_t ComputeStatementFingerprint(std::string_view sql_text) {
  std::string normalized;
  SqlTokenizer tokenizer(sql_text.substr(0, kMaxFingerprintedBytes));
  while (const SqlToken token = tokenizer.ReadToken()) {
    // The sign of a literal is part of the value.
    if (token.MatchesAny({"-", ";"})) continue;
    if (!token.IsLiteral() && token.kind != SqlTokenKind::kParameter) {
      normalized.append(ConvertToLowerCase(token.text)).push_back(' ');
      // The rows of a VALUES clause count as one.
      constexpr std::string_view kTwoRows = "( ?) , ( ?) ";
      if (normalized.ends_with(kTwoRows))
        normalized.resize(normalized.size() - kTwoRows.size() + kTwoRows.find(','));
    } else if (normalized.ends_with("?, ")) {
      normalized.resize(normalized.size() - 2);
    } else if (!normalized.ends_with('?')) {
      normalized.push_back('?');
    }
  }
  return ComputeChecksum(normalized);
}

}  // namespace coldpage
