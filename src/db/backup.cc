#include "db/backup.h"

#include <map>

#include "db/catalog.h"
#include "db/engine.h"
#include "db/exclusive_write.h"
#include "db/manifest_writer.h"
#include "db/references.h"
#include "format/keys.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// The owner of every copied manifest. Any other writer replaces it.
constexpr uint64_t kBackupOwnerId = 2;
constexpr const char* kStoreIdKey = "store-id";
constexpr const char* kSourceIdKey = "backup-source-id";
constexpr size_t kBackupConcurrency = 16;
constexpr int kMaxBackupAttemptCount = 3;

using ObjectListing = std::map<std::string, ListedObject>;

FetchOptions MakeBackupFetchOptions(uint64_t expected_bytes = 0) {
  return {.context = {.priority = Priority::kLarge, .reason = "backup"},
          .expected_bytes = expected_bytes};
}

Result<ObjectListing> ListObjectsByKey(FetchScheduler& scheduler, const std::string& prefix) {
  ObjectListing objects;
  RETURN_IF_ERROR(scheduler.ListAll({.method = StoreMethod::kList, .key = prefix},
                                    MakeBackupFetchOptions(), [&](const StoreResponse& page) {
                                      for (const ListedObject& object : page.objects)
                                        objects.emplace(object.key, object);
                                      return Status();
                                    }));
  return objects;
}

// Returns the content of `key`, which is `initial_value` if the object did not exist.
Result<std::string> ReadOrCreateValue(FetchScheduler& scheduler, const std::string& key,
                                      const std::string& initial_value) {
  Result<StoreResponse> response = scheduler.Execute({.key = key}, MakeBackupFetchOptions());
  if (response.status().code() == StatusCode::kNotFound) {
    response = scheduler.Execute({.method = StoreMethod::kPut,
                                  .key = key,
                                  .if_none_match = "*",
                                  .body = Bytes(initial_value)},
                                 MakeBackupFetchOptions());
    if (response.status().code() != StatusCode::kPreconditionFailed) RETURN_IF_ERROR(response);
    response = scheduler.Execute({.key = key}, MakeBackupFetchOptions());
  }
  RETURN_IF_ERROR(response);
  return std::string(response->body.view());
}

// Omits the fields that a takeover or a release changes.
std::string SerializeStoredState(Manifest manifest) {
  manifest.clear_version();
  manifest.clear_epoch();
  manifest.clear_owner();
  manifest.clear_sealed_sequence();
  manifest.clear_commit_id();
  manifest.clear_history();
  manifest.clear_write_time();
  manifest.clear_expired_through_time();
  manifest.clear_request_log();
  return manifest.SerializeAsString();
}

}  // namespace

Result<bool> HasBackup(FetchScheduler& scheduler) {
  const Status status = scheduler.Execute({.key = kStoreIdKey}, MakeBackupFetchOptions()).status();
  if (status.code() != StatusCode::kNotFound) RETURN_IF_ERROR(status);
  return status.ok();
}

Backup::Backup(Engine& source, FetchScheduler& destination, bool is_forced)
    : source_(source.GetContext()), destination_(destination), is_forced_(is_forced) {}

Status Backup::CheckSourceIdentity() {
  const std::string random_id = fmt::format("{:016x}", source_.runtime.GenerateRandom());
  ASSIGN_OR_RETURN(const std::string id,
                   ReadOrCreateValue(source_.scheduler, kStoreIdKey, random_id));
  ASSIGN_OR_RETURN(const std::string destination_id,
                   ReadOrCreateValue(destination_, kStoreIdKey, random_id + "-backup"));
  if (destination_id == id) {
    return {StatusCode::kInvalidArgument,
            "the destination is the source store, or a copy of its object \"store-id\""};
  }
  if (is_forced_) {
    return destination_
        .Execute({.method = StoreMethod::kPut, .key = kSourceIdKey, .body = Bytes(id)},
                 MakeBackupFetchOptions())
        .status();
  }
  ASSIGN_OR_RETURN(const std::string recorded_id,
                   ReadOrCreateValue(destination_, kSourceIdKey, id));
  if (recorded_id == id) return {};
  return {StatusCode::kAlreadyExists,
          "the destination is a backup of another store, or the source has been emptied since; "
          "use another destination, or --force to replace the databases of the same names"};
}

Status Backup::Prepare() {
  RETURN_IF_ERROR(ProbeConditionalWrites(destination_));
  RETURN_IF_ERROR(CheckSourceIdentity());
  for (const char* prefix : {"format", "fleet/"}) {
    ASSIGN_OR_RETURN(const ObjectListing listing, ListObjectsByKey(source_.scheduler, prefix));
    RETURN_IF_ERROR(
        RunInParallel(source_.runtime, listing.size(), kBackupConcurrency, [&](size_t index) {
          return CopyHint(std::next(listing.begin(), static_cast<ptrdiff_t>(index))->second);
        }));
  }
  return {};
}

Result<std::vector<std::string>> Backup::ListDatabaseNames() const {
  std::vector<std::string> names;
  RETURN_IF_ERROR(ListDatabasePrefixes(source_.scheduler, [&](const auto& page) {
    names.insert(names.end(), page.begin(), page.end());
    return Status();
  }));
  return names;
}

Result<bool> Backup::CopyDatabase(const std::string& database_name) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<bool> result = TryCopyDatabase(database_name);
    // An object can expire during the copy, a transfer can damage it, and another backup can run.
    const StatusCode code = result.status().code();
    if (attempt_count == kMaxBackupAttemptCount ||
        (code != StatusCode::kCorrupt && code != StatusCode::kSnapshotExpired &&
         code != StatusCode::kPreconditionFailed)) {
      return result;
    }
  }
}

