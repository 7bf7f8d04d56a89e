#include "fleet/fleet_objects.h"

#include "fetch/conditional_object.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

const std::string kFleetPrefix = "fleet/";
const std::string kChangeMarkerName = "changed";
// Seeds the checksum, so that an object of another format reads as empty.
constexpr uint64_t kFleetFormatVersion = 1;
constexpr size_t kLoadConcurrency = 32;
constexpr ConflictPolicy kConflictPolicy{
    40, Backoff{.initial_limit = std::chrono::milliseconds(500), .has_full_jitter = true},
    StatusCode::kUnavailable};

FetchOptions MakeFetchOptions() {
  return {.context = {.priority = Priority::kBackground, .reason = "fleet state"},
          .tenant = kFleetPrefix};
}

std::string_view DecodePayload(const StoreResponse& stored) {
  const ByteReader reader = OpenChecksummedPayload(stored.body.view(), kFleetFormatVersion);
  return reader.ok() ? reader.GetRemaining() : "";
}

ConditionalObject GetFleetObject(FetchScheduler& scheduler, const std::string& name) {
  return {scheduler, kFleetPrefix + name, MakeFetchOptions()};
}

}  // namespace

Status FleetObjects::LoadChangedObjects(const PayloadVisitor& visit) {
  MutexLock lock(mutex_);
  std::map<std::string, std::string> etags = etags_by_name_;
  lock.unlock();
  ASSIGN_OR_RETURN(
      const StoreResponse marker,
      GetFleetObject(scheduler_, kChangeMarkerName).ReadObject(etags[kChangeMarkerName]));
  if (marker.etag.empty() || marker.is_not_modified) return {};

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
        ASSIGN_OR_RETURN(const StoreResponse stored,
                         GetFleetObject(scheduler_, changed_names[index]).ReadObject());
        visit(changed_names[index], DecodePayload(stored));
        return {};
      }));
  etags[kChangeMarkerName] = marker.etag;
  lock.lock();
  etags_by_name_ = std::move(etags);
  return {};
}

Result<bool> FleetObjects::UpdateObject(const std::string& name, const PayloadUpdater& update) {
  // After a conflict, the change can be this process's own write, whose reply was lost.
  bool has_sent_write = false;
  const auto edit = [&](const StoreResponse& stored) -> std::optional<Bytes> {
    const std::optional<std::string> payload = update(DecodePayload(stored));
    if (!payload) return std::nullopt;
    has_sent_write = true;
    return Bytes(PrependChecksum(*payload, kFleetFormatVersion));
  };
  RETURN_IF_ERROR(GetFleetObject(scheduler_, name).UpdateObject(edit, kConflictPolicy));
  return has_sent_write;
}

Status FleetObjects::AnnounceChanges() {
  return scheduler_
      .Execute({.method = StoreMethod::kPut,
                .key = kFleetPrefix + kChangeMarkerName,
                .body = Bytes(std::to_string(scheduler_.GetRuntime().GenerateRandom()))},
               MakeFetchOptions())
      .status();
}

}  // namespace coldpage
