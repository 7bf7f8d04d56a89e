#include "tests/simulator/store_checker.h"

#include "db/manifest/catalog_markers.h"
#include "db/manifest/manifest_store.h"
#include "format/keys.h"
#include "snapshot/tiered_cache.h"

namespace coldpage::simulator {
namespace {

std::vector<std::string> ListContentKeys(const Manifest& manifest) {
  std::vector<std::string> keys;
  for (const ObjectRef& object : manifest.content().objects()) {
    keys.push_back(GetObjectKey(manifest.database_name(), object.name()));
  }
  return keys;
}

std::set<std::string> ListLabels(const Manifest& manifest) {
  std::set<std::string> labels;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (!retained.label().empty()) labels.insert(retained.label());
  }
  return labels;
}

}  // namespace

StoreChecker::StoreChecker(MemoryStore& bucket, const PageStates& states,
                           std::deque<DatabaseModel>& models, Recorder& recorder)
    : bucket_(bucket),
      read_state_(std::bind_front(&PageStates::ReadAllPages, &states)),
      recorder_(recorder) {
  const std::shared_ptr<TieredCache> cache = *TieredCache::Open(runtime_, {});
  for (DatabaseModel& model : models) {
    databases_[model.GetName()] = {
        .model = &model,
        .loader = SnapshotLoader::Create(model.GetName(), fetch_scheduler_, cache)};
  }
}

StoreChecker::~StoreChecker() {
  runtime_.Spawn([this] { fetch_scheduler_.Shutdown(); });
  scheduler_.RunEvents();
}

void StoreChecker::CheckWrite(ProcessId writer, const StoreRequest& request, WallTime now) {
  feed_checker_.CheckWrite(request);
  const auto prefix = ParseDatabasePrefix(request.key.substr(0, request.key.find('/') + 1));
  if (!prefix) return;
  StoredDatabase& database = databases_.at(*prefix);
  if (request.method == StoreMethod::kDelete) {
    CheckDelete(database, writer, request.key, now);
  } else if (request.key == GetManifestKey(*prefix)) {
    CheckManifest(database, writer, request.body, now);
  } else if (ParseObjectKey(*prefix, request.key)) {
    const Bytes body = bucket_.GetObject(request.key).value_or(Bytes());
    if (object_bodies_.try_emplace(request.key, body).first->second.view() != body.view()) {
      recorder_.ReportViolation("manifest rules", "p{} reuses the name {}", writer, request.key);
    }
  }
}

void StoreChecker::CheckDelete(const StoredDatabase& database, ProcessId writer,
                               const std::string& key, WallTime now) const {
  if (key == GetManifestKey(database.model->GetName()) || database.referenced_keys.contains(key)) {
    recorder_.ReportViolation("P4", "p{} deletes {}, which version {} references", writer, key,
                              database.manifest.version());
  }
  const auto drop_time = database.drop_times.find(key);
  if (!reader_grace_period_ || drop_time == database.drop_times.end()) return;
  recorder_.CountEvent("path: delete after a checked grace period");
  if (now < drop_time->second + *reader_grace_period_) {
    recorder_.ReportViolation("reader grace period", "p{} deletes {} after {:.0f} ms", writer, key,
                              ToMilliseconds(now - drop_time->second));
  }
}

