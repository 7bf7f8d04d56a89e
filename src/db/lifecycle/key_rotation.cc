// A rotation:
//  1. Add a key to the ring. Earlier keys stay, so no reader or writer needs to know.
//  2. Have the manifest written with it. Every later writer then has the key.
//  3. Replace each other object by the same plaintext under that key, if its ETag is unchanged, so
//     that no deleted object returns.
//  4. Mark the ring as complete, which refuses plaintext from then on.

#include "db/lifecycle/key_rotation.h"

#include <algorithm>

#include "db/commit/expired_versions.h"
#include "db/commit/key_creation.h"
#include "db/commit/time_barrier.h"
#include "db/engine/exclusive_write.h"
#include "db/manifest/manifest_store.h"
#include "fetch/conditional_object.h"
#include "fetch/confirmed_read.h"
#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "keys/block_codec.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kReencryptionConcurrency = 8;
constexpr int kMaxReencryptionAttemptCount = 10;
// Two replies of this size are not damaged in the same way.
constexpr uint64_t kMinRereadOnceBytes = kMiB;
constexpr Duration kManifestRewriteTimeout = std::chrono::seconds(30);
constexpr Duration kManifestRewriteDelay = std::chrono::milliseconds(100);

FetchOptions MakeRotationFetchOptions(uint64_t expected_bytes = 0) {
  return {.context = {.priority = Priority::kBackground, .reason = "key rotation"},
          .expected_bytes = expected_bytes};
}

// Brings the objects of one ring to its current key.
class Reencryptor {
 public:
  Reencryptor(EngineContext& engine, KeyStore& keys, std::string ring_name, KeyRing ring)
      : engine_(engine),
        keys_(keys),
        raw_store_(engine.runtime, keys.GetRawStore()),
        ring_name_(std::move(ring_name)),
        ring_(std::move(ring)) {}

  // The manifest of a store with writers changes only by a write of the protocol.
  Status RewriteManifest() {
    const TimePoint deadline = engine_.runtime.GetTime() + kManifestRewriteTimeout;
    for (;; engine_.runtime.SleepFor(kManifestRewriteDelay)) {
      ASSIGN_OR_RETURN(const bool is_current, HasCurrentKey(GetManifestKey(ring_name_)));
      if (is_current) return {};
      ASSIGN_OR_RETURN(const ManifestPointer stored,
                       ReadManifest(engine_.scheduler, ring_name_, Priority::kLarge));
      Status status = WriteBarrier(engine_, *stored).status();
      if (status.code() != StatusCode::kPreconditionFailed && !IsTransientError(status.code())) {
        return status;
      }
      if (engine_.runtime.GetTime() > deadline) {
        return MakeError(StatusCode::kBusy,
                         "a writer keeps replacing the manifest of database {:?} without its new "
                         "key; check that every process has COLDPAGE_MASTER_KEY",
                         ring_name_);
      }
    }
  }

  Status RewriteObjects(bool marks_complete = true) {
    const auto rewrite_page = [&](const StoreResponse& page) {
      return RunInParallel(engine_.runtime, page.objects.size(), kReencryptionConcurrency,
                           [&](size_t index) { return RewriteObject(page.objects[index]); });
    };
    for (const std::string& prefix : ListRingPrefixes(ring_name_)) {
      RETURN_IF_ERROR(ListConfirmedPages(raw_store_, {.key = prefix}, MakeRotationFetchOptions(),
                                         nullptr, rewrite_page));
    }
    if (!marks_complete) return {};
    const auto mark_complete = [&](KeyRing& ring) {
      if (ring.IsEncrypted() && ring.keys.back() == ring_.keys.back()) {
        ring.state = KeyRing::State::kComplete;
      }
      return Status();
    };
    return keys_.UpdateRing(ring_name_, mark_complete).status();
  }

 private:
  // A key that `ring_` lacks is that of a later rotation, unless the reply is damaged.
  Result<bool> IsCurrentKey(std::optional<KeyId> key_id) const {
    if (!key_id || ring_.FindKey(key_id) != nullptr) return key_id == ring_.keys.back().id;
    ASSIGN_OR_RETURN(const KeyRing latest, keys_.ReadRing(ring_name_));
    return latest.FindKey(key_id) != nullptr;
  }

