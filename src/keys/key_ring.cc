#include "keys/key_ring.h"

#include <algorithm>

#include "format/keys.h"
#include "util/checksummed_payload.h"

namespace coldpage {
namespace {

constexpr uint64_t kKeyRingLayoutVersion = 1;
constexpr std::array<std::string_view, 2> kFleetRingPrefixes = {kFleetRingName, "jobs/"};

std::string GetRingContext(std::string_view ring_name) {
  return fmt::format("key ring {}", ring_name);
}

}  // namespace

const DataKey* KeyRing::FindKey(std::optional<KeyId> key_id) const {
  const auto found = std::find_if(keys.rbegin(), keys.rend(),
                                  [&](const DataKey& key) { return key.id == key_id; });
  return found == keys.rend() ? nullptr : &*found;
}

void KeyRing::SetCurrentKey(const DataKey& key) {
  if (IsEncrypted() && keys.back() == key) return;
  std::erase(keys, key);
  keys.push_back(key);
  state = std::min(state, State::kRotating);
}

void KeyRing::AddRandomKey() {
  KeyId key_id = 0;
  do {
    key_id = ByteReader(GenerateRandomBytes(sizeof(key_id))).ReadFixed<KeyId>();
  } while (FindKey(key_id) != nullptr || IsMarked(key_id) || IsMarked(~key_id));
  SetCurrentKey({key_id, GenerateKey()});
}

bool KeyRing::IsMarked(KeyId key_id) const {
  return std::ranges::count(destroyed_key_ids, key_id) > 0;
}

bool KeyRing::HasMarkedKey() const {
  return std::ranges::any_of(keys, [&](const DataKey& key) { return IsMarked(key.id); });
}

void KeyRing::MarkKey(KeyId key_id) {
  if (!IsMarked(key_id)) destroyed_key_ids.push_back(key_id);
}

void KeyRing::DestroyKey(KeyId key_id) {
  std::erase_if(keys, [&](const DataKey& key) { return key.id == key_id; });
  MarkKey(key_id);
}

void KeyRing::MergeSourceRing(const KeyRing& source) {
  if (!source.IsEncrypted()) return;
  for (const DataKey& key : source.keys) {
    if (FindKey(key.id) == nullptr && !IsMarked(key.id)) SetCurrentKey(key);
  }
  // A recovery can give this ring to the source, with its plain objects.
  if (source.AllowsPlaintext()) state = State::kEncrypting;
  // Until a destruction has added its key, the source can still have the database.
  if (!source.IsMarked(source.keys.back().id)) {
    for (const KeyId key_id : source.destroyed_key_ids) MarkKey(key_id);
  }
  // Not an earlier key, whose objects a paused run would rewrite with the marked one.
  if (!IsEncrypted() || IsMarked(keys.back().id)) AddRandomKey();
}

std::vector<KeyId> KeyRing::ListKeysDestroyedInSource(const KeyRing& source) const {
  const auto first_live_key = std::ranges::find_if(keys, [&](const DataKey& key) {
    return source.FindKey(key.id) != nullptr && !source.IsMarked(key.id) && !IsMarked(key.id);
  });
  // An earlier key that the source lacks, as after a recovery of the database, has the same data.
  // If the source has lost its ring since the destruction, only this ring has the marks.
  const auto destroys_earlier_key = [&](auto key) {
    return first_live_key != keys.end() && key < first_live_key &&
           (!source.destroyed_key_ids.empty() ||
            std::any_of(key, first_live_key, [&](const DataKey& later) {
              return IsMarked(later.id) && source.FindKey(later.id) == nullptr;
            }));
  };
  std::vector<KeyId> key_ids;
  for (auto key = keys.begin(); key != keys.end(); ++key) {
    if (source.FindKey(key->id) != nullptr) continue;
    if (IsMarked(key->id) || destroys_earlier_key(key)) key_ids.push_back(key->id);
  }
  return key_ids;
}

std::optional<std::string> FindRingName(std::string_view object_key) {
  const std::string_view prefix = object_key.substr(0, object_key.find('/') + 1);
  if (std::ranges::count(kFleetRingPrefixes, prefix) > 0) return std::string(kFleetRingName);
  return ParseDatabasePrefix(prefix);
}

std::vector<std::string> ListRingPrefixes(std::string_view ring_name) {
  if (ring_name != kFleetRingName) return {GetDatabasePrefix(ring_name)};
  return {kFleetRingPrefixes.begin(), kFleetRingPrefixes.end()};
}

bool IsJobDefinition(std::string_view object_key) {
  return object_key.starts_with("jobs/specs/") || object_key.starts_with("jobs/names/");
}

std::string GetKeyRingKey(std::string_view ring_name) {
  std::string prefix = ListRingPrefixes(ring_name).front();
  prefix.pop_back();
  return "keys/" + prefix;
}

std::string EncodeKeyRing(const KeyRing& ring, std::string_view ring_name,
                          const BranchKey& branch_key) {
  std::string plaintext;
  AppendVarint(plaintext, ring.version);
  AppendFixed(plaintext, ring.state);
  AppendVarint(plaintext, ring.keys.size());
  for (const DataKey& key : ring.keys) {
    AppendFixed(plaintext, key.id);
    AppendFixed(plaintext, key.secret);
  }
  // A backup run of 0.4.0 removes every listed key, so a mark is the complement of its key's id.
  for (const KeyId key_id : ring.destroyed_key_ids) {
    AppendFixed(plaintext, ring.FindKey(key_id) != nullptr ? ~key_id : key_id);
  }
  std::string payload;
  AppendFixed(payload, branch_key.id);
  payload += EncryptValue(branch_key.secret, GetRingContext(ring_name), plaintext);
  return PrependChecksum(payload, kKeyRingLayoutVersion);
}

Result<KeyRing> DecodeKeyRing(std::string_view bytes, std::string_view ring_name,
                              std::span<const BranchKey> branch_keys) {
  ByteReader payload = OpenChecksummedPayload(bytes, kKeyRingLayoutVersion);
  KeyRing ring{.branch_key_id = payload.ReadFixed<uint64_t>()};
  const auto branch_key = std::ranges::find(branch_keys, ring.branch_key_id, &BranchKey::id);
  if (payload.ok() && branch_key == branch_keys.end()) {
    return MakeError(StatusCode::kUnsupported,
                     "the key of database {:?} is wrapped by another master key; set "
                     "COLDPAGE_MASTER_KEY or COLDPAGE_SECONDARY_MASTER_KEY to that key. After a "
                     "recovery of the key store, restart this process",
                     ring_name);
  }
  const std::string plaintext =
      payload.ok()
          ? DecryptValue(branch_key->secret, GetRingContext(ring_name), payload.GetRemaining())
                .value_or("")
          : "";
  ByteReader reader(plaintext);
  ring.version = reader.ReadVarint();
  ring.state = reader.ReadFixed<KeyRing::State>();
  for (uint64_t key_count = reader.ReadVarint(); reader.ok() && key_count > 0; --key_count) {
    ring.keys.push_back({reader.ReadFixed<KeyId>(), reader.ReadFixed<SecretKey>()});
  }
  while (!reader.IsAtEnd()) {
    const auto key_id = reader.ReadFixed<KeyId>();
    ring.destroyed_key_ids.push_back(ring.FindKey(~key_id) != nullptr ? ~key_id : key_id);
  }
  if (reader.ok() && ring.IsEncrypted() && ring.state <= KeyRing::State::kComplete) return ring;
  return MakeError(StatusCode::kCorrupt,
                   "the key object {} is damaged; copy it from a backup of the key store",
                   GetKeyRingKey(ring_name));
}

}  // namespace coldpage
