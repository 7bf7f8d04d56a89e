#include "cache/disk_cache.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>
#include <map>

namespace coldpage {
namespace {

constexpr uint64_t kFileCount = 32;
constexpr uint64_t kMaxQueuedBytes = 32 * kMiB;
// A record in its file's list, and its slots in the index.
constexpr uint64_t kIndexBytesPerRecord = 256;
// Writes start after the query that fetched the values has ended, and are batched.
constexpr Duration kWriteDelay = std::chrono::milliseconds(250);

std::string_view GetValueContext(const CacheKey& key) {
  return {reinterpret_cast<const char*>(&key), sizeof(key)};
}

}  // namespace

Result<std::unique_ptr<DiskCache>> DiskCache::Open(Runtime& runtime, const std::string& directory,
                                                   uint64_t capacity_bytes,
                                                   std::shared_ptr<KeyRingCache> key_rings) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return MakeError(StatusCode::kIoError, "cannot create cache directory {}: {}", directory,
                     error.message());
  }
  FileDescriptor directory_lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_lock.IsOpen()) return MakeErrnoError("cannot open cache directory " + directory);
  if (flock(directory_lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kBusy, "cache directory {} is in use by another process",
                     directory);
  }
  return std::make_unique<DiskCache>(runtime, directory, std::move(directory_lock), capacity_bytes,
                                     std::move(key_rings));
}

DiskCache::DiskCache(Runtime& runtime, std::filesystem::path directory,
                     FileDescriptor directory_lock, uint64_t capacity_bytes,
                     std::shared_ptr<KeyRingCache> key_rings)
    : runtime_(runtime),
      directory_(std::move(directory)),
      directory_lock_(std::move(directory_lock)),
      capacity_bytes_(capacity_bytes),
      key_rings_(std::move(key_rings)),
      writer_changed_(runtime.CreateCondition()) {
  LoadFiles();
}

DiskCache::~DiskCache() { WaitForWrites(); }

void DiskCache::LoadFiles() {
  const MutexLock lock(mutex_);
  std::map<uint64_t, std::filesystem::path> metadata_paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != kCacheFileExtension) continue;
    const std::string stem = entry->path().stem();
    if (stem.ends_with(GetPreloadStemSuffix(key_rings_ != nullptr))) continue;
    if (!stem.starts_with(metadata_.file_prefix)) {
      unlink(entry->path().c_str());
      continue;
    }
    uint64_t file_number = 0;
    std::from_chars(stem.data() + metadata_.file_prefix.size(), stem.data() + stem.size(),
                    file_number);
    metadata_paths[file_number] = entry->path();
  }
  for (const auto& [file_number, path] : metadata_paths) {
    next_file_number_ = file_number + 1;
    const std::shared_ptr<CacheFile> file = CacheFile::Open(path);
    if (!file) continue;
    metadata_.files.push_back({.file = file});
    for (const CacheFile::Record& record : file->ScanRecords()) IndexRecord(metadata_, record);
    // EraseDatabases could not find the records after a damaged header.
    std::filesystem::resize_file(path, metadata_.files.back().size, error);
  }
  EvictUntilFree(0);
}

size_t DiskCache::Pool::CountRecords() const {
  size_t record_count = 0;
  for (const PoolFile& file : files) record_count += file.records.size();
  return record_count;
}

void DiskCache::SetMaxIndexBytes(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  max_record_count_ = byte_count / kIndexBytesPerRecord;
}

void DiskCache::Insert(const CacheKey& key, Bytes value) {
  const MutexLock lock(mutex_);
  if (value.size() > capacity_bytes_ / 4 || queued_bytes_ + value.size() > kMaxQueuedBytes) return;
  QueueValue(key, std::move(value));
}

void DiskCache::WriteFrames(std::vector<CacheFile::KeyedValue> values) {
  MutexLock lock(mutex_);
  for (auto& [key, value] : values) QueueValue(key, std::move(value));
  const uint64_t queued_count = frames_.queued_count;
  is_writer_awaited_ = is_writer_running_;
  writer_changed_->NotifyAll();
  writer_changed_->WaitUntil(
      lock, kNoDeadline, [&]() REQUIRES(mutex_) { return frames_.finished_count >= queued_count; });
}

