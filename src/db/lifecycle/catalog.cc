// Create and list. A create is a takeover, and continues the tombstone of a deleted database.

#include "db/lifecycle/catalog.h"

#include <deque>
#include <numeric>
#include <unordered_set>

#include "db/commit/key_creation.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/lifecycle.h"
#include "db/manifest/catalog_markers.h"
#include "format/keys.h"
#include "snapshot/hydration_copy.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxPendingManifestCount = 1000;

FetchOptions MakeListingFetchOptions() {
  return {.context = {.priority = Priority::kLarge, .reason = "list"}};
}

// The result is kNoSuchDatabase if the name is to be omitted.
Future<Status> StartLivenessCheck(FetchScheduler& scheduler, const std::string& name) {
  Future<Status> result(scheduler.GetRuntime());
  FetchManifest(scheduler, name, nullptr, {.context = {.priority = Priority::kLarge}},
                [=](const Result<ManifestPointer>& stored) {
                  if (!stored.ok()) {
                    result.SetValue(stored.status());
                  } else if ((*stored)->manifest.state() == Manifest::ABSENT) {
                    const Status error = MakeLostManifestError(name);
                    GetLogger().warn("{}", error.message());
                    result.SetValue(error);
                  } else {
                    result.SetValue(CheckIsLive((*stored)->manifest));
                  }
                });
  return result;
}

