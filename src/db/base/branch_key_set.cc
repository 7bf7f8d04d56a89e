// Objects, all with one layout:
//  - keys/branch/MASTER has the current branch key of a master key.
//  - keys/branch/MASTER-ID-VERSION-CHECKSUM has branch key ID, wrapped by that version of the
//    master key. CHECKSUM is that of the wrapping, since a restored Vault reuses version numbers.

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

ConditionalObject GetBranchObject(FetchScheduler& key_store, std::string object_key,
                                  const FetchOptions& options) {
  return {key_store, std::move(object_key), options, [](std::string_view bytes) {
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

Result<BranchObject> ReadBranchObject(FetchScheduler& key_store, const std::string& object_key,
                                      const FetchOptions& options) {
  ASSIGN_OR_RETURN(const StoreResponse stored,
                   GetBranchObject(key_store, object_key, options).ReadObject());
  return DecodeBranchObject(object_key, stored);
}

// A listing that has only `expected_keys` needs no confirmation.
Result<std::vector<std::string>> ListBranchObjects(
    FetchScheduler& key_store, const std::set<std::string, std::less<>>& expected_keys = {}) {
  std::vector<std::string> object_keys;
  RETURN_IF_ERROR(ListConfirmedPages(
      key_store, {.key = std::string(kBranchKeyPrefix)}, MakeKeyFetchOptions(),
      [&](std::string_view key) { return expected_keys.contains(key); },
      [&](const StoreResponse& page) {
        std::ranges::transform(page.objects, std::back_inserter(object_keys), &ListedObject::key);
        return Status();
      }));
  return object_keys;
}

std::string GetCopyPrefix(const MasterKey& master_key, uint64_t branch_key_id) {
  return fmt::format("{}-{:016x}", GetBranchObjectKey(master_key), branch_key_id);
}

}  // namespace

FetchOptions MakeKeyFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "keys"}};
}

std::string BranchKeySet::Entry::GetCopyObjectKey() const {
  return fmt::format("{}-{:010}-{:016x}", GetCopyPrefix(*master_key, branch_key.id), GetVersion(),
                     ComputeChecksum(wrapped_key));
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
  ASSIGN_OR_RETURN(BranchObject object, ReadBranchObject(key_store_, object_key, fetch_options_));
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
  if (entry.GetVersion() <= known->GetVersion() &&
      !rejected_wrapped_keys_.contains(known->wrapped_key))
    return;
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

Result<bool> BranchKeySet::VerifyWrapping(Entry entry) {
  const Status status = UnwrapEntry(entry);
  if (IsTransientError(status.code())) return status;
  if (status.ok()) {
    rejected_wrapped_keys_.erase(entry.wrapped_key);
  } else {
    rejected_wrapped_keys_.insert(entry.wrapped_key);
  }
  return status.ok();
}

bool BranchKeySet::IsCurrentWrapping(const Entry& entry) const {
  const Result<Entry> current = ReadEntry(*entry.master_key, GetBranchObjectKey(*entry.master_key));
  return current.ok() && current->wrapped_key == entry.wrapped_key;
}

Status BranchKeySet::ReadKeys() {
  std::set<std::string, std::less<>> expected_keys;
  std::vector<Result<Entry>> current_entries;
  for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
    const Result<Entry>& entry =
        current_entries.emplace_back(ReadEntry(*master_key, GetBranchObjectKey(*master_key)));
    const StatusCode code = entry.status().code();
    if (code == StatusCode::kNotFound || code == StatusCode::kCorrupt) continue;
    RETURN_IF_ERROR(entry);
    expected_keys.insert({GetBranchObjectKey(*master_key), entry->GetCopyObjectKey()});
  }
  Result<std::vector<std::string>> object_keys = ListBranchObjects(key_store_, expected_keys);
  // Only a recovery needs the listing.
  if (!expected_keys.empty() && object_keys.status().code() == StatusCode::kPermissionDenied) {
    object_keys = std::vector<std::string>();
  }
  RETURN_IF_ERROR(object_keys);
  for (size_t index = 0; index < master_keys_.size(); ++index) {
    RETURN_IF_ERROR(
        ReadKeysOfMasterKey(*master_keys_[index], current_entries[index], *object_keys));
  }
  return entries_.empty() ? CheckHasNoOtherMasterKey(*object_keys) : Status();
}