  Result<bool> HasCurrentKey(const std::string& object_key) {
    const Result<StoreResponse> header = raw_store_.Execute(
        {.key = object_key, .range = {{0, kBlockHeaderBytes}}}, MakeRotationFetchOptions());
    if (header.status().code() == StatusCode::kNotFound) return true;
    if (header.status().code() == StatusCode::kOutOfRange) return false;
    RETURN_IF_ERROR(header);
    return IsCurrentKey(ParseKeyId(header->body.view()));
  }

  Status RewriteObject(const ListedObject& object) {
    for (int attempt_count = 1;; ++attempt_count) {
      ASSIGN_OR_RETURN(const bool is_current, HasCurrentKey(object.key));
      Status status = is_current ? Status() : TryRewriteObject(object);
      if (status.code() == StatusCode::kNotFound) return {};
      if (status.code() != StatusCode::kPreconditionFailed ||
          attempt_count == kMaxReencryptionAttemptCount) {
        return status;
      }
    }
  }

  Status TryRewriteObject(const ListedObject& object) {
    ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                     engine_.bulk_memory.ReserveBytes(3 * object.size));
    DecryptedBlocks blocks;
    // Plaintext has no tag, so only equal replies show that it is undamaged.
    uint64_t previous_checksum = 0;
    const auto is_intact = [&](std::string_view bytes) {
      blocks = DecryptBlocks(ring_, object.key, bytes, 0, bytes.size());
      if (blocks.is_authentic || bytes.size() < kMinRereadOnceBytes) return blocks.is_authentic;
      const uint64_t checksum = ComputeChecksum(bytes);
      return std::exchange(previous_checksum, checksum) == checksum;
    };
    ASSIGN_OR_RETURN(const StoreResponse stored,
                     ReadConfirmedObject(raw_store_, object.key,
                                         MakeRotationFetchOptions(object.size), is_intact));
    const std::optional<KeyId> key_id = ParseKeyId(stored.body.view());
    ASSIGN_OR_RETURN(const bool is_current, IsCurrentKey(key_id));
    // No key opens the late upload of a writer that a destruction has fenced.
    if (is_current || (key_id && ring_.FindKey(key_id) == nullptr)) return {};
    // Its encryption would make the nodes trust it.
    if (!key_id && IsJobDefinition(object.key)) {
      return raw_store_
          .Execute({.method = StoreMethod::kDelete, .key = object.key}, MakeRotationFetchOptions())
          .status();
    }
    if (!key_id && ring_.AllowsPlaintext()) {
      blocks.plaintext = stored.body;
    } else if (!blocks.is_authentic) {
      // A damaged hint is ignored by its readers, and replaced by its next writer.
      if (ring_name_ == kFleetRingName || !ParseObjectKey(ring_name_, object.key)) return {};
      return MakeError(StatusCode::kCorrupt,
                       "object {} {}; `coldpage verify` shows whether a version needs it",
                       object.key,
                       key_id ? "fails authentication"
                              : "is not encrypted, so only a rotation with --force accepts it");
    }
    const Bytes body = EncryptObject(ring_.keys.back(), object.key, blocks.plaintext.view());
    const ConditionalObject target(raw_store_, object.key, MakeRotationFetchOptions());
    return target.WriteObject(stored.etag, body).status();
  }

  EngineContext& engine_;
  KeyStore& keys_;
  FetchScheduler raw_store_;
  const std::string ring_name_;
  const KeyRing ring_;
};

Result<KeyRing> AddKeyToRing(KeyStore& keys, const std::string& ring_name, bool accepts_plaintext) {
  return keys.UpdateRing(ring_name, [&](KeyRing& ring) {
    if (ring.IsEncrypted()) ring.AddRandomKey();
    if (accepts_plaintext) ring.state = KeyRing::State::kEncrypting;
    return Status();
  });
}

Result<KeyRing> MergeIntoBackupRing(KeyStore& destination, const std::string& ring_name,
                                    const KeyRing& original) {
  return destination.UpdateRing(ring_name, [&](KeyRing& ring) {
    ring.MergeSourceRing(original);
    return Status();
  });
}

