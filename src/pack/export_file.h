#pragma once

#include <functional>
#include <string>

#include "keys/temporary_file.h"
#include "snapshot/snapshot.h"
#include "util/file_descriptor.h"

namespace coldpage {

struct ExportOptions {
  bool should_overwrite = false;
  size_t concurrency = 12;
  std::function<void(uint64_t finished_bytes, uint64_t total_bytes)> report_progress;  // Optional.
  // Optional. Receives each page that is written, from several tasks at once. An error ends the
  // export.
  std::function<Status(uint64_t offset, std::string_view page)> observe_write;
  // Optional. Can change the complete file before it appears at its path.
  std::function<Status(TemporaryFile&, uint32_t page_size)> modify_file;
};

// Writes `snapshot` to an ordinary SQLite file, which appears at `path` complete or not at all.
// Returns kAlreadyExists if `path` or a journal or WAL beside it exists and `should_overwrite` is
// false, and kBusy if another process uses the file that it would replace. Blocks.
Status ExportSnapshot(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                      const std::string& path, const ExportOptions& options = {});
// Writes `snapshot` to the empty `file`. Blocks.
Status ExportSnapshot(Runtime& runtime, const std::shared_ptr<Snapshot>& snapshot,
                      TemporaryFile& file, const ExportOptions& options);

}  // namespace coldpage
