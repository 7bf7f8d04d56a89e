#include "tests/simulator/client.h"

namespace coldpage::simulator {
namespace {

constexpr Duration kLockTimeout = 2s;
constexpr Duration kMaxIdleDuration = 2s;

}  // namespace

ReadOptions Client::DrawReadOptions() {
  if (environment_.random.DrawChance(0.5)) return {};
  return {.get_cold_start_hint = [] { return ColdStartHint{.copy_stripe_count = 4}; },
          .prefetch =
              [this](const std::shared_ptr<Snapshot>& snapshot) {
                // An outdated snapshot is still one complete state.
                std::ignore = environment_.states.ReadStateId(*snapshot);
              }};
}

Status Client::CheckBeginStatus(Status status, ChangeCount min_count) const {
  if (status.code() == StatusCode::kNoSuchDatabase && !process_.IsCrashed()) {
    model_.CheckAbsence(min_count);
  }
  return status;
}

Status Client::CheckVersion(const DatabaseVersion& version, ChangeCount min_count) {
  version.snapshot->StartHydration(environment_.random.DrawChance(0.5));
  DelayByChance();
  ASSIGN_OR_RETURN(const StateId state, environment_.states.ReadAllPages(*version.snapshot));
  if (process_.IsCrashed()) return {};
  environment_.recorder.LogEvent("p{} reads state {} as version {}", process_.GetId(), state,
                                 version.version);
  model_.CheckRead(version, state, min_count);
  return {};
}

Status Client::ReadCurrentVersion() {
  ASSIGN_OR_RETURN(const auto database, GetEngine().OpenDatabase(model_.GetName()));
  const ChangeCount min_count = GetRequiredChangeCount();
  const Result<DatabaseVersion> version = database->BeginRead(DrawReadOptions());
  RETURN_IF_ERROR(CheckBeginStatus(version.status(), min_count));
  return CheckVersion(*version, min_count);
}

Status Client::ReadAfterIdleTime() {
  process_.GetRuntime().SleepFor(environment_.random.DrawUniform(kMaxIdleDuration));
  return ReadCurrentVersion();
}

Status Client::ReadPastVersion() { return ReadSelectedVersion(DrawSelector(model_)); }

Status Client::ReadSelectedVersion(const std::string& selector) {
  ASSIGN_OR_RETURN(const auto database, GetEngine().OpenDatabase(model_.GetName()));
  ASSIGN_OR_RETURN(const DatabaseVersion version, database->BeginReadAt(selector, {}));
  RETURN_IF_ERROR(CheckVersion(version, 0));
  if (model_.FindState(selector) != model_.FindState(std::to_string(version.version))) {
    environment_.recorder.ReportViolation("P2", "a read of {} at {} returns version {}",
                                          model_.GetName(), selector, version.version);
  }
  return {};
}

Status Client::UseConnection(const std::function<Status(Connection&)>& run_transaction) {
  Connection connection;
  if (auto entry = process_.GetIdleConnections().extract(model_.GetName())) {
    connection = std::move(entry.mapped());
  } else {
    ASSIGN_OR_RETURN(connection.database, GetEngine().OpenDatabase(model_.GetName()));
  }
  Status status = run_transaction(connection);
  // A node keeps no reference between requests, so its databases can be evicted.
  const double keep_probability = status.code() == StatusCode::kFenced ? 0.3 : 0.85;
  if (!process_.GetOptions().lease && environment_.random.DrawChance(keep_probability)) {
    process_.GetIdleConnections().emplace(model_.GetName(), std::move(connection));
  }
  return status;
}

Status Client::CommitChanges() {
  return UseConnection([&](Connection& connection) -> Status {
    const ChangeCount min_count = GetRequiredChangeCount();
    const auto transaction =
        connection.database->BeginWrite(DrawReadOptions(), connection.session, kLockTimeout);
    RETURN_IF_ERROR(CheckBeginStatus(transaction.status(), min_count));
    return CommitTransaction(**transaction);
  });
}

Status Client::UpgradeAndCommit() {
  return UseConnection([&](Connection& connection) -> Status {
    const ChangeCount min_count = GetRequiredChangeCount();
    ASSIGN_OR_RETURN(const DatabaseVersion version, connection.database->BeginRead({}));
    RETURN_IF_ERROR(CheckVersion(version, min_count));
    ASSIGN_OR_RETURN(const auto transaction, connection.database->UpgradeToWrite(
                                                 version, {}, connection.session, kLockTimeout));
    ASSIGN_OR_RETURN(const StateId base,
                     environment_.states.ReadStateId(*transaction->GetBase().snapshot));
    if (!process_.IsCrashed() && model_.FindState(std::to_string(version.version)) != base) {
      environment_.recorder.ReportViolation(
          "P2", "a transaction on version {} continues on state {}", version.version, base);
    }
    return CommitTransaction(*transaction);
  });
}

Status Client::CommitTransaction(WriteTransaction& transaction) {
  const DatabaseVersion& base = transaction.GetBase();
  // A page that is not resident is logged whole, and any other as a diff.
  ASSIGN_OR_RETURN(const StateId parent, environment_.random.DrawChance(0.5)
                                             ? environment_.states.ReadAllPages(*base.snapshot)
                                             : environment_.states.ReadStateId(*base.snapshot));
  DelayByChance();
  const StateId state = environment_.states.CreateSuccessor(parent, environment_.random);
  environment_.recorder.LogEvent("p{} commits state {} on state {}, version {}", process_.GetId(),
                                 state, parent, base.version);
  Change& change = model_.StartCommit(
      state, {.process = process_.GetId(), .base_version = base.version, .parent = parent});
  const WallTime start_time = environment_.runtime.GetWallTime();
  const Result<DatabaseVersion> saved =
      transaction.Commit(*environment_.states.CreateChanges(parent, state));
  FinishChange(change, saved.status());
  RETURN_IF_ERROR(saved);
  if (saved->version != change.published_version) {
    environment_.recorder.ReportViolation("P1",
                                          "state {} is acknowledged as version {}, expected {}",
                                          state, saved->version, change.published_version);
  }
  CheckCommitTime(start_time, saved->time);
  return {};
}

Status Client::ReadInWriteTransaction() {
  return UseConnection([&](Connection& connection) -> Status {
    const ChangeCount min_count = GetRequiredChangeCount();
    const auto result = connection.database->BeginWrite({}, connection.session, kLockTimeout);
    RETURN_IF_ERROR(CheckBeginStatus(result.status(), min_count));
    WriteTransaction& transaction = **result;
    ASSIGN_OR_RETURN(const StateId state,
                     environment_.states.ReadAllPages(*transaction.GetBase().snapshot));
    if (environment_.random.DrawChance(0.5)) transaction.ReleaseLock();
    RETURN_IF_ERROR(transaction.WaitUntilBaseIsPublished());
    if (!process_.IsCrashed()) model_.CheckWriteBase(transaction.GetBase(), state, min_count);
    return {};
  });
}

}  // namespace coldpage::simulator
