#pragma once

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// Reads a whole object. Returns kCorrupt if its stored bytes do not have `checksum`. Blocks.
Result<Bytes> ReadObjectWithChecksum(FetchScheduler& scheduler, const std::string& key,
                                     const FetchOptions& options, uint64_t checksum);

// Copies an object that its readers verify, and can do without. Unless the store can copy it, its
// bytes pass through memory, and `options.expected_bytes` should estimate their size. Blocks.
Status CopyHintObject(FetchScheduler& scheduler, const std::string& source_key,
                      const std::string& key, const FetchOptions& options);

}  // namespace coldpage
