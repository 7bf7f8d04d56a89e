#include "db/manifest/manifest_store.h"

#include <algorithm>
#include <set>

#include "db/manifest/retention.h"
#include "fetch/confirmed_read.h"
#include "format/keys.h"
#include "util/cancellable_wait.h"
#include "util/coding.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr int kMaxDamagedReadCount = 3;
// One `verify` or backup reads thousands of copies, and must not report any intact one as damaged.
constexpr int kMaxDamagedCopyReadCount = 8;
constexpr int kCopyCompressionLevel = 3;

struct ManifestFetch {
  FetchScheduler& scheduler;
  std::string database_name;
  ManifestPointer known;
  FetchOptions options;
  ManifestCallback callback;
  int read_count = 0;
};

Result<ManifestPointer> DecodeResponse(const ManifestFetch& fetch,
                                       const Result<StoreResponse>& response) {
  auto stored = std::make_shared<StoredManifest>();
  if (response.status().code() == StatusCode::kNotFound) {
    stored->manifest.set_database_name(fetch.database_name);
    return stored;
  }
  RETURN_IF_ERROR(response);
  if (response->is_not_modified && fetch.known) return fetch.known;
  ASSIGN_OR_RETURN(stored->manifest, DecodeManifest(response->body.view(), fetch.database_name));
  stored->etag = response->etag;
  stored->size = response->body.size();
  stored->format_version = GetManifestFormatVersion(response->body.view());
  if (response->last_modified) {
    const auto second = std::chrono::floor<std::chrono::seconds>(*response->last_modified);
    stored->save_time = ToWholeMilliseconds(second.time_since_epoch()) + 999;
  }
  return stored;
}

void SubmitFetch(const std::shared_ptr<ManifestFetch>& fetch) {
  fetch->scheduler.Submit(
      {.key = GetManifestKey(fetch->database_name),
       .if_none_match = fetch->known ? fetch->known->etag : ""},
      fetch->options, [fetch](const Result<StoreResponse>& response) {
        Result<ManifestPointer> result = DecodeResponse(*fetch, response);
        if (response.ok() && !result.ok() && ++fetch->read_count < kMaxDamagedReadCount) {
          SubmitFetch(fetch);
        } else {
          fetch->callback(std::move(result));
        }
      });
}

Status ExplainMissingCopy(FetchScheduler& scheduler, const std::string& database_name,
                          const ObjectName& name, uint64_t archived_version, Priority priority) {
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadManifest(scheduler, database_name, priority));
  const bool is_listed = std::ranges::any_of(
      ListManifestCopies(stored->manifest),
      [&](const ObjectName& listed) { return GetObjectId(listed) == GetObjectId(name); });
  const bool is_archived =
      archived_version >= stored->manifest.archive_start_version() &&
      std::ranges::any_of(stored->manifest.archive(), [&](const ArchiveEntry& entry) {
        // After an undelete, the range of a leaf can enclose the versions of another database.
        return GetObjectId(entry.object()) == GetObjectId(name) ||
               (entry.level() > 0 && entry.first_version() <= archived_version &&
                archived_version <= entry.last_version());
      });
  return MakeError(is_listed || is_archived ? StatusCode::kCorrupt : StatusCode::kSnapshotExpired,
                   "retained manifest {} does not exist", GetObjectKey(database_name, name));
}

}  // namespace

void FetchManifest(FetchScheduler& scheduler, const std::string& database_name,
                   const ManifestPointer& known, FetchOptions options, ManifestCallback callback) {
  options.tenant = database_name;
  options.context.reason = "manifest";
  SubmitFetch(std::make_shared<ManifestFetch>(
      ManifestFetch{scheduler, database_name, known, std::move(options), std::move(callback)}));
}

Result<ManifestPointer> ReadManifest(FetchScheduler& scheduler, const std::string& database_name,
                                     Priority priority, Duration timeout) {
  const Future<Result<ManifestPointer>> result(scheduler.GetRuntime());
  FetchManifest(scheduler, database_name, nullptr,
                {.context = {.priority = priority}, .timeout = timeout},
                [result](Result<ManifestPointer> stored) { result.SetValue(std::move(stored)); });
  // A read that resolves the outcome of a write has another priority, and must not be cancelled.
  if (priority == Priority::kInteractive) {
    RETURN_IF_ERROR(WaitUnlessCancelled(scheduler.GetRuntime(), result));
  }
  return result.WaitForValue();
}

