#include "btree/virtual_table_definition.h"

#include "util/text.h"

namespace coldpage {
namespace {

// Bounds memory. It allows 8 tokens for each of SQLite's 2,000 columns.
constexpr size_t kMaxModuleTokenCount = 16'000;
constexpr size_t kMaxRtreeCoordinateCount = 10;  // As in SQLite.
constexpr size_t kGeopolyCoordinateCount = 4;

// FTS5 takes an abbreviation for the first of these options that starts with it.
std::string ExpandFts5Option(std::string key) {
  for (const std::string_view name :
       {"content", "contentless_delete", "contentless_unindexed", "content_rowid", "columnsize"}) {
    if (name.starts_with(key)) return std::string(name);
  }
  return key;
}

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

std::optional<std::string> VirtualTableDefinition::FindOption(std::string_view option_name) const {
  std::optional<std::string> value;
  if (!IsFts5() && module_name != "fts4") return value;
  for (const std::vector<SqlToken>& tokens : arguments) {
    if (tokens.size() < 2 || !tokens[1].Matches("=")) continue;
    const std::string key = ConvertToLowerCase(tokens[0].text);
    if ((IsFts5() ? ExpandFts5Option(key) : key) != option_name) continue;
    value = tokens.size() == 3 ? tokens[2].GetUnquotedText()
                               : std::string(tokens[1].text.end(), tokens.back().text.end());
  }
  return value;
}

bool VirtualTableDefinition::HasShadowTable(std::string_view suffix) const {
  if (IsRtree()) return suffix == "node" || suffix == "rowid" || suffix == "parent";
  if (!IsFullText()) return false;
  if (suffix == "content") {
    const auto is_unindexed = [](const std::vector<SqlToken>& tokens) {
      return tokens.size() == 2 && ConvertToLowerCase(tokens[1].GetUnquotedText()) == "unindexed";
    };
    return !FindOption("content") || (FindOption("contentless_unindexed") == "1" &&
                                      std::ranges::any_of(arguments, is_unindexed));
  }
  if (IsFts5()) {
    return suffix == "data" || suffix == "idx" || suffix == "config" ||
           (suffix == "docsize" && FindOption("columnsize") != "0");
  }
  return suffix == "segments" || suffix == "segdir" ||
         (module_name == "fts4" &&
          (suffix == "stat" || (suffix == "docsize" && !FindOption("matchinfo"))));
}

std::map<std::string_view, ShadowTableOwner> FindShadowTables(std::span<const SchemaEntry> schema) {
  std::map<std::string_view, ShadowTableOwner> owners;
  if (std::ranges::none_of(schema, IsVirtualTable)) return owners;
  std::map<std::string, const SchemaEntry*> tables;  // By name in lower case.
  for (const SchemaEntry& entry : schema) {
    if (entry.type == "table") tables[ConvertToLowerCase(entry.name)] = &entry;
  }
  for (const auto& [owner_name, owner] : tables) {
    if (!IsVirtualTable(*owner)) continue;
    const VirtualTableDefinition definition(*owner);
    const bool is_verified = definition.IsFullText() || definition.IsRtree();
    const std::string prefix = owner_name + '_';
    for (auto table = tables.lower_bound(prefix);
         table != tables.end() && table->first.starts_with(prefix); ++table) {
      std::string suffix = table->first.substr(prefix.size());
      if (IsVirtualTable(*table->second)) continue;
      if (is_verified && !definition.HasShadowTable(suffix)) continue;
      // A longer prefix follows a shorter one, and replaces it.
      owners[table->second->name] = {owner, std::move(suffix), is_verified};
    }
  }
  return owners;
}

}  // namespace coldpage
