#pragma once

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

  std::string name;
  std::string module_name;                       // In lower case.
  std::vector<std::vector<SqlToken>> arguments;  // None is empty.
};

inline bool IsVirtualTable(const SchemaEntry& entry) {
  return entry.type == "table" && entry.root_page == 0;
}

}  // namespace coldpage
