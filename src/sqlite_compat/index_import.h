#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "btree/page_source.h"
#include "sqlite_compat/full_text_import.h"
#include "util/runtime.h"

namespace coldpage {

// The CPU limit of one check or rebuild of the indexes in `pages`.
Duration GetMaxIndexCpuTime(const PageSource& pages);

struct IndexChoices {
  // No index that differs is rebuilt, also not by nodes, and none is refused.
  bool keeps_indexes = false;
  // A file with which nodes can give other answers than the application gets only warnings.
  bool accepts_differences = false;
};

// Returns the pages to store for the file `pages`: its computed indexes agree with this process's
// SQLite, and page 1 says so. Indexes are rebuilt in a copy of the file in TMPDIR, and each adds a
// message to `warnings`. So does one that only the application can rebuild, which stays unverified.
// Returns kInvalidArgument if the rows prevent a rebuild, or if a difference, or a check that
// cannot finish, lacks a choice in `full_text` or `choices`. Blocks.
Result<std::unique_ptr<PageSource>> PrepareIndexesForImport(std::unique_ptr<PageSource> pages,
                                                            const FullTextChoices& full_text,
                                                            std::vector<std::string>& warnings,
                                                            size_t concurrency = 1,
                                                            const IndexChoices& choices = {});

// Returns a warning if PRAGMA quick_check can run and finds damage, or if a plain index differs
// from its table. Reads the whole file, and each table again for each of its indexes.
std::optional<std::string> FindFileDamage(PageSource& pages);

}  // namespace coldpage
