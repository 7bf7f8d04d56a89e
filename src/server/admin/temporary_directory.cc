#include "server/admin/temporary_directory.h"

#include <sys/stat.h>

#include <algorithm>

#include "util/runtime.h"

namespace coldpage {
namespace {

constexpr std::string_view kTransferPrefix = "transfer-";
constexpr double kTemporaryTenantFraction = 0.5;
// The rest is for the file system's metadata, and for other programs until the next update.
constexpr double kUsableDiskFraction = 0.9;

// Other programs can have files in the same directory.
bool IsTransferName(std::string_view name) {
  return name.starts_with(kTransferPrefix) && name.size() == kTransferPrefix.size() + 16 &&
         name.find_first_not_of("0123456789abcdef", kTransferPrefix.size()) == std::string::npos;
}

void CreatePrivateDirectory(const std::string& path, std::error_code& error) {
  namespace fs = std::filesystem;
  if (fs::create_directory(path, error)) fs::permissions(path, fs::perms::owner_all, error);
}

}  // namespace

NodeTemporaryDirectory::NodeTemporaryDirectory(std::string path, ResourceBudget& memory_budget,
                                               int64_t max_file_count)
    : path_(std::move(path)),
      disk_budget_(0, kTemporaryTenantFraction),
      file_budget_(max_file_count, kTemporaryTenantFraction),
      budgets_{.memory_bytes = &memory_budget,
               .disk_bytes = &disk_budget_,
               .open_files = &file_budget_} {}

Status NodeTemporaryDirectory::Prepare() const {
  namespace fs = std::filesystem;
  std::error_code error;
  CreatePrivateDirectory(path_, error);
  for (fs::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    if (IsTransferName(entry->path().filename().string())) fs::remove_all(entry->path(), error);
  }
  if (!error) return {};
  return MakeError(StatusCode::kIoError, "prepare directory {}: {}", path_, error.message());
}

void NodeTemporaryDirectory::UpdateLimit(uint64_t unused_cache_bytes) {
  const uint64_t used_bytes = disk_budget_.GetUsage();
  std::error_code error;
  CreatePrivateDirectory(path_, error);  // Emptying the cache directory removes it.
  const uint64_t free_bytes = std::filesystem::space(path_, error).available;
  if (error) return;  // Creating a file reports the cause.
  const uint64_t total_bytes = used_bytes + free_bytes;
  const uint64_t cache_bytes = std::min(unused_cache_bytes, total_bytes / 2);
  disk_budget_.SetLimit(static_cast<int64_t>(kUsableDiskFraction * (total_bytes - cache_bytes)));
}

TransferDirectory::TransferDirectory(const NodeTemporaryDirectory& parent)
    : path_(fmt::format("{}/{}{:016x}", parent.GetPath(), kTransferPrefix,
                        GetSystemRuntime().GenerateRandom())),
      budget_(*parent.GetBudgets().disk_bytes),
      reservation_(parent.GetBudgets().disk_bytes, kTenant) {
  mkdir(path_.c_str(), S_IRWXU);  // Opening the file reports a failure.
}

TransferDirectory::~TransferDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

Status TransferDirectory::ReserveBytes(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  const int64_t file_bytes = reservation_.GetAmount() + static_cast<int64_t>(byte_count);
  if (reservation_.TryResize(file_bytes)) return {};
  const int64_t max_bytes = budget_.GetShare();
  if (file_bytes > max_bytes) {
    return MakeError(StatusCode::kLimitExceeded,
                     "the file exceeds the {} bytes that transfers may use on the node's disk",
                     max_bytes);
  }
  return MakeError(StatusCode::kOverloaded,
                   "transfers have used their share of the node's {} bytes for temporary files",
                   budget_.GetLimit());
}

}  // namespace coldpage
