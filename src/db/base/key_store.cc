#include "db/base/key_store.h"

#include "db/base/store_id.h"
#include "fetch/confirmed_read.h"
#include "format/keys.h"
#include "keys/block_codec.h"
#include "keys/encrypted_store.h"
#include "util/checksum.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::string_view kRingKeyPrefix = "keys/";
constexpr const char* kKeyStoreIdKey = "keys/id";
// In the store: the id of its key store, and kBoundSuffix once the key store has that id.
constexpr const char* kBindingKey = "key-store-id";
constexpr std::string_view kBoundSuffix = " bound";
// In a store that has rings, also in its own keys/, which can be moved to a separate key store.
constexpr const char* kRingMarkerKey = "has-key-rings";
constexpr ConflictPolicy kRingConflictPolicy{.max_attempt_count = 32};

// Returns nullopt if the object is missing.
Result<std::optional<std::string>> ReadKeyObject(FetchScheduler& scheduler,
                                                 const std::string& key) {
  const Result<StoreResponse> response = scheduler.Execute({.key = key}, MakeKeyFetchOptions());
  if (response.status().code() == StatusCode::kNotFound) return std::nullopt;
  RETURN_IF_ERROR(response);
  return std::string(response->body.view());
}

Result<bool> HasKeyObject(FetchScheduler& scheduler, const std::string& key) {
  ASSIGN_OR_RETURN(const std::optional<std::string> body, ReadKeyObject(scheduler, key));
  return body.has_value();
}

Status WriteKeyObject(FetchScheduler& scheduler, const std::string& key, std::string body) {
  return scheduler
      .Execute({.method = StoreMethod::kPut, .key = key, .body = Bytes(std::move(body))},
               MakeKeyFetchOptions())
      .status();
}

}  // namespace

KeyStore::KeyStore(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                   std::shared_ptr<ObjectStore> key_store,
                   std::vector<std::shared_ptr<MasterKey>> master_keys, bool requires_encryption)
    : raw_store_(std::move(store)),
      key_store_(std::move(key_store)),
      scheduler_(runtime, key_store_),
      branch_keys_(scheduler_, std::move(master_keys)),
      rings_(std::make_shared<KeyRingCache>(requires_encryption)),
      requires_encryption_(requires_encryption) {}

Result<std::shared_ptr<KeyStore>> KeyStore::Open(Runtime& runtime,
                                                 std::shared_ptr<ObjectStore> store,
                                                 const Environment& environment) {
  std::vector<std::shared_ptr<MasterKey>> master_keys;
  for (const char* name : {"COLDPAGE_MASTER_KEY", "COLDPAGE_SECONDARY_MASTER_KEY"}) {
    if (const std::string value = environment(name); !value.empty()) {
      ASSIGN_OR_RETURN(master_keys.emplace_back(), OpenMasterKey(name, value));
    }
  }
  const std::string key_store_url = environment("COLDPAGE_KEY_STORE");
  const std::string requirement = environment("COLDPAGE_REQUIRE_ENCRYPTION");
  const bool requires_encryption = requirement == "1";
  if (!requires_encryption && !requirement.empty() && requirement != "0") {
    return MakeError(StatusCode::kInvalidArgument,
                     "COLDPAGE_REQUIRE_ENCRYPTION is {:?}, expected 1 or 0", requirement);
  }
  if (environment("COLDPAGE_MASTER_KEY").empty()) {
    if (master_keys.empty() && key_store_url.empty() && !requires_encryption) return nullptr;
    return Status(
        StatusCode::kInvalidArgument,
        "COLDPAGE_SECONDARY_MASTER_KEY, COLDPAGE_KEY_STORE and COLDPAGE_REQUIRE_ENCRYPTION require "
        "COLDPAGE_MASTER_KEY, without which new databases would not be encrypted");
  }
  Result<std::shared_ptr<ObjectStore>> key_store = store;
  if (!key_store_url.empty()) {
    // Each wake sends as many requests to it as for the manifest.
    constexpr size_t kIdleKeyConnectionCount = 16;
    key_store = OpenObjectStore(key_store_url, {.idle_connection_count = kIdleKeyConnectionCount});
    if (!key_store.ok()) return key_store.status().AddContext("COLDPAGE_KEY_STORE");
  }
  std::shared_ptr<KeyStore> keys(new KeyStore(runtime, std::move(store), *std::move(key_store),
                                              std::move(master_keys), requires_encryption));
  RETURN_IF_ERROR(keys->OpenBranchKeys(nullptr));
  return keys;
}