void DiskCache::QueueValue(const CacheKey& key, Bytes value) {
  const bool was_batch_full = queued_bytes_ > kMaxQueuedBytes / 4;
  queued_bytes_ += value.size();
  GetPool(key).write_queue.emplace_back(key, std::move(value));
  ++GetPool(key).queued_count;
  if (!was_batch_full && queued_bytes_ > kMaxQueuedBytes / 4) writer_changed_->NotifyAll();
  if (!std::exchange(is_writer_running_, true)) runtime_.Spawn([this] { WriteQueuedValues(); });
}

bool DiskCache::HasQueueSpace() const {
  const MutexLock lock(mutex_);
  return queued_bytes_ < kMaxQueuedBytes / 2;
}

std::optional<Bytes> DiskCache::Find(const CacheKey& key) {
  if (IsKeyMissing(key)) return std::nullopt;
  MutexLock lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end()) return std::nullopt;
  const IndexEntry entry = found->second;
  const Pool& pool = GetPool(key);
  const size_t old_file_count = pool.files.size() / 4;
  const bool is_near_eviction =
      std::any_of(pool.files.begin(), pool.files.begin() + old_file_count,
                  [&](const PoolFile& old) { return old.file == entry.file; });
  lock.unlock();
  std::optional<Bytes> value = entry.file->ReadRecord(entry.record);
  if (value && key_rings_) {
    value = key_rings_->DecryptCachedValue(key.database_id, GetValueContext(key), value->view());
  }
  if (!value) {
    Erase(key);
  } else if (is_near_eviction) {
    Insert(key, *value);
  }
  return value;
}

bool DiskCache::Contains(const CacheKey& key) const {
  if (IsKeyMissing(key)) return false;
  const MutexLock lock(mutex_);
  return index_.contains(key);
}

void DiskCache::Erase(const CacheKey& key) {
  const MutexLock lock(mutex_);
  index_.erase(key);
}

void DiskCache::EraseDatabases(const DatabaseIdSet& database_ids) {
  MutexLock lock(mutex_);
  WaitForWrites(lock);
  std::vector<std::shared_ptr<CacheFile>> files;
  for (const Pool* pool : {&frames_, &metadata_}) {
    for (const PoolFile& pool_file : pool->files) files.push_back(pool_file.file);
  }
  lock.unlock();
  // Queries wait for the search of one file at most, and never for a write.
  for (const std::shared_ptr<CacheFile>& file : files) {
    if (!file->EraseRecords(TakeRecords(*file, database_ids))) return Clear();
  }
}

std::vector<CacheFile::Record> DiskCache::TakeRecords(const CacheFile& file,
                                                      const DatabaseIdSet& database_ids) {
  std::vector<CacheFile::Record> records;
  const auto take_record = [&](const CacheFile::Record& record) {
    const bool is_taken = database_ids.contains(record.key.database_id);
    if (is_taken) records.push_back(record);
    return is_taken;
  };
  const MutexLock lock(mutex_);
  for (Pool* pool : {&frames_, &metadata_}) {
    for (PoolFile& pool_file : pool->files) {
      if (pool_file.file.get() == &file) std::erase_if(pool_file.records, take_record);
    }
  }
  for (const CacheFile::Record& record : records) index_.erase(record.key);
  return records;
}

void DiskCache::Clear() {
  MutexLock lock(mutex_);
  WaitForWrites(lock);
  EvictUntilFree(capacity_bytes_);
}

DatabaseIdSet DiskCache::ListDatabaseIds() const {
  DatabaseIdSet database_ids;
  const MutexLock lock(mutex_);
  for (const Pool* pool : {&frames_, &metadata_}) {
    for (const PoolFile& file : pool->files) {
      for (const CacheFile::Record& record : file.records)
        database_ids.insert(record.key.database_id);
    }
  }
  return database_ids;
}

void DiskCache::WaitForWrites() {
  MutexLock lock(mutex_);
  WaitForWrites(lock);
}

void DiskCache::SetReservedBytes(uint64_t reserved_bytes) {
  const MutexLock lock(mutex_);
  reserved_bytes_ = reserved_bytes;
  // A running writer evicts before each batch, and its file must not be evicted during a write.
  if (!is_writer_running_) EvictUntilFree(0);
}

uint64_t DiskCache::GetUsedBytes() const {
  const MutexLock lock(mutex_);
  return frames_.used_bytes + metadata_.used_bytes + reserved_bytes_;
}

