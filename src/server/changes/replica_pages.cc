#include "server/changes/replica_pages.h"

#include <numeric>

#include "btree/sqlite_coding.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kWriteVersionOffset = 18;  // The read version follows it.
constexpr char kWalVersion = 2;
constexpr char kReadOnlyVersion = 3;  // SQLite does not write a file with a write version above 2.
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
uint32_t ComputeSchemaCookie(std::span<const SchemaEntry> schema) {
  uint64_t hash = 0;
  for (const SchemaEntry& entry : schema) hash = ComputeChecksum(entry.sql, hash + entry.root_page);
  return static_cast<uint32_t>(hash >> 34);  // A client adds to it.
}

// libSQL's replica passes through each version. It continues once the refused object is dropped.
Status CheckServedSchema(HistoryRequest& request, ReplicaClient client,
                         const ReplicaSchema& schema) {
  if (CheckReplicaSchema(client, schema).ok()) return {};
  ASSIGN_OR_RETURN(const auto current, LoadCurrentVersion(request));
  ASSIGN_OR_RETURN(const ReplicaSchema current_schema, ReadReplicaSchema(current));
  return CheckReplicaSchema(client, current_schema);
}

Result<Bytes> ReadFirstReplicaPage(HistoryRequest& request, ReplicaClient client,
                                   PageSource& pages) {
  std::string page = CreateEmptyFirstPage();
  if (pages.GetPageCount() > 0) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(1));
    ASSIGN_OR_RETURN(const ReplicaSchema schema,
                     ReadReplicaSchema(request.GetDatabase()->GetName(), pages));
    RETURN_IF_ERROR(CheckServedSchema(request, client, schema));
    page = image.view();
    StoreBigEndian32(&page[kSchemaCookieOffset], ComputeSchemaCookie(schema.entries));
  }
  // libSQL's client runs the SQL that it cannot classify on its own file, and never sends it.
  page[kWriteVersionOffset] = client == ReplicaClient::kLibsql ? kReadOnlyVersion : kWalVersion;
  page[kWriteVersionOffset + 1] = kWalVersion;
  page.replace(kReservedFieldsOffset, kReservedFieldsSize, kReservedFieldsSize, '\0');
  StoreBigEndian32(&page[kPageCountOffset], std::max(pages.GetPageCount(), 1U));
  StoreBigEndian32(&page[kVersionValidForOffset], LoadBigEndian32(&page[kChangeCounterOffset]));
  return Bytes(std::move(page));
}

}  // namespace

Result<std::shared_ptr<Snapshot>> LoadCurrentVersion(HistoryRequest& request) {
  return request.GetDatabase()->GetReader().GetLoader().LoadSnapshot(
      request.GetManifest().content(), GetHistoryContext());
}

Result<ReplicaSchema> ReadReplicaSchema(const std::shared_ptr<Snapshot>& snapshot) {
  return ReadReplicaSchema(snapshot->GetDatabaseName(),
                           *CreatePageSource(snapshot, GetHistoryContext()));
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

Status ReadReplicaPages(HistoryRequest& request, ReplicaClient client,
                        const std::shared_ptr<Snapshot>& snapshot,
                        std::span<const PageNumber> page_numbers,
                        const PageConsumer& consume_page) {
  RETURN_IF_ERROR(request.ReserveSnapshot(*snapshot));
  return ReadReplicaPages(request, client, *CreatePageSource(snapshot, GetHistoryContext()),
                          page_numbers, consume_page);
}

Status ReadReplicaPages(HistoryRequest& request, ReplicaClient client, PageSource& pages,
                        std::span<const PageNumber> page_numbers,
                        const PageConsumer& consume_page) {
  RETURN_IF_ERROR(CheckReplicaPageSize(request.GetDatabase()->GetName(), pages));
  if (!page_numbers.empty() && page_numbers.front() == 1) {
    ASSIGN_OR_RETURN(const Bytes first_page, ReadFirstReplicaPage(request, client, pages));
    RETURN_IF_ERROR(consume_page(1, first_page));
    page_numbers = page_numbers.subspan(1);
  }
  return pages.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& page) {
    const Status status = request.CheckProgress();
    return status.ok() ? consume_page(page_number, page) : status;
  });
}

}  // namespace coldpage
