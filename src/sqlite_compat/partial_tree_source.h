#pragma once

#include "btree/error_recording_source.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Lets a connection over this source scan only some pages of a table. Each of them in turn is read
// as a leaf that replaces the root page. Not thread-safe.
class PartialTreeSource final : public ErrorRecordingSource {
 public:
  using ErrorRecordingSource::ErrorRecordingSource;

  // `page_numbers` are pages with rows in the tree of `root_page`, which is not page 1.
  void SelectPages(PageNumber root_page, std::vector<PageNumber> page_numbers);
  // Like sqlite3_step, for a query that only scans that tree.
  int StepScan(sqlite3_stmt* statement);

  Result<Bytes> ReadPage(PageNumber page_number) override;

 private:
  PageNumber root_page_ = 0;
  std::vector<PageNumber> page_numbers_;
  size_t next_index_ = 0;  // The page before it replaces the root page.
};

}  // namespace coldpage
