#pragma once

// PRAGMA max_page_count ends with its connection. Users mistake it for a limit of the database.

#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns whether the first statement of `sql` assigns PRAGMA max_page_count.
bool SetsPageLimit(std::string_view sql);

// Receives all SQL of one connection, in order.
class PageLimitCheck {
 public:
  void AddSql(std::string_view sql);
  // Returns an error if the SQL assigns the pragma, and afterwards neither writes nor queries it.
  Status GetStatus() const;

 private:
  bool is_set_ = false;
  bool is_used_ = false;
};

}  // namespace coldpage
