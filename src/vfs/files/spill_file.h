#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "keys/temporary_file.h"
#include "util/bytes.h"
#include "util/resource_budget.h"
#include "util/status.h"

namespace coldpage {

// The limits that the temporary files of all connections share. Each is null for no limit.
struct TemporaryBudgets {
  ResourceBudget* memory_bytes = nullptr;
  ResourceBudget* disk_bytes = nullptr;
  ResourceBudget* open_files = nullptr;
};

// Where the temporary files of one connection are created, and their total size. Thread-safe.
struct TemporarySpace {
  std::string directory;   // Empty for TMPDIR.
  uint64_t max_bytes = 0;  // Zero for no limit.
  std::atomic<uint64_t> used_bytes = 0;
  TemporaryBudgets budgets;
  std::string tenant;  // Whose shares of `budgets` the files use.
};

// A private temporary file. It stays in memory while it is small and the memory budget allows. It
// has no name on disk, so a crash leaves nothing behind. Read can run concurrently with other calls
// of Read.
class SpillFile {
 public:
  static constexpr uint64_t kMaxMemoryBytes = 2 * kMiB;

  explicit SpillFile(std::shared_ptr<TemporarySpace> space) : space_(std::move(space)) {}
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile() { space_->used_bytes -= size_; }

  uint64_t GetSize() const { return size_; }
  // Requires that the range ends at or before GetSize().
  Status Read(uint64_t offset, std::span<char> output) const;
  // Returns kLimitExceeded if the TemporarySpace, a budget or the disk is full. A failed write does
  // not change the size.
  Status Write(uint64_t offset, std::string_view bytes);
  Status Resize(uint64_t size);

 private:
  Status SetSize(uint64_t size);
  Status ReserveDiskSpace(uint64_t size);
  Status MoveToDisk();

  std::shared_ptr<TemporarySpace> space_;
  ResourceReservation memory_bytes_{space_->budgets.memory_bytes, space_->tenant};
  ResourceReservation disk_bytes_{space_->budgets.disk_bytes, space_->tenant};
  ResourceReservation open_files_{space_->budgets.open_files, space_->tenant};
  uint64_t size_ = 0;
  std::string memory_;  // Empty once `file_` is open.
  std::unique_ptr<TemporaryFile> file_;
};

}  // namespace coldpage
