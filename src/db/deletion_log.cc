#include "db/deletion_log.h"

#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr const char* kDeletionLogKey = "deletions";
// Seeds the checksum, so that an object of another format reads as damaged.
constexpr uint64_t kDeletionLogFormatVersion = 1;
constexpr int kMaxDeletionLogReadCount = 3;
constexpr int kMaxDeletionLogWriteCount = 32;
// Without a random delay, a writer that is in phase with a busy one loses every race.
constexpr Duration kMaxDeletionLogRetryDelay = std::chrono::milliseconds(200);

FetchOptions MakeDeletionLogFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "deletion log"},
          .timeout = std::chrono::seconds(4)};
}

Bytes EncodeDeletionList(const DeletionList& list) {
  std::string bytes;
  AppendVarint(bytes, list.first_sequence);
  for (const std::string& name : list.database_names) AppendLengthPrefixed(bytes, name);
  return Bytes(PrependChecksum(bytes, kDeletionLogFormatVersion));
}

std::optional<DeletionList> DecodeDeletionList(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kDeletionLogFormatVersion);
  DeletionList list{.first_sequence = reader.ReadVarint()};
  while (!reader.IsAtEnd()) list.database_names.emplace_back(reader.ReadLengthPrefixed());
  return reader.ok() ? std::optional(std::move(list)) : std::nullopt;
}

}  // namespace

Status DeletionLog::AppendName(const std::string& database_name) {
  {
    const MutexLock lock(mutex_);
    unstored_names_.push_back(database_name);
  }
  return StoreChanges();
}

Status DeletionLog::StoreChanges() {
  Runtime& runtime = scheduler_.GetRuntime();
  const FifoSemaphore::Permit permit = write_lock_.Acquire(Duration::max());
  MutexLock lock(mutex_);
  if (unstored_names_.empty()) return {};
  for (int write_count = 1;; ++write_count) {
    const std::vector<std::string> names = unstored_names_;
    lock.unlock();
    if (write_count > 1) {
      runtime.SleepFor(Duration(runtime.GenerateRandom() % kMaxDeletionLogRetryDelay.count()));
    }
    Status status = TryAppendNames(names);
    lock.lock();
    if (status.ok()) {
      unstored_names_.erase(unstored_names_.begin(), unstored_names_.begin() + names.size());
    }
    if (status.code() != StatusCode::kPreconditionFailed ||
        write_count == kMaxDeletionLogWriteCount) {
      return status;
    }
  }
}

Status DeletionLog::TryAppendNames(const std::vector<std::string>& database_names) {
  DeletionList list;
  RETURN_IF_ERROR(RefreshList(list));
  std::vector<std::string>& names = list.database_names;
  names.insert(names.end(), database_names.begin(), database_names.end());
  const size_t removed_count = names.size() - std::min(names.size(), DeletionList::kMaxNameCount);
  names.erase(names.begin(), names.begin() + removed_count);
  list.first_sequence += removed_count;
  return scheduler_
      .Execute({.method = StoreMethod::kPut,
                .key = kDeletionLogKey,
                .if_match = list.etag,
                .if_none_match = list.etag.empty() ? "*" : "",
                .body = EncodeDeletionList(list)},
               MakeDeletionLogFetchOptions())
      .status();
}

Status DeletionLog::RefreshList(DeletionList& list) {
  // A damaged object makes every node clear its caches, so damage in transit is ruled out first.
  for (int read_count = 1;; ++read_count) {
    const Result<StoreResponse> response = scheduler_.Execute(
        {.key = kDeletionLogKey, .if_none_match = list.etag}, MakeDeletionLogFetchOptions());
    if (response.status().code() == StatusCode::kNotFound) {
      list = {};
      return {};
    }
    if (!response.ok() || response->is_not_modified) return response.status();
    std::optional<DeletionList> decoded = DecodeDeletionList(response->body.view());
    if (!decoded && read_count < kMaxDeletionLogReadCount) continue;
    list = std::move(decoded).value_or(DeletionList{ComputeChecksum(response->etag) / 2});
    list.etag = response->etag;
    return {};
  }
}

}  // namespace coldpage