Result<ManifestPointer> ReadReplaceableManifest(FetchScheduler& scheduler,
                                                const std::string& database_name) {
  const ManifestFetch fetch{
      scheduler,
      database_name,
      nullptr,
      {.context = {.priority = Priority::kLarge, .reason = "manifest"}, .tenant = database_name}};
  const Result<StoreResponse> response = ReadConfirmedResponse(
      scheduler, {.key = GetManifestKey(database_name), .accepts_destroyed_key = true},
      fetch.options,
      [&](std::string_view bytes) { return DecodeManifest(bytes, database_name).ok(); });
  Result<ManifestPointer> stored = DecodeResponse(fetch, response);
  if (!response.ok() || (stored.status().code() != StatusCode::kCorrupt &&
                         (stored.ok() || !HasDamagedFormatVersion(response->body.view())))) {
    return stored;
  }
  auto damaged = std::make_shared<StoredManifest>(StoredManifest{.etag = response->etag});
  damaged->manifest.set_database_name(database_name);
  return damaged;
}

Result<std::string> EncodeStoredManifest(const StoredManifest& stored) {
  ASSIGN_OR_RETURN(const std::string manifest_bytes, EncodeManifest(stored.manifest));
  std::string bytes;
  AppendLengthPrefixed(bytes, stored.etag);
  AppendVarint(bytes, stored.format_version);
  AppendVarint(bytes, stored.save_time);
  return bytes + manifest_bytes;
}

Result<ManifestPointer> DecodeStoredManifest(std::string_view bytes,
                                             std::string_view database_name) {
  ByteReader reader(bytes);
  auto stored = std::make_shared<StoredManifest>();
  stored->etag = reader.ReadLengthPrefixed();
  stored->format_version = reader.ReadVarint();
  stored->save_time = reader.ReadVarint();
  stored->size = reader.GetRemaining().size();
  ASSIGN_OR_RETURN(stored->manifest, DecodeManifest(reader.GetRemaining(), database_name));
  return stored;
}

Status CheckIsLive(const Manifest& manifest) {
  if (manifest.state() == Manifest::LIVE) return {};
  return MakeError(StatusCode::kNoSuchDatabase, "database {:?} does not exist{}",
                   manifest.database_name(),
                   manifest.state() == Manifest::CREATING ? ": its creation is unfinished" : "");
}

Result<std::string> EncodeManifestCopy(Manifest manifest, const ObjectName& name,
                                       bool keeps_labels) {
  manifest.clear_history();
  manifest.clear_epoch_starts();
  manifest.clear_removed_labels();
  manifest.clear_request_log();
  manifest.clear_push_records();
  manifest.clear_deleted_databases();
  // An undelete restores both.
  if (!keeps_labels) {
    EraseIf(*manifest.mutable_retained(), std::not_fn(IsLoggedVersion));
    manifest.clear_grace_periods();
  }
  manifest.set_commit_id(name.nonce());
  // Each page of a log is compressed alone, which leaves what its records have in common.
  ASSIGN_OR_RETURN(const std::string bytes, EncodeManifest(manifest));
  return Compress(bytes, kCopyCompressionLevel);
}

Result<Manifest> DecodeManifestCopy(std::string_view bytes, std::string_view database_name) {
  // Format 1 did not compress its copies.
  if (bytes.starts_with(kManifestMagic)) return DecodeManifest(bytes, database_name);
  ASSIGN_OR_RETURN(const std::string decompressed, Decompress(bytes, kMaxManifestBytes));
  return DecodeManifest(decompressed, database_name);
}

std::vector<ObjectName> ListManifestCopies(const Manifest& manifest) {
  std::vector<ObjectName> names;
  std::set<ObjectId> seen;
  const auto add_copy = [&](const auto& entry) {
    if (entry.has_manifest_copy() && seen.insert(GetObjectId(entry.manifest_copy())).second) {
      names.push_back(entry.manifest_copy());
    }
  };
  for (const RetainedVersion& retained : manifest.retained()) add_copy(retained);
  for (const GracePeriod& period : manifest.grace_periods()) add_copy(period);
  for (const DeletedDatabase& deleted : manifest.deleted_databases()) add_copy(deleted);
  return names;
}

Result<Manifest> ReadManifestCopy(FetchScheduler& scheduler, const std::string& database_name,
                                  const ObjectName& name, const FetchContext& context,
                                  uint64_t archived_version) {
  const std::string key = GetObjectKey(database_name, name);
  for (int read_count = 1;; ++read_count) {
    const Result<StoreResponse> response =
        scheduler.Execute({.key = key}, {.context = context, .tenant = database_name});
    if (response.status().code() == StatusCode::kNotFound) {
      return ExplainMissingCopy(scheduler, database_name, name, archived_version, context.priority);
    }
    RETURN_IF_ERROR(response);
    Result<Manifest> copy = DecodeManifestCopy(response->body.view(), database_name);
    if (copy.ok() && copy->commit_id() != name.nonce()) {
      copy = Status(StatusCode::kCorrupt, "the bytes belong to another object");
    }
    if (copy.ok()) return copy;
    if (read_count == kMaxDamagedCopyReadCount) return copy.status().AddContext(key);
  }
}

}  // namespace coldpage
