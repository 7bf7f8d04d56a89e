#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "btree/page_source.h"
#include "btree/value.h"

namespace coldpage {

inline constexpr size_t kDatabaseHeaderSize = 100;
inline constexpr std::string_view kDatabaseMagic("SQLite format 3\0", 16);
inline constexpr uint32_t kDefaultPageSize = 4096;

inline constexpr size_t kPageSizeOffset = 16;
// Offsets of 32-bit fields in the header.
inline constexpr size_t kChangeCounterOffset = 24;
inline constexpr size_t kPageCountOffset = 28;
inline constexpr size_t kSchemaCookieOffset = 40;
inline constexpr size_t kVersionValidForOffset = 92;

// Coldpage's own fields are in the header's reserved bytes. SQLite ignores those bytes, but its
// file format requires zeros, so export clears all but a count of migrations.
inline constexpr size_t kReservedFieldsOffset = 72;
inline constexpr size_t kReservedFieldsSize = 20;
// This tag and a big-endian count of migrations.
inline constexpr size_t kMigrationFieldOffset = 72;
inline constexpr size_t kMigrationFieldSize = 8;
inline constexpr std::string_view kMigrationFieldTag = "CPmg";
// See sqlite_compat/index_version.h.
inline constexpr size_t kIndexVersionFieldOffset = 80;
inline constexpr size_t kIndexVersionFieldSize = 8;
// 4 bytes. See vfs/checks/fts5_guard.h.
inline constexpr size_t kFts5HashFieldOffset = 88;

// The first 100 bytes of page 1.
struct DatabaseHeader {
  uint32_t page_size = 0;
  uint32_t usable_size = 0;  // The page size less the reserved bytes.
  bool is_wal = false;
  uint32_t change_counter = 0;
  uint32_t page_count = 0;  // Zero if the header does not hold a valid count.
  PageNumber first_freelist_trunk = 0;
  uint32_t freelist_page_count = 0;
  uint32_t schema_cookie = 0;
  uint32_t schema_format = 0;
  bool is_auto_vacuum = false;
  bool is_incremental_vacuum = false;  // Auto-vacuum that keeps free pages at a commit.
  TextEncoding encoding = TextEncoding::kUtf8;
};

// Returns kCorrupt, with the name of the field, if `first_page` does not start with a valid header.
Result<DatabaseHeader> ParseDatabaseHeader(std::string_view first_page);

// Makes `header` describe a rollback-journal database. Returns whether it described a WAL database.
bool ClearWalFlags(std::span<char> header);

// Requires a page count above zero. Returns kCorrupt if the header has another page size.
Result<DatabaseHeader> ReadDatabaseHeader(PageSource& pages);

}  // namespace coldpage
