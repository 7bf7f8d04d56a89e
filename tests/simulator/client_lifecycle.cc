#include "db/engine_implementation.h"
#include "db/lifecycle.h"
#include "tests/simulator/client.h"

namespace coldpage::simulator {

Status Client::RunReplacement(std::function<bool(StateId)> is_expected_state,
                              const std::function<Status()>& replace) {
  Change* const change = model_.StartReplacement(process_.GetId(), std::move(is_expected_state));
  if (change == nullptr) return {StatusCode::kBusy, "an earlier replacement is unresolved"};
  Status status = replace();
  FinishChange(*change, status);
  return status;
}

Status Client::CreateDatabase() {
  return RunReplacement(
      [&model = model_](StateId state) {
        return state == kEmptyState && !model.FindState(std::to_string(model.GetVersion()));
      },
      [&] { return coldpage::CreateDatabase(GetEngine(), model_.GetName()); });
}

Status Client::DeleteDatabase() {
  return RunReplacement(nullptr,
                        [&] { return coldpage::DeleteDatabase(GetEngine(), model_.GetName()); });
}

Status Client::ImportDatabase() {
  const bool should_overwrite = world_.random.DrawChance(0.7);
  return RunReplacement(
      [&model = model_, should_overwrite](StateId state) {
        return state == kImportedState &&
               (should_overwrite || !model.FindState(std::to_string(model.GetVersion())));
      },
      [&] {
        return coldpage::ImportDatabase(GetEngine(), world_.import_path, model_.GetName(),
                                        {.should_overwrite = should_overwrite});
      });
}

Status Client::ForkDatabase() {
  const DatabaseModel& source =
      &model_ == &world_.databases.front() ? world_.databases.back() : world_.databases.front();
  const std::string selector = world_.random.DrawChance(0.3) ? DrawSelector(source) : "";
  return RunReplacement(
      [&source, selector, min_count = source.GetAcknowledgedCount()](StateId state) {
        return selector.empty() ? source.HasHadState(state, min_count)
                                : source.FindState(selector) == state;
      },
      [&] {
        return coldpage::ForkDatabase(GetEngine(), source.GetName(), model_.GetName(),
                                      {.should_overwrite = true, .version_selector = selector});
      });
}

Status Client::RestoreVersion() {
  const std::string selector = DrawSelector(model_);
  return RunReplacement(
      [&model = model_, selector](StateId state) { return model.FindState(selector) == state; },
      [&] { return RestoreDatabase(GetEngine(), model_.GetName(), selector).status(); });
}

Status Client::CreateLabel() {
  const std::string label = fmt::format("label-{:x}", world_.random.DrawBits());
  ASSIGN_OR_RETURN(const VersionInfo info,
                   CreateSnapshotLabel(GetEngine(), model_.GetName(), label));
  const std::optional<StateId> state = model_.FindState(label);
  if (!state || state != model_.FindState(std::to_string(info.version))) {
    world_.recorder.ReportViolation("P1", "{} is not saved for version {}", label, info.version);
  }
  return {};
}

Status Client::DeleteLabel() {
  for (const RetainedVersion& retained : world_.checker.GetManifest(model_.GetName()).retained()) {
    if (retained.label().empty()) continue;
    model_.StartLabelDeletion(retained.label());
    return DeleteSnapshotLabel(GetEngine(), model_.GetName(), std::string(retained.label()));
  }
  return {StatusCode::kNotFound, "the database has no label"};
}

Status Client::CompactDatabase() {
  return coldpage::CompactDatabase(GetEngine(), model_.GetName());
}

Status Client::CollectGarbage() {
  return coldpage::CollectGarbage(GetEngine(), model_.GetName(), false).status();
}

Status Client::VerifyDatabase() {
  ASSIGN_OR_RETURN(const VerifyReport report,
                   coldpage::VerifyDatabase(GetEngine(), model_.GetName()));
  if (!report.problems.empty()) world_.recorder.ReportViolation("P4", "{}", report.problems[0]);
  return {};
}

Status Client::ReleaseDatabase() { return GetEngine().ReleaseDatabase(model_.GetName()); }

Status Client::DropCaches() { return GetEngine().DropCaches(world_.random.DrawChance(0.5)); }

Status Client::SuspectNode() {
  const std::string node_id = GetHostNodeId(world_.random.DrawIndex(cluster_.GetHostCount()));
  EngineContext& engine = GetEngineContext(GetEngine());
  const Result<ObservedLease> lease = ReadLease(engine.scheduler, node_id);
  if (!lease.ok() || !lease->record) return {};
  if (world_.config.has_previous_format && world_.random.DrawChance(0.7)) {
    // The previous release waits for the duration, and then ends the lease at once.
    LeaseRecord record = *lease->record;
    record.state = LeaseState::kEnded;
    engine.runtime.SleepFor(record.duration);
    std::ignore = WriteLease(engine.scheduler, node_id, lease->etag,
                             EncodeLeaseRecord(record, engine.runtime.GenerateRandom()));
    return {};
  }
  // A running holder is revoked too, as after a wrong suspicion.
  if (world_.has_faults && world_.random.DrawChance(0.5)) {
    engine.revoker.StartRevocation(GetHolder(*lease->record));
  } else {
    engine.revoker.StartRequest(GetHolder(*lease->record), "");
  }
  return {};
}

}  // namespace coldpage::simulator
