#pragma once

#include "server/node.h"

namespace coldpage {

// Shuts `node` down, destroys it, and records which databases its cache directory still holds, so
// that purges of the others need no confirmation from it. Returns the result of the shutdown.
// Blocks.
Status StopAndRecordNode(std::unique_ptr<Node> node, const std::string& zone, bool erases_cache);

}  // namespace coldpage
