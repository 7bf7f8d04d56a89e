// Objects, all with one layout:
//  - keys/branch/MASTER has the current branch key of a master key.
//  - keys/branch/MASTER-ID-VERSION has branch key ID, wrapped by that version of the master key.

#include "db/base/branch_key_set.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "fetch/conditional_object.h"
#include "fetch/retry_policy.h"
#include "util/checksum.h"
#include "util/checksummed_payload.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr std::string_view kBranchKeyPrefix = "keys/branch/";
constexpr uint64_t kBranchKeyLayoutVersion = 1;
constexpr ConflictPolicy kBranchKeyConflictPolicy{.max_attempt_count = 8};

std::string GetBranchObjectKey(const MasterKey& master_key) {
  return fmt::format("{}{:016x}", kBranchKeyPrefix, ComputeChecksum(master_key.GetIdentifier()));
}

ConditionalObject GetBranchObject(FetchScheduler& key_store, std::string object_key) {
  return {key_store, std::move(object_key), MakeKeyFetchOptions(), [](std::string_view bytes) {
            return OpenChecksummedPayload(bytes, kBranchKeyLayoutVersion).ok();
          }};
}

struct BranchObject {
  std::string master_key_identifier;
  uint64_t branch_key_id = 0;
  std::string wrapped_key;
};

Result<BranchObject> DecodeBranchObject(const std::string& object_key,
                                        const StoreResponse& stored) {
  if (stored.etag.empty()) {
    return MakeError(StatusCode::kNotFound, "the key object {} is missing", object_key);
  }
  ByteReader reader = OpenChecksummedPayload(stored.body.view(), kBranchKeyLayoutVersion);
  BranchObject object{std::string(reader.ReadLengthPrefixed()), reader.ReadFixed<uint64_t>(),
                      std::string(reader.GetRemaining())};
  if (reader.ok()) return object;
  return MakeError(StatusCode::kCorrupt,
                   "the key object {} is damaged; copy it from a backup of the key store",
                   object_key);
}

Result<BranchObject> ReadBranchObject(FetchScheduler& key_store, const std::string& object_key) {
  ASSIGN_OR_RETURN(const StoreResponse stored, GetBranchObject(key_store, object_key).ReadObject());
  return DecodeBranchObject(object_key, stored);
}

}  // namespace

FetchOptions MakeKeyFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "keys"}};
}

std::string BranchKeySet::Entry::GetCopyObjectKey() const {
  return fmt::format("{}-{:016x}-{:010}", GetBranchObjectKey(*master_key), branch_key.id,
                     GetVersion());
}

Bytes BranchKeySet::Entry::EncodeObject() const {
  std::string payload;
  AppendLengthPrefixed(payload, master_key->GetIdentifier());
  AppendFixed(payload, branch_key.id);
  return Bytes(PrependChecksum(payload + wrapped_key, kBranchKeyLayoutVersion));
}

std::vector<BranchKey> BranchKeySet::ListKeys() const {
  std::vector<BranchKey> keys;
  std::ranges::transform(entries_, std::back_inserter(keys), &Entry::branch_key);
  return keys;
}

const BranchKeySet::Entry* BranchKeySet::FindCurrentEntry(const MasterKey& master_key) const {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.is_current && entry.master_key == &master_key;
  });
  return found == entries_.end() ? nullptr : &*found;
}

Result<BranchKeySet::Entry> BranchKeySet::ReadEntry(MasterKey& master_key,
                                                    const std::string& object_key) const {
  ASSIGN_OR_RETURN(BranchObject object, ReadBranchObject(key_store_, object_key));
  const bool is_current = object_key == GetBranchObjectKey(master_key);
  return Entry{.master_key = &master_key,
               .branch_key = {.id = object.branch_key_id},
               .wrapped_key = std::move(object.wrapped_key),
               .is_current = is_current,
               .is_stored = !is_current};
}

void BranchKeySet::MergeEntry(Entry entry) {
  const auto known = std::ranges::find_if(entries_, [&](const Entry& other) {
    return other.master_key == entry.master_key && other.branch_key.id == entry.branch_key.id;
  });
  if (known == entries_.end()) return entries_.push_back(std::move(entry));
  known->is_current |= entry.is_current;
  if (entry.GetVersion() <= known->GetVersion()) return;
  known->wrapped_key = std::move(entry.wrapped_key);
  known->is_stored = false;
}

