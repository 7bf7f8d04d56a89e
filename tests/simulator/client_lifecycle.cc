#include "db/engine/engine.h"
#include "db/lifecycle/deletion.h"
#include "db/lifecycle/fleet_feed.h"
#include "tests/simulator/client.h"

namespace coldpage::simulator {

Status Client::RunReplacement(std::function<bool(StateId)> is_expected_state,
                              const std::function<Status()>& replace, uint64_t undone_version) {
  Change* const change = model_.StartReplacement(process_.GetId(), std::move(is_expected_state));
  if (change == nullptr) return {StatusCode::kBusy, "an earlier replacement is unresolved"};
  change->undone_version = undone_version;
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
  return RunReplacement(nullptr, [&] {
    return coldpage::DeleteDatabase(GetEngine(), model_.GetName(), {.is_forced = true});
  });
}

Status Client::UndeleteDatabase() {
  // Independent operations would rarely occur in this order.
  if (environment_.random.DrawChance(0.7)) {
    std::ignore = DeleteDatabase();
    if (environment_.random.DrawChance(0.3)) std::ignore = CreateDatabase();
    DelayByChance();
  }
  ASSIGN_OR_RETURN(const auto deletions, ListDeletions(GetEngine(), model_.GetName()));
  if (deletions.empty()) return {StatusCode::kNotFound, "no delete can be undone"};
  const UndeleteOptions options{deletions[environment_.random.DrawIndex(deletions.size())].version,
                                environment_.random.DrawChance(0.7)};
  return RunReplacement(
      [&model = model_, options](StateId state) {
        return model.FindState(std::to_string(options.version - 1)) == state &&
               (options.is_forced || !model.FindState(std::to_string(model.GetVersion())));
      },
      [&] { return coldpage::UndeleteDatabase(GetEngine(), model_.GetName(), options).status(); },
      options.version);
}

Status Client::PurgeDatabase() {
  return RunReplacement(nullptr, [&] {
    Status status =
        coldpage::PurgeDatabase(GetEngine(), model_.GetName(), /*is_forced=*/true).status();
    return status.code() == StatusCode::kPartiallySaved ? Status() : status;
  });
}

Status Client::ImportDatabase() {
  const bool should_overwrite = environment_.random.DrawChance(0.7);
  return RunReplacement(
      [&model = model_, should_overwrite](StateId state) {
        return state == kImportedState &&
               (should_overwrite || !model.FindState(std::to_string(model.GetVersion())));
      },
      [&] {
        return coldpage::ImportDatabase(GetEngine(), environment_.import_path, model_.GetName(),
                                        {.should_overwrite = should_overwrite});
      });
}

Status Client::ForkDatabase() {
  const DatabaseModel& source = &model_ == &environment_.databases.front()
                                    ? environment_.databases.back()
                                    : environment_.databases.front();
  const std::string selector = environment_.random.DrawChance(0.3) ? DrawSelector(source) : "";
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
  const std::string label = fmt::format("label-{:x}", environment_.random.DrawBits());
  ASSIGN_OR_RETURN(const VersionInfo info,
                   CreateSnapshotLabel(GetEngine(), model_.GetName(), label));
  const std::optional<StateId> state = model_.FindState(label);
  if (!state || state != model_.FindState(std::to_string(info.version))) {
    environment_.recorder.ReportViolation("P1", "{} is not saved for version {}", label,
                                          info.version);
  }
  return {};
}

Status Client::DeleteLabel() {
  for (const RetainedVersion& retained :
       environment_.checker.GetManifest(model_.GetName()).retained()) {
    if (retained.label().empty()) continue;
    model_.StartLabelDeletion(retained.label());
    return DeleteSnapshotLabel(GetEngine(), model_.GetName(), std::string(retained.label()));
  }
  return {StatusCode::kNotFound, "the database has no label"};
}

Status Client::CompactDatabase() {
  const bool erases_garbage = environment_.checker.GetManifest(model_.GetName()).version() % 2 == 0;
  return coldpage::CompactDatabase(GetEngine(), model_.GetName(), erases_garbage);
}

Status Client::CollectGarbage() {
  return coldpage::CollectGarbage(GetEngine(), model_.GetName(), false).status();
}

Status Client::VerifyDatabase() {
  ASSIGN_OR_RETURN(const VerifyReport report,
                   coldpage::VerifyDatabase(GetEngine(), model_.GetName()));
  if (!report.problems.empty())
    environment_.recorder.ReportViolation("P4", "{}", report.problems[0]);
  return {};
}

Status Client::ReleaseDatabase() {
  return GetEngine().ReleaseDatabase(model_.GetName(), ReleaseCondition::kAlways);
}

Status Client::DropCaches() { return GetEngine().DropCaches(environment_.random.DrawChance(0.5)); }

Status Client::SuspectNode() {
  const size_t host_index = environment_.random.DrawIndex(cluster_.GetHostCount());
  const std::string node_id = GetHostNodeId(host_index);
  EngineContext& engine = GetEngine().GetContext();
  const Result<ObservedLease> lease = ReadLease(engine.scheduler, node_id);
  if (!lease.ok() || !lease->record) return {};
  LeaseRecord record = *lease->record;
  const bool waits_for_duration =
      environment_.config.has_previous_format && environment_.random.DrawChance(0.7);
  // A lease lasts longest if the contender's write is late, and the holder is cut off just then.
  if (environment_.has_faults && environment_.random.DrawChance(0.5)) {
    const auto delay = environment_.random.DrawOneOf<Duration>({0ms, 400ms});
    const Duration start_time = environment_.scheduler.GetTime() + delay;
    process_.GetStore().SetPartition(
        {PartitionKind::kDelayRequests, PartitionScope::kLeaseWrites, start_time});
    const StorePartition partition{
        PartitionKind::kDropRequests,
        waits_for_duration ? PartitionScope::kLeaseWrites : PartitionScope::kLeaseRequests,
        start_time + environment_.config.lease_duration * 3 / 2};
    environment_.scheduler.StartTimer(delay,
                                      [&holder = cluster_.GetHostProcess(host_index), partition] {
                                        holder.GetStore().SetPartition(partition);
                                      });
  }
  Status status;
  if (waits_for_duration) {
    // Release 0.1.0 waits for the duration, and then ends the lease at once.
    record.state = LeaseState::kEnded;
    engine.runtime.SleepFor(record.duration);
    status = WriteLease(engine.scheduler, node_id, lease->etag,
                        EncodeLeaseRecord(record, engine.runtime.GenerateRandom()))
                 .status();
  } else if (environment_.has_faults && environment_.random.DrawChance(0.7)) {
    status = engine.revoker.StartRevocation(GetHolder(record)).WaitForValue();
  } else {
    status = engine.revoker.StartRequest(GetHolder(record), "").WaitForValue();
  }
  if (status.ok()) CheckLeaseHasEnded(record.incarnation);
  return {};
}

void Client::CheckLeaseHasEnded(uint64_t incarnation) {
  if (!environment_.config.has_bounded_drift) return;
  for (Process& process : cluster_.GetProcesses()) {
    if (!process.GetOptions().lease) continue;
    process.StartOperation([&process, &recorder = environment_.recorder, incarnation] {
      if (!process.GetEngine().GetContext().lease->IsValid(incarnation)) return;
      recorder.ReportViolation("P6", "p{} can read under a lease that has ended", process.GetId());
    });
  }
}

// FeedChecker checks what the collection writes.
Status Client::ReadChangeFeed() {
  if (environment_.config.has_previous_format) return {};
  return ReadFleetChanges(process_.GetEngine(), "").status();
}

}  // namespace coldpage::simulator
