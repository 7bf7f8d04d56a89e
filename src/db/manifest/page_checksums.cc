#include "db/manifest/page_checksums.h"

#include "btree/database_header.h"
#include "format/keys.h"
#include "pack/page_reader.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

uint64_t ComputePageChecksum(PageNumber page_number, std::string_view page) {
  if (page_number != 1) return ComputeChecksum(page, page_number);
  std::string first_page(page);
  for (const size_t offset : {kChangeCounterOffset, kPageCountOffset, kSchemaCookieOffset}) {
    std::fill_n(&first_page[offset], sizeof(uint32_t), 0);
  }
  // The reserved bytes, another change counter, and the version of SQLite.
  std::fill(&first_page[kMigrationFieldOffset], &first_page[kDatabaseHeaderSize], 0);
  return ComputeChecksum(first_page, page_number);
}

FetchOptions MakePageChecksumOptions(const std::string& database_name) {
  return {.context = {.priority = Priority::kLarge, .reason = "page checksums"},
          .tenant = database_name};
}

}  // namespace

Result<PageChecksums> ComputePageChecksums(Runtime& runtime, PageSource& pages,
                                           size_t concurrency) {
  PageChecksums checksums(pages.GetPageCount());
  const auto add_batch = [&](std::span<const PageNumber> batch) {
    return VisitPages(pages, batch, [&](PageNumber page_number, std::string_view page) {
      checksums[page_number - 1] = ComputePageChecksum(page_number, page);
      return Status();
    });
  };
  RETURN_IF_ERROR(ProcessPageBatches(runtime, ListAllPages(pages.GetPageCount()),
                                     pages.GetPageSize(), concurrency, add_batch));
  return checksums;
}

bool HasValidImportSource(const Manifest& manifest) {
  return manifest.state() == Manifest::LIVE && manifest.has_import_source() &&
         manifest.import_source().lineage_id() == manifest.lineage_id();
}

bool IsUnchangedSinceImport(const Manifest& manifest) {
  return HasValidImportSource(manifest) &&
         manifest.import_source().commit_number() == manifest.content().commit_number();
}

std::string GetPageChecksumKey(std::string_view database_name) {
  return GetSectionKey(database_name, "checksums");
}

Status StorePageChecksums(FetchScheduler& scheduler, const Manifest& manifest,
                          const PageChecksums& checksums) {
  if (checksums.empty()) return {};
  std::string payload;
  for (const uint64_t checksum : checksums) AppendFixed(payload, checksum);
  return scheduler
      .Execute({.method = StoreMethod::kPut,
                .key = GetPageChecksumKey(manifest.database_name()),
                .body = Bytes(PrependChecksum(payload, manifest.state_id()))},
               MakePageChecksumOptions(manifest.database_name()))
      .status();
}

void RequestPageChecksums(FetchScheduler& scheduler, const std::string& database_name,
                          const Future<Result<StoreResponse>>& reply) {
  scheduler.Submit(
      {.key = GetPageChecksumKey(database_name)}, MakePageChecksumOptions(database_name),
      [reply](Result<StoreResponse> response) { reply.SetValue(std::move(response)); });
}

Result<PageChecksums> DecodePageChecksums(const Result<StoreResponse>& reply,
                                          const Manifest& manifest) {
  RETURN_IF_ERROR(reply);
  ByteReader reader = OpenChecksummedPayload(reply->body.view(), manifest.state_id());
  PageChecksums checksums;
  while (!reader.IsAtEnd()) checksums.push_back(reader.ReadFixed<uint64_t>());
  if (reader.ok() && checksums.size() == manifest.content().page_count()) return checksums;
  return Status(StatusCode::kNotFound, "the page checksums are outdated or damaged");
}

}  // namespace coldpage
