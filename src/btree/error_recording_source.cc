#include "btree/error_recording_source.h"

namespace coldpage {

Result<Bytes> ErrorRecordingSource::ReadPage(PageNumber page_number) {
  Result<Bytes> page = pages_.ReadPage(page_number);
  RecordStatus(page.status());
  return page;
}

Status ErrorRecordingSource::ReadPages(std::span<const PageNumber> page_numbers,
                                       const PageConsumer& consume_page) {
  Status consumer_status;
  Status status = pages_.ReadPages(page_numbers, [&](PageNumber page_number, const Bytes& page) {
    return consumer_status = consume_page(page_number, page);
  });
  if (consumer_status.ok()) RecordStatus(status);
  return status;
}

Status ErrorRecordingSource::GetReadStatus() {
  const MutexLock lock(mutex_);
  return read_status_;
}

void ErrorRecordingSource::RecordStatus(const Status& status) {
  if (status.ok()) return;
  const MutexLock lock(mutex_);
  if (read_status_.ok()) read_status_ = status;
}

}  // namespace coldpage
