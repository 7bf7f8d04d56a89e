#pragma once

// Reads a WAL as section 4 of SQLite's file format specifies it, without its index or any lock.

#include <map>
#include <optional>

#include "btree/page_source.h"

namespace coldpage {

inline constexpr size_t kWalHeaderSize = 32;

// The last commit of a WAL.
struct WalPages {
  uint32_t page_size = 0;
  uint32_t page_count = 0;            // Of the database. Zero if the WAL has no commit.
  std::map<PageNumber, Bytes> pages;  // The newest committed image of each page in the WAL.
};

// Returns nullopt if the header is invalid. The pages are slices of `wal`.
std::optional<WalPages> ParseWalPages(const Bytes& wal);

}  // namespace coldpage
