#include "db/base/key_store.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "db/base/store_id.h"
#include "fetch/confirmed_read.h"
#include "format/keys.h"
#include "keys/encrypted_store.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

constexpr std::string_view kRingKeyPrefix = "keys/";
constexpr const char* kKeyStoreIdKey = "keys/id";
// In the store: the id of its key store, and kBoundSuffix once the key store has that id.
constexpr const char* kBindingKey = "key-store-id";
constexpr std::string_view kBoundSuffix = " bound";
constexpr std::string_view kBranchKeyPrefix = "keys/branch/";
constexpr uint64_t kBranchKeyLayoutVersion = 1;
constexpr ConflictPolicy kRingConflictPolicy{.max_attempt_count = 32};

FetchOptions MakeKeyFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "keys"}};
}

std::string GetBranchObjectKey(const MasterKey& master_key) {
  return fmt::format("{}{:016x}", kBranchKeyPrefix, ComputeChecksum(master_key.GetIdentifier()));
}

// The reader's first string is the master key's identifier, and the rest is the wrapped key.
Result<std::string> ReadBranchObject(FetchScheduler& scheduler, const std::string& object_key) {
  const auto is_intact = [](std::string_view bytes) {
    return OpenChecksummedPayload(bytes, kBranchKeyLayoutVersion).ok();
  };
  ASSIGN_OR_RETURN(const StoreResponse response,
                   ReadConfirmedObject(scheduler, object_key, MakeKeyFetchOptions(), is_intact));
  const ByteReader payload = OpenChecksummedPayload(response.body.view(), kBranchKeyLayoutVersion);
  if (payload.ok()) return std::string(payload.GetRemaining());
  return MakeError(StatusCode::kCorrupt,
                   "the key object {} is damaged; copy it from a backup of the key store",
                   object_key);
}

// Returns kNotFound only if the object is missing.
Result<BranchKey> ReadBranchKey(FetchScheduler& scheduler, MasterKey& master_key) {
  ASSIGN_OR_RETURN(const std::string payload,
                   ReadBranchObject(scheduler, GetBranchObjectKey(master_key)));
  ByteReader reader(payload);
  reader.ReadLengthPrefixed();
  BranchKey branch_key{.id = reader.ReadFixed<uint64_t>()};
  const Result<std::string> secret = master_key.UnwrapKey(reader.GetRemaining());
  if (secret.ok() && secret->size() == branch_key.secret.size()) {
    std::ranges::copy(*secret, branch_key.secret.begin());
    return branch_key;
  }
  const StatusCode code = secret.status().code();
  return MakeError(secret.ok() || code == StatusCode::kNotFound ? StatusCode::kUnsupported : code,
                   "master key {} cannot unwrap the store's branch key: {}",
                   master_key.GetIdentifier(),
                   secret.ok() ? "it has another size" : secret.status().message());
}

// Returns nullopt if the credentials allow only reads.
Result<std::optional<BranchKey>> CreateBranchKey(FetchScheduler& scheduler, MasterKey& master_key) {
  ASSIGN_OR_RETURN(const std::string wrapped_key,
                   master_key.WrapKey(GenerateRandomBytes(sizeof(SecretKey))));
  std::string payload;
  AppendLengthPrefixed(payload, master_key.GetIdentifier());
  payload += GenerateRandomBytes(sizeof(BranchKey::id)) + wrapped_key;
  const ConditionalObject object(scheduler, GetBranchObjectKey(master_key), MakeKeyFetchOptions());
  const Status status =
      object.WriteUnlessChanged("", Bytes(PrependChecksum(payload, kBranchKeyLayoutVersion)));
  if (status.code() == StatusCode::kPermissionDenied) return std::nullopt;
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const BranchKey branch_key, ReadBranchKey(scheduler, master_key));
  return branch_key;
}

std::vector<BranchKey> ListPresentKeys(const std::vector<std::optional<BranchKey>>& branch_keys) {
  std::vector<BranchKey> present_keys;
  for (const std::optional<BranchKey>& key : branch_keys) {
    if (key) present_keys.push_back(*key);
  }
  return present_keys;
}

}  // namespace

