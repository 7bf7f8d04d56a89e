#include "db/change_log.h"

#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

constexpr const char* kChangeLogKey = "preload/changes";
constexpr const char* kPendingChangePrefix = "preload/pending/";
// Seeds the checksum, so that an object of another format has no names.
constexpr uint64_t kPendingChangeFormatVersion = 1;
constexpr size_t kPendingChangeConcurrency = 32;

FetchOptions MakeChangeLogFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "change log"},
          .timeout = std::chrono::seconds(4)};
}

}  // namespace

ChangeLog::ChangeLog(FetchScheduler& scheduler)
    : scheduler_(scheduler), log_(scheduler, kChangeLogKey) {}

void ChangeLog::RecordChange(const std::string& database_name) {
  const MutexLock lock(mutex_);
  unstored_names_.insert(database_name);
}

Status ChangeLog::StoreChanges() {
  MutexLock lock(mutex_);
  std::set<std::string> names = std::exchange(unstored_names_, {});
  if (names.empty()) return {};
  lock.unlock();
  Status status = StoreNames(names);
  lock.lock();
  if (!status.ok()) unstored_names_.merge(names);
  return status;
}

Status ChangeLog::CheckLogExists() {
  if (has_log_) return {};
  RETURN_IF_ERROR(scheduler_.Execute({.key = kChangeLogKey, .range = ByteRange{0, 1}},
                                     MakeChangeLogFetchOptions()));
  has_log_ = true;
  return {};
}

Status ChangeLog::StoreNames(const std::set<std::string>& database_names) {
  // A node creates the log before it lists the databases, so it finds these either way.
  const Status status = CheckLogExists();
  if (status.code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(status);
  std::string payload;
  for (const std::string& name : database_names) AppendLengthPrefixed(payload, name);
  const uint64_t object_id = scheduler_.GetRuntime().GenerateRandom();
  return scheduler_
      .Execute({.method = StoreMethod::kPut,
                .key = fmt::format("{}{:016x}", kPendingChangePrefix, object_id),
                .body = Bytes(PrependChecksum(payload, kPendingChangeFormatVersion))},
               MakeChangeLogFetchOptions())
      .status();
}

Status ChangeLog::AppendPendingChanges() {
  const auto execute = [&](StoreMethod method, const std::string& key) {
    return scheduler_.Execute({.method = method, .key = key}, MakeChangeLogFetchOptions());
  };
  ASSIGN_OR_RETURN(const StoreResponse page, execute(StoreMethod::kList, kPendingChangePrefix));
  std::vector<Bytes> bodies(page.objects.size());
  const auto execute_for_each_object = [&](StoreMethod method) {
    return RunInParallel(
        scheduler_.GetRuntime(), bodies.size(), kPendingChangeConcurrency, [&](size_t index) {
          const Result<StoreResponse> response = execute(method, page.objects[index].key);
          if (response.ok()) bodies[index] = response->body;
          // Another node has appended the names of a missing object.
          return response.status().code() == StatusCode::kNotFound ? Status() : response.status();
        });
  };
  RETURN_IF_ERROR(execute_for_each_object(StoreMethod::kGet));
  std::set<std::string> names;
  for (const Bytes& body : bodies) {
    ByteReader reader = OpenChecksummedPayload(body.view(), kPendingChangeFormatVersion);
    while (!reader.IsAtEnd()) names.emplace(reader.ReadLengthPrefixed());
  }
  if (!names.empty()) RETURN_IF_ERROR(log_.TryAppendNames({names.begin(), names.end()}));
  return execute_for_each_object(StoreMethod::kDelete);
}

Status ChangeLog::RefreshList(NameList& list) {
  RETURN_IF_ERROR(log_.RefreshList(list));
  if (!list.etag.empty()) return {};
  const Status status = log_.TryAppendNames({});
  if (status.code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(status);
  return log_.RefreshList(list);
}

}  // namespace coldpage
