#pragma once

#include <set>
#include <string>

#include "join_index/builder/builder.h"

namespace coldpage {

// The columns that plans used and that had no section. Merging is commutative and idempotent until
// the table is full, at about 0.5 MB. The SQL table with the most columns then loses one. Not
// thread-safe.
class JoinColumnTable {
 public:
  // Malformed bytes give an empty table.
  static JoinColumnTable Decode(std::string_view bytes);
  std::string Encode() const;

  // These return whether the table changed.
  bool RecordColumn(const JoinColumn& column);
  bool Merge(const JoinColumnTable& other);

  const std::set<JoinColumn>& GetColumns() const { return columns_; }

 private:
  std::set<JoinColumn> columns_;
};

}  // namespace coldpage