KeyStore::KeyStore(Runtime& runtime, std::shared_ptr<ObjectStore> store,
                   std::shared_ptr<ObjectStore> key_store,
                   std::vector<std::shared_ptr<MasterKey>> master_keys)
    : raw_store_(std::move(store)),
      key_store_(std::move(key_store)),
      scheduler_(runtime, key_store_),
      master_keys_(std::move(master_keys)) {}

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
  if (environment("COLDPAGE_MASTER_KEY").empty()) {
    if (master_keys.empty() && key_store_url.empty()) return nullptr;
    return Status(StatusCode::kInvalidArgument,
                  "COLDPAGE_SECONDARY_MASTER_KEY and COLDPAGE_KEY_STORE require "
                  "COLDPAGE_MASTER_KEY, without which new databases would not be encrypted");
  }
  Result<std::shared_ptr<ObjectStore>> key_store = store;
  if (!key_store_url.empty()) {
    // Each wake sends as many requests to it as for the manifest.
    constexpr size_t kIdleKeyConnectionCount = 16;
    key_store = OpenObjectStore(key_store_url, {.idle_connection_count = kIdleKeyConnectionCount});
    if (!key_store.ok()) return key_store.status().AddContext("COLDPAGE_KEY_STORE");
  }
  std::shared_ptr<KeyStore> keys(
      new KeyStore(runtime, std::move(store), *std::move(key_store), std::move(master_keys)));
  RETURN_IF_ERROR(keys->OpenBranchKeys());
  return keys;
}

Result<std::shared_ptr<KeyStore>> KeyStore::OpenBackup(std::shared_ptr<ObjectStore> store) const {
  std::shared_ptr<KeyStore> keys(new KeyStore(scheduler_.GetRuntime(), store, store, master_keys_));
  if (const Status status = keys->OpenBranchKeys(); !status.ok()) {
    return status.AddContext("the destination");
  }
  return keys;
}

// Otherwise a wrong COLDPAGE_KEY_STORE would get new keys that no other process finds, or let a
// destruction reach the database of the same name in another store.
Status KeyStore::BindKeyStore() {
  Runtime& runtime = scheduler_.GetRuntime();
  FetchScheduler store(runtime, raw_store_);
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
  return store
      .Execute({.method = StoreMethod::kPut,
                .key = kBindingKey,
                .body = Bytes(fmt::format("{}{}", id, kBoundSuffix))},
               MakeKeyFetchOptions())
      .status();
}

Status KeyStore::OpenBranchKeys() {
  for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
    const Result<BranchKey> branch_key = ReadBranchKey(scheduler_, *master_key);
    if (branch_key.status().code() != StatusCode::kNotFound) RETURN_IF_ERROR(branch_key);
    branch_keys_.push_back(branch_key.ok() ? std::optional(*branch_key) : std::nullopt);
  }
  const bool has_branch_key = !ListPresentKeys(branch_keys_).empty();
  if (!has_branch_key) RETURN_IF_ERROR(CheckHasNoOtherMasterKey());
  if (!has_branch_key || key_store_ != raw_store_) {
    // A process whose credentials allow only reads creates no key either.
    const Status status = BindKeyStore();
    if (status.code() != StatusCode::kPermissionDenied) RETURN_IF_ERROR(Status(status));
  }
  // A secondary key can become the primary one of other processes while this one runs.
  for (size_t index = 0; index < master_keys_.size(); ++index) {
    if (branch_keys_[index]) continue;
    ASSIGN_OR_RETURN(branch_keys_[index], CreateBranchKey(scheduler_, *master_keys_[index]));
  }
  decrypted_store_ = std::make_shared<EncryptedStore>(
      scheduler_.GetRuntime(), raw_store_, key_store_, ListPresentKeys(branch_keys_), rings_);
  return {};
}

