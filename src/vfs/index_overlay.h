#pragma once

#include "util/sqlite_api.h"
#include "vfs/files/write_buffer.h"

namespace coldpage {

// Calls `rebuild_indexes` inside a write transaction of a new connection whose only file is
// `overlay`, and commits to that buffer. Sorts use `space`. After an error, discard `overlay`.
Status WriteIndexOverlay(WriteBuffer& overlay, const std::shared_ptr<TemporarySpace>& space,
                         const std::function<Status(sqlite3*)>& rebuild_indexes);

}  // namespace coldpage
