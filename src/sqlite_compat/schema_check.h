#pragma once

#include <string>
#include <vector>

#include "btree/page_source.h"

namespace coldpage {

// Returns a message for each part of the schema that this process's SQLite cannot run: syntax that
// it cannot parse, and unknown modules, tokenizers, collations and functions. The number of
// messages and the work are bounded, and a last message tells if the check is incomplete. Blocks.
std::vector<std::string> ListSchemaProblems(PageSource& pages);

}  // namespace coldpage
