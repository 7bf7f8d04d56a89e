// A purge, in steps that can all be repeated:
//  1. Publish a tombstone without deleted databases, which references no object.
//  2. Delete the hints, and the objects that the tombstone has sealed (P4).
//  3. Store the name in the deletion log, which a node applies before it starts to serve.
//  4. Ask each running node to erase its cached bytes, and repeat step 2 for their late writes.
//     A stopped node needs no confirmation if its record shows that its disk lacks the database.
//  5. If all have confirmed, clear the `purge_state` of step 1. Until then, a purge of the name can
//     be a repetition, and so does not erase a later database.

#include <fmt/ranges.h>

#include "db/engine/exclusive_write.h"
#include "db/lifecycle/cleanup.h"
#include "db/lifecycle/deletion.h"
#include "db/lifecycle/node_records.h"
#include "db/manifest/backup_exclusion.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/references.h"
#include "db/transfer/recovery.h"
#include "format/keys.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kPurgeConcurrency = 32;
// The uploads of a takeover that was never published are sealed by the second epoch after it.
constexpr int kMaxPurgeListingCount = 3;
constexpr Duration kPurgeCheckTimeout = std::chrono::seconds(1);
constexpr Duration kPurgeCloseTimeout = std::chrono::seconds(5);
constexpr Duration kPurgeRequestTimeout = 2 * kPurgeCloseTimeout;
// For store replies that had arrived, but were not yet cached, when the database was closed.
constexpr Duration kLateReplyDelay = std::chrono::milliseconds(500);

bool IsEmptyTombstone(const Manifest& manifest) {
  return manifest.state() == Manifest::DELETED && manifest.deleted_databases().empty();
}

Status CheckIsPurged(const Manifest& manifest) {
  if (IsEmptyTombstone(manifest)) return {};
  return MakeError(
      StatusCode::kAlreadyExists,
      "database {:?} was created again during its purge, which cleanup and the nodes will finish",
      manifest.database_name());
}

// A command that differs from the unconfirmed one, or follows a delete with force, is no
// repetition.
Status CheckHasNoLaterDatabase(const Manifest& manifest, bool is_forced) {
  const bool needs_delete = manifest.purge_state() == Manifest::UNCONFIRMED_FORCED_PURGE &&
                            manifest.state() != Manifest::DELETED;
  if (manifest.purge_state() == Manifest::NO_UNCONFIRMED_PURGE || IsEmptyTombstone(manifest) ||
      (is_forced && !needs_delete)) {
    return {};
  }
  return MakeError(
      StatusCode::kAlreadyExists,
      "database {:?} was created after an unconfirmed purge, which cleanup and the nodes finish by "
      "themselves; to erase the new database too, {}force the purge (--force, or force=true)",
      manifest.database_name(), needs_delete ? "delete it, and then " : "");
}

Status RecordPurgeConfirmation(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  return RunExclusiveWrite(*database, true, CheckIsPurged, [](WriteAccess& access) {
    return access.queue->Publish({.edit = &Manifest::clear_purge_state, .is_final = true}).status();
  });
}

Status PublishEmptyTombstone(DatabaseHandle& database, const ManifestCheck& check_manifest,
                             bool is_forced, PurgeReport& report) {
  return RunExclusiveWrite(database, true, check_manifest, [&](WriteAccess& access) -> Status {
    RETURN_IF_ERROR(database.GetMaintenance().RequireCleanupMarker());
    const ManifestPointer base = access.queue->GetBase();
    const auto edit = [is_forced](Manifest& next) {
      ConvertToRequestedTombstone(next);
      next.set_purge_state(std::max(next.purge_state(), is_forced
                                                            ? Manifest::UNCONFIRMED_FORCED_PURGE
                                                            : Manifest::UNCONFIRMED_PURGE));
      next.clear_deleted_databases();
    };
    RETURN_IF_ERROR(
        access.queue->Publish({.state_id = database.GetEngine().runtime.GenerateRandom(),
                               .edit = edit,
                               .is_final = true}));
    report.deleted_bytes += base->manifest.content().ByteSizeLong();
    return {};
  });
}

// Returns whether an unsealed object remains.
Result<bool> DeletePurgedObjects(EngineContext& engine, const Manifest& tombstone,
                                 PurgeReport& report) {
  const std::string& name = tombstone.database_name();
  bool has_unsealed_object = false;
  RETURN_IF_ERROR(ListDatabaseObjects(engine.scheduler, name, [&](std::vector<ListedObject> page) {
    std::erase_if(page, [&](const ListedObject& object) {
      const std::optional<ObjectName> object_name = ParseObjectKey(name, object.key);
      const bool is_unsealed = object_name && !IsSealed(*object_name, tombstone);
      has_unsealed_object |= is_unsealed;
      return is_unsealed || object.key == GetManifestKey(name);
    });
    report.deleted_object_count += page.size();
    for (const ListedObject& object : page) report.deleted_bytes += object.size;
    const Result<bool> is_deleted =
        DeleteDatabaseObjects(engine.scheduler, tombstone, page, Priority::kLarge);
    if (!is_deleted.ok()) return is_deleted.status();
    if (!*is_deleted) {
      return MakeError(StatusCode::kBusy,
                       "a forced backup replaces database {:?}; repeat the purge", name);
    }
    engine.counters.deleted_object_count += page.size();
    return Status();
  }));
  return has_unsealed_object;
}

