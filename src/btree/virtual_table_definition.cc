#include "btree/virtual_table_definition.h"

namespace coldpage {
namespace {

// Bounds memory. It allows 8 tokens for each of SQLite's 2,000 columns.
constexpr size_t kMaxModuleTokenCount = 16'000;
constexpr size_t kMaxRtreeCoordinateCount = 10;  // As in SQLite.
constexpr size_t kGeopolyCoordinateCount = 4;

}  // namespace

VirtualTableDefinition::VirtualTableDefinition(const SchemaEntry& entry) : name(entry.name) {
  SqlTokenizer tokenizer(entry.sql);
  module_name = ReadModuleName(tokenizer);
  arguments.emplace_back();
  int depth = tokenizer.SkipToken("(") ? 1 : 0;
  for (size_t token_count = 0; depth > 0 && token_count < kMaxModuleTokenCount; ++token_count) {
    const SqlToken token = tokenizer.ReadToken();
    if (token.Matches("(")) ++depth;
    if (!token || (token.Matches(")") && --depth == 0)) break;
    if (depth == 1 && token.Matches(",")) {
      arguments.emplace_back();
    } else {
      arguments.back().push_back(token);
    }
  }
  std::erase_if(arguments, [](const std::vector<SqlToken>& tokens) { return tokens.empty(); });
}

// The first column is the id, and an auxiliary column starts with a plus sign.
size_t VirtualTableDefinition::CountRtreeCoordinates() const {
  if (IsGeopoly()) return kGeopolyCoordinateCount;
  const size_t column_count = std::ranges::count_if(
      arguments, [](const std::vector<SqlToken>& tokens) { return !tokens[0].Matches("+"); });
  return std::min(column_count / 2 * 2, kMaxRtreeCoordinateCount);
}

}  // namespace coldpage
