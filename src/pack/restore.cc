#include "pack/restore.h"

#include <algorithm>

#include "btree/database_header.h"
#include "btree/sqlite_coding.h"
#include "format/commit_log.h"
#include "format/page_codec.h"

namespace coldpage {
namespace {

Result<Bytes> ReadFirstPage(Snapshot& snapshot) {
  if (snapshot.GetPageCount() == 0) return Bytes(std::string(kDatabaseHeaderSize, '\0'));
  return snapshot.ReadPage(1, {.reason = "restore"});
}

}  // namespace

Result<Content> CreateRestoredContent(Snapshot& restored, Snapshot& current) {
  Content content = restored.GetContent();
  // Records are renumbered so that their commit numbers stay consecutive.
  const uint64_t increment =
      std::max(content.commit_number(), current.GetContent().commit_number()) -
      content.commit_number();
  for (CommitRecord& record : *content.mutable_log()) {
    record.set_commit_number(record.commit_number() + increment);
  }
  content.set_commit_number(content.commit_number() + increment + 1);
  CommitRecord& record = *content.add_log();
  record.set_commit_number(content.commit_number());
  record.set_page_size(content.page_size());
  record.set_page_count(content.page_count());
  if (content.page_count() == 0) return content;

  ASSIGN_OR_RETURN(const Bytes restored_page, ReadFirstPage(restored));
  ASSIGN_OR_RETURN(const Bytes current_page, ReadFirstPage(current));
  const auto get_next_value = [&](size_t offset) {
    return 1 + std::max(LoadBigEndian32(restored_page.data() + offset),
                        LoadBigEndian32(current_page.data() + offset));
  };
  std::string page(restored_page.view());
  StoreBigEndian32(&page[kChangeCounterOffset], get_next_value(kChangeCounterOffset));
  StoreBigEndian32(&page[kSchemaCookieOffset], get_next_value(kSchemaCookieOffset));
  // SQLite trusts the page count in the header only if this field equals the change counter.
  if (LoadBigEndian32(&restored_page.view()[kVersionValidForOffset]) !=
      LoadBigEndian32(&restored_page.view()[kChangeCounterOffset])) {
    StoreBigEndian32(&page[kPageCountOffset], content.page_count());
  }
  StoreBigEndian32(&page[kVersionValidForOffset], get_next_value(kChangeCounterOffset));
  PageDiffsBuilder builder;
  builder.AddPage(1, EncodePageDiff(page, restored_page.view()));
  record.set_page_diffs(builder.GetEncoded());
  return content;
}

}  // namespace coldpage