Status BranchKeySet::ReadKeysOfMasterKey(MasterKey& master_key, const Result<Entry>& current,
                                         const std::vector<std::string>& object_keys) {
  std::map<std::string, std::vector<std::string>> copy_keys;  // By GetCopyPrefix.
  for (const std::string& key : object_keys) {
    if (!key.starts_with(GetBranchObjectKey(master_key) + "-")) continue;
    copy_keys[key.substr(0, GetCopyPrefix(master_key, 0).size())].push_back(key);
  }
  if (current.ok()) {
    const std::string prefix = GetCopyPrefix(master_key, current->branch_key.id);
    RETURN_IF_ERROR(ReadKey(master_key, copy_keys[prefix], *current));
    copy_keys.erase(prefix);
  }
  Status error = current.status().code() == StatusCode::kCorrupt ? current.status() : Status();
  for (const auto& [prefix, keys] : copy_keys) {
    Status status = ReadKey(master_key, keys, std::nullopt);
    if (status.ok()) continue;
    if (IsTransientError(status.code())) return status;
    GetLogger().warn("ignoring the key objects {}*: {}", prefix, status.ToString());
    error = status;
  }
  // A copy replaces a damaged object.
  return std::ranges::count(entries_, &master_key, &Entry::master_key) > 0 ? Status() : error;
}

Status BranchKeySet::ReadKey(MasterKey& master_key, std::vector<std::string> object_keys,
                             const std::optional<Entry>& current) {
  const std::string current_copy_key = current ? current->GetCopyObjectKey() : "";
  const bool has_current_copy = std::ranges::count(object_keys, current_copy_key) > 0;
  if (current && !has_current_copy) object_keys.push_back(current_copy_key);
  // Among the wrappings of one version, the current object's needs no further request.
  std::ranges::sort(object_keys, std::greater(), [&](const std::string& key) {
    return std::pair(key.substr(0, key.rfind('-')), key == current_copy_key);
  });
  Status first_error;
  for (const std::string& key : object_keys) {
    Result<Entry> entry =
        current && key == current_copy_key ? Result<Entry>(*current) : ReadEntry(master_key, key);
    Status status = entry.ok() ? UnwrapEntry(*entry) : entry.status();
    if (status.ok()) {
      entry->is_current = current.has_value();
      entry->is_stored = !current || (key == current_copy_key && has_current_copy);
      MergeEntry(*std::move(entry));
      return {};
    }
    if (IsTransientError(status.code())) return status;
    if (entry.ok()) rejected_wrapped_keys_.insert(entry->wrapped_key);
    if (first_error.ok()) first_error = status;
  }
  return first_error;
}

