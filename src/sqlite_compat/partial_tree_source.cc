#include "sqlite_compat/partial_tree_source.h"

#include "btree/page.h"
#include "btree/sqlite_coding.h"

namespace coldpage {

void PartialTreeSource::SelectPages(PageNumber root_page, std::vector<PageNumber> page_numbers) {
  root_page_ = root_page;
  page_numbers_ = std::move(page_numbers);
  next_index_ = 0;
}

int PartialTreeSource::StepScan(sqlite3_stmt* statement) {
  int code = SQLITE_DONE;
  if (sqlite3_stmt_busy(statement) != 0) {
    code = sqlite3_step(statement);
  } else {
    next_index_ = 0;
  }
  while (code == SQLITE_DONE && next_index_ < page_numbers_.size()) {
    ++next_index_;
    sqlite3_reset(statement);
    sqlite3_db_release_memory(sqlite3_db_handle(statement));  // Evicts the previous root page.
    code = sqlite3_step(statement);
  }
  return code;
}

Result<Bytes> PartialTreeSource::ReadPage(PageNumber page_number) {
  if (page_number != root_page_ || next_index_ == 0) {
    return ErrorRecordingSource::ReadPage(page_number);
  }
  ASSIGN_OR_RETURN(Bytes image, ErrorRecordingSource::ReadPage(page_numbers_[next_index_ - 1]));
  const std::optional<BtreePage> page = BtreePage::Parse(image.view(), page_number, GetPageSize());
  if (!page || page->GetType() != PageType::kIndexInterior) return image;
  // An interior cell of a WITHOUT ROWID table is a child's page number followed by a leaf cell.
  std::string leaf(image.view());
  leaf[0] = static_cast<char>(PageType::kIndexLeaf);
  for (size_t cell_index = 0; cell_index < page->GetCellCount(); ++cell_index) {
    const size_t offset = cell_index * kCellPointerSize;
    StoreBigEndian16(&leaf[kLeafHeaderSize + offset],
                     LoadBigEndian16(&leaf[kInteriorHeaderSize + offset]) + sizeof(PageNumber));
  }
  return Bytes(std::move(leaf));
}

}  // namespace coldpage
