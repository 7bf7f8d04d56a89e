#include "db/commit/routing_state.h"

#include "db/engine/exclusive_write.h"

namespace coldpage {
namespace {

DatabaseRegistry& GetRegistry(Engine& engine) { return engine.GetRegistry(); }

}  // namespace

KnownOwner FindKnownOwner(Engine& engine, const std::string& database_name) {
  const std::shared_ptr<DatabaseHandle> database = GetRegistry(engine).Find(database_name);
  return database ? database->GetOwnership().GetKnownOwner() : KnownOwner();
}

bool IsOwnedLocally(Engine& engine, const std::string& database_name) {
  const uint64_t incarnation = FindKnownOwner(engine, database_name).incarnation;
  return incarnation != 0 && incarnation == GetLocalIncarnation(engine);
}

void InvalidateOwner(Engine& engine, const std::string& database_name, uint64_t manifest_version) {
  if (const auto database = GetRegistry(engine).Find(database_name)) {
    database->GetOwnership().InvalidateOwner(manifest_version);
  }
}

uint64_t GetLocalIncarnation(Engine& engine) { return engine.GetContext().lease->GetIncarnation(); }

bool IsReleasing(Engine& engine, const std::string& database_name) {
  const std::shared_ptr<DatabaseHandle> database = GetRegistry(engine).Find(database_name);
  if (!database) return false;
  if (database->GetOwnership().IsReleasingForWriter()) return true;
  database->RecordIdleWriter();
  return false;
}

Status PreemptAndRelease(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  return database->GetOwnership().PreemptAndRelease();
}

Status CheckNoRoutableOwner(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  if (database->CanReadUnderLease()) return {};
  ASSIGN_OR_RETURN(const ManifestPointer latest, database->GetReader().GetTracker().Refresh());
  if (!database->GetOwnership().HasOtherLeasedOwner(latest->manifest)) return {};
  const Status status =
      database->GetOwnership().LocateOwner(latest->manifest.owner()).WaitForValue().status();
  return status.code() == StatusCode::kFenced ? status : Status();
}

void ReleaseMisplacedDatabases(Engine& engine,
                               const std::function<bool(const std::string&)>& is_in_use) {
  for (const auto& database : GetRegistry(engine).ListDatabases()) {
    database->StartReleaseIfDue(is_in_use);
  }
}

void StartDraining(Engine& engine) { engine.GetContext().is_draining = true; }

void SetIsolated(Engine& engine, bool is_isolated) {
  engine.GetContext().is_isolated = is_isolated;
  if (is_isolated) {
    engine.GetScheduler().FailQueryReads(
        {StatusCode::kUnavailable, "this node is cut off from the store"});
  }
}

bool IsIsolated(Engine& engine) { return engine.GetContext().is_isolated; }

}  // namespace coldpage
