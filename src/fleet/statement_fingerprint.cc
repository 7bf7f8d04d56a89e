#include "fleet/statement_fingerprint.h"

#include <string>

#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {

uint64_t ComputeStatementFingerprint(std::string_view sql_text,
                                     std::vector<SqlToken>* value_tokens) {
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
      if (value_tokens != nullptr && value_tokens->size() < kMaxStatementValueCount) {
        value_tokens->push_back(token);
      }
    }
  }
  return ComputeChecksum(normalized);
}

}  // namespace coldpage