Result<std::shared_ptr<KeyStore>> KeyStore::OpenBackup(std::shared_ptr<ObjectStore> store,
                                                       bool is_forced) const {
  std::shared_ptr<KeyStore> keys(new KeyStore(scheduler_.GetRuntime(), store, store,
                                              branch_keys_.GetMasterKeys(),
                                              /*requires_encryption=*/false));
  keys->is_forced_backup_ = is_forced;
  if (const Status status = keys->OpenBranchKeys(this); !status.ok()) {
    return status.AddContext("the destination");
  }
  return keys;
}

// Otherwise a wrong COLDPAGE_KEY_STORE would get new keys that no other process finds, or let a
// destruction reach the database of the same name in another store.
Status KeyStore::BindKeyStore(bool is_backup) {
  Runtime& runtime = scheduler_.GetRuntime();
  FetchScheduler store(runtime, raw_store_);
  // A first start writes the binding before the id, so this order cannot find the id alone.
  ASSIGN_OR_RETURN(const auto stored_id, ReadKeyObject(scheduler_, kKeyStoreIdKey));
  ASSIGN_OR_RETURN(const auto stored_binding, ReadKeyObject(store, kBindingKey));
  if (stored_id && stored_binding == fmt::format("{}{}", *stored_id, kBoundSuffix)) return {};
  if (key_store_ == raw_store_) {
    if (stored_id && !stored_binding) return RestoreOwnBinding(is_backup);
  } else {
    // A destruction would not reach the store's own keys. The two URLs can name one location.
    ASSIGN_OR_RETURN(const auto own_id, ReadKeyObject(store, kKeyStoreIdKey));
    ASSIGN_OR_RETURN(const auto latest_id, ReadKeyObject(scheduler_, kKeyStoreIdKey));
    if (own_id && own_id != latest_id) {
      return {StatusCode::kUnsupported,
              "the store holds its own keys, as each backup does; unset COLDPAGE_KEY_STORE"};
    }
  }
  const auto make_error = [](std::string_view problem) {
    return MakeError(StatusCode::kUnsupported,
                     "{}; check COLDPAGE_KEY_STORE. To use this key store nevertheless, such as a "
                     "copy of a backup's keys, delete its object {} and the store's object {}",
                     problem, kKeyStoreIdKey, kBindingKey);
  };
  ASSIGN_OR_RETURN(
      const std::string binding,
      ReadOrCreateValue(store, kBindingKey, fmt::format("{:016x}", runtime.GenerateRandom())));
  if (binding.ends_with(kBoundSuffix)) {
    const auto is_bound = [&](std::string_view id) {
      return fmt::format("{}{}", id, kBoundSuffix) == binding;
    };
    const Result<StoreResponse> id =
        ReadConfirmedObject(scheduler_, kKeyStoreIdKey, MakeKeyFetchOptions(), is_bound);
    if (id.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(id);
    if (id.ok() && is_bound(id->body.view())) return {};
    return make_error("the store's keys are missing from the key store");
  }
  ASSIGN_OR_RETURN(const std::string id, ReadOrCreateValue(scheduler_, kKeyStoreIdKey, binding));
  if (id != binding) return make_error("the key store belongs to another store");
  return WriteKeyObject(store, kBindingKey, fmt::format("{}{}", id, kBoundSuffix));
}

// An id without a binding is that of another store's key store, unless a recovery of the keys has
// deleted the binding.
Status KeyStore::RestoreOwnBinding(bool is_backup) {
  ASSIGN_OR_RETURN(const bool is_store, HasKeyObject(scheduler_, "format"));
  if (is_backup || !is_store) {
    return MakeError(StatusCode::kUnsupported,
                     "the URL is that of a store's COLDPAGE_KEY_STORE, since it has the object {} "
                     "but not {}; use another bucket or prefix",
                     kKeyStoreIdKey, kBindingKey);
  }
  ASSIGN_OR_RETURN(
      const std::string id,
      ReadOrCreateValue(scheduler_, kKeyStoreIdKey,
                        fmt::format("{:016x}", scheduler_.GetRuntime().GenerateRandom())));
  return ReadOrCreateValue(scheduler_, kBindingKey, fmt::format("{}{}", id, kBoundSuffix)).status();
}

Status KeyStore::RepairBackupBinding(const KeyStore& source, Status error) {
  FetchScheduler source_store(scheduler_.GetRuntime(), source.raw_store_);
  FetchScheduler source_key_store(scheduler_.GetRuntime(), source.key_store_);
  ASSIGN_OR_RETURN(const auto recorded_id, ReadKeyObject(scheduler_, "backup-source-id"));
  if (!recorded_id || branch_keys_.ListKeys().empty()) return error;
  ASSIGN_OR_RETURN(const std::string source_id, ReadOrCreateStoreId(source_store));
  // Release 0.4.0 accepted a key store as a destination.
  ASSIGN_OR_RETURN(const auto stored_id, ReadKeyObject(scheduler_, kKeyStoreIdKey));
  ASSIGN_OR_RETURN(const auto source_key_store_id, ReadKeyObject(source_key_store, kKeyStoreIdKey));
  if (recorded_id != source_id || (stored_id && stored_id == source_key_store_id)) return error;
  if (!is_forced_backup_) {
    return MakeError(StatusCode::kUnsupported,
                     "its object {} or {} is lost or damaged; --force replaces both. If the URL "
                     "is also a store's COLDPAGE_KEY_STORE, use another bucket or prefix instead",
                     kKeyStoreIdKey, kBindingKey);
  }
  // Concurrent runs must write the same id.
  ASSIGN_OR_RETURN(const std::string store_id, ReadOrCreateStoreId(scheduler_));
  const std::string id = fmt::format("{:016x}", ComputeChecksum(store_id));
  RETURN_IF_ERROR(WriteKeyObject(scheduler_, kKeyStoreIdKey, id));
  return WriteKeyObject(scheduler_, kBindingKey, fmt::format("{}{}", id, kBoundSuffix));
}

Status KeyStore::WriteRingMarker() {
  const auto write_marker = [&]() -> Status {
    FetchScheduler store(scheduler_.GetRuntime(), raw_store_);
    ASSIGN_OR_RETURN(const bool has_marker, HasKeyObject(store, kRingMarkerKey));
    if (has_marker) return {};
    ASSIGN_OR_RETURN(const bool has_ring, HasKeyObject(scheduler_, GetKeyRingKey(kFleetRingName)));
    return has_ring ? WriteKeyObject(store, kRingMarkerKey, "1") : Status();
  };
  const Status status = write_marker();
  return status.code() == StatusCode::kPermissionDenied ? Status() : status;
}

Status KeyStore::OpenBranchKeys(const KeyStore* source) {
  RETURN_IF_ERROR(branch_keys_.ReadKeys());
  Status binding_status = BindKeyStore(/*is_backup=*/source != nullptr);
  if (source != nullptr && (binding_status.code() == StatusCode::kUnsupported ||
                            binding_status.code() == StatusCode::kCorrupt)) {
    binding_status = RepairBackupBinding(*source, std::move(binding_status));
  }
  // A process whose credentials allow only reads creates no key either.
  if (binding_status.code() != StatusCode::kPermissionDenied) {
    RETURN_IF_ERROR(std::move(binding_status));
  }
  if (source != nullptr) {
    RETURN_IF_ERROR(branch_keys_.CopyKeys(source->branch_keys_));
  } else {
    // A secondary key can become the primary one of other processes while this one runs.
    RETURN_IF_ERROR(branch_keys_.CreateMissingKeys());
    // The process needs none of these steps, and its credentials can forbid them.
    Status status = WriteRingMarker();
    if (status.ok()) status = branch_keys_.StoreKeys();
    if (status.ok()) status = branch_keys_.RewrapKeys();
    if (!status.ok() && status.code() != StatusCode::kPermissionDenied) {
      GetLogger().warn("cannot update the key objects: {}", status.ToString());
    }
  }
  decrypted_store_ = std::make_shared<EncryptedStore>(scheduler_.GetRuntime(), raw_store_,
                                                      key_store_, branch_keys_.ListKeys(), rings_);
  return {};
}

std::function<Status()> KeyStore::MakeRewrapTask() const {
  // A node's exit waits for the task, which ends at its first timeout.
  constexpr Duration kRewrapRequestTimeout = std::chrono::seconds(5);
  return [branch_keys = branch_keys_, kRewrapRequestTimeout]() mutable {
    branch_keys.SetRequestTimeout(kRewrapRequestTimeout);
    const Status status = branch_keys.RewrapKeys(/*is_periodic=*/true);
    return status.code() == StatusCode::kPermissionDenied ? Status() : status;
  };
}

ConditionalObject KeyStore::GetRingObject(const std::string& ring_name) {
  return {scheduler_, GetKeyRingKey(ring_name), MakeKeyFetchOptions(),
          [this, ring_name](std::string_view bytes) {
            return DecodeKeyRing(bytes, ring_name, branch_keys_.ListKeys()).ok();
          }};
}

Result<KeyRing> KeyStore::DecodeRing(const std::string& ring_name, const StoreResponse& stored) {
  if (stored.etag.empty()) return KeyRing();
  Result<KeyRing> ring = DecodeKeyRing(stored.body.view(), ring_name, branch_keys_.ListKeys());
  if (is_forced_backup_ && ring.status().code() == StatusCode::kCorrupt) return KeyRing();
  return ring;
}

Result<KeyRing> KeyStore::ReadRing(const std::string& ring_name) {
  ASSIGN_OR_RETURN(const StoreResponse stored, GetRingObject(ring_name).ReadObject());
  return DecodeRing(ring_name, stored);
}

Result<bool> KeyStore::HasOldRingVersions(const std::string& ring_name) {
  const std::string ring_key = GetKeyRingKey(ring_name);
  int64_t version_count = 0;
  const auto count_versions = [&](const StoreResponse& page) {
    version_count += std::ranges::count(page.objects, ring_key, &ListedObject::key);
    return Status();
  };
  RETURN_IF_ERROR(scheduler_.ListAll({.key = ring_key, .lists_old_versions = true},
                                     MakeKeyFetchOptions(), count_versions));
  return version_count > 1;
}

Result<KeyRing> KeyStore::UpdateRing(const std::string& ring_name, const RingEdit& edit) {
  ASSIGN_OR_RETURN(const BranchKey branch_key, branch_keys_.GetCurrentKey());
  const uint64_t request_sequence = rings_->AllocateSequence();
  KeyRing ring;
  const auto edit_object = [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
    ASSIGN_OR_RETURN(const KeyRing stored_ring, DecodeRing(ring_name, stored));
    ring = stored_ring;
    RETURN_IF_ERROR(edit(ring));
    if (!ring.IsEncrypted()) return std::nullopt;
    ring.branch_key_id = branch_key.id;
    if (ring == stored_ring) return std::nullopt;
    if (!is_probed_) RETURN_IF_ERROR(ProbeConditionalWrites(scheduler_));
    is_probed_ = true;
    if (stored_ring.branch_key_id != branch_key.id) {
      RETURN_IF_ERROR(branch_keys_.EnsureCurrentKeyIsStored());
    }
    ++ring.version;
    return Bytes(EncodeKeyRing(ring, ring_name, branch_key));
  };
  RETURN_IF_ERROR(GetRingObject(ring_name).UpdateObject(edit_object, kRingConflictPolicy));
  if (!ring.IsEncrypted()) return ring;
  const KeyRingCache::EntryPointer cached =
      rings_->InsertRing({ring_name, ring, scheduler_.GetRuntime().GetTime()}, request_sequence);
  // Only a request that follows this update may decide between the two.
  if (!cached || cached->ring.keys != ring.keys || cached->ring.version != ring.version) {
    rings_->EraseRing(ring_name);
  }
  return ring;
}

Result<bool> KeyStore::IsEncryptionInUse() {
  if (requires_encryption_ || has_fleet_ring_) return true;
  ASSIGN_OR_RETURN(const KeyRing ring, ReadRing(std::string(kFleetRingName)));
  return ring.IsEncrypted();
}

Result<bool> KeyStore::HasEncryptedObject(const std::string& ring_name) {
  constexpr uint32_t kExaminedFleetObjectCount = 4;  // For each prefix.
  FetchScheduler store(scheduler_.GetRuntime(), raw_store_);
  std::vector<std::string> object_keys;
  if (ring_name != kFleetRingName) {
    object_keys.push_back(GetManifestKey(ring_name));
  } else {
    for (const std::string& prefix : ListRingPrefixes(ring_name)) {
      ASSIGN_OR_RETURN(const StoreResponse page,
                       store.Execute({.method = StoreMethod::kList,
                                      .key = prefix,
                                      .max_key_count = kExaminedFleetObjectCount},
                                     MakeKeyFetchOptions()));
      std::ranges::transform(page.objects, std::back_inserter(object_keys), &ListedObject::key);
    }
  }
  for (const std::string& key : object_keys) {
    const Result<StoreResponse> header =
        store.Execute({.key = key, .range = {{0, kBlockHeaderBytes}}}, MakeKeyFetchOptions());
    const StatusCode code = header.status().code();
    if (code == StatusCode::kNotFound || code == StatusCode::kOutOfRange) continue;
    RETURN_IF_ERROR(header);
    if (ParseKeyId(header->body.view())) return true;
  }
  return false;
}

Status KeyStore::CreateFirstKey(const std::string& ring_name, bool has_objects) {
  const auto add_first_key = [&](KeyRing& ring) -> Status {
    if (ring.IsEncrypted()) return {};
    ring.AddRandomKey();
    ring.state = has_objects ? KeyRing::State::kEncrypting : KeyRing::State::kComplete;
    if (!has_objects) return {};
    ASSIGN_OR_RETURN(const bool has_encrypted_object, HasEncryptedObject(ring_name));
    if (!has_encrypted_object) return {};
    // If another process has just created the ring, this update gets a conflict.
    ASSIGN_OR_RETURN(const KeyRing latest, ReadRing(ring_name));
    return latest.IsEncrypted() ? Status() : MakeLostRingError(ring_name);
  };
  return UpdateRing(ring_name, add_first_key).status();
}

Status KeyStore::CreateFleetRing() {
  RETURN_IF_ERROR(CreateFirstKey(std::string(kFleetRingName), /*has_objects=*/true));
  if (!has_fleet_ring_) RETURN_IF_ERROR(WriteRingMarker());
  has_fleet_ring_ = true;
  return {};
}

Status KeyStore::CreateRing(const std::string& database_name, bool has_plain_objects) {
  if (!has_fleet_ring_) RETURN_IF_ERROR(CreateFleetRing());
  return CreateFirstKey(database_name, has_plain_objects);
}

Status KeyStore::RewrapRings(const std::function<bool(const std::string&)>& is_selected) {
  constexpr size_t kRewrapConcurrency = 64;
  if (branch_keys_.GetMasterKeys().size() == 1) return {};
  const auto rewrap_ring = [&](const ListedObject& object) {
    const auto name = ParseDatabasePrefix(object.key.substr(kRingKeyPrefix.size()) + "/");
    if (!name || !is_selected(*name)) return Status();
    return UpdateRing(*name, [](KeyRing&) { return Status(); }).status();
  };
  return ListConfirmedPages(scheduler_, {.key = std::string(kRingKeyPrefix)}, MakeKeyFetchOptions(),
                            nullptr, [&](const StoreResponse& page) {
                              return RunInParallel(
                                  scheduler_.GetRuntime(), page.objects.size(), kRewrapConcurrency,
                                  [&](size_t index) { return rewrap_ring(page.objects[index]); });
                            });
}

Result<bool> HasKeyRings(FetchScheduler& store) {
  ASSIGN_OR_RETURN(const bool has_binding, HasKeyObject(store, kBindingKey));
  if (!has_binding) return false;
  // Any command with a master key writes the binding. Another key store cannot be examined.
  ASSIGN_OR_RETURN(const bool is_own_key_store, HasKeyObject(store, kKeyStoreIdKey));
  return HasKeyObject(store, is_own_key_store ? GetKeyRingKey(kFleetRingName) : kRingMarkerKey);
}

Status MakeMissingMasterKeyError() {
  return {StatusCode::kInvalidArgument,
          "COLDPAGE_MASTER_KEY is not set; set it to the store's master key, or for the first "
          "time to the output of `openssl rand -hex 32`"};
}

}  // namespace coldpage
