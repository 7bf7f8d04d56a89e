#pragma once

#include <map>
#include <optional>
#include <span>

#include "prefetch/bytecode/program.h"

namespace coldpage {

// The one seek from which a statement reaches all the rows that it reads of a tree.
struct TreeAccess {
  PageNumber key_root_page = 0;    // The tree of the seek: that tree, or one of its indexes.
  std::optional<std::string> key;  // Its first column as a part key, or nullopt for a tree's end.
  bool is_range = false;           // Its loop continues past that key, until a LIMIT ends it.

  bool operator==(const TreeAccess&) const = default;
};

// Returns, by root page, the trees that `programs` read only next to one literal or parameter, or
// at their ends. One part of their sections then suffices.
std::map<PageNumber, TreeAccess> FindTreeAccesses(std::span<const Program> programs);

}  // namespace coldpage