// The key of an empty object in the store itself, which outlasts a loss of the ring.
std::string GetDestructionRecordKey(const std::string& database_name, KeyId key_id) {
  return fmt::format("destroyed-keys/{}{:08x}", GetDatabasePrefix(database_name), key_id);
}

// `copy` is the backup's ring after its merge with `original`. Marks the keys whose destruction
// only a record shows.
Result<KeyRing> MarkRecordedDestructions(FetchScheduler& source, KeyStore& destination,
                                         const std::string& ring_name, const KeyRing& original,
                                         KeyRing copy) {
  std::vector<KeyId> key_ids;
  for (const DataKey& key : copy.keys) {
    if (original.FindKey(key.id) != nullptr || copy.IsMarked(key.id)) continue;
    const Result<StoreResponse> record = source.Execute(
        {.key = GetDestructionRecordKey(ring_name, key.id)}, MakeRotationFetchOptions());
    if (record.status().code() == StatusCode::kNotFound) continue;
    RETURN_IF_ERROR(record);
    key_ids.push_back(key.id);
  }
  if (key_ids.empty()) return copy;
  return destination.UpdateRing(ring_name, [&](KeyRing& ring) {
    for (const KeyId key_id : key_ids) ring.MarkKey(key_id);
    ring.MergeSourceRing(original);  // This replaces a marked current key.
    return Status();
  });
}

// One run of DestroyDatabaseKeys. Another run can finish first, and the name can then be reused. So
// each step that could harm a later database requires that the ring still has `target_key_id_`,
// whose mark blocks every creation.
class KeyDestruction {
 public:
  KeyDestruction(Engine& engine, std::string database_name, KeyId target_key_id)
      : engine_(engine), database_name_(std::move(database_name)), target_key_id_(target_key_id) {}

  Result<PurgeReport> DestroyKeys() {
    // A purge's error can say that cleanup finishes it, but only this function destroys keys.
    constexpr std::string_view kErrorContext =
        "the keys are not destroyed until this command succeeds";
    // The name's tombstone needs a key that has encrypted no data, so the first purge precedes it.
    const Result<PurgeReport> first_report = MarkKeysAndPurge();
    if (!first_report.ok()) return first_report.status().AddContext(kErrorContext);
    Result<PurgeReport> report = ReplaceKeys();
    if (!report.ok()) {
      return MakeError(StatusCode::kPartiallySaved, "database {:?} is purged, but {}: {}",
                       database_name_, kErrorContext, report.status().message());
    }
    report->deleted_object_count += first_report->deleted_object_count;
    report->deleted_bytes += first_report->deleted_bytes;
    return report;
  }

 private:
  // Returns kAlreadyExists once a run has removed the target key.
  Status CheckIsUnfinished() const {
    ASSIGN_OR_RETURN(const KeyRing ring, keys_.ReadRing(database_name_));
    return CheckHasTargetKey(ring);
  }

  Status CheckHasTargetKey(const KeyRing& ring) const {
    if (ring.FindKey(target_key_id_) != nullptr) return {};
    return MakeError(
        ring.IsMarked(target_key_id_) ? StatusCode::kAlreadyExists : StatusCode::kUnsupported,
        "the ring of database {:?} no longer has key {:08x}", database_name_, target_key_id_);
  }

  Result<KeyRing> MarkKeys(bool adds_key) {
    return keys_.UpdateRing(database_name_, [&](KeyRing& ring) {
      RETURN_IF_ERROR(CheckHasTargetKey(ring));
      for (const DataKey& key : ring.keys) ring.MarkKey(key.id);
      if (adds_key) ring.AddRandomKey();
      return Status();
    });
  }

  Result<PurgeReport> PurgeName() {
    return PurgeDatabase(engine_, database_name_, true, [this] { return CheckIsUnfinished(); });
  }

