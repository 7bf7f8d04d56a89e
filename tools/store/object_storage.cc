#include "tools/store/object_storage.h"

#include <openssl/evp.h>

#include <algorithm>
#include <chrono>
#include <filesystem>

namespace coldpage::rig {
namespace {

// The log is rewritten when its obsolete records outnumber both this and the keys.
constexpr uint64_t kMinObsoleteRecordCount = 100'000;

uint64_t GetUnixTimeMs() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

Status CheckCondition(const WriteCondition& condition, const Blob* current_blob) {
  if (condition.requires_absence && current_blob != nullptr) {
    return {StatusCode::kPreconditionFailed, "If-None-Match is *, but the key exists"};
  }
  if (condition.if_match.empty()) return {};
  if (current_blob == nullptr) return {StatusCode::kNotFound, "the key does not exist"};
  if (!MatchesEtag(condition.if_match, current_blob->GetEtag())) {
    return {StatusCode::kPreconditionFailed, "If-Match differs from the ETag of the object"};
  }
  return {};
}

}  // namespace

std::string Blob::GetEtag() const { return fmt::format("\"{:02x}\"", fmt::join(extent_.md5, "")); }

bool MatchesEtag(std::string_view header_value, std::string_view etag) {
  // S3 accepts an ETag without its quotes, and a list of ETags.
  return header_value == "*" ||
         header_value.find(etag.substr(1, etag.size() - 2)) != std::string_view::npos;
}

Result<std::unique_ptr<ObjectStorage>> ObjectStorage::Open(const std::string& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return MakeError(StatusCode::kIoError, "create {}: {}", directory, error.message());
  ASSIGN_OR_RETURN(auto file, DataFile::Open(directory + "/objects.data"));
  auto storage = std::make_unique<ObjectStorage>(std::move(file));
  RETURN_IF_ERROR(storage->log_.Open(
      directory + "/index.log", [&](const LogRecord& record) { storage->ReplayRecord(record); }));

  std::vector<std::pair<uint64_t, uint64_t>> extents;
  for (auto& [offset, use] : storage->blobs_) {
    use.blob->owns_extent_ = true;
    extents.emplace_back(offset, use.blob->GetSize());
  }
  std::ranges::sort(extents);
  for (const auto& [offset, size] : extents) storage->file_->RestoreExtent(offset, size);
  return storage;
}

ObjectStorage::~ObjectStorage() {
  for (auto& [offset, use] : blobs_) use.blob->owns_extent_ = false;
}

void ObjectStorage::ReplayRecord(const LogRecord& record) {
  StoredObject object{.modified_at_ms = record.modified_at_ms};
  if (record.extent) object.blob = std::make_shared<Blob>(*file_, *record.extent);
  UpdateIndex(record.key, object);
}

Result<std::shared_ptr<Blob>> ObjectStorage::WriteBlob(std::string_view body) {
  BlobExtent extent{.size = body.size()};
  EVP_Digest(body.data(), body.size(), extent.md5.data(), nullptr, EVP_md5(), nullptr);
  ASSIGN_OR_RETURN(extent.offset, file_->WriteExtent(body));
  auto blob = std::make_shared<Blob>(*file_, extent);
  blob->owns_extent_ = true;
  return blob;
}

Result<StoredObject> ObjectStorage::SetObject(std::string_view key,
                                              const std::shared_ptr<Blob>& blob,
                                              const WriteCondition& condition) {
  std::shared_ptr<Blob> previous_blob;
  const std::lock_guard lock(write_mutex_);
  RETURN_IF_ERROR(CheckCondition(condition, FindObject(key).blob.get()));
  RETURN_IF_ERROR(CompactLogIfDue());
  const StoredObject object{.blob = blob, .modified_at_ms = GetUnixTimeMs()};
  RETURN_IF_ERROR(log_.AppendRecord({.key = key,
                                     .extent = blob ? std::optional(blob->extent_) : std::nullopt,
                                     .modified_at_ms = object.modified_at_ms}));
  previous_blob = UpdateIndex(key, object);
  return object;
}

std::shared_ptr<Blob> ObjectStorage::UpdateIndex(std::string_view key, const StoredObject& object) {
  const std::unique_lock lock(index_mutex_);
  std::optional<IndexEntry> entry;
  if (object.blob) {
    entry = {.blob_id = object.blob->extent_.offset, .modified_at_ms = object.modified_at_ms};
    ++blobs_.try_emplace(entry->blob_id, BlobUse{.blob = object.blob}).first->second.key_count;
    stored_bytes_ += object.blob->GetSize();
  }
  const std::optional<IndexEntry> previous_entry = index_.ExchangeEntry(key, entry);
  if (!previous_entry) return nullptr;
  const auto use = blobs_.find(previous_entry->blob_id);
  std::shared_ptr<Blob> previous_blob = use->second.blob;
  stored_bytes_ -= previous_blob->GetSize();
  if (--use->second.key_count == 0) blobs_.erase(use);
  return previous_blob;
}

Status ObjectStorage::CompactLogIfDue() {
  const uint64_t key_count = index_.GetKeyCount();
  if (log_.GetRecordCount() - key_count <= std::max(key_count, kMinObsoleteRecordCount)) return {};
  return log_.Rewrite([&](const IndexLog::RecordVisitor& append_record) {
    VisitFrom("", [&](std::string_view key, const StoredObject& object) {
      append_record({key, object.blob->extent_, object.modified_at_ms});
      return true;
    });
  });
}

StoredObject ObjectStorage::FindObject(std::string_view key) const {
  const std::shared_lock lock(index_mutex_);
  const std::optional<IndexEntry> entry = index_.FindEntry(key);
  if (!entry) return {};
  return {blobs_.at(entry->blob_id).blob, entry->modified_at_ms};
}

void ObjectStorage::VisitFrom(std::string_view first_key, const Visitor& visit) const {
  const std::shared_lock lock(index_mutex_);
  index_.VisitFrom(first_key, [&](std::string_view key, const IndexEntry& entry) {
    return visit(key, {blobs_.at(entry.blob_id).blob, entry.modified_at_ms});
  });
}

StorageStats ObjectStorage::GetStats() const {
  const std::shared_lock lock(index_mutex_);
  return {index_.GetKeyCount(), stored_bytes_, file_->GetUsedBytes()};
}

}  // namespace coldpage::rig
