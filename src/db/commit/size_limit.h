#pragma once

// A database's size limit. A delete can need more pages, since a full-text index appends delete
// markers, so a commit that removes rows has a bounded allowance above the limit.

#include "sqlite_file/page_changes.h"

namespace coldpage {

// Returns kLimitExceeded if `changes` grows the file or its used pages beyond `max_bytes`, unless
// it frees pages or row bytes within the allowance. Zero is no limit. Blocks.
Status CheckSizeLimit(const std::string& database_name, uint64_t max_bytes, PageSource& base,
                      PageChanges& changes);

}  // namespace coldpage
