#pragma once

#include "db/commit/engine_context.h"
#include "db/lifecycle/lifecycle.h"
#include "db/manifest/page_checksums.h"
#include "keys/temporary_file.h"

namespace coldpage {

// One consistent version of the file that an import or update stores.
struct ImportFile {
  // Blocks. See OpenSqliteFile. If `temporary_file` is set, it is read in place of `path`.
  static Result<ImportFile> Open(
      const EngineContext& engine, const std::string& path, const TransferOptions& options,
      bool can_block_writers, const std::shared_ptr<const TemporaryFile>& temporary_file = nullptr);

  // Applies PrepareIndexesForImport to `pages` and `page_checksums`. Blocks.
  Status PrepareIndexes(EngineContext& engine);
  // Adds the schema's problems to `warnings`, and releases `pages` and `memory`. Blocks.
  // `checks_pages` also scans the file for damage.
  void ClosePages(const TransferOptions& options, bool checks_pages = true);
  void ReportWarnings(const TransferOptions& options) const;

  MemoryPool::Grant memory;
  std::unique_ptr<PageSource> pages;
  PageChecksums page_checksums;
  ImportSource source;  // Describes the file before PrepareIndexes.
  std::vector<std::string> warnings;
};

// Records the choices of `options` in `source`, where they replace those for the same full-text
// tables. Returns whether `source` changed.
bool AddIndexChoices(const TransferOptions& options, ImportSource& source);

// Returns a hash of the absolute path, without symbolic links.
uint64_t HashFilePath(const std::string& path);

}  // namespace coldpage
