#include "tools/bench/answer.h"

#include <regex>

#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage::bench {
namespace {

bool HasOrderBy(const std::string& sql) {
  static const std::regex kOrderBy(R"(\border\s+by\b)", std::regex::icase);
  return std::regex_search(sql, kOrderBy);
}

}  // namespace

void StatementAnswer::AddRow(std::span<const SqlValue> row) {
  std::string encoded;
  for (const SqlValue& value : row) {
    AppendVarint(encoded, value.index());
    if (const auto* integer = std::get_if<int64_t>(&value)) AppendFixed(encoded, *integer);
    // Adding zero turns -0.0, which JSON parsers do not keep, into 0.0.
    if (const auto* real = std::get_if<double>(&value)) AppendFixed(encoded, *real + 0.0);
    if (const auto* text = std::get_if<std::string>(&value)) AppendLengthPrefixed(encoded, *text);
    if (const auto* blob = std::get_if<BlobValue>(&value)) {
      AppendLengthPrefixed(encoded, blob->bytes);
    }
  }
  ++row_count;
  ordered_hash = ComputeChecksum(encoded, ordered_hash);
  unordered_hash += ComputeChecksum(encoded);
}

std::string FindDifference(const TraceRequest& request, const Answer& expected,
                           const Answer& actual) {
  if (!expected.error.empty() || !actual.error.empty()) {
    // An error is "CODE: message".
    const std::string expected_code = expected.error.substr(0, expected.error.find(':'));
    if (!expected_code.empty() && actual.error.starts_with(expected_code)) return "";
    return fmt::format("expected {}, got {}", expected.error.empty() ? "success" : expected.error,
                       actual.error.empty() ? "success" : actual.error);
  }
  if (actual.statements.size() != expected.statements.size()) {
    return fmt::format("expected {} results, got {}", expected.statements.size(),
                       actual.statements.size());
  }
  for (size_t index = 0; index < expected.statements.size(); ++index) {
    const StatementAnswer& expected_result = expected.statements[index];
    const StatementAnswer& result = actual.statements[index];
    if (result.unordered_hash != expected_result.unordered_hash) {
      return fmt::format("statement {}: the {} rows differ from the expected {} rows", index,
                         result.row_count, expected_result.row_count);
    }
    if (result.ordered_hash != expected_result.ordered_hash &&
        HasOrderBy(request.statements[index].sql)) {
      return fmt::format("statement {}: the rows are in the wrong order", index);
    }
    if (expected_result.changed_row_count &&
        result.changed_row_count != expected_result.changed_row_count) {
      return fmt::format("statement {}: expected {} changed rows, got {}", index,
                         *expected_result.changed_row_count, result.changed_row_count.value_or(0));
    }
  }
  return "";
}

}  // namespace coldpage::bench