// Returns indexes of `batch.names`. The markers are listed after the names, so a name without any
// marker was live at some time since its own listing.
Result<std::vector<size_t>> FindMarkedNames(FetchScheduler& scheduler, const NameBatch& batch,
                                            NameParser parse_marker_key) {
  ASSIGN_OR_RETURN(const auto names, ListNames(scheduler, MakeListingFetchOptions(), kCatalogPrefix,
                                               batch.hash_prefixes, parse_marker_key));
  const std::unordered_set<std::string_view> marked_names(names.begin(), names.end());
  std::vector<size_t> indexes;
  for (size_t index = 0; index < batch.names.size(); ++index) {
    if (marked_names.contains(batch.names[index])) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

Status CreateDatabase(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  database->GetEngine().probe.Start();
  ASSIGN_OR_RETURN(const ManifestPointer latest, database->GetReader().GetTracker().Refresh());
  // A transaction of an existing database can hold the writer lock.
  RETURN_IF_ERROR(CheckIsNotLive(latest->manifest));
  const auto publish_database = [&](WriteAccess& access) -> Status {
    RETURN_IF_ERROR(CheckKeysAllowCreation(engine.GetContext(), access.queue->GetBase()->manifest));
    // A cold query of the new database would cache the rows in the hints of the deleted one.
    if (access.queue->GetBase()->manifest.state() != Manifest::ABSENT) {
      RETURN_IF_ERROR(engine.GetScheduler().Execute(
          {.method = StoreMethod::kDelete, .key = GetBootHintKey(database_name)}, {}));
      RETURN_IF_ERROR(DeleteHydrationCopy(engine.GetScheduler(), database_name));
    }
    RETURN_IF_ERROR(PublishReplacement(*database, *access.queue, ChangeKind::kCreate, {}, nullptr));
    database->GetEngine().change_log.RecordChange(database_name);
    return {};
  };
  return RunValidatedExclusiveWrite(*database, true, CheckIsNotLive, publish_database);
}

Status MakeLostManifestError(const std::string& database_name) {
  return MakeError(StatusCode::kCorrupt,
                   "database {:?} has objects but no manifest; recover it from a backup, or erase "
                   "it with `delete --purge --force`",
                   database_name);
}

Status CheckManifestIsNotLost(FetchScheduler& scheduler, const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer stored,
                   ReadManifest(scheduler, database_name, Priority::kLarge));
  if (stored->manifest.state() != Manifest::ABSENT) return {};
  return MakeLostManifestError(database_name);
}

Result<NameShard> ResolveShard(Engine& engine, NameShard shard) {
  if (shard.count == 1) return shard;
  ASSIGN_OR_RETURN(const StoreFlags flags, engine.GetContext().store_format.ReadStoreFlags());
  shard.is_hash_range = (flags & kHasRangeShards) != 0;
  return shard;
}

Status ListDatabasePrefixes(FetchScheduler& scheduler, const NameShard& shard,
                            const std::function<Status(const NameBatch&)>& visit) {
  ASSIGN_OR_RETURN(const auto listing, NameListing::Start(scheduler, MakeListingFetchOptions()));
  return listing.VisitBatches(shard, visit);
}

Status DeleteUnneededCatalogMarkers(FetchScheduler& scheduler, const NameBatch& batch,
                                    size_t concurrency) {
  ASSIGN_OR_RETURN(const auto indexes, FindMarkedNames(scheduler, batch, ParseCreatingMarkerKey));
  return RunInParallel(scheduler.GetRuntime(), indexes.size(), concurrency, [&](size_t index) {
    const auto stored = ReadManifest(scheduler, batch.names[indexes[index]], Priority::kLarge);
    if (!stored.ok()) return Status();
    const auto key = FindUnneededCatalogMarker(Manifest::CREATING, (*stored)->manifest);
    if (!key) return Status();
    return scheduler
        .Execute({.method = StoreMethod::kDelete, .key = *key}, MakeListingFetchOptions())
        .status();
  });
}

Status ListDatabases(Engine& engine, const std::function<Status(const std::string&)>& visit,
                     const ListOptions& options) {
  FetchScheduler& scheduler = engine.GetScheduler();
  ASSIGN_OR_RETURN(const auto listing, NameListing::Start(scheduler, MakeListingFetchOptions()));
  // The manifests of one page take one round, as its markers do, and also show the lost ones.
  bool uses_markers = false;
  if (!listing.FitsInOnePage()) {
    const Result<StoreFlags> flags = engine.GetContext().store_format.ReadStoreFlags();
    if (flags.status().code() != StatusCode::kCorrupt) RETURN_IF_ERROR(flags);
    uses_markers = flags.ok() && (*flags & kHasCatalogMarkers) != 0;
  }
  Status read_error;
  RETURN_IF_ERROR(listing.VisitBatches(options.shard, [&](NameBatch batch) -> Status {
    if (options.is_selected)
      std::erase_if(batch.names, std::not_fn(std::cref(options.is_selected)));
    std::vector<size_t> uncertain;  // The indexes of the names whose manifests are read.
    if (uses_markers && !batch.names.empty()) {
      ASSIGN_OR_RETURN(uncertain, FindMarkedNames(scheduler, batch, ParseCatalogMarkerKey));
    } else {
      uncertain.resize(batch.names.size());
      std::iota(uncertain.begin(), uncertain.end(), 0);
    }
    std::deque<std::pair<size_t, Future<Status>>> checks;
    auto next_uncertain = uncertain.begin();
    for (size_t index = 0; index < batch.names.size(); ++index) {
      for (; next_uncertain != uncertain.end() && checks.size() < kMaxPendingManifestCount;
           ++next_uncertain) {
        checks.emplace_back(*next_uncertain,
                            StartLivenessCheck(scheduler, batch.names[*next_uncertain]));
      }
      Status status;
      if (!checks.empty() && checks.front().first == index) {
        status = checks.front().second.WaitForValue();
        checks.pop_front();
      }
      if (status.code() == StatusCode::kNoSuchDatabase) continue;
      // A database whose manifest is lost or cannot be decoded still exists.
      if (status.ok() || options.visits_unreadable || status.code() == StatusCode::kCorrupt ||
          status.code() == StatusCode::kUnsupported) {
        RETURN_IF_ERROR(visit(batch.names[index]));
      } else {
        read_error = status;
      }
    }
    return {};
  }));
  return read_error;
}

}  // namespace coldpage