void StoreChecker::CheckManifest(StoredDatabase& database, ProcessId writer, const Bytes& body,
                                 WallTime now) {
  const std::string& name = database.model->GetName();
  Result<Manifest> next = DecodeManifest(body.view(), name);
  if (!next.ok()) recorder_.ReportViolation("P2", "{}", next.status().ToString());
  std::set<std::string> keys = ListReferencedKeys(*next);
  CheckReferences(database, *next, keys);

  std::string content_bytes = next->content().SerializeAsString();
  if (next->state() != Manifest::LIVE) {
    database.state.reset();
    const std::vector<std::string> marker_keys = bucket_.ListKeys(std::string(kCatalogPrefix));
    if (std::ranges::count(marker_keys, name, ParseCatalogMarkerKey) == 0) {
      recorder_.ReportViolation("manifest rules", "version {} of {} has no catalog marker",
                                next->version(), name);
    }
  } else if (!database.state || content_bytes != database.content_bytes) {
    database.state = ReadState(database, next->content());
  }
  recorder_.LogEvent(
      "  manifest {}: version={} epoch={} sealed={} owner={}:{:x} state={} log={} objects={}", name,
      next->version(), next->epoch(), next->sealed_sequence(), next->owner().node_id(),
      next->owner().id(),
      database.state ? std::to_string(*database.state) : Manifest::State_Name(next->state()),
      next->content().log_size(), keys.size());
  recorder_.AddToHash(std::hash<std::string_view>()(body.view()));
  const bool is_barrier = next->commit_id() == database.manifest.commit_id();
  if (is_barrier) writer = database.model->GetLastWriter();
  const bool has_same_writer = writer == database.model->GetLastWriter();
  database.model->RecordPublication(next->version(), writer, database.state,
                                    next->lineage_id() != database.manifest.lineage_id(),
                                    is_barrier);
  if (is_barrier) {
    CheckBarrier(database.manifest, *next);
  } else {
    CheckSuccession(database.manifest, *next, has_same_writer);
  }
  database.model->RecordLabels(ListLabels(*next));
  for (std::string& key : ListContentKeys(database.manifest)) {
    database.drop_times[std::move(key)] = now;
  }
  // A delete, also that of a forced undelete, ends the grace periods.
  if (next->state() != Manifest::LIVE || database.model->IsLastWriteUndelete())
    database.drop_times.clear();
  database.manifest = *std::move(next);
  database.content_bytes = std::move(content_bytes);
  database.referenced_keys = std::move(keys);
}

void StoreChecker::CheckBarrier(const Manifest& previous, const Manifest& next) const {
  recorder_.CountEvent("path: barrier");
  const auto serialize_without_times = [](Manifest manifest) {
    manifest.clear_version();
    manifest.clear_write_time();
    manifest.clear_deletion_time();
    manifest.clear_delayed_writes();
    manifest.clear_expired_through_time();
    return manifest.SerializeAsString();
  };
  if (next.version() != previous.version() + 1 || next.write_time() < previous.write_time() ||
      serialize_without_times(next) != serialize_without_times(previous)) {
    recorder_.ReportViolation("P3", "version {} repeats a commit_id, but is not a barrier",
                              next.version());
  }
}

void StoreChecker::CheckSuccession(const Manifest& previous, const Manifest& next,
                                   bool has_same_writer) const {
  const bool is_same_epoch = next.epoch() == previous.epoch();
  if (is_same_epoch && (!has_same_writer || previous.owner().id() == 0 ||
                        (next.owner().id() != 0 && next.owner().id() != previous.owner().id()))) {
    recorder_.ReportViolation("P3", "epoch {} has a second writer", next.epoch());
  }
  const bool has_commits = next.state() == Manifest::LIVE &&
                           next.lineage_id() == previous.lineage_id() &&
                           next.state_id() != previous.state_id();
  const uint64_t version_count =
      has_commits ? next.content().commit_number() - previous.content().commit_number() : 1;
  if (next.version() != previous.version() + version_count ||
      (is_same_epoch ? next.sealed_sequence() < previous.sealed_sequence()
                     : next.epoch() != previous.epoch() + 1)) {
    recorder_.ReportViolation("manifest rules",
                              "version, epoch and sealed_sequence go from {}/{}/{} to {}/{}/{}",
                              previous.version(), previous.epoch(), previous.sealed_sequence(),
                              next.version(), next.epoch(), next.sealed_sequence());
  }
}

