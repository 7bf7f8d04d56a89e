#include "fleet/fleet_objects.h"

#include "util/backoff.h"
#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

const std::string kFleetPrefix = "fleet/";
const std::string kChangeMarkerName = "changed";
// Seeds the checksum, so that an object of another format reads as empty.
constexpr uint64_t kFleetFormatVersion = 1;
constexpr size_t kLoadConcurrency = 32;
constexpr int kMaxUpdateAttemptCount = 40;
constexpr Backoff kConflictBackoff{.initial_limit = std::chrono::milliseconds(500),
                                   .has_full_jitter = true};

FetchOptions MakeFetchOptions() {
  return {.context = {.priority = Priority::kBackground, .reason = "fleet state"},
          .tenant = kFleetPrefix};
}

}  // namespace

Status FleetObjects::LoadChangedObjects(const PayloadVisitor& visit) {
  MutexLock lock(mutex_);
  std::map<std::string, std::string> etags = etags_by_name_;
  lock.unlock();
  const Result<StoreResponse> marker = scheduler_.Execute(
      {.key = kFleetPrefix + kChangeMarkerName, .if_none_match = etags[kChangeMarkerName]},
      MakeFetchOptions());
  if (marker.status().code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(marker);
  if (marker->is_not_modified) return {};

  std::vector<std::string> changed_names;
  RETURN_IF_ERROR(scheduler_.ListAll(
      {.method = StoreMethod::kList, .key = kFleetPrefix}, MakeFetchOptions(),
      [&](const StoreResponse& page) {
        for (const ListedObject& object : page.objects) {
          const std::string name = object.key.substr(kFleetPrefix.size());
          if (name != kChangeMarkerName && std::exchange(etags[name], object.etag) != object.etag)
            changed_names.push_back(name);
        }
        return Status();
      }));
  RETURN_IF_ERROR(RunInParallel(
      scheduler_.GetRuntime(), changed_names.size(), kLoadConcurrency, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(const StoredPayload stored, ReadObject(changed_names[index]));
        visit(changed_names[index], stored.payload);
        return {};
      }));
  etags[kChangeMarkerName] = marker->etag;
  lock.lock();
  etags_by_name_ = std::move(etags);
  return {};
}

Result<bool> FleetObjects::UpdateObject(const std::string& name, const PayloadUpdater& update) {
  Runtime& runtime = scheduler_.GetRuntime();
  for (int attempt = 0; attempt < kMaxUpdateAttemptCount; ++attempt) {
    ASSIGN_OR_RETURN(const StoredPayload stored, ReadObject(name));
    const std::optional<std::string> payload = update(stored.payload);
    // After a conflict, the change can be this process's own write, whose reply was lost.
    if (!payload) return attempt > 0;
    std::string body;
    AppendFixed(body, ComputeChecksum(*payload, kFleetFormatVersion));
    const Status status = scheduler_
                              .Execute({.method = StoreMethod::kPut,
                                        .key = kFleetPrefix + name,
                                        .if_match = stored.etag,
                                        .if_none_match = stored.etag.empty() ? "*" : "",
                                        .body = Bytes(body + *payload)},
                                       MakeFetchOptions())
                              .status();
    if (status.ok()) return true;
    if (status.code() != StatusCode::kPreconditionFailed) return status;
    runtime.SleepFor(kConflictBackoff.ComputeDelay(1, runtime.GenerateRandom()));
  }
  return MakeError(StatusCode::kUnavailable, "{} conflicts while updating {}{}",
                   kMaxUpdateAttemptCount, kFleetPrefix, name);
}

Status FleetObjects::AnnounceChanges() {
  return scheduler_
      .Execute({.method = StoreMethod::kPut,
                .key = kFleetPrefix + kChangeMarkerName,
                .body = Bytes(std::to_string(scheduler_.GetRuntime().GenerateRandom()))},
               MakeFetchOptions())
      .status();
}

Result<FleetObjects::StoredPayload> FleetObjects::ReadObject(const std::string& name) {
  const Result<StoreResponse> response =
      scheduler_.Execute({.key = kFleetPrefix + name}, MakeFetchOptions());
  if (response.status().code() == StatusCode::kNotFound) return StoredPayload();
  RETURN_IF_ERROR(response);
  ByteReader reader(response->body.view());
  const auto checksum = reader.ReadFixed<uint64_t>();
  const bool is_intact = checksum == ComputeChecksum(reader.GetRemaining(), kFleetFormatVersion);
  return StoredPayload{is_intact ? std::string(reader.GetRemaining()) : "", response->etag};
}

}  // namespace coldpage
