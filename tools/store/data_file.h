#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>

#include "util/status.h"

namespace coldpage::rig {

// The one file that holds all object bodies, and the allocator of its extents. Thread-safe.
class DataFile {
 public:
  // Returns kBusy if another process has the file open.
  static Result<std::unique_ptr<DataFile>> Open(const std::string& path);
  explicit DataFile(int descriptor) : descriptor_(descriptor) {}
  DataFile(const DataFile&) = delete;
  DataFile& operator=(const DataFile&) = delete;
  ~DataFile();

  // Marks an extent as used. Call it in offset order, before any other function.
  void RestoreExtent(uint64_t offset, uint64_t size);
  // Stores `bytes` in a new extent, and returns its offset.
  Result<uint64_t> WriteExtent(std::string_view bytes);
  void FreeExtent(uint64_t offset, uint64_t size);
  Status ReadBytes(uint64_t offset, std::span<char> output) const;

  uint64_t GetUsedBytes() const;

 private:
  uint64_t AllocateExtent(uint64_t length);
  // Requires `mutex_`.
  void AddFreeRange(uint64_t offset, uint64_t length);

  const int descriptor_;
  mutable std::mutex mutex_;
  uint64_t end_offset_ = 0;
  uint64_t used_bytes_ = 0;
  std::map<uint64_t, uint64_t> free_lengths_;            // By offset.
  std::set<std::pair<uint64_t, uint64_t>> free_ranges_;  // Length and offset, for best fit.
};

}  // namespace coldpage::rig
