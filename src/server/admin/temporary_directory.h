#pragma once

#include <filesystem>

#include "vfs/files/spill_file.h"

namespace coldpage {

// The directory of a node's temporary files, and the limits that its tenants share. Thread-safe.
class NodeTemporaryDirectory {
 public:
  // Small files stay in memory while `memory_budget` allows it.
  NodeTemporaryDirectory(std::string path, ResourceBudget& memory_budget, int64_t max_file_count);

  // Creates the directory, and removes the transfers that a killed node left behind. Requires the
  // lock of the cache directory.
  Status Prepare() const;
  // Derives the limit from the free space of the disk, which other programs can change at any time.
  // The disk cache can still grow by `unused_cache_bytes`.
  void UpdateLimit(uint64_t unused_cache_bytes);

  const std::string& GetPath() const { return path_; }
  const TemporaryBudgets& GetBudgets() const { return budgets_; }

 private:
  const std::string path_;
  ResourceBudget disk_budget_;
  ResourceBudget file_budget_;
  const TemporaryBudgets budgets_;
};

// The subdirectory for one imported or exported file, which is removed on destruction. All
// transfers together have the share of one tenant. Thread-safe.
class TransferDirectory {
 public:
  // Not a valid database name.
  static constexpr const char* kTenant = "(transfers)";

  explicit TransferDirectory(const NodeTemporaryDirectory& parent);
  TransferDirectory(const TransferDirectory&) = delete;
  TransferDirectory& operator=(const TransferDirectory&) = delete;
  ~TransferDirectory();

  std::string GetFilePath() const { return path_ / "database.db"; }
  // Call it before writing `byte_count` more bytes. Returns kOverloaded if other work holds the
  // space, and kLimitExceeded if the file can never fit.
  Status ReserveBytes(uint64_t byte_count);

 private:
  const std::filesystem::path path_;
  const ResourceBudget& budget_;
  Mutex mutex_;
  ResourceReservation reservation_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
