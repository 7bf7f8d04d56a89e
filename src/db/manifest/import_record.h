#pragma once

// The import record of a database orders the updates that read its file. An update that finds the
// file unchanged writes no manifest, so the manifest's ETag cannot order it.

#include "fetch/fetch_scheduler.h"
#include "util/future.h"

namespace coldpage {

struct ImportRecord {
  uint64_t state_id = 0;       // Of the manifest that the file was compared with.
  bool has_changes = false;    // The file differed, so that update can still publish it.
  uint64_t metadata_hash = 0;  // Of the file. Zero if unknown.
  std::string etag;            // Empty if no record is stored.
};

std::string GetImportRecordKey(std::string_view database_name);
// Does not block.
void RequestImportRecord(FetchScheduler& scheduler, const std::string& database_name,
                         const Future<Result<StoreResponse>>& reply);
// Returns the record for `state_id`. A missing one, or one of another state, has no changes and no
// `metadata_hash`. A damaged one has changes.
Result<ImportRecord> DecodeImportRecord(const Result<StoreResponse>& reply, uint64_t state_id);
// Returns kStaleSnapshot unless the stored record has `record.etag`. Blocks.
Status ReplaceImportRecord(FetchScheduler& scheduler, const std::string& database_name,
                           const ImportRecord& record);

}  // namespace coldpage
