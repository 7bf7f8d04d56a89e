#include "btree/database_header.h"

#include <bit>

#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

constexpr size_t kWriteVersionOffset = 18;
constexpr size_t kReadVersionOffset = 19;
constexpr char kRollbackJournalVersion = 1;
constexpr char kWalVersion = 2;
constexpr uint32_t kMinUsableSize = 480;

}  // namespace

Result<DatabaseHeader> ParseDatabaseHeader(std::string_view first_page) {
  if (first_page.size() < kDatabaseHeaderSize || !first_page.starts_with(kDatabaseMagic)) {
    return MakeError(StatusCode::kCorrupt, "page 1 does not start with a SQLite 3 header");
  }
  const char* bytes = first_page.data();
  DatabaseHeader header;
  header.page_size = LoadBigEndian16(bytes + 16) == 1 ? 65536 : LoadBigEndian16(bytes + 16);
  if (header.page_size < 512 || !std::has_single_bit(header.page_size)) {
    return MakeError(StatusCode::kCorrupt, "database header has page_size={}", header.page_size);
  }
  header.usable_size = header.page_size - static_cast<uint8_t>(bytes[20]);
  if (header.usable_size < kMinUsableSize) {
    return MakeError(StatusCode::kCorrupt, "database header has usable_size={}, the minimum is {}",
                     header.usable_size, kMinUsableSize);
  }
  header.is_wal = bytes[kReadVersionOffset] == kWalVersion;
  header.change_counter = LoadBigEndian32(bytes + kChangeCounterOffset);
  if (header.change_counter == LoadBigEndian32(bytes + kVersionValidForOffset)) {
    header.page_count = LoadBigEndian32(bytes + kPageCountOffset);
  }
  header.first_freelist_trunk = LoadBigEndian32(bytes + 32);
  header.freelist_page_count = LoadBigEndian32(bytes + 36);
  header.schema_cookie = LoadBigEndian32(bytes + kSchemaCookieOffset);
  header.schema_format = LoadBigEndian32(bytes + 44);
  header.is_auto_vacuum = LoadBigEndian32(bytes + 52) != 0;
  header.is_incremental_vacuum = LoadBigEndian32(bytes + 64) != 0;
  // SQLite uses the two low bits, and reads zero as UTF-8.
  const uint32_t encoding = LoadBigEndian32(bytes + 56) & 3;
  if (encoding != 0) header.encoding = static_cast<TextEncoding>(encoding);
  return header;
}

bool ClearWalFlags(std::span<char> header) {
  bool was_set = false;
  for (const size_t offset : {kWriteVersionOffset, kReadVersionOffset}) {
    if (header[offset] != kWalVersion) continue;
    header[offset] = kRollbackJournalVersion;
    was_set = true;
  }
  return was_set;
}

Result<DatabaseHeader> ReadDatabaseHeader(PageSource& pages) {
  ASSIGN_OR_RETURN(const Bytes first_page, pages.ReadPage(1));
  ASSIGN_OR_RETURN(DatabaseHeader header, ParseDatabaseHeader(first_page.view()));
  if (header.page_size != pages.GetPageSize()) {
    return MakeError(StatusCode::kCorrupt, "database header has page_size={}, expected {}",
                     header.page_size, pages.GetPageSize());
  }
  return header;
}

}  // namespace coldpage
