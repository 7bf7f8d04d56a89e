#include "cache/cache_file.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <array>

#include "util/checksum.h"
#include "util/coding.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

// Seeds both checksums, so that a file of another layout has no valid record.
constexpr uint64_t kLayoutVersion = 1;

struct RecordHeader {
  CacheKey key;
  uint64_t value_bytes = 0;
  uint64_t value_checksum = 0;
  uint64_t header_checksum = 0;  // Of the fields above.
};

uint64_t ComputeHeaderChecksum(const RecordHeader& header) {
  return ComputeChecksum(
      {reinterpret_cast<const char*>(&header), offsetof(RecordHeader, header_checksum)},
      kLayoutVersion);
}

}  // namespace

std::shared_ptr<CacheFile> CacheFile::Open(const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const off_t size = lseek(descriptor.get(), 0, SEEK_END);
  if (size < 0) return nullptr;
  return std::make_shared<CacheFile>(path, std::move(descriptor), size);
}

uint64_t CacheFile::GetRecordBytes(uint64_t value_bytes) {
  return sizeof(RecordHeader) + value_bytes;
}

CacheFile::CacheFile(std::filesystem::path path, FileDescriptor descriptor, uint64_t size)
    : path_(std::move(path)), descriptor_(std::move(descriptor)), size_(size) {}

std::vector<CacheFile::Record> CacheFile::ScanRecords() const {
  std::vector<Record> records;
  RecordHeader header;
  for (uint64_t offset = 0;
       pread(descriptor_.get(), &header, sizeof(header), offset) == sizeof(header) &&
       header.header_checksum == ComputeHeaderChecksum(header) && header.value_bytes <= size_;
       offset += GetRecordBytes(header.value_bytes)) {
    records.push_back({header.key, offset, header.value_bytes});
  }
  return records;
}

std::vector<CacheFile::Record> CacheFile::AppendRecords(std::span<const KeyedValue> values) {
  std::vector<RecordHeader> headers;
  headers.reserve(values.size());
  std::vector<iovec> parts;
  std::vector<Record> records;
  uint64_t end_offset = size_;
  for (const auto& [key, value] : values) {
    RecordHeader& header = headers.emplace_back(
        RecordHeader{key, value.size(), ComputeChecksum(value.view(), kLayoutVersion)});
    header.header_checksum = ComputeHeaderChecksum(header);
    parts.push_back({&header, sizeof(header)});
    parts.push_back({const_cast<char*>(value.data()), value.size()});
    records.push_back({key, end_offset, value.size()});
    end_offset += GetRecordBytes(value.size());
  }
  if (pwritev(descriptor_.get(), parts.data(), parts.size(), size_) !=
      static_cast<ssize_t>(end_offset - size_))
    return {};
  size_ = end_offset;
  return records;
}

std::optional<Bytes> CacheFile::ReadRecord(const Record& record) const {
  RecordHeader header;
  std::string value(record.value_bytes, '\0');
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, {value.data(), value.size()}}};
  const auto record_bytes = static_cast<ssize_t>(GetRecordBytes(value.size()));
  if (preadv(descriptor_.get(), parts.data(), parts.size(), record.offset) != record_bytes ||
      header.header_checksum != ComputeHeaderChecksum(header) || header.key != record.key ||
      header.value_checksum != ComputeChecksum(value, kLayoutVersion)) {
    return std::nullopt;
  }
  return Bytes(std::move(value));
}

bool CacheFile::EraseRecords(std::span<const Record> records) const {
  for (const Record& record : records) {
    // The header stays valid, so that ScanRecords reaches the later records.
    RecordHeader header{.value_bytes = record.value_bytes};
    header.header_checksum = ComputeHeaderChecksum(header);
    std::string bytes;
    AppendFixed(bytes, header);
    bytes.resize(GetRecordBytes(record.value_bytes));
    if (!WriteAt(descriptor_, record.offset, bytes).ok()) return false;
  }
  return records.empty() || fdatasync(descriptor_.get()) == 0;
}

void CacheFile::Unlink() const { unlink(path_.c_str()); }

}  // namespace coldpage