Status KeyStore::CheckHasNoOtherMasterKey() {
  ASSIGN_OR_RETURN(
      const StoreResponse page,
      ReadConfirmedPage(scheduler_,
                        {.method = StoreMethod::kList, .key = std::string(kBranchKeyPrefix)},
                        MakeKeyFetchOptions(), nullptr));
  std::vector<std::string> identifiers;
  for (const ListedObject& object : page.objects) {
    // Another process with the same key can have started at the same time.
    for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
      if (object.key == GetBranchObjectKey(*master_key)) return {};
    }
    ASSIGN_OR_RETURN(const std::string payload, ReadBranchObject(scheduler_, object.key));
    identifiers.emplace_back(ByteReader(payload).ReadLengthPrefixed());
  }
  if (identifiers.empty()) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "COLDPAGE_MASTER_KEY is the wrong key: it is {}, but the store is encrypted with "
      "{}. To change keys, also set COLDPAGE_SECONDARY_MASTER_KEY to the store's key",
      master_keys_.front()->GetIdentifier(), fmt::join(identifiers, " or "));
}

ConditionalObject KeyStore::GetRingObject(const std::string& ring_name) {
  return {scheduler_, GetKeyRingKey(ring_name), MakeKeyFetchOptions(),
          [this, ring_name](std::string_view bytes) {
            return DecodeKeyRing(bytes, ring_name, ListPresentKeys(branch_keys_)).ok();
          }};
}

Result<KeyRing> KeyStore::DecodeRing(const std::string& ring_name, const StoreResponse& stored) {
  if (stored.etag.empty()) return KeyRing();
  return DecodeKeyRing(stored.body.view(), ring_name, ListPresentKeys(branch_keys_));
}

Result<KeyRing> KeyStore::ReadRing(const std::string& ring_name) {
  ASSIGN_OR_RETURN(const StoreResponse stored, GetRingObject(ring_name).ReadObject());
  return DecodeRing(ring_name, stored);
}

Result<KeyRing> KeyStore::UpdateRing(const std::string& ring_name, const RingEdit& edit) {
  const std::optional<BranchKey>& branch_key = branch_keys_.front();
  if (!branch_key) {
    return Status(StatusCode::kPermissionDenied, "the key store refused to store a branch key");
  }
  KeyRing ring;
  const auto edit_object = [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
    ASSIGN_OR_RETURN(const KeyRing stored_ring, DecodeRing(ring_name, stored));
    ring = stored_ring;
    RETURN_IF_ERROR(edit(ring));
    if (!ring.IsEncrypted()) return std::nullopt;
    ring.branch_key_id = branch_key->id;
    if (ring == stored_ring) return std::nullopt;
    if (!is_probed_) RETURN_IF_ERROR(ProbeConditionalWrites(scheduler_));
    is_probed_ = true;
    ++ring.version;
    return Bytes(EncodeKeyRing(ring, ring_name, *branch_key));
  };
  RETURN_IF_ERROR(GetRingObject(ring_name).UpdateObject(edit_object, kRingConflictPolicy));
  if (!ring.IsEncrypted()) return ring;
  const TimePoint now = scheduler_.GetRuntime().GetTime();
  rings_->EraseRing(ring_name);
  rings_->InsertRing({ring_name, ring, now}, now);
  return ring;
}

Status KeyStore::CreateRing(const std::string& database_name, bool has_plain_objects) {
  const auto add_first_key = [](bool allows_plaintext, KeyRing& ring) {
    if (ring.IsEncrypted()) return Status();
    ring.AddRandomKey();
    ring.state = allows_plaintext ? KeyRing::State::kEncrypting : KeyRing::State::kComplete;
    return Status();
  };
  if (!has_fleet_ring_) {
    RETURN_IF_ERROR(UpdateRing(std::string(kFleetRingName), std::bind_front(add_first_key, true)));
    has_fleet_ring_ = true;
  }
  return UpdateRing(database_name, std::bind_front(add_first_key, has_plain_objects)).status();
}

Status KeyStore::RewrapRings(const std::function<bool(const std::string&)>& is_selected) {
  constexpr size_t kRewrapConcurrency = 64;
  if (master_keys_.size() == 1) return {};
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

Status MakeMissingMasterKeyError() {
  return {StatusCode::kInvalidArgument,
          "COLDPAGE_MASTER_KEY is not set; set it to the store's master key, or for the first "
          "time to the output of `openssl rand -hex 32`"};
}

}  // namespace coldpage
