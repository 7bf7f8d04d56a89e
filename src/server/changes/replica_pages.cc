#include "server/changes/replica_pages.h"

#include <numeric>

#include "btree/sqlite_coding.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kWriteVersionOffset = 18;  // The read version follows it.
constexpr size_t kPayloadFractionsOffset = 21;
constexpr size_t kSchemaFormatOffset = 44;
constexpr size_t kTextEncodingOffset = 56;
constexpr size_t kCellContentOffset = 5;  // In the page header.

std::string CreateEmptyFirstPage() {
  std::string page(kReplicaPageSize, '\0');
  page.replace(0, kDatabaseMagic.size(), kDatabaseMagic);
  StoreBigEndian16(&page[kPageSizeOffset], kReplicaPageSize);
  page.replace(kPayloadFractionsOffset, 3, {64, 32, 32});
  StoreBigEndian32(&page[kSchemaFormatOffset], 4);
  StoreBigEndian32(&page[kTextEncodingOffset], static_cast<uint32_t>(TextEncoding::kUtf8));
  page[kDatabaseHeaderSize] = static_cast<char>(PageType::kTableLeaf);
  StoreBigEndian16(&page[kDatabaseHeaderSize + kCellContentOffset], kReplicaPageSize);
  return page;
}

// A forced import can have the old database's schema cookie with another schema, which the
// replica's open connections would not notice. So a replica's cookie is a hash of its schema.
Result<uint32_t> ComputeSchemaCookie(PageSource& pages) {
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, ReadSchema(pages, header));
  uint64_t hash = 0;
  for (const SchemaEntry& entry : schema) hash = ComputeChecksum(entry.sql, hash + entry.root_page);
  return static_cast<uint32_t>(hash >> 34);  // A client adds to it.
}

Result<Bytes> ReadFirstReplicaPage(PageSource& pages) {
  std::string page = CreateEmptyFirstPage();
  if (pages.GetPageCount() > 0) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(1));
    ASSIGN_OR_RETURN(const uint32_t schema_cookie, ComputeSchemaCookie(pages));
    page = image.view();
    StoreBigEndian32(&page[kSchemaCookieOffset], schema_cookie);
  }
  page.replace(kWriteVersionOffset, 2, 2, '\2');  // WAL mode.
  page.replace(kReservedFieldsOffset, kReservedFieldsSize, kReservedFieldsSize, '\0');
  StoreBigEndian32(&page[kPageCountOffset], std::max(pages.GetPageCount(), 1U));
  StoreBigEndian32(&page[kVersionValidForOffset], LoadBigEndian32(&page[kChangeCounterOffset]));
  return Bytes(std::move(page));
}

}  // namespace

Status CheckReplicaPageSize(const std::string& database_name, const Content& content) {
  if (content.page_count() == 0 || content.page_size() == kReplicaPageSize) return {};
  return MakeError(StatusCode::kUnsupported,
                   "database {:?} has page_size={}, but the clients of embedded replicas need "
                   "{}; export it, run PRAGMA page_size={} and VACUUM on the file, and import that",
                   database_name, content.page_size(), kReplicaPageSize, kReplicaPageSize);
}

std::vector<PageNumber> ListAllReplicaPages(const Snapshot& snapshot) {
  std::vector<PageNumber> page_numbers(GetReplicaPageCount(snapshot));
  std::iota(page_numbers.begin(), page_numbers.end(), 1);
  return page_numbers;
}

std::vector<PageNumber> ListReplicatedPages(const VersionChange& change) {
  if (!change.base || change.base->GetPageSize() != change.pages->GetPageSize()) {
    return ListAllReplicaPages(*change.pages);
  }
  // A page that a commit has allocated and freed is not written, but a replica must have each.
  std::vector<PageNumber> page_numbers = {1};
  const uint32_t base_page_count = GetReplicaPageCount(*change.base);
  std::ranges::copy_if(change.changed_pages, std::back_inserter(page_numbers),
                       [&](PageNumber page) { return page > 1 && page <= base_page_count; });
  for (PageNumber page = base_page_count + 1; page <= change.pages->GetPageCount(); ++page) {
    page_numbers.push_back(page);
  }
  return page_numbers;
}

Status ReadReplicaPages(HistoryRequest& request, const std::shared_ptr<Snapshot>& snapshot,
                        std::span<const PageNumber> page_numbers,
                        const PageConsumer& consume_page) {
  RETURN_IF_ERROR(CheckReplicaPageSize(snapshot->GetDatabaseName(), snapshot->GetContent()));
  const std::unique_ptr<PageSource> pages = CreatePageSource(snapshot, GetHistoryContext());
  if (!page_numbers.empty() && page_numbers.front() == 1) {
    ASSIGN_OR_RETURN(const Bytes first_page, ReadFirstReplicaPage(*pages));
    RETURN_IF_ERROR(consume_page(1, first_page));
    page_numbers = page_numbers.subspan(1);
  }
  return pages->ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& page) {
    const Status status = request.CheckProgress();
    return status.ok() ? consume_page(page_number, page) : status;
  });
}

}  // namespace coldpage
