#pragma once

#include "btree/page_source.h"
#include "sqlite_file/file_copy.h"

namespace coldpage {

// Returns a committed version of `file`, the SQLite database at `path`, from `copy`. Takes no lock.
// Returns null if the file has a hot journal, an invalid header, or a WAL that exceeds
// `max_wal_bytes` or disagrees with its index, or if its writes do not pause for long enough within
// about a second. Blocks.
Result<std::unique_ptr<PageSource>> CopyWithoutLock(const FileDescriptor& file,
                                                    const std::string& path,
                                                    const std::shared_ptr<FileCopy>& copy,
                                                    uint64_t max_wal_bytes);

}  // namespace coldpage
