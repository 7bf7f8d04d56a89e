#include "vfs/checks/cache_invalidator.h"

#include <algorithm>

#include "btree/database_header.h"
#include "btree/page.h"
#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

// No valid header has these check bytes. 0xff would not do: SQLite records it after a failed read.
constexpr char kStaleCheckByte = '\xfe';

uint32_t LoadCookie(std::span<const char> header) {
  return LoadBigEndian32(&header[kSchemaCookieOffset]);
}

void StoreCookie(std::span<char> header, uint32_t cookie) {
  StoreBigEndian32(&header[kSchemaCookieOffset], cookie);
}

// Returns whether sqlite_schema, whose root follows the header in `first_page`, can have a row.
bool HasSchemaEntry(std::span<const char> first_page) {
  constexpr size_t kCellCountOffset = kDatabaseHeaderSize + 3;
  return first_page.size() < kCellCountOffset + 2 ||
         first_page[kDatabaseHeaderSize] != static_cast<char>(PageType::kTableLeaf) ||
         LoadBigEndian16(&first_page[kCellCountOffset]) != 0;
}

}  // namespace

void CacheInvalidator::SelectVersion(const DatabaseVersion& version) {
  if (state_id_ && state_id_ != version.state_id) is_page_cache_stale_ = true;
  if (lineage_id_ && lineage_id_ != version.lineage_id) InvalidateAll();
  state_id_ = version.state_id;
  lineage_id_ = version.lineage_id;
}

void CacheInvalidator::RecordOwnCommit(const DatabaseVersion& version, uint32_t cookie_increase) {
  cookie_offset_ -= cookie_increase;
  state_id_ = version.state_id;
  lineage_id_ = version.lineage_id;
}

void CacheInvalidator::InvalidateAll() {
  is_page_cache_stale_ = true;
  is_schema_stale_ = max_cookie_ != 0;
  was_invalidated_ = true;
}

bool CacheInvalidator::AnswerCheck(std::span<char> check_bytes) {
  if (std::exchange(is_page_cache_stale_, false)) {
    check_bytes_.reset();
    std::ranges::fill(check_bytes, kStaleCheckByte);
    return true;
  }
  if (check_bytes_) std::ranges::copy(*check_bytes_, check_bytes.begin());
  return check_bytes_.has_value();
}

void CacheInvalidator::TranslateReadHeader(std::span<char> header) {
  ClearWalFlags(header);
  const uint32_t stored_cookie = LoadCookie(header);
  // Cookie 0 identifies only the empty schema, because an imported file can have it with any other.
  has_seen_schema_entry_ |= HasSchemaEntry(header);
  is_schema_stale_ |= was_invalidated_ && has_seen_schema_entry_ && max_cookie_ == 0;
  // While the page cache is stale, this is the old transaction reading page 1 again.
  if (is_schema_stale_ && !is_page_cache_stale_) {
    cookie_offset_ = stored_cookie > max_cookie_ ? 0 : max_cookie_ + 1 - stored_cookie;
    max_cookie_ = stored_cookie + cookie_offset_;  // It wraps to 0 after UINT32_MAX.
    is_schema_stale_ = was_invalidated_ = false;
  }
  StoreCookie(header, stored_cookie + cookie_offset_);
  max_cookie_ = std::max(max_cookie_, stored_cookie + cookie_offset_);
  RecordHeader(header);
}

void CacheInvalidator::TranslateWrittenHeader(std::span<char> header) {
  if (ClearWalFlags(header)) is_page_cache_stale_ = true;
  max_cookie_ = std::max(max_cookie_, LoadCookie(header));
  StoreCookie(header, LoadCookie(header) - cookie_offset_);
  RecordHeader(header);
}

void CacheInvalidator::RecordHeader(std::span<const char> header) {
  std::ranges::copy(header.subspan(kCheckOffset, kCheckLength), check_bytes_.emplace().begin());
  const Result<DatabaseHeader> parsed_header = ParseDatabaseHeader({header.data(), header.size()});
  if (parsed_header.ok()) last_header_ = *parsed_header;
}

}  // namespace coldpage