const Manifest& StoreChecker::AddCopyKey(const Manifest& manifest, const ObjectName& name,
                                         std::set<std::string>& keys) {
  const std::string key = GetObjectKey(manifest.database_name(), name);
  keys.insert(key);
  const auto [entry, is_new] = manifest_copies_.try_emplace(key);
  if (is_new) {
    Result<Manifest> copy = DecodeManifestCopy(bucket_.GetObject(key).value_or(Bytes()).view(),
                                               manifest.database_name());
    if (!copy.ok()) recorder_.ReportViolation("P4", "retained manifest {} is missing", key);
    entry->second = *std::move(copy);
  }
  return entry->second;
}

void StoreChecker::AddArchiveKeys(const Manifest& manifest, const Manifest& parent,
                                  std::set<std::string>& keys) {
  for (const ArchiveEntry& entry : parent.archive()) {
    if (entry.last_version() < manifest.archive_start_version()) continue;
    const Manifest& node = AddCopyKey(manifest, entry.object(), keys);
    AddArchiveKeys(manifest, node, keys);
    for (const ObjectRef& object : node.content().objects()) {
      const auto has_uploaded = [&](const CommitRecord& record) {
        return std::ranges::count(record.object_identities(), object.identity()) > 0;
      };
      if (entry.base_version() == entry.first_version() ||
          std::ranges::any_of(node.content().log(), has_uploaded)) {
        keys.insert(GetObjectKey(manifest.database_name(), object.name()));
      }
    }
  }
}

std::set<std::string> StoreChecker::ListReferencedKeys(const Manifest& manifest) {
  std::set<std::string> keys;
  const auto add_content = [&](const Manifest& owner) {
    for (std::string& key : ListContentKeys(owner)) keys.insert(std::move(key));
  };
  add_content(manifest);
  const auto add_copy = [&](const auto& entry) {
    if (entry.has_manifest_copy()) add_content(AddCopyKey(manifest, entry.manifest_copy(), keys));
  };
  for (const RetainedVersion& retained : manifest.retained()) add_copy(retained);
  for (const GracePeriod& period : manifest.grace_periods()) add_copy(period);
  AddArchiveKeys(manifest, manifest, keys);
  for (const DeletedDatabase& deleted : manifest.deleted_databases()) {
    keys.merge(ListReferencedKeys(AddCopyKey(manifest, deleted.manifest_copy(), keys)));
  }
  return keys;
}

void StoreChecker::CheckReferences(const StoredDatabase& database, const Manifest& next,
                                   const std::set<std::string>& keys) const {
  const Manifest& previous = database.manifest;
  const uint64_t sealed_sequence =
      next.epoch() == previous.epoch() ? previous.sealed_sequence() : 0;
  for (const std::string& key : keys) {
    // CheckWrite has seen every delete since the predecessor's check.
    if (database.referenced_keys.contains(key)) continue;
    if (!bucket_.GetObject(key)) {
      recorder_.ReportViolation("P4", "version {} references the missing object {}", next.version(),
                                key);
    }
    const ObjectName name = ParseObjectKey(next.database_name(), key).value_or(ObjectName());
    if (name.epoch() != next.epoch() || name.sequence() <= sealed_sequence) {
      recorder_.ReportViolation("manifest rules", "version {} references the dead object {}",
                                next.version(), key);
    }
  }
}

StateId StoreChecker::ReadState(StoredDatabase& database, const Content& content) {
  Result<StateId> state = kEmptyState;
  runtime_.Spawn([&] {
    const auto snapshot = database.loader->LoadSnapshot(content, {});
    state = snapshot.ok() ? read_state_(**snapshot) : snapshot.status();
  });
  scheduler_.RunEvents();
  if (!state.ok()) {
    recorder_.ReportViolation("P2", "a published manifest is unreadable: {}",
                              state.status().ToString());
  }
  return *state;
}

std::vector<std::string> StoreChecker::ListUnreferencedKeys(const std::string& name) const {
  std::vector<std::string> keys = bucket_.ListKeys(GetDatabasePrefix(name));
  std::erase_if(keys, [&](const std::string& key) {
    return !ParseObjectKey(name, key) || databases_.at(name).referenced_keys.contains(key);
  });
  return keys;
}

}  // namespace coldpage::simulator
