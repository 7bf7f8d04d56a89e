#pragma once

// Reads and validates an ordinary SQLite file and the files beside it, without SQLite.

#include <sys/stat.h>

#include "btree/page_source.h"
#include "sqlite_file/file_copy.h"

namespace coldpage {

Result<FileDescriptor> OpenRegularFile(const std::string& path);
Result<struct stat> GetFileStatus(const FileDescriptor& file);
// A missing file reads as empty.
Result<std::string> ReadFilePrefix(const std::string& path, size_t length);

enum class JournalState {
  kNone,      // The file has every committed page, and a shared lock keeps it unchanged.
  kEmptyWal,  // The file has every committed page, but a checkpoint can write it at any time.
  kWal,
  kHotJournal,
};

Result<JournalState> ReadJournalState(const FileDescriptor& file, const std::string& path);

// Returns up to `length` bytes from the start of a page.
using RangeReader = std::function<Result<Bytes>(uint64_t offset, size_t length)>;

// Both return kInvalidArgument with the cause for a file that is not SQLite, encrypted or
// truncated.
Result<std::unique_ptr<PageSource>> CreateValidatedSource(RangeReader read_range,
                                                          uint64_t file_size);
Result<std::unique_ptr<PageSource>> CreateCopySource(const std::shared_ptr<FileCopy>& copy);

}  // namespace coldpage
