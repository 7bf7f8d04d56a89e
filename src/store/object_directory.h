#pragma once

#include <filesystem>
#include <mutex>

#include "store/object_store.h"

namespace coldpage {

class ListPageBuilder;

// Objects as files that only their owner can read. Safe between threads and processes.
//
// The object KEY is the file ROOT/KEY: a 16-byte random ETag, then the body. A file is complete and
// synced before it gets its name, and never changes, so reads take no lock and a copy is a hard
// link. A paused writer blocks no other one; see ObjectChange.
// A key cannot be both an object and a directory of other keys.
class ObjectDirectory {
 public:
  explicit ObjectDirectory(const std::string& root_path);

  // Blocks. A successful write is durable.
  Result<StoreResponse> ApplyRequest(const StoreRequest& request) const;

 private:
  Result<StoreResponse> ReadObject(const StoreRequest& request) const;
  Result<StoreResponse> WriteObject(const StoreRequest& request) const;
  Status PublishFile(const StoreRequest& request, const std::filesystem::path& staged_path) const;
  Status DeleteObject(const std::string& key) const;
  // Adds the keys below `directory_key` that start with `prefix`. Returns whether the page is full.
  Result<bool> ListDirectory(const std::string& directory_key, const std::string& prefix,
                             ListPageBuilder& builder) const;
  void RemoveAbandonedFiles() const;

  const std::filesystem::path root_path_;
  const std::filesystem::path staging_path_;
  mutable std::once_flag abandoned_files_removed_;
};

}  // namespace coldpage
