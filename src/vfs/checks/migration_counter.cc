#include "vfs/checks/migration_counter.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "btree/error_recording_source.h"
#include "btree/sqlite_coding.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

Result<uint32_t> CountTreeRows(PageSource& pages, PageNumber root_page) {
  if (root_page == 0) return 0U;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ReadDatabaseHeader(pages));
  ASSIGN_OR_RETURN(const TreePages tree, ListTreePages(pages, header.usable_size, root_page));
  // The interior cells of a WITHOUT ROWID table are rows too.
  auto page_numbers = tree.is_table ? std::vector<PageNumber>() : tree.interior_pages;
  for (const TreeLeaf& leaf : tree.leaves) page_numbers.push_back(leaf.page_number);
  pages.PrefetchPages(page_numbers);
  uint32_t row_count = 0;
  for (const PageNumber page_number : page_numbers) {
    ASSIGN_OR_RETURN(const Bytes image, pages.ReadPage(page_number));
    const auto page = BtreePage::Parse(image.view(), page_number, header.usable_size);
    if (page) row_count += page->GetCellCount();
  }
  return row_count;
}

// A malformed tree counts as absent, so that it does not block commits to other tables.
Result<uint32_t> CountMigrations(PageSource& pages, PageNumber root_page) {
  return ReadUnlessMalformed(pages,
                             [&](PageSource& source) { return CountTreeRows(source, root_page); });
}

Status WriteExpectedMigrationCount(WriteBuffer& changes, uint32_t count) {
  ASSIGN_OR_RETURN(const uint32_t written_count, ReadExpectedMigrationCount(changes));
  if (written_count == count) return {};
  std::string field(kMigrationFieldSize, '\0');
  if (count != 0) kMigrationFieldTag.copy(field.data(), kMigrationFieldTag.size());
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&field[kMigrationFieldTag.size()]),
                               count);
  return changes.Write(kMigrationFieldOffset, field);
}

}  // namespace

Result<uint32_t> ReadExpectedMigrationCount(PageSource& pages) {
  if (pages.GetPageCount() == 0) return 0U;
  ASSIGN_OR_RETURN(const Bytes first_page, pages.ReadPage(1));
  const std::string_view field = first_page.view().substr(kMigrationFieldOffset);
  return field.starts_with(kMigrationFieldTag) ? LoadBigEndian32(&field[kMigrationFieldTag.size()])
                                               : 0U;
}

Status UpdateMigrationCount(const CommitSchemas& schemas, const DatabaseVersion& base,
                            WriteBuffer& changes) {
  if (base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) return {};
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  // The count comes from the base, since VACUUM clears it and SQLite's cached page 1 can lack it.
  ASSIGN_OR_RETURN(uint32_t expected_count, ReadExpectedMigrationCount(*base_pages));
  const PageNumber base_root = schemas.base->migration_root_page;
  if (base_root == 0 && expected_count == 0) return {};
  const PageNumber new_root = schemas.next->migration_root_page;
  // Counting can need store requests, so it is skipped while the root page is unchanged.
  if (new_root != base_root || std::ranges::binary_search(changes.ListChangedPages(), new_root)) {
    ASSIGN_OR_RETURN(const uint32_t base_count, CountMigrations(*base_pages, base_root));
    ASSIGN_OR_RETURN(const uint32_t new_count, CountMigrations(changes, new_root));
    expected_count = std::max(expected_count, base_count);
    if (new_count >= expected_count) expected_count = 0;
  }
  return WriteExpectedMigrationCount(changes, expected_count);
}

}  // namespace coldpage
