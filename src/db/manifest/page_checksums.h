#pragma once

// One checksum for each page of an imported version. They are stored as a hint, so that an update
// finds the changed pages of a file without downloading the database.

#include "btree/page_source.h"
#include "fetch/fetch_scheduler.h"
#include "format/manifest.h"
#include "util/future.h"

namespace coldpage {

using PageChecksums = std::vector<uint64_t>;  // Starts with page 1.

// The checksum of page 1 ignores the header's counters and reserved bytes.
Result<PageChecksums> ComputePageChecksums(Runtime& runtime, PageSource& pages, size_t concurrency);

// Returns whether the manifest's `import_source` describes the last replacement of its pages.
bool HasValidImportSource(const Manifest& manifest);
// Returns whether it does, and no commit has followed.
bool IsUnchangedSinceImport(const Manifest& manifest);

std::string GetPageChecksumKey(std::string_view database_name);
// Blocks. The hint is valid only for the `state_id` of `manifest`.
Status StorePageChecksums(FetchScheduler& scheduler, const Manifest& manifest,
                          const PageChecksums& checksums);
// Does not block.
void RequestPageChecksums(FetchScheduler& scheduler, const std::string& database_name,
                          const Future<Result<StoreResponse>>& reply);
// Returns kNotFound if the hint is missing, outdated or damaged.
Result<PageChecksums> DecodePageChecksums(const Result<StoreResponse>& reply,
                                          const Manifest& manifest);

}  // namespace coldpage