// Hints have fixed keys, so a late one of a purged database replaces that of the name's next one.
Status DeleteStoredHints(EngineContext& engine, const Manifest& manifest) {
  const std::string& name = manifest.database_name();
  return ListDatabaseObjects(engine.scheduler, name, [&](std::vector<ListedObject> page) {
    std::erase_if(page, [&](const ListedObject& object) {
      return !object.key.starts_with(GetSectionKey(name, "")) && object.key != GetBootHintKey(name);
    });
    return DeleteDatabaseObjects(engine.scheduler, manifest, page, Priority::kLarge).status();
  });
}

Status EraseStoredObjects(Engine& engine, const std::string& database_name, PurgeReport& report) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  for (int listing_count = 0; listing_count < kMaxPurgeListingCount; ++listing_count) {
    ASSIGN_OR_RETURN(const ManifestPointer stored, database->GetReader().GetTracker().Refresh());
    RETURN_IF_ERROR(CheckIsPurged(stored->manifest));
    ASSIGN_OR_RETURN(const bool has_unsealed_object,
                     DeletePurgedObjects(database->GetEngine(), stored->manifest, report));
    if (!has_unsealed_object) return {};
    RETURN_IF_ERROR(PublishEmptyTombstone(*database, CheckIsPurged, /*is_forced=*/false, report));
  }
  return MakeError(StatusCode::kBusy, "a writer still uploads objects of database {:?}",
                   database_name);
}

Status DeleteIrreversibly(Engine& engine, const std::string& database_name, bool is_forced,
                          const std::function<Status()>& check_precondition, PurgeReport& report) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  const auto check_manifest = [&](const Manifest& manifest) -> Status {
    if (check_precondition) RETURN_IF_ERROR(check_precondition());
    if (manifest.state() == Manifest::ABSENT) return CheckIsLive(manifest);
    RETURN_IF_ERROR(CheckHasNoLaterDatabase(manifest, is_forced));
    return is_forced ? Status() : CheckHasNoLabels(manifest);
  };
  RETURN_IF_ERROR(PublishEmptyTombstone(*database, check_manifest, is_forced, report));
  AnnounceDeletion(*database);
  return {};
}

Status RequestNodeErasure(const EngineContext& engine, const NodeStatus& node,
                          const std::string& database_name) {
  if (!node.HasLiveLease()) {
    return {StatusCode::kUnavailable, "the node has stopped, or lost its lease"};
  }
  if (!engine.options.peer_client) return {StatusCode::kUnsupported, "peer_client is not set"};
  return engine.options.peer_client->RequestErasure(node.lease.record->url, node.node_id,
                                                    database_name, kPurgeRequestTimeout);
}

Status EraseNodeCaches(EngineContext& engine, const std::string& database_name,
                       PurgeReport& report) {
  ASSIGN_OR_RETURN(NodeList list, ListNodes(engine.scheduler));
  report.retired_nodes = std::move(list.expired_ids);
  std::erase_if(list.nodes, [&](const NodeStatus& node) {
    const std::vector<uint64_t>* database_ids = node.FindCachedDatabaseIds();
    return database_ids != nullptr &&
           std::ranges::count(*database_ids, ComputeChecksum(database_name)) == 0;
  });
  Mutex mutex;
  RETURN_IF_ERROR(RunInParallel(
      engine.runtime, list.nodes.size(), kPurgeConcurrency, [&](size_t index) -> Status {
        const std::string& node_id = list.nodes[index].node_id;
        const Status status = RequestNodeErasure(engine, list.nodes[index], database_name);
        const MutexLock lock(mutex);
        if (status.ok()) {
          report.confirmed_nodes.push_back(node_id);
        } else {
          report.unconfirmed_nodes.push_back({node_id, status.message()});
        }
        return {};
      }));
  std::ranges::sort(report.confirmed_nodes);
  std::ranges::sort(report.unconfirmed_nodes, {}, &UnconfirmedNode::node_id);
  return {};
}

Status ErasePurgedDatabase(Engine& engine, const std::string& database_name, PurgeReport& report) {
  EngineContext& context = engine.GetContext();
  RETURN_IF_ERROR(EraseStoredObjects(engine, database_name, report));
  RETURN_IF_ERROR(context.deletion_log.StoreChanges());
  // This process can be one of the nodes, so it holds no handle meanwhile.
  RETURN_IF_ERROR(EraseNodeCaches(context, database_name, report));
  return EraseStoredObjects(engine, database_name, report);
}

