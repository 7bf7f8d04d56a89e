#include "sqlite_file/sqlite_file_reader.h"

#include <fcntl.h>

#include "btree/database_header.h"
#include "btree/page.h"
#include "sqlite_file/sqlite_locks.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

constexpr size_t kJournalPageCountOffset = 16;

class FilePageSource final : public PageSource {
 public:
  FilePageSource(RangeReader read_range, uint32_t page_size, uint32_t page_count)
      : read_range_(std::move(read_range)), page_size_(page_size), page_count_(page_count) {}

  uint32_t GetPageSize() const override { return page_size_; }
  uint32_t GetPageCount() const override { return page_count_; }

  Result<Bytes> ReadPage(PageNumber page_number) override {
    ASSIGN_OR_RETURN(Bytes page, read_range_(uint64_t{page_number - 1} * page_size_, page_size_));
    if (page.size() != page_size_) {
      return MakeError(StatusCode::kIoError, "the file ends before page {}", page_number);
    }
    if (page_number != 1) return page;
    std::string first_page(page.view());
    ClearWalFlags(first_page);
    return Bytes(std::move(first_page));
  }

 private:
  RangeReader read_range_;
  uint32_t page_size_;
  uint32_t page_count_;
};

template <typename... Args>
Status MakeInputError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Args>(args)...);
}

Result<DatabaseHeader> ValidateHeader(std::string_view start) {
  if (!kDatabaseMagic.starts_with(start.substr(0, kDatabaseMagic.size()))) {
    return MakeInputError("not a SQLite database, or encrypted: the SQLite header is missing");
  }
  if (start.size() < kDatabaseHeaderSize) {
    return MakeInputError("truncated: the file has {} bytes, less than a header", start.size());
  }
  Result<DatabaseHeader> header = ParseDatabaseHeader(start);
  if (header.ok()) return header;
  return MakeInputError("not a SQLite database, or encrypted: {}", header.status().message());
}

// SQLite discards the WAL and the journal of an empty file, although they prove that it had pages.
Status CheckEmptyFileIsComplete(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string wal_start, ReadFilePrefix(path + "-wal", 1));
  ASSIGN_OR_RETURN(const std::string journal_start,
                   ReadFilePrefix(path + "-journal", kJournalPageCountOffset + 4));
  // The journal of a database's first transaction states an original size of zero pages.
  const bool had_pages =
      journal_start.find_first_not_of('\0', kJournalPageCountOffset) != std::string::npos;
  if (wal_start.empty() && !had_pages) return {};
  return MakeInputError("truncated: the file is empty, but its {} file is not",
                        wal_start.empty() ? "-journal" : "-wal");
}

}  // namespace

Result<struct stat> GetFileStatus(const FileDescriptor& file) {
  struct stat status = {};
  if (fstat(file.get(), &status) != 0) return MakeErrnoError("stat file");
  return status;
}

Result<FileDescriptor> OpenRegularFile(const std::string& path) {
  // O_NONBLOCK keeps a FIFO from blocking the call.
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.IsOpen() && errno == ENOENT) return Status(StatusCode::kNotFound, "no such file");
  if (!file.IsOpen()) return MakeErrnoError(fmt::format("open {}", path));
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(file));
  if (!S_ISREG(status.st_mode)) return MakeInputError("not a regular file");
  return file;
}

Result<std::string> ReadFilePrefix(const std::string& path, size_t length) {
  const Result<FileDescriptor> file = OpenRegularFile(path);
  if (file.status().code() == StatusCode::kNotFound) return std::string();
  RETURN_IF_ERROR(file);
  ASSIGN_OR_RETURN(const struct stat status, GetFileStatus(*file));
  return ReadAt(*file, 0, std::min<size_t>(length, status.st_size));
}

Result<JournalState> ReadJournalState(const FileDescriptor& file, const std::string& path) {
  using enum JournalState;
  ASSIGN_OR_RETURN(const std::string start, ReadAt(file, 0, kDatabaseHeaderSize));
  if (start.empty()) {
    RETURN_IF_ERROR(CheckEmptyFileIsComplete(path));
    return kNone;
  }
  ASSIGN_OR_RETURN(const std::string journal_start, ReadFilePrefix(path + "-journal", 1));
  ASSIGN_OR_RETURN(const bool has_writer, HasReservedLock(file));
  if (!journal_start.empty() && journal_start.front() != 0 && !has_writer) return kHotJournal;
  ASSIGN_OR_RETURN(const DatabaseHeader header, ValidateHeader(start));
  ASSIGN_OR_RETURN(const std::string wal_start, ReadFilePrefix(path + "-wal", 1));
  if (!wal_start.empty()) return kWal;
  return header.is_wal ? kEmptyWal : kNone;
}

Result<std::unique_ptr<PageSource>> CreateValidatedSource(RangeReader read_range,
                                                          uint64_t file_size) {
  if (file_size == 0) {
    return std::make_unique<FilePageSource>(std::move(read_range), kDefaultPageSize, 0);
  }
  ASSIGN_OR_RETURN(const Bytes start, read_range(0, kDatabaseHeaderSize));
  ASSIGN_OR_RETURN(const DatabaseHeader header, ValidateHeader(start.view()));
  const uint64_t page_count = header.page_count != 0
                                  ? header.page_count
                                  : (file_size + header.page_size - 1) / header.page_size;
  if (page_count >= UINT32_MAX || file_size < page_count * header.page_size) {
    return MakeInputError("truncated: the file has {} bytes, but {} pages of {} bytes are expected",
                          file_size, page_count, header.page_size);
  }
  // Encryption extensions can leave the header readable. They keep a nonce in the reserved bytes.
  ASSIGN_OR_RETURN(const Bytes first_page, read_range(0, header.page_size));
  if (header.usable_size < header.page_size &&
      !BtreePage::Parse(first_page.view(), 1, header.usable_size)) {
    return MakeInputError("encrypted or damaged: page 1 has reserved bytes and no valid schema");
  }
  return std::make_unique<FilePageSource>(std::move(read_range), header.page_size, page_count);
}

Result<std::unique_ptr<PageSource>> CreateCopySource(const std::shared_ptr<FileCopy>& copy) {
  return CreateValidatedSource(std::bind_front(&FileCopy::ReadRange, copy), copy->GetSize());
}

}  // namespace coldpage
