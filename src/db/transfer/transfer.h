#pragma once

// The steps that an import and an update share.

#include "db/engine/exclusive_write.h"
#include "db/transfer/import_file.h"

namespace coldpage {

const FetchContext& GetTransferContext();

// The check for an empty file, which a failed copy or download leaves.
Status CheckHasNoPages(const Manifest& manifest);

// Reads every page of `snapshot` to compute its checksum. Blocks.
Result<PageChecksums> DownloadPageChecksums(EngineContext& engine,
                                            const std::shared_ptr<Snapshot>& snapshot);

// Packs and publishes all pages of `file`, and stores the hints. Requires
// ImportFile::PrepareIndexes, and that the manifest has just been read. Blocks.
Status ReplaceWithFile(DatabaseHandle& database, const ManifestCheck& check_manifest,
                       ImportFile file, const TransferOptions& options);

}  // namespace coldpage
