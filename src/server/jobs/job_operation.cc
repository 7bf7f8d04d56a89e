#include "server/jobs/job_operation.h"

#include <fnmatch.h>

#include <set>

#include "db/lifecycle/catalog.h"
#include "db/lifecycle/fleet_feed.h"
#include "server/jobs/job_store.h"
#include "util/log.h"

namespace coldpage {
namespace {

bool MatchesNamePattern(const std::string& name, const std::string& pattern) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

Status FinishDatabaseWork(Engine& engine, const std::string& database_name) {
  const std::shared_ptr<DatabaseHandle> database = engine.GetRegistry().Find(database_name);
  if (!database) return {};
  database->WaitForBackgroundTasks();
  if (!database->GetMaintenance().GetOwnedQueue()) return {};
  RETURN_IF_ERROR(database->FinishBackgroundWork());
  if (database->TakeIdleWork(/*is_eviction_due=*/false)) {
    database->RunIdleWork(/*is_eviction_due=*/false);
  }
  database->WaitForBackgroundTasks();
  return {};
}

Result<ItemOutcome> VerifyJobDatabase(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const VerifyReport report, VerifyDatabase(engine, database_name));
  if (report.problems.empty()) return ItemOutcome::kDone;
  return MakeError(StatusCode::kCorrupt, "{} problems; the first: {}", report.problems.size(),
                   report.problems.front());
}

// `changed_names` is optional, and limits the result.
Result<std::vector<std::string>> ListMatchingDatabases(
    Engine& engine, const JobSpec& spec,
    const std::optional<std::set<std::string>>& changed_names) {
  ASSIGN_OR_RETURN(const NameShard shard, ResolveShard(engine, spec.shard));
  const std::vector<std::string>& patterns = spec.name_patterns;
  const auto is_selected = [&](const std::string& name) {
    return patterns.empty() ||
           std::ranges::any_of(patterns, std::bind_front(MatchesNamePattern, std::cref(name)));
  };
  std::vector<std::string> names;
  std::set<std::string> unmatched_patterns(patterns.begin(), patterns.end());
  const auto add_name = [&](const std::string& name) {
    std::erase_if(unmatched_patterns, std::bind_front(MatchesNamePattern, std::cref(name)));
    if (shard.ContainsDatabase(name) && (!changed_names || changed_names->contains(name))) {
      names.push_back(name);
    }
    return Status();
  };
  const auto add_prefixes = [&](const NameBatch& batch) -> Status {
    // A marker that remains only costs each listing a request.
    std::ignore = DeleteUnneededCatalogMarkers(engine.GetScheduler(), batch, spec.concurrency);
    for (const std::string& name : batch.names) {
      if (is_selected(name)) RETURN_IF_ERROR(add_name(name));
    }
    return {};
  };
  // The only match of a pattern can be in another shard.
  const NameShard listed_shard = patterns.empty() ? shard : NameShard();
  RETURN_IF_ERROR(spec.kind == JobKind::kCleanup
                      ? ListDatabasePrefixes(engine.GetScheduler(), listed_shard, add_prefixes)
                      : ListDatabases(engine, add_name, {listed_shard, is_selected}));
  if (unmatched_patterns.empty()) return names;
  return MakeError(StatusCode::kNotFound, "no database name matches --match {:?}",
                   *unmatched_patterns.begin());
}

}  // namespace

Result<std::vector<std::string>> SelectDatabases(
    Engine& engine, const JobSpec& spec, const UnreadableDatabaseHandler& handle_unreadable) {
  if (spec.kind != JobKind::kRestore) return ListMatchingDatabases(engine, spec, std::nullopt);
  ASSIGN_OR_RETURN(const WallTime start_time, ResolveRestoreTarget(engine, spec.restore));
  ASSIGN_OR_RETURN(const auto changed_names, ListDatabasesChangedSince(engine, start_time));
  ASSIGN_OR_RETURN(auto candidates, ListMatchingDatabases(engine, spec, changed_names));
  ASSIGN_OR_RETURN(
      RestoreSelection selection,
      SelectRestoredDatabases(engine, std::move(candidates), spec.restore, handle_unreadable));
  if (!spec.restore.undone_run_id.empty() && selection.names.empty() &&
      !selection.has_found_undone_run) {
    ASSIGN_OR_RETURN(const uint64_t undone_run_id, ParseRunId(spec.restore.undone_run_id));
    RETURN_IF_ERROR(JobStore(engine).CheckRestoreRunExists(undone_run_id));
  }
  return std::move(selection.names);
}

