#pragma once

// The parts of a schema whose results differ between the SQLite that wrote a file and that of the
// nodes, and that no import can convert.

#include <string>
#include <vector>

#include "btree/tree.h"

namespace coldpage {

// Returns whether a JSON function in `sql` nests the JSON result of a subquery. SQLite before
// 3.54.1 nests that as JSON, and later versions as a string. It takes linear time.
bool NestsJsonOfSubquery(std::string_view sql);

// Returns a message, with a remedy, for each such object. The result is empty if the file's last
// writer had the nodes' version or a later one, or if its schema is malformed.
Result<std::vector<std::string>> ListVersionDifferences(PageSource& pages);

}  // namespace coldpage