  Result<PurgeReport> MarkKeysAndPurge() {
    RETURN_IF_ERROR(MarkKeys(/*adds_key=*/false));
    Result<PurgeReport> report = PurgeName();
    if (report.status().code() != StatusCode::kNoSuchDatabase) return report;
    // A name with a ring is not mistyped, even if it has no objects. It gets a manifest, without
    // which a purge would not fence a creation that has read the ring.
    ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_name_));
    RETURN_IF_ERROR(RunExclusiveWrite(
        *database, true, [this](const Manifest&) { return CheckIsUnfinished(); },
        [&](WriteAccess& access) { return PublishTakeover(*database, *access.queue); }));
    return PurgeReport();
  }

  Result<PurgeReport> ReplaceKeys() {
    ASSIGN_OR_RETURN(const KeyRing ring, MarkKeys(/*adds_key=*/true));
    // This second purge fences every writer that does not have the new key.
    ASSIGN_OR_RETURN(PurgeReport report, PurgeName());
    for (const DataKey& key : std::span(ring.keys).first(ring.keys.size() - 1)) {
      RETURN_IF_ERROR(engine_.GetScheduler().Execute(
          {.method = StoreMethod::kPut, .key = GetDestructionRecordKey(database_name_, key.id)},
          MakeRotationFetchOptions()));
    }
    RETURN_IF_ERROR(keys_.UpdateRing(database_name_, [&](KeyRing& current_ring) {
      for (const DataKey& key : ring.keys) {
        if (key != ring.keys.back()) current_ring.DestroyKey(key.id);
      }
      if (current_ring.IsEncrypted() && current_ring.keys.back() == ring.keys.back()) {
        current_ring.state = KeyRing::State::kComplete;
      }
      return Status();
    }));
    return report;
  }

  Engine& engine_;
  KeyStore& keys_ = *engine_.GetContext().options.keys;
  const std::string database_name_;
  const KeyId target_key_id_;
};

// Requires that `ring`, that of the database, is encrypted.
Result<PurgeReport> RunKeyDestructions(Engine& engine, const std::string& database_name,
                                       KeyRing ring) {
  for (;;) {
    // The oldest key, since a run that is about to succeed has added that of the next database.
    const KeyId target_key_id = ring.keys.front().id;
    Result<PurgeReport> report = KeyDestruction(engine, database_name, target_key_id).DestroyKeys();
    if (report.ok()) return report;
    Result<KeyRing> latest = engine.GetContext().options.keys->ReadRing(database_name);
    if (!latest.ok() || latest->FindKey(target_key_id) || !latest->IsMarked(target_key_id)) {
      return report;
    }
    // Another run has succeeded. If this one has marked that run's new key, it must remove it.
    if (!latest->HasMarkedKey()) return PurgeReport();
    ring = *std::move(latest);
  }
}

}  // namespace

Status RotateDatabaseKey(Engine& engine, const std::string& database_name, bool accepts_plaintext) {
  EngineContext& context = engine.GetContext();
  if (!context.options.keys) return MakeMissingMasterKeyError();
  KeyStore& keys = *context.options.keys;
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  if (accepts_plaintext) RETURN_IF_ERROR(AddKeyToRing(keys, database_name, true));
  // This also refuses a database whose key is missing, before it would get another.
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadManifest(context.scheduler, database_name, Priority::kLarge));
  if (stored->manifest.state() == Manifest::ABSENT) return CheckIsLive(stored->manifest);
  ASSIGN_OR_RETURN(const bool is_backup, IsUnservedBackupCopy(context, stored->manifest));
  if (is_backup) {
    return {StatusCode::kInvalidArgument,
            "the store is a backup; rotate the keys of its source, and run the backup again"};
  }
  ASSIGN_OR_RETURN(KeyRing ring, AddKeyToRing(keys, database_name, false));
  if (!ring.IsEncrypted()) {
    RETURN_IF_ERROR(CreateDatabaseKey(context, database_name, /*has_plain_objects=*/true));
    ASSIGN_OR_RETURN(ring, keys.ReadRing(database_name));
  }
  Reencryptor reencryptor(context, keys, database_name, std::move(ring));
  RETURN_IF_ERROR(reencryptor.RewriteManifest());
  return reencryptor.RewriteObjects();
}

Status RotateFleetKey(Engine& engine) {
  EngineContext& context = engine.GetContext();
  if (!context.options.keys) return MakeMissingMasterKeyError();
  const std::string ring_name(kFleetRingName);
  ASSIGN_OR_RETURN(KeyRing ring, AddKeyToRing(*context.options.keys, ring_name, false));
  if (!ring.IsEncrypted()) return {};
  return Reencryptor(context, *context.options.keys, ring_name, std::move(ring)).RewriteObjects();
}

