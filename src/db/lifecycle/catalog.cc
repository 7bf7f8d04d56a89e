// Create and list. A create is a takeover, and continues the tombstone of a deleted database.

#include "db/lifecycle/catalog.h"

#include "db/base/confirmed_read.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "snapshot/hydration_copy.h"
#include "util/log.h"

namespace coldpage {

Status CreateDatabase(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  database->GetEngine().probe.Start();
  ASSIGN_OR_RETURN(const ManifestPointer latest, database->GetReader().GetTracker().Refresh());
  // A transaction of an existing database can hold the writer lock.
  RETURN_IF_ERROR(CheckIsNotLive(latest->manifest));
  const auto publish_database = [&](WriteAccess& access) -> Status {
    // A cold query of the new database would cache the rows in the hints of the deleted one.
    if (access.queue->GetBase()->manifest.state() != Manifest::ABSENT) {
      RETURN_IF_ERROR(engine.GetScheduler().Execute(
          {.method = StoreMethod::kDelete, .key = GetBootHintKey(database_name)}, {}));
      RETURN_IF_ERROR(DeleteHydrationCopy(engine.GetScheduler(), database_name));
    }
    RETURN_IF_ERROR(PublishReplacement(*database, *access.queue, {}, nullptr));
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

Status ListDatabasePrefixes(
    FetchScheduler& scheduler,
    const std::function<Status(const std::vector<std::string>&)>& visit_names) {
  return ListConfirmedPages(
      scheduler, {.delimiter = "/"}, {.context = {.priority = Priority::kLarge, .reason = "list"}},
      [](std::string_view prefix) { return ParseDatabasePrefix(prefix).has_value(); },
      [&](const StoreResponse& page) {
        std::vector<std::string> names;
        for (const std::string& prefix : page.common_prefixes) {
          if (auto name = ParseDatabasePrefix(prefix)) names.push_back(*name);
        }
        return visit_names(names);
      });
}

Status ListDatabases(Engine& engine, const std::function<Status(const std::string&)>& visit,
                     std::string_view name_prefix, bool visits_unreadable) {
  FetchScheduler& scheduler = engine.GetScheduler();
  Status read_error;
  RETURN_IF_ERROR(ListDatabasePrefixes(scheduler, [&](std::vector<std::string> names) -> Status {
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(name_prefix); });
    std::vector<Future<Status>> results;
    for (const std::string& name : names) {
      FetchManifest(
          scheduler, name, nullptr, {.context = {.priority = Priority::kLarge}},
          [name, visits_unreadable, result = results.emplace_back(engine.GetRuntime())](
              const Result<ManifestPointer>& stored) {
            if (!stored.ok()) {
              result.SetValue(stored.status());
            } else if ((*stored)->manifest.state() == Manifest::ABSENT) {
              GetLogger().warn("{}", MakeLostManifestError(name).message());
              result.SetValue(visits_unreadable ? Status() : CheckIsLive((*stored)->manifest));
            } else {
              result.SetValue(CheckIsLive((*stored)->manifest));
            }
          });
    }
    for (size_t index = 0; index < names.size(); ++index) {
      const Status& status = results[index].WaitForValue();
      if (status.code() == StatusCode::kNoSuchDatabase) continue;
      // A database whose manifest cannot be decoded still exists.
      if (status.ok() || visits_unreadable || status.code() == StatusCode::kCorrupt ||
          status.code() == StatusCode::kUnsupported) {
        RETURN_IF_ERROR(visit(names[index]));
      } else {
        read_error = status;
      }
    }
    return {};
  }));
  return read_error;
}

}  // namespace coldpage
