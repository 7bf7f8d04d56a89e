#include "cache/preload_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <charconv>

#include "cache/cache_file.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/file_io.h"

namespace coldpage {
namespace {

// Seeds the index's checksum, so that a file of another layout reads as damaged.
constexpr uint64_t kPreloadLayoutVersion = 1;
constexpr uint64_t kDiskBlockBytes = 4 * kKiB;
constexpr uint64_t kMaxIndexHeaderBytes = 512;
constexpr uint64_t kIndexEntryBytes = 3 * sizeof(uint64_t);

uint64_t RoundUpToDiskBlock(uint64_t byte_count) {
  return (byte_count + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

uint64_t ParseDatabaseId(const std::filesystem::path& path) {
  const std::string stem = path.stem();
  uint64_t database_id = 0;
  std::from_chars(stem.data(), stem.data() + stem.size(), database_id, 16);
  return database_id;
}

std::string EncodePreloadIndex(const PreloadIndex& index) {
  std::string bytes;
  AppendLengthPrefixed(bytes, index.database_name);
  const PreloadSummary& summary = index.summary;
  for (const uint64_t value : {summary.use_time, summary.required_bytes, summary.complete_bytes,
                               summary.used_section_checksum}) {
    AppendFixed(bytes, value);
  }
  AppendFixed<uint64_t>(bytes, summary.is_complete);
  AppendFixed(bytes, index.manifest_checksum);
  for (const auto& [checksum, range] : index.blobs) {
    for (const uint64_t value : {checksum, range.offset, range.length}) AppendFixed(bytes, value);
  }
  bytes = PrependChecksum(bytes, kPreloadLayoutVersion);
  AppendFixed<uint32_t>(bytes, bytes.size());
  return bytes;
}

std::optional<PreloadIndex> ReadPreloadIndex(const FileDescriptor& file) {
  const off_t end_offset = lseek(file.get(), -static_cast<off_t>(sizeof(uint32_t)), SEEK_END);
  if (end_offset < 0) return std::nullopt;
  const Result<std::string> trailer = ReadAt(file, end_offset, sizeof(uint32_t));
  if (!trailer.ok()) return std::nullopt;
  const auto index_size = ByteReader(*trailer).ReadFixed<uint32_t>();
  if (index_size > end_offset) return std::nullopt;
  const uint64_t index_offset = end_offset - index_size;
  const Result<std::string> bytes = ReadAt(file, index_offset, index_size);
  if (!bytes.ok()) return std::nullopt;

  ByteReader reader = OpenChecksummedPayload(*bytes, kPreloadLayoutVersion);
  const auto read_value = [&] { return reader.ReadFixed<uint64_t>(); };
  PreloadIndex index{
      .database_name = std::string(reader.ReadLengthPrefixed()),
      .summary = {read_value(), read_value(), read_value(), read_value(), read_value() != 0},
      .manifest_checksum = read_value()};
  while (!reader.IsAtEnd()) {
    const uint64_t checksum = read_value();
    const ByteRange range{read_value(), read_value()};
    if (range.length > index_offset) return std::nullopt;
    index.blobs.emplace_hint(index.blobs.end(), checksum, range);
  }
  if (!reader.ok() || !index.blobs.contains(index.manifest_checksum)) return std::nullopt;
  return index;
}

constexpr std::string_view kBlobContext = "preload";

}  // namespace

PreloadStore::Writer::Writer(PreloadStore& store, uint64_t database_id)
    : store_(store),
      database_id_(database_id),
      temporary_path_(store.directory_ /
                      fmt::format("{:016x}.new{}", database_id, kCacheFileExtension)) {
  const MutexLock lock(store_.mutex_);
  store_.writer_ids_.insert(database_id_);
}

PreloadStore::Writer::~Writer() {
  if (file_.IsOpen() && !temporary_path_.empty()) unlink(temporary_path_.c_str());
  const MutexLock lock(store_.mutex_);
  store_.writer_ids_.erase(database_id_);
}

Status PreloadStore::Writer::AppendBlob(uint64_t checksum, std::string_view bytes) {
  if (!file_.IsOpen()) {
    mkdir(store_.directory_.c_str(), S_IRWXU);  // An operator can have removed it.
    file_ = FileDescriptor(
        open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
    if (!file_.IsOpen()) return MakeErrnoError("cannot create " + temporary_path_.string());
  }
  Bytes ciphertext;
  if (store_.key_rings_) {
    ciphertext = store_.key_rings_->EncryptCachedValue(database_id_, kBlobContext, bytes);
    bytes = ciphertext.view();
  }
  RETURN_IF_ERROR(WriteAt(file_, size_, bytes));
  blobs_[checksum] = {size_, bytes.size()};
  size_ += bytes.size();
  return {};
}

Status PreloadStore::Writer::KeepBlobs(const PreloadIndex& index) {
  temporary_path_.clear();
  file_ = store_.OpenFile(database_id_);
  if (!file_.IsOpen()) return {StatusCode::kCancelled, "the preload file was erased"};
  blobs_ = index.blobs;
  size_ = blobs_.at(index.manifest_checksum).offset;
  blobs_.erase(index.manifest_checksum);
  return {};
}

Status PreloadStore::Writer::Commit(PreloadIndex index, std::string_view manifest_bytes) {
  index.manifest_checksum = ComputeChecksum(manifest_bytes);
  RETURN_IF_ERROR(AppendBlob(index.manifest_checksum, manifest_bytes));
  index.blobs = std::move(blobs_);
  const std::string index_bytes = EncodePreloadIndex(index);
  RETURN_IF_ERROR(WriteAt(file_, size_, index_bytes));
  size_ += index_bytes.size();
  const std::filesystem::path path = store_.GetPath(database_id_);
  if (ftruncate(file_.get(), size_) != 0) return MakeErrnoError("cannot resize " + path.string());
  // The replaced file is freed when this closes, which is outside the lock.
  const FileDescriptor replaced_file = store_.OpenFile(database_id_);
  const MutexLock lock(store_.mutex_);
  if (!store_.writer_ids_.contains(database_id_)) {
    return {StatusCode::kCancelled, "the preload file was erased"};
  }
  if (!temporary_path_.empty() && rename(temporary_path_.c_str(), path.c_str()) != 0) {
    return MakeErrnoError("cannot replace " + path.string());
  }
  store_.SetFileBytes(database_id_, size_);
  return {};
}

PreloadStore::PreloadStore(std::filesystem::path directory, std::shared_ptr<KeyRingCache> key_rings)
    : directory_(std::move(directory)), key_rings_(std::move(key_rings)) {
  const MutexLock lock(mutex_);
  std::error_code error;
  mkdir(directory_.c_str(), S_IRWXU);
  // Release 0.2.0 keeps its files in a subdirectory.
  const std::filesystem::path previous_directory = directory_ / "preload";
  for (std::filesystem::directory_iterator entry(previous_directory, error), end; entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (path.extension() == ".coldpage-preload") {
      if (key_rings_) unlink(path.c_str());
      std::filesystem::rename(path, GetPath(ParseDatabaseId(path)), error);
    }
    if (path.filename() == fmt::format("{:016x}.new", ParseDatabaseId(path))) unlink(path.c_str());
  }
  rmdir(previous_directory.c_str());
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    const uint64_t database_id = ParseDatabaseId(entry->path());
    const uint64_t file_bytes = entry->file_size(error);
    if (entry->path() == GetPath(database_id) && !error) SetFileBytes(database_id, file_bytes);
  }
}

uint64_t PreloadStore::EstimateFileBytes(size_t blob_count, uint64_t blob_bytes) {
  return RoundUpToDiskBlock(blob_bytes + blob_count * kIndexEntryBytes + kMaxIndexHeaderBytes);
}

std::optional<PreloadIndex> PreloadStore::ReadIndex(uint64_t database_id) {
  if (GetFileBytes(database_id) == 0) return std::nullopt;
  std::optional<PreloadIndex> index = ReadPreloadIndex(OpenFile(database_id));
  if (index && ComputeChecksum(index->database_name) == database_id) return index;
  EraseDatabases({database_id});
  return std::nullopt;
}

Bytes PreloadStore::ReadBlob(uint64_t database_id, const PreloadIndex& index, uint64_t checksum) {
  if (!index.blobs.contains(checksum) || (key_rings_ && !key_rings_->ContainsRing(database_id)))
    return {};
  Bytes bytes = ReadVerifiedBlob(database_id, index.blobs.at(checksum), checksum);
  if (!bytes.empty()) return bytes;
  // The file can have been replaced since `index` was read.
  const std::optional<PreloadIndex> current_index = ReadIndex(database_id);
  if (!current_index || !current_index->blobs.contains(checksum)) return {};
  bytes = ReadVerifiedBlob(database_id, current_index->blobs.at(checksum), checksum);
  if (bytes.empty()) EraseDatabases({database_id});
  return bytes;
}

Bytes PreloadStore::ReadVerifiedBlob(uint64_t database_id, ByteRange range,
                                     uint64_t checksum) const {
  const std::shared_ptr<char[]> buffer(new char[range.length]);
  const Result<size_t> size =
      ReadAt(OpenFile(database_id), range.offset, {buffer.get(), range.length});
  Bytes bytes(buffer, {buffer.get(), size.ok() ? *size : 0});
  if (key_rings_) {
    bytes =
        key_rings_->DecryptCachedValue(database_id, kBlobContext, bytes.view()).value_or(Bytes());
  }
  return ComputeChecksum(bytes.view()) == checksum ? bytes : Bytes();
}

void PreloadStore::ReadAhead(uint64_t database_id, const PreloadIndex& index,
                             std::span<const uint64_t> checksums) const {
  const FileDescriptor file = OpenFile(database_id);
  for (const uint64_t checksum : checksums) {
    const auto blob = index.blobs.find(checksum);
    if (blob == index.blobs.end()) continue;
    posix_fadvise(file.get(), blob->second.offset, blob->second.length, POSIX_FADV_WILLNEED);
  }
}

void PreloadStore::EraseDatabases(const DatabaseIdSet& database_ids) {
  for (const uint64_t database_id : database_ids) {
    const FileDescriptor erased_file = OpenFile(database_id);  // Freed outside the lock.
    const MutexLock lock(mutex_);
    writer_ids_.erase(database_id);
    unlink(GetPath(database_id).c_str());
    SetFileBytes(database_id, 0);
  }
}

void PreloadStore::Clear() {
  {
    const MutexLock lock(mutex_);
    writer_ids_.clear();
  }
  EraseDatabases(ListDatabaseIds());
}

DatabaseIdSet PreloadStore::ListDatabaseIds() const {
  const MutexLock lock(mutex_);
  DatabaseIdSet database_ids;
  for (const auto& [database_id, file_bytes] : file_bytes_) database_ids.insert(database_id);
  return database_ids;
}

uint64_t PreloadStore::GetFileBytes(uint64_t database_id) const {
  const MutexLock lock(mutex_);
  const auto found = file_bytes_.find(database_id);
  return found == file_bytes_.end() ? 0 : found->second;
}

uint64_t PreloadStore::GetUsedBytes() const {
  const MutexLock lock(mutex_);
  return used_bytes_;
}

std::filesystem::path PreloadStore::GetPath(uint64_t database_id) const {
  return directory_ / fmt::format("{:016x}{}{}", database_id,
                                  GetPreloadStemSuffix(key_rings_ != nullptr), kCacheFileExtension);
}

FileDescriptor PreloadStore::OpenFile(uint64_t database_id) const {
  return FileDescriptor(open(GetPath(database_id).c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
}

void PreloadStore::SetFileBytes(uint64_t database_id, uint64_t file_bytes) {
  const uint64_t disk_bytes = RoundUpToDiskBlock(file_bytes);
  used_bytes_ = used_bytes_ + disk_bytes - std::exchange(file_bytes_[database_id], disk_bytes);
  if (disk_bytes == 0) file_bytes_.erase(database_id);
}

}  // namespace coldpage