Result<bool> Backup::TryCopyDatabase(const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer previous,
                   ReadManifest(destination_, database_name, Priority::kLarge));
  ASSIGN_OR_RETURN(const ManifestPointer current,
                   ReadManifest(source_.scheduler, database_name, Priority::kLarge));
  Manifest manifest = current->manifest;
  // An unfinished import must not hide the delete or purge that preceded it.
  if (manifest.state() == Manifest::CREATING && !previous->etag.empty()) {
    ConvertToTombstone(manifest);
  }
  if (manifest.state() != Manifest::LIVE && manifest.state() != Manifest::DELETED) return false;
  manifest.clear_owner();
  manifest.mutable_owner()->set_id(kBackupOwnerId);
  manifest.clear_read_takeover_time();
  manifest.clear_reserved_until();
  if (SerializeStoredState(manifest) == SerializeStoredState(previous->manifest)) {
    if (manifest.state() == Manifest::LIVE || !manifest.deleted_databases().empty()) return false;
    // The run that copied a purge can have ended before it deleted the objects.
    ASSIGN_OR_RETURN(const std::vector<std::string> purged_keys, CopyObjects(manifest));
    RETURN_IF_ERROR(DeleteCopies(purged_keys));
    return !purged_keys.empty();
  }
  if (!is_forced_ && !previous->etag.empty() &&
      (previous->manifest.owner().id() != kBackupOwnerId ||
       previous->manifest.state_version() > manifest.state_version())) {
    return Status(StatusCode::kAlreadyExists,
                  "its copy is newer than the source, or a node or command has taken it over; "
                  "--force replaces it");
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> unneeded_keys, CopyObjects(manifest));
  ASSIGN_OR_RETURN(StoreRequest request, CreateManifestRequest(*previous, manifest));
  RETURN_IF_ERROR(destination_.Execute(std::move(request), MakeBackupFetchOptions()));
  RETURN_IF_ERROR(DeleteCopies(unneeded_keys));
  return true;
}

Status Backup::DeleteCopies(const std::vector<std::string>& keys) {
  return RunInParallel(source_.runtime, keys.size(), kBackupConcurrency, [&](size_t index) {
    return destination_
        .Execute({.method = StoreMethod::kDelete, .key = keys[index]}, MakeBackupFetchOptions())
        .status();
  });
}

Result<std::vector<std::string>> Backup::CopyObjects(const Manifest& manifest) {
  const std::string& name = manifest.database_name();
  ASSIGN_OR_RETURN(ObjectListing copies, ListObjectsByKey(destination_, GetDatabasePrefix(name)));
  ASSIGN_OR_RETURN(const ObjectListing originals,
                   ListObjectsByKey(source_.scheduler, GetDatabasePrefix(name)));
  std::set<std::string> needed_keys = {GetManifestKey(name)};
  std::vector<std::function<Status()>> tasks;
  const auto add_object = [&](const ObjectName& object_name, const ObjectRef* object) {
    const std::string key = GetObjectKey(name, object_name);
    if (!needed_keys.insert(key).second || copies.contains(key)) return;
    tasks.emplace_back([this, &name, key, object = object == nullptr ? ObjectRef() : *object] {
      return CopyObject({.key = key, .size = object.size()}, [&](std::string_view bytes) {
        return object.has_name() ? ComputeChecksum(bytes) == object.checksum()
                                 : DecodeManifestCopy(bytes, name).ok();
      });
    });
  };
  RETURN_IF_ERROR(
      VisitReferencedObjects(source_.scheduler, manifest, Priority::kLarge, add_object));
  for (const auto& [key, original] : originals) {
    if (manifest.state() != Manifest::LIVE || ParseObjectKey(name, key) ||
        !needed_keys.insert(key).second)
      continue;
    const auto copy = copies.find(key);
    if (copy == copies.end() || copy->second.last_modified <= original.last_modified) {
      tasks.emplace_back(std::bind_front(&Backup::CopyHint, this, original));
    }
  }
  RETURN_IF_ERROR(RunInParallel(source_.runtime, tasks.size(), kBackupConcurrency,
                                [&](size_t index) { return tasks[index](); }));
  std::vector<std::string> unneeded_keys;
  for (const auto& [key, copy] : copies) {
    const std::optional<ObjectName> object_name = ParseObjectKey(name, key);
    if (!needed_keys.contains(key) && (!object_name || IsSealed(*object_name, manifest)))
      unneeded_keys.push_back(key);
  }
  return unneeded_keys;
}

Status Backup::CopyObject(const ListedObject& object,
                          const std::function<bool(std::string_view)>& is_intact) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory, source_.bulk_memory.ReserveBytes(object.size));
  const Result<StoreResponse> original =
      source_.scheduler.Execute({.key = object.key}, MakeBackupFetchOptions(object.size));
  const bool is_missing = original.status().code() == StatusCode::kNotFound;
  if (is_missing && !is_intact) return {};
  if (is_missing || (original.ok() && is_intact && !is_intact(original->body.view()))) {
    return MakeError(StatusCode::kCorrupt, "object {} of the source is {}", object.key,
                     is_missing ? "missing" : "damaged");
  }
  RETURN_IF_ERROR(original);
  copied_bytes_ += original->body.size();
  return destination_
      .Execute({.method = StoreMethod::kPut, .key = object.key, .body = original->body},
               MakeBackupFetchOptions())
      .status();
}

Status Backup::CopyHint(const ListedObject& object) { return CopyObject(object, nullptr); }

}  // namespace coldpage