Status BranchKeySet::CheckHasNoOtherMasterKey(const std::vector<std::string>& object_keys) const {
  std::set<std::string> identifiers;
  for (const std::string& object_key : object_keys) {
    // Another process with the same key can have started at the same time.
    for (const std::shared_ptr<MasterKey>& master_key : master_keys_) {
      if (object_key == GetBranchObjectKey(*master_key)) return {};
    }
    ASSIGN_OR_RETURN(const BranchObject object,
                     ReadBranchObject(key_store_, object_key, fetch_options_));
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
  Status status = StoreKeys();
  if (status.ok()) status = CopyEarlierWrappings(source);
  // Credentials that cannot write the copies rely on the current objects.
  const auto is_usable = [&](const Entry& entry) {
    return !entry.is_current || IsCurrentWrapping(entry);
  };
  if (status.code() != StatusCode::kPermissionDenied || !GetCurrentKey().ok() ||
      !std::ranges::all_of(entries_, is_usable)) {
    RETURN_IF_ERROR(std::move(status));
  }
  // The source's master key can lose its earlier versions once the source no longer needs them.
  const bool has_outdated_key = std::ranges::any_of(entries_, [&](const Entry& entry) {
    const Entry* const original = source.FindCurrentEntry(*entry.master_key);
    return original != nullptr && entry.GetVersion() < original->GetVersion();
  });
  return has_outdated_key ? RewrapKeys() : Status();
}

Status BranchKeySet::CopyEarlierWrappings(const BranchKeySet& source) const {
  const Result<std::vector<std::string>> object_keys = ListBranchObjects(source.key_store_);
  if (object_keys.status().code() == StatusCode::kPermissionDenied) return {};
  RETURN_IF_ERROR(object_keys);
  for (const Entry& entry : source.entries_) {
    for (const std::string& key : *object_keys) {
      if (!key.starts_with(GetCopyPrefix(*entry.master_key, entry.branch_key.id))) continue;
      const Result<Entry> wrapping = source.ReadEntry(*entry.master_key, key);
      if (wrapping.status().code() == StatusCode::kCorrupt) continue;
      RETURN_IF_ERROR(wrapping);
      RETURN_IF_ERROR(StoreCopy(*wrapping));
    }
  }
  return {};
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

Status BranchKeySet::RewrapKeys(bool is_periodic) {
  Status secondary_status;
  for (Entry entry : std::vector(entries_)) {
    if (entry.GetVersion() == 0) continue;
    const std::string secret(entry.branch_key.secret.begin(), entry.branch_key.secret.end());
    Result<std::string> wrapped_key =
        is_periodic ? entry.master_key->WrapKeyOnce(secret) : entry.master_key->WrapKey(secret);
    if (!wrapped_key.ok()) {
      const bool is_secondary = entry.master_key != master_keys_.front().get();
      if (is_secondary && !IsTransientError(wrapped_key.status().code())) {
        // A trim cannot remove the newest version.
        if (is_periodic || !entry.master_key->MayHaveLaterVersion(entry.wrapped_key)) continue;
        secondary_status = wrapped_key.status().AddContext(fmt::format(
            "the branch key needs version {} of COLDPAGE_SECONDARY_MASTER_KEY {}, which is not its "
            "newest; before a trim of that key, allow it to encrypt and repeat this command, or "
            "finish the change of the master key",
            entry.GetVersion(), entry.master_key->GetIdentifier()));
        continue;
      }
      return wrapped_key.status().AddContext(
          fmt::format("cannot wrap the branch key with the newest version of master key {}",
                      entry.master_key->GetIdentifier()));
    }
    const uint64_t version = entry.master_key->GetKeyVersion(*wrapped_key);
    if (version <= entry.GetVersion()) {
      if (!is_periodic) continue;
      // A restored Vault lacks the entry's version, or has another key with that number.
      ASSIGN_OR_RETURN(const bool is_valid, VerifyWrapping(entry));
      if (is_valid) continue;
    }
    // The request or its reply can be damaged. Also, a token that may no longer decrypt would
    // otherwise store a wrapping in each period.
    ASSIGN_OR_RETURN(const std::string unwrapped_secret, entry.master_key->UnwrapKey(*wrapped_key));
    if (unwrapped_secret != secret) {
      return MakeError(StatusCode::kUnavailable,
                       "master key {} wrapped other bytes than the branch key",
                       entry.master_key->GetIdentifier());
    }
    // Otherwise each running node would store its own wrapping.
    const Result<Entry> current =
        ReadEntry(*entry.master_key, GetBranchObjectKey(*entry.master_key));
    if (IsTransientError(current.status().code())) return current.status();
    bool is_rewrapped = current.ok() && current->branch_key.id == entry.branch_key.id &&
                        current->GetVersion() >= version;
    if (is_rewrapped) {
      ASSIGN_OR_RETURN(is_rewrapped, VerifyWrapping(*current));
    }
    entry.wrapped_key = is_rewrapped ? current->wrapped_key : *std::move(wrapped_key);
    MergeEntry(std::move(entry));
  }
  RETURN_IF_ERROR(StoreKeys());
  return secondary_status;
}

Status BranchKeySet::StoreKeys() {
  for (Entry& entry : entries_) {
    if (entry.is_stored) continue;
    Status status = StoreCopy(entry);
    // Credentials that cannot write the copy rely on the current object.
    if (status.code() == StatusCode::kPermissionDenied && IsCurrentWrapping(entry)) continue;
    RETURN_IF_ERROR(std::move(status));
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
  return GetBranchObject(key_store_, entry.GetCopyObjectKey(), fetch_options_)
      .UpdateObject(create_object, kBranchKeyConflictPolicy);
}

// Replaces only damage, or an earlier or rejected wrapping of the same key, which first gets a
// copy.
Status BranchKeySet::StoreAsCurrent(const Entry& entry) const {
  const std::string object_key = GetBranchObjectKey(*entry.master_key);
  const auto edit_object = [&](const StoreResponse& stored) -> Result<std::optional<Bytes>> {
    const Result<BranchObject> object = DecodeBranchObject(object_key, stored);
    if (!object.ok()) return entry.EncodeObject();
    Entry replaced = entry;
    replaced.wrapped_key = object->wrapped_key;
    if (object->branch_key_id != entry.branch_key.id ||
        (replaced.GetVersion() >= entry.GetVersion() &&
         !rejected_wrapped_keys_.contains(replaced.wrapped_key))) {
      return std::nullopt;
    }
    RETURN_IF_ERROR(StoreCopy(replaced));
    return entry.EncodeObject();
  };
  return GetBranchObject(key_store_, object_key, fetch_options_)
      .UpdateObject(edit_object, kBranchKeyConflictPolicy);
}

Result<BranchKey> BranchKeySet::GetCurrentKey() const {
  if (const Entry* const entry = FindCurrentEntry(*master_keys_.front())) return entry->branch_key;
  return Status(StatusCode::kPermissionDenied, "the key store refused to store a branch key");
}

Status BranchKeySet::EnsureCurrentKeyIsStored() const {
  RETURN_IF_ERROR(GetCurrentKey());
  const Entry& entry = *FindCurrentEntry(*master_keys_.front());
  Status status = StoreCopy(entry);
  if (status.code() != StatusCode::kPermissionDenied) return status;
  // Credentials that cannot write the copy rely on the current object.
  const Result<BranchObject> current =
      ReadBranchObject(key_store_, GetBranchObjectKey(*entry.master_key), fetch_options_);
  return current.ok() && current->branch_key_id == entry.branch_key.id ? Status() : status;
}

}  // namespace coldpage