void DiskCache::WaitForWrites(MutexLock& lock) {
  is_writer_awaited_ = is_writer_running_;
  writer_changed_->NotifyAll();
  writer_changed_->WaitUntil(lock, kNoDeadline,
                             [this]() REQUIRES(mutex_) { return !is_writer_running_; });
}

void DiskCache::WriteQueuedValues() {
  MutexLock lock(mutex_);
  writer_changed_->WaitUntil(lock, runtime_.GetTime() + kWriteDelay, [this]() REQUIRES(mutex_) {
    return is_writer_awaited_ || queued_bytes_ > kMaxQueuedBytes / 4;
  });
  while (!metadata_.write_queue.empty() || !frames_.write_queue.empty()) {
    Pool& pool = metadata_.write_queue.empty() ? frames_ : metadata_;
    WriteBatch(pool);
    pool.finished_count = pool.queued_count - pool.write_queue.size();
    if (is_writer_awaited_) writer_changed_->NotifyAll();
  }
  is_writer_running_ = false;
  is_writer_awaited_ = false;
  writer_changed_->NotifyAll();
}

void DiskCache::WriteBatch(Pool& pool) {
  const uint64_t file_bytes = capacity_bytes_ / kFileCount;
  std::vector<CacheFile::KeyedValue> values;
  uint64_t batch_bytes = 0;
  do {
    values.push_back(std::move(pool.write_queue.front()));
    pool.write_queue.pop_front();
    queued_bytes_ -= values.back().second.size();
    batch_bytes += CacheFile::GetRecordBytes(values.back().second.size());
  } while (!pool.write_queue.empty() && batch_bytes < file_bytes / 8 &&
           values.size() < CacheFile::kMaxAppendCount);

  EvictUntilFree(batch_bytes);
  while (frames_.CountRecords() + metadata_.CountRecords() > max_record_count_) {
    EvictOldestFile(frames_.CountRecords() > max_record_count_ / 2 ? frames_ : metadata_);
  }
  if (!pool.is_last_file_writable || pool.files.back().size >= file_bytes ||
      pool.files.back().records.size() >= max_record_count_ / kFileCount) {
    auto file = CacheFile::Open(directory_ / fmt::format("{}{}{}", pool.file_prefix,
                                                         next_file_number_++, kCacheFileExtension));
    if (!file) return;
    pool.files.push_back({.file = std::move(file)});
    pool.is_last_file_writable = true;
  }
  const std::shared_ptr<CacheFile> file = pool.files.back().file;
  std::vector<CacheFile::Record> records;
  {
    const ScopedUnlock unlock(mutex_);
    for (auto& [key, value] : values) {
      if (!key_rings_) break;
      value = key_rings_->EncryptCachedValue(key.database_id, GetValueContext(key), value.view());
    }
    records = file->AppendRecords(values);
    values.clear();
  }
  for (const CacheFile::Record& record : records) IndexRecord(pool, record);
  // After a failure the disk is probably full, so later values need the space of older ones.
  if (records.empty()) EvictOldestFile(frames_.files.empty() ? metadata_ : frames_);
}

void DiskCache::IndexRecord(Pool& pool, const CacheFile::Record& record) {
  PoolFile& last = pool.files.back();
  last.records.push_back(record);
  last.size += CacheFile::GetRecordBytes(record.value_bytes);
  pool.used_bytes += CacheFile::GetRecordBytes(record.value_bytes);
  index_[record.key] = {last.file, record};
}

void DiskCache::EvictUntilFree(uint64_t free_bytes) {
  while (frames_.used_bytes + metadata_.used_bytes + reserved_bytes_ + free_bytes >
             capacity_bytes_ &&
         !(frames_.files.empty() && metadata_.files.empty())) {
    const bool evicts_frames =
        frames_.used_bytes > (capacity_bytes_ - std::min(capacity_bytes_, reserved_bytes_)) / 4 ||
        metadata_.files.empty();
    EvictOldestFile(evicts_frames ? frames_ : metadata_);
  }
}

void DiskCache::EvictOldestFile(Pool& pool) {
  const PoolFile& oldest = pool.files.front();
  for (const CacheFile::Record& record : oldest.records) {
    const auto found = index_.find(record.key);
    if (found != index_.end() && found->second.file == oldest.file) index_.erase(found);
  }
  oldest.file->Unlink();
  pool.used_bytes -= oldest.size;
  pool.files.pop_front();
  if (pool.files.empty()) pool.is_last_file_writable = false;
}

}  // namespace coldpage