Result<PurgeReport> DestroyDatabaseKeys(Engine& engine, const std::string& database_name) {
  EngineContext& context = engine.GetContext();
  if (!context.options.keys) return MakeMissingMasterKeyError();
  KeyStore& keys = *context.options.keys;
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadReplaceableManifest(context.scheduler, database_name));
  ASSIGN_OR_RETURN(const KeyRing first_ring, keys.ReadRing(database_name));
  if (!first_ring.IsEncrypted()) {
    if (stored->etag.empty()) return CheckIsLive(stored->manifest);
    return MakeError(StatusCode::kInvalidArgument,
                     "database {0:?} is not encrypted, so it has no key; `coldpage delete {0} "
                     "--purge` erases it",
                     database_name);
  }
  ASSIGN_OR_RETURN(PurgeReport report, RunKeyDestructions(engine, database_name, first_ring));
  // The nodes drop their copies of the ring.
  if (const Status status = context.deletion_log.AppendName(database_name); !status.ok()) {
    return MakeError(StatusCode::kPartiallySaved,
                     "the keys of database {:?} are destroyed, but nodes can have them in memory "
                     "until this command succeeds: {}",
                     database_name, status.message());
  }
  const Result<bool> has_old_versions = keys.HasOldRingVersions(database_name);
  if (has_old_versions.ok() && !*has_old_versions) return report;
  return MakeError(
      StatusCode::kPartiallySaved,
      "the keys of database {:?} are removed from the object {}, but {}", database_name,
      GetKeyRingKey(database_name),
      has_old_versions.ok()
          ? "the key store keeps them in old versions of it; turn soft delete and "
            "versioning off, remove those or let them expire, and repeat this command"
          : "its old versions cannot be listed: " + has_old_versions.status().message());
}

Status CopyWithKeys(EngineContext& source, KeyStore& destination, const std::string& ring_name,
                    const std::function<Status()>& copy_objects) {
  ASSIGN_OR_RETURN(const KeyRing original, source.options.keys->ReadRing(ring_name));
  if (!original.IsEncrypted()) return copy_objects();
  ASSIGN_OR_RETURN(KeyRing copy, MergeIntoBackupRing(destination, ring_name, original));
  if (ring_name != kFleetRingName) {
    ASSIGN_OR_RETURN(copy, MarkRecordedDestructions(source.scheduler, destination, ring_name,
                                                    original, std::move(copy)));
  }
  RETURN_IF_ERROR(copy_objects());
  if (copy.state != KeyRing::State::kComplete) {
    RETURN_IF_ERROR(Reencryptor(source, destination, ring_name, copy)
                        .RewriteObjects(/*marks_complete=*/!original.AllowsPlaintext()));
  }
  // Every object now has the current key of `copy`, or a later one.
  std::vector<KeyId> destroyed_ids = copy.ListKeysDestroyedInSource(original);
  if (destroyed_ids.empty()) return {};
  // An outdated `original` can lack a later key of the source, which a recovery needs.
  ASSIGN_OR_RETURN(const KeyRing latest, source.options.keys->ReadRing(ring_name));
  std::erase_if(destroyed_ids, [&](KeyId key_id) { return latest.FindKey(key_id); });
  const auto destroy_keys = [&](KeyRing& ring) {
    for (const KeyId key_id : destroyed_ids) ring.DestroyKey(key_id);
    return Status();
  };
  return destination.UpdateRing(ring_name, destroy_keys).status();
}

Status CopyKeysOfManifest(KeyStore& source, KeyStore& destination,
                          const std::string& database_name) {
  const KeyRingCache::EntryPointer cached = source.GetRingCache()->FindRing(database_name);
  ASSIGN_OR_RETURN(const KeyRing original,
                   cached ? Result<KeyRing>(cached->ring) : source.ReadRing(database_name));
  if (!original.IsEncrypted()) return {};
  if (const KeyRingCache::EntryPointer copy = destination.GetRingCache()->FindRing(database_name)) {
    KeyRing merged = copy->ring;
    merged.MergeSourceRing(original);
    if (merged == copy->ring) return {};
  }
  return MergeIntoBackupRing(destination, database_name, original).status();
}

}  // namespace coldpage