Result<ItemOutcome> RunAndCloseDatabase(Engine& engine, const std::string& database_name,
                                        const std::function<Result<ItemOutcome>()>& run) {
  const bool was_open = engine.GetRegistry().Find(database_name) != nullptr;
  Result<ItemOutcome> outcome = run();
  // After kFenced, the router finds the owner in the manifest of the open database.
  if (was_open || outcome.status().code() == StatusCode::kFenced) return outcome;
  // The next writer finds the same work due, and the commit must not look failed.
  if (const Status status = FinishDatabaseWork(engine, database_name); !status.ok()) {
    GetLogger().warn("cannot flush or compact database {}: {}", database_name, status.ToString());
  }
  engine.GetRegistry().TryClose(database_name);
  return outcome;
}

Result<ItemOutcome> SkipDeletedDatabase(Engine& engine, const std::string& database_name,
                                        Result<ItemOutcome> outcome) {
  if (outcome.status().code() != StatusCode::kNoSuchDatabase) return outcome;
  RETURN_IF_ERROR(CheckManifestIsNotLost(engine.GetScheduler(), database_name));
  return ItemOutcome::kSkipped;
}

Result<std::shared_ptr<const JobOperation>> JobOperation::Create(JobSpec spec, uint64_t run_id) {
  const auto operation = std::make_shared<JobOperation>(std::move(spec), run_id);
  ASSIGN_OR_RETURN(operation->step_, CreateMigrationStep(operation->spec_.migration));
  operation->record_filter_ = CreateRecordFilter(operation->spec_.migration);
  return operation;
}

Result<ItemOutcome> JobOperation::RunOnDatabase(MigrationContext context,
                                                const std::string& database_name) const {
  context.connection.version_selector = spec_.version_selector;
  context.record_filter = std::cref(record_filter_);
  return RunAndCloseDatabase(context.engine, database_name, [&]() -> Result<ItemOutcome> {
    if (spec_.kind == JobKind::kSql) return RunSql(context, database_name);
    if (spec_.kind == JobKind::kRestore) return Restore(context, database_name);
    if (spec_.kind == JobKind::kVerify) return VerifyJobDatabase(context.engine, database_name);
    ASSIGN_OR_RETURN(const CleanupReport report,
                     CollectGarbage(context.engine, database_name, /*is_dry_run=*/false));
    return report.deleted_object_count + report.expired_version_count == 0 ? ItemOutcome::kSkipped
                                                                           : ItemOutcome::kDone;
  });
}

Result<ItemOutcome> JobOperation::RunSql(const MigrationContext& context,
                                         const std::string& database_name) const {
  Result<ItemOutcome> outcome =
      RunMigrationSteps(context, database_name, step_, spec_.migration.sql);
  if (outcome.status().code() != StatusCode::kNotFound) return outcome;
  ASSIGN_OR_RETURN(const bool is_new,
                   IsCreatedAfter(context.engine, database_name, spec_.version_selector));
  return is_new ? ItemOutcome::kSkipped : outcome;
}

Result<ItemOutcome> JobOperation::Restore(const MigrationContext& context,
                                          const std::string& database_name) const {
  ASSIGN_OR_RETURN(const auto plan,
                   PlanRestore(context.engine, database_name, spec_.restore, run_id_));
  if (!plan) return ItemOutcome::kSkipped;
  if (plan->is_superseded) {
    context.report_warning(
        database_name,
        fmt::format("skipped, because a restore, import or undelete has followed the run's start; "
                    "`coldpage restore {} {}` restores it nevertheless",
                    database_name, plan->source.version));
    return ItemOutcome::kSkipped;
  }
  if (context.check_commit) RETURN_IF_ERROR(context.check_commit());
  ASSIGN_OR_RETURN(const uint64_t version,
                   ApplyRestore(context.engine, database_name, *plan, run_id_));
  if (version != 0 && !context.engine.GetStoreFeatures().has_restore_records) {
    // A number selects the version that was current at that number.
    context.report_warning(database_name, fmt::format("`coldpage restore {} {}` undoes its restore",
                                                      database_name, version - 1));
  }
  return ItemOutcome::kDone;
}

}  // namespace coldpage
