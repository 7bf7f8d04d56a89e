#include "db/base/name_log.h"

#include "fetch/conditional_object.h"
#include "fetch/confirmed_read.h"
#include "util/backoff.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// Seeds the checksum, so that an object of another format reads as damaged.
constexpr uint64_t kNameLogFormatVersion = 1;
constexpr size_t kPendingNameConcurrency = 32;
constexpr int kMaxNameLogReadCount = 3;
constexpr int kMaxNameLogWriteCount = 32;
// Without a random delay, a writer that is in phase with a busy one loses every race.
constexpr Backoff kNameLogBackoff{.initial_limit = std::chrono::milliseconds(200),
                                  .has_full_jitter = true};

FetchOptions MakeNameLogFetchOptions() {
  // A node that has regained its lease serves only after it has read the log of deletions.
  return {.context = {.priority = Priority::kControl, .reason = "name log"},
          .timeout = std::chrono::seconds(4)};
}

Bytes EncodeNameList(const NameList& list) {
  std::string bytes;
  AppendVarint(bytes, list.first_sequence);
  for (const std::string& name : list.database_names) AppendLengthPrefixed(bytes, name);
  return Bytes(PrependChecksum(bytes, kNameLogFormatVersion));
}

std::optional<NameList> DecodeNameList(std::string_view bytes) {
  ByteReader reader = OpenChecksummedPayload(bytes, kNameLogFormatVersion);
  NameList list{.first_sequence = reader.ReadVarint()};
  while (!reader.IsAtEnd()) list.database_names.emplace_back(reader.ReadLengthPrefixed());
  return reader.ok() ? std::optional(std::move(list)) : std::nullopt;
}

}  // namespace

Status NameLog::AppendName(const std::string& database_name) {
  {
    const MutexLock lock(mutex_);
    unstored_names_.push_back(database_name);
  }
  return StoreChanges();
}

Status NameLog::StoreChanges() {
  Runtime& runtime = scheduler_.GetRuntime();
  const FifoSemaphore::Permit permit = write_lock_.Acquire(Duration::max());
  MutexLock lock(mutex_);
  if (unstored_names_.empty()) return {};
  for (int write_count = 1;; ++write_count) {
    const std::vector<std::string> names = unstored_names_;
    lock.unlock();
    if (write_count > 1) {
      runtime.SleepFor(kNameLogBackoff.ComputeDelay(write_count - 1, runtime.GenerateRandom()));
    }
    const Status status = TryAppendNames(names, /*should_retry=*/false);
    const bool is_final =
        status.code() != StatusCode::kPreconditionFailed || write_count == kMaxNameLogWriteCount;
    if (is_final && !status.ok()) RETURN_IF_ERROR(StorePendingNames(names));
    lock.lock();
    if (!is_final) continue;
    unstored_names_.erase(unstored_names_.begin(), unstored_names_.begin() + names.size());
    return {};
  }
}

Status NameLog::StorePendingNames(const std::vector<std::string>& database_names) {
  std::string payload;
  for (const std::string& name : database_names) AppendLengthPrefixed(payload, name);
  const uint64_t object_id = scheduler_.GetRuntime().GenerateRandom();
  return scheduler_
      .Execute({.method = StoreMethod::kPut,
                .key = fmt::format("{}{:016x}", pending_prefix_, object_id),
                .body = Bytes(PrependChecksum(payload, kNameLogFormatVersion))},
               MakeNameLogFetchOptions())
      .status();
}

Status NameLog::ReadPendingNames(const std::vector<ListedObject>& objects,
                                 std::set<std::string>& names) {
  std::vector<Bytes> bodies(objects.size());
  RETURN_IF_ERROR(RunInParallel(
      scheduler_.GetRuntime(), objects.size(), kPendingNameConcurrency, [&](size_t index) {
        const Result<StoreResponse> response = ReadConfirmedObject(
            scheduler_, objects[index].key, MakeNameLogFetchOptions(), [](std::string_view bytes) {
              return OpenChecksummedPayload(bytes, kNameLogFormatVersion).ok();
            });
        if (response.ok()) bodies[index] = response->body;
        // Another node has appended the names of a missing object.
        return response.status().code() == StatusCode::kNotFound ? Status() : response.status();
      }));
  for (const Bytes& body : bodies) {
    ByteReader reader = OpenChecksummedPayload(body.view(), kNameLogFormatVersion);
    while (!reader.IsAtEnd()) names.emplace(reader.ReadLengthPrefixed());
  }
  return {};
}

Result<std::set<std::string>> NameLog::ListPendingNames() {
  std::set<std::string> names;
  // A process lists once, at its start, and a prefix with many deleted objects can take seconds.
  const FetchOptions options{.context = MakeNameLogFetchOptions().context};
  RETURN_IF_ERROR(scheduler_.ListAll(
      {.key = pending_prefix_}, options,
      [&](const StoreResponse& page) { return ReadPendingNames(page.objects, names); }));
  return names;
}

Status NameLog::AppendPendingNames() {
  const FetchOptions options = MakeNameLogFetchOptions();
  return scheduler_.ListAll(
      {.key = pending_prefix_}, options, [&](const StoreResponse& page) -> Status {
        std::set<std::string> names;
        RETURN_IF_ERROR(ReadPendingNames(page.objects, names));
        if (!names.empty()) RETURN_IF_ERROR(TryAppendNames({names.begin(), names.end()}));
        return RunInParallel(
            scheduler_.GetRuntime(), page.objects.size(), kPendingNameConcurrency,
            [&](size_t index) {
              return scheduler_
                  .Execute({.method = StoreMethod::kDelete, .key = page.objects[index].key},
                           options)
                  .status();
            });
      });
}

Status NameLog::TryAppendNames(const std::vector<std::string>& database_names, bool should_retry) {
  NameList list;
  RETURN_IF_ERROR(RefreshList(list));
  if (list.etag.empty() && initial_sequence_ == InitialSequence::kUnixMicroseconds) {
    list.first_sequence =
        scheduler_.GetClock().GetTime().time_since_epoch() / std::chrono::microseconds(1);
  }
  std::vector<std::string>& names = list.database_names;
  names.insert(names.end(), database_names.begin(), database_names.end());
  const size_t removed_count = names.size() - std::min(names.size(), NameList::kMaxNameCount);
  names.erase(names.begin(), names.begin() + removed_count);
  list.first_sequence += removed_count;
  FetchOptions options = MakeNameLogFetchOptions();
  options.should_retry = should_retry;
  const ConditionalObject object(scheduler_, key_, options);
  return object.WriteObject(list.etag, EncodeNameList(list)).status();
}

Status NameLog::RefreshList(NameList& list) {
  const ConditionalObject object(scheduler_, key_, MakeNameLogFetchOptions());
  // A damaged object makes every node clear its caches, so damage in transit is ruled out first.
  for (int read_count = 1;; ++read_count) {
    ASSIGN_OR_RETURN(const StoreResponse response, object.ReadObject(list.etag));
    if (response.is_not_modified) return {};
    std::optional<NameList> decoded =
        response.etag.empty() ? NameList() : DecodeNameList(response.body.view());
    if (!decoded && read_count < kMaxNameLogReadCount) continue;
    list = std::move(decoded).value_or(NameList{ComputeChecksum(response.etag) / 2});
    list.etag = response.etag;
    return {};
  }
}

}  // namespace coldpage