Status BranchKeySet::UnwrapEntry(Entry& entry) {
  const Result<std::string> secret = entry.master_key->UnwrapKey(entry.wrapped_key);
  if (secret.ok() && secret->size() == entry.branch_key.secret.size()) {
    std::ranges::copy(*secret, entry.branch_key.secret.begin());
    return {};
  }
  const StatusCode code = secret.status().code();
  return MakeError(secret.ok() || code == StatusCode::kNotFound ? StatusCode::kUnsupported : code,
                   "master key {} cannot unwrap the store's branch key: {}",
                   entry.master_key->GetIdentifier(),
                   secret.ok() ? "it has another size" : secret.status().message());
}

Status BranchKeySet::ReadKeys() {
  std::set<std::string, std::less<>> expected_keys;
  std::map<MasterKey*, Status> errors;
  for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
    Result<Entry> entry = ReadEntry(*master_key, GetBranchObjectKey(*master_key));
    if (entry.status().code() == StatusCode::kCorrupt) errors[master_key.get()] = entry.status();
    if (entry.status().code() == StatusCode::kNotFound || errors.contains(master_key.get()))
      continue;
    RETURN_IF_ERROR(entry);
    expected_keys.insert({GetBranchObjectKey(*master_key), entry->GetCopyObjectKey()});
    MergeEntry(*std::move(entry));
  }
  std::vector<std::string> object_keys;
  Status listing_status = ListConfirmedPages(
      key_store_, {.key = std::string(kBranchKeyPrefix)}, MakeKeyFetchOptions(),
      [&](std::string_view key) { return expected_keys.contains(key); },
      [&](const StoreResponse& page) {
        std::ranges::transform(page.objects, std::back_inserter(object_keys), &ListedObject::key);
        return Status();
      });
  // Only the rings that a recovery has copied need the listing.
  if (entries_.empty() || listing_status.code() != StatusCode::kPermissionDenied) {
    RETURN_IF_ERROR(std::move(listing_status));
  }
  for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
    RETURN_IF_ERROR(ReadCopies(*master_key, object_keys));
    // A copy replaces a damaged object.
    if (std::ranges::count(entries_, master_key.get(), &Entry::master_key) == 0) {
      RETURN_IF_ERROR(errors[master_key.get()]);
    }
  }
  if (entries_.empty()) return CheckHasNoOtherMasterKey(object_keys);

  for (Entry& entry : std::exchange(entries_, {})) {
    Status status = UnwrapEntry(entry);
    if (status.ok()) {
      entries_.push_back(std::move(entry));
    } else if (FindCurrentEntry(*entry.master_key) == nullptr || IsTransientError(status.code())) {
      return status;
    } else {
      GetLogger().warn("ignoring the key object {}: {}", entry.GetCopyObjectKey(),
                       status.ToString());
    }
  }
  return {};
}

Status BranchKeySet::ReadCopies(MasterKey& master_key,
                                const std::vector<std::string>& object_keys) {
  const std::string prefix = GetBranchObjectKey(master_key) + "-";
  std::map<std::string, std::string> newest_keys;  // By the object key without its version.
  for (const std::string& key : object_keys) {
    if (!key.starts_with(prefix)) continue;
    std::string& newest_key = newest_keys[key.substr(0, key.rfind('-'))];
    newest_key = std::max(newest_key, key);
  }
  for (const auto& [unversioned_key, key] : newest_keys) {
    if (const auto known = std::ranges::find(entries_, key, &Entry::GetCopyObjectKey);
        known != entries_.end()) {
      known->is_stored = true;
      continue;
    }
    Result<Entry> entry = ReadEntry(master_key, key);
    if (entry.status().code() == StatusCode::kCorrupt && FindCurrentEntry(master_key) != nullptr) {
      GetLogger().warn("{}", entry.status().message());
      continue;
    }
    RETURN_IF_ERROR(entry);
    MergeEntry(*std::move(entry));
  }
  return {};
}

Status BranchKeySet::CheckHasNoOtherMasterKey(const std::vector<std::string>& object_keys) const {
  std::set<std::string> identifiers;
  for (const std::string& object_key : object_keys) {
    // Another process with the same key can have started at the same time.
    for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
      if (object_key == GetBranchObjectKey(*master_key)) return {};
    }
    ASSIGN_OR_RETURN(const BranchObject object, ReadBranchObject(key_store_, object_key));
    identifiers.insert(object.master_key_identifier);
  }
  if (identifiers.empty()) return {};
  return MakeError(
      StatusCode::kUnsupported,
      "COLDPAGE_MASTER_KEY is the wrong key: it is {}, but the store is encrypted with "
      "{}. To change keys, also set COLDPAGE_SECONDARY_MASTER_KEY to the store's key",
      master_keys_.front()->GetIdentifier(), fmt::join(identifiers, " or "));
}

