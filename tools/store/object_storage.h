#pragma once

#include <memory>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>
#include <vector>

#include "tools/store/data_file.h"
#include "tools/store/index_log.h"
#include "tools/store/key_index.h"

namespace coldpage::rig {

// An immutable object body, which any number of keys share. Its extent is freed on destruction.
// It must not outlive its ObjectStorage.
class Blob {
 public:
  Blob(DataFile& file, const BlobExtent& extent) : file_(file), extent_(extent) {}
  Blob(const Blob&) = delete;
  Blob& operator=(const Blob&) = delete;
  ~Blob() {
    if (owns_extent_) file_.FreeExtent(extent_.offset, extent_.size);
  }

  uint64_t GetSize() const { return extent_.size; }
  // Returns the quoted MD5 digest of the body.
  std::string GetEtag() const;
  Status ReadBytes(uint64_t offset, std::span<char> output) const {
    return file_.ReadBytes(extent_.offset + offset, output);
  }

 private:
  friend class ObjectStorage;

  DataFile& file_;
  const BlobExtent extent_;
  bool owns_extent_ = false;  // False while the log is replayed, and at shutdown.
};

struct StoredObject {
  std::shared_ptr<Blob> blob;  // Null if the key does not exist.
  uint64_t modified_at_ms = 0;
};

struct WriteCondition {
  std::string if_match;  // An ETag or "*". Empty for no condition.
  bool requires_absence = false;
};

struct StorageStats {
  uint64_t object_count = 0;
  uint64_t stored_bytes = 0;  // The sum of the object sizes.
  uint64_t disk_bytes = 0;    // Copies count once.
};

// Returns whether the value of an If-Match or If-None-Match header names `etag`.
bool MatchesEtag(std::string_view header_value, std::string_view etag);

// The objects of all buckets, in one directory. Thread-safe. A lookup never waits for the disk.
class ObjectStorage {
 public:
  using Visitor = std::function<bool(std::string_view key, const StoredObject& object)>;

  static Result<std::unique_ptr<ObjectStorage>> Open(const std::string& directory);
  explicit ObjectStorage(std::unique_ptr<DataFile> file) : file_(std::move(file)) {}
  ~ObjectStorage();

  Result<std::shared_ptr<Blob>> WriteBlob(std::string_view body);
  // Atomically checks `condition` and sets the body of `key`. A null `blob` deletes the key.
  // Returns kPreconditionFailed, or kNotFound for `if_match` on a missing key.
  Result<StoredObject> SetObject(std::string_view key, const std::shared_ptr<Blob>& blob,
                                 const WriteCondition& condition = {});
  StoredObject FindObject(std::string_view key) const;
  // Visits the keys from `first_key` on, until `visit` returns false. Writes wait meanwhile.
  void VisitFrom(std::string_view first_key, const Visitor& visit) const;
  StorageStats GetStats() const;

 private:
  struct BlobUse {
    std::shared_ptr<Blob> blob;
    uint64_t key_count = 0;
  };

  void ReplayRecord(const LogRecord& record);
  // Returns the previous blob of `key`, so that the caller destroys it outside the locks.
  std::shared_ptr<Blob> UpdateIndex(std::string_view key, const StoredObject& object);
  Status CompactLogIfDue();

  const std::unique_ptr<DataFile> file_;

  std::mutex write_mutex_;  // Orders the writes. Acquired before `index_mutex_`.
  IndexLog log_;

  mutable std::shared_mutex index_mutex_;
  KeyIndex index_;
  std::unordered_map<uint64_t, BlobUse> blobs_;  // By offset, which is the blob id.
  uint64_t stored_bytes_ = 0;
};

}  // namespace coldpage::rig