// The store can have lost every object of a database that nodes and backups still hold. The name
// can as well be mistyped, so the result is never a success.
Status EraseAbsentDatabase(EngineContext& engine, const std::string& database_name) {
  PurgeReport report;
  RETURN_IF_ERROR(engine.deletion_log.AppendName(database_name));
  RETURN_IF_ERROR(EraseNodeCaches(engine, database_name, report));
  return MakeError(
      StatusCode::kNoSuchDatabase,
      "database {:?} does not exist; in case the store has lost it, {} of {} nodes have "
      "erased it from their caches, and a backup that has a copy fails until it is forced",
      database_name, report.confirmed_nodes.size(),
      report.confirmed_nodes.size() + report.unconfirmed_nodes.size());
}

}  // namespace

Result<PurgeReport> PurgeDatabase(Engine& engine, const std::string& database_name, bool is_forced,
                                  const std::function<Status()>& check_precondition) {
  PurgeReport report;
  ASSIGN_OR_RETURN(const bool is_unknown, IsNameUnknown(engine.GetScheduler(), database_name));
  if (is_unknown && !is_forced) {
    return MakeError(StatusCode::kNoSuchDatabase, "database {:?} does not exist", database_name);
  }
  if (is_forced) RETURN_IF_ERROR(ReplaceLostManifest(engine, database_name));
  if (is_unknown) return EraseAbsentDatabase(engine.GetContext(), database_name);
  RETURN_IF_ERROR(DeleteIrreversibly(engine, database_name, is_forced, check_precondition, report));
  const Status status = ErasePurgedDatabase(engine, database_name, report);
  if (status.ok() && report.unconfirmed_nodes.empty()) {
    // After a failure, the purge of the name's next database needs force.
    std::ignore = RecordPurgeConfirmation(engine, database_name);
  }
  if (status.ok()) return report;
  return MakeError(StatusCode::kPartiallySaved,
                   "database {:?} is deleted irreversibly, but its erasure is incomplete: {}",
                   database_name, status.message());
}

Status EraseUploadsIfPurged(DatabaseHandle& database) {
  const std::shared_ptr<CommitQueue> queue = database.GetOwnership().GetQueue();
  if (!queue || queue->GetSequencer().GetSealedSequence() == 0) return {};
  EngineContext& engine = database.GetEngine();
  const Future<Result<ManifestPointer>> reply(engine.runtime);
  FetchManifest(engine.scheduler, database.GetName(), queue->GetBase(),
                {.context = {.priority = Priority::kLarge}, .timeout = kPurgeCheckTimeout},
                [reply](Result<ManifestPointer> result) { reply.SetValue(std::move(result)); });
  const Result<ManifestPointer>& stored = reply.WaitForValue();
  RETURN_IF_ERROR(stored);
  if (const Manifest& manifest = (*stored)->manifest; !IsEmptyTombstone(manifest)) {
    const ManifestPointer own = queue->GetBase();
    // A fork stores its hints before its final manifest.
    const bool may_have_stored_hints =
        own->manifest.state() == Manifest::LIVE || own->manifest.state() == Manifest::CREATING;
    const bool is_name_reused =
        may_have_stored_hints && RecordsIrreversibleDelete(own->manifest, manifest);
    return is_name_reused ? DeleteStoredHints(engine, manifest) : Status();
  }
  PurgeReport report;
  return DeletePurgedObjects(engine, (*stored)->manifest, report).status();
}

Status CheckIsConfirmed(const PurgeReport& report) {
  if (report.unconfirmed_nodes.empty()) return {};
  std::vector<std::string> node_ids;
  std::ranges::transform(report.unconfirmed_nodes, std::back_inserter(node_ids),
                         &UnconfirmedNode::node_id);
  return MakeError(
      StatusCode::kPartiallySaved,
      "the objects are erased, but these nodes did not confirm the erasure of their "
      "caches: {}. Each erases when it starts or reaches the store; repeat the purge "
      "to confirm that. If a node and its disk are gone, run `coldpage nodes retire ID` first",
      fmt::join(node_ids, ", "));
}

Status EraseCachedDatabase(Engine& engine, const std::string& database_name,
                           const Task& close_connections) {
  RETURN_IF_ERROR(ValidateDatabaseName(database_name));
  const bool is_closed =
      engine.GetRegistry().DrainAndClose(database_name, close_connections, kPurgeCloseTimeout);
  if (is_closed) CancelPageReads(engine.GetContext(), database_name);
  engine.GetRuntime().SleepFor(kLateReplyDelay);
  EraseCachedBytes(engine.GetContext(), {database_name});
  if (is_closed) return {};
  return MakeError(StatusCode::kBusy, "a request still uses database {:?}", database_name);
}

}  // namespace coldpage
