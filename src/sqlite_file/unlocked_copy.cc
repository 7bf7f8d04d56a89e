// A pass over a file yields a committed version in two cases:
//  1. The file did not change during an interval in which it had no exclusive lock, no hot journal
//     and no WAL. A recent file's times can repeat, so two passes must also read the same bytes.
//  2. The WAL's header is the same before the pass and after the WAL was read. The WAL then did not
//     restart, so it has every page that a checkpoint wrote during the pass. While a
//     connection is open, only the WAL index tells which frames are committed. A connection with an
//     exclusive lock can keep that index in its own memory.

#include "sqlite_file/unlocked_copy.h"

#include "btree/database_header.h"
#include "sqlite_file/file_metadata.h"
#include "sqlite_file/sqlite_file_reader.h"
#include "sqlite_file/sqlite_locks.h"
#include "sqlite_file/wal_pages.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kUnlockedCopyTimeout(1);  // From the end of the first attempt.

// Returns null if `wal` does not complete `copy`, which leaves the diagnosis to the caller.
Result<std::unique_ptr<PageSource>> CreateWalSource(const std::shared_ptr<FileCopy>& copy,
                                                    std::optional<WalPages> wal) {
  ASSIGN_OR_RETURN(const Bytes start, copy->ReadRange(0, kDatabaseHeaderSize));
  const Result<DatabaseHeader> header = ParseDatabaseHeader(start.view());
  if (!wal || !header.ok() || header->page_size != wal->page_size) return nullptr;
  if (wal->page_count == 0) return CreateCopySource(copy);
  for (uint64_t page_number = copy->GetSize() / wal->page_size + 1; page_number <= wal->page_count;
       ++page_number) {
    if (!wal->pages.contains(page_number)) return nullptr;
  }
  const uint64_t file_size = uint64_t{wal->page_count} * wal->page_size;
  return CreateValidatedSource(
      [copy, commit = *std::move(wal)](uint64_t offset, size_t length) -> Result<Bytes> {
        const auto entry = commit.pages.find(offset / commit.page_size + 1);
        if (entry == commit.pages.end()) return copy->ReadRange(offset, length);
        return entry->second.Slice(0, length);
      },
      file_size);
}

}  // namespace

Result<std::unique_ptr<PageSource>> CopyWithoutLock(const FileDescriptor& file,
                                                    const std::string& path,
                                                    const std::shared_ptr<FileCopy>& copy,
                                                    uint64_t max_wal_bytes) {
  Runtime& runtime = GetSystemRuntime();
  const std::string wal_path = path + "-wal";
  std::optional<uint64_t> previous_hash;
  for (TimePoint deadline = kNoDeadline; runtime.GetTime() < deadline;
       deadline = std::min(deadline, runtime.GetTime() + kUnlockedCopyTimeout)) {
    const FileMetadata metadata = ReadFileMetadata(path, {""});
    const auto is_file_unchanged = [&] {
      return ReadFileMetadata(path, {""}).hash == metadata.hash;
    };
    // In the other order, a writer that dies in between would hide both its lock and its journal.
    ASSIGN_OR_RETURN(const bool is_locked, HasExclusiveLock(file));
    const Result<JournalState> state = ReadJournalState(file, path);
    if (is_locked) {
      runtime.SleepFor(kLockRetryInterval);
    } else if (state.ok() && *state == JournalState::kWal) {
      ASSIGN_OR_RETURN(const bool was_in_use, IsWalIndexInUse(path));
      ASSIGN_OR_RETURN(const std::string first_header, ReadFilePrefix(wal_path, kWalHeaderSize));
      RETURN_IF_ERROR(copy->CopyChangedChunks(file));
      ASSIGN_OR_RETURN(const std::string index_header,
                       ReadFilePrefix(path + "-shm", kWalIndexHeaderSize));
      ASSIGN_OR_RETURN(std::string wal, ReadFilePrefix(wal_path, max_wal_bytes + 1));
      if (wal.size() > max_wal_bytes) break;
      ASSIGN_OR_RETURN(const std::string last_header, ReadFilePrefix(wal_path, kWalHeaderSize));
      ASSIGN_OR_RETURN(const bool is_in_use, IsWalIndexInUse(path));
      if (!first_header.empty() && first_header == last_header && was_in_use == is_in_use) {
        const Bytes wal_bytes(std::move(wal));
        return CreateWalSource(copy, is_in_use ? ParseIndexedWalPages(wal_bytes, index_header)
                                               : ParseWalPages(wal_bytes));
      }
    } else if (state.ok() && *state != JournalState::kHotJournal) {
      ASSIGN_OR_RETURN(const bool has_changed, copy->CopyChangedChunks(file));
      const bool is_repeated =
          std::exchange(previous_hash, metadata.hash) == metadata.hash && !has_changed;
      if ((metadata.detects_next_write || is_repeated) && is_file_unchanged())
        return CreateCopySource(copy);
    } else if (is_file_unchanged()) {
      break;
    }
  }
  return nullptr;
}

}  // namespace coldpage
