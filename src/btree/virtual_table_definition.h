#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "btree/tree.h"
#include "sql/tokenizer.h"

namespace coldpage {

// A parsed CREATE VIRTUAL TABLE statement. It refers to the text of its schema entry.
struct VirtualTableDefinition {
  explicit VirtualTableDefinition(const SchemaEntry& entry);

  bool IsFts3() const { return module_name == "fts3" || module_name == "fts4"; }
  bool IsFts5() const { return module_name == "fts5"; }
  bool IsFullText() const { return IsFts3() || IsFts5(); }
  bool IsGeopoly() const { return module_name == "geopoly"; }
  bool IsRtree() const {
    return module_name == "rtree" || module_name == "rtree_i32" || IsGeopoly();
  }
  // Requires IsRtree().
  size_t CountRtreeCoordinates() const;
  // Returns the last value of an FTS4 or FTS5 option, whose name is in lower case.
  std::optional<std::string> FindOption(std::string_view option_name) const;
  // Returns whether a built-in module creates the table NAME_suffix for these arguments.
  bool HasShadowTable(std::string_view suffix) const;

  std::string name;
  std::string module_name;                       // In lower case.
  std::vector<std::vector<SqlToken>> arguments;  // None is empty.
};

inline bool IsVirtualTable(const SchemaEntry& entry) {
  return entry.type == "table" && entry.root_page == 0;
}

struct ShadowTableOwner {
  const SchemaEntry* virtual_table = nullptr;
  std::string suffix;  // In lower case.
  // False for another module than FTS, R-tree and Geopoly. Only the name's prefix then suggests the
  // owner, which may affect no result and no limit.
  bool is_verified = false;
};

// Returns the owner of each shadow table, by that table's name. The result refers to `schema`.
std::map<std::string_view, ShadowTableOwner> FindShadowTables(std::span<const SchemaEntry> schema);

}  // namespace coldpage