Status BranchKeySet::CopyKeys(const BranchKeySet& source) {
  for (Entry entry : source.entries_) {
    entry.is_current = entry.is_stored = false;
    MergeEntry(std::move(entry));
  }
  RETURN_IF_ERROR(CreateMissingKeys());
  // The source's master key can lose its earlier versions once the source no longer needs them.
  const bool has_outdated_key = std::ranges::any_of(entries_, [&](const Entry& entry) {
    const Entry* const original = source.FindCurrentEntry(*entry.master_key);
    return original != nullptr && entry.GetVersion() < original->GetVersion();
  });
  return has_outdated_key ? RewrapKeys() : StoreKeys();
}

Status BranchKeySet::CreateMissingKeys() {
  for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
    if (FindCurrentEntry(*master_key) != nullptr) continue;
    Entry candidate{.master_key = master_key.get()};
    if (const auto known = std::ranges::find(entries_, master_key.get(), &Entry::master_key);
        known != entries_.end()) {
      candidate = *known;
    } else {
      candidate.branch_key.id =
          ByteReader(GenerateRandomBytes(sizeof(uint64_t))).ReadFixed<uint64_t>();
      ASSIGN_OR_RETURN(candidate.wrapped_key,
                       master_key->WrapKey(GenerateRandomBytes(sizeof(SecretKey))));
    }
    const Status status = StoreAsCurrent(candidate);
    if (status.code() == StatusCode::kPermissionDenied) continue;
    RETURN_IF_ERROR(Status(status));
    // Another process can have written the object first.
    ASSIGN_OR_RETURN(Entry current, ReadEntry(*master_key, GetBranchObjectKey(*master_key)));
    RETURN_IF_ERROR(UnwrapEntry(current));
    MergeEntry(std::move(current));
  }
  return {};
}

Status BranchKeySet::RewrapKeys() {
  for (Entry entry : std::vector(entries_)) {
    if (entry.GetVersion() == 0) continue;
    const SecretKey& secret = entry.branch_key.secret;
    Result<std::string> wrapped_key =
        entry.master_key->WrapKey(std::string(secret.begin(), secret.end()));
    if (!wrapped_key.ok()) {
      return wrapped_key.status().AddContext(
          fmt::format("cannot wrap the branch key with the newest version of master key {}",
                      entry.master_key->GetIdentifier()));
    }
    entry.wrapped_key = *std::move(wrapped_key);
    MergeEntry(std::move(entry));
  }
  return StoreKeys();
}

Status BranchKeySet::StoreKeys() {
  for (Entry& entry : entries_) {
    if (entry.is_stored) continue;
    RETURN_IF_ERROR(StoreCopy(entry));
    if (entry.is_current) RETURN_IF_ERROR(StoreAsCurrent(entry));
    entry.is_stored = true;
  }
  return {};
}

Status BranchKeySet::StoreCopy(const Entry& entry) const {
  const auto create_object = [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
    if (DecodeBranchObject(entry.GetCopyObjectKey(), stored).ok()) return std::nullopt;
    return entry.EncodeObject();
  };
  return GetBranchObject(key_store_, entry.GetCopyObjectKey())
      .UpdateObject(create_object, kBranchKeyConflictPolicy);
}

// Replaces only damage, or an earlier wrapping of the same key.
Status BranchKeySet::StoreAsCurrent(const Entry& entry) const {
  const std::string object_key = GetBranchObjectKey(*entry.master_key);
  const auto edit_object = [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
    const Result<BranchObject> object = DecodeBranchObject(object_key, stored);
    const bool is_outdated =
        !object.ok() || (object->branch_key_id == entry.branch_key.id &&
                         entry.master_key->GetKeyVersion(object->wrapped_key) < entry.GetVersion());
    return is_outdated ? std::optional(entry.EncodeObject()) : std::nullopt;
  };
  return GetBranchObject(key_store_, object_key)
      .UpdateObject(edit_object, kBranchKeyConflictPolicy);
}

Result<BranchKey> BranchKeySet::GetCurrentKey() const {
  if (const Entry* const entry = FindCurrentEntry(*master_keys_.front())) return entry->branch_key;
  return Status(StatusCode::kPermissionDenied, "the key store refused to store a branch key");
}

Status BranchKeySet::EnsureCurrentKeyIsStored() const {
  RETURN_IF_ERROR(GetCurrentKey());
  return StoreCopy(*FindCurrentEntry(*master_keys_.front()));
}

}  // namespace coldpage
