#pragma once

// Reads a WAL as section 4 of SQLite's file format specifies it, without any lock.

#include <map>
#include <optional>

#include "btree/page_source.h"

namespace coldpage {

inline constexpr size_t kWalHeaderSize = 32;
inline constexpr size_t kWalFrameHeaderSize = 24;
inline constexpr size_t kWalIndexHeaderSize = 96;

// The last commit of a WAL.
struct WalPages {
  uint32_t page_size = 0;
  uint32_t page_count = 0;                  // Of the database. Zero if the WAL has no commit.
  size_t committed_bytes = kWalHeaderSize;  // The end of the last commit in the WAL.
  std::map<PageNumber, Bytes> pages;        // The newest committed image of each page in the WAL.
};

// Returns the commit that SQLite's recovery finds, or nullopt if the header is invalid. The pages
// are slices of `wal`.
std::optional<WalPages> ParseWalPages(const Bytes& wal);

// Returns the commit that open connections see, which `index_header`, the start of the -shm file,
// names. Returns nullopt unless the valid frames of `wal` have that commit.
std::optional<WalPages> ParseIndexedWalPages(const Bytes& wal, std::string_view index_header);

}  // namespace coldpage
