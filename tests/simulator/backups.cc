#include "tests/simulator/backups.h"

#include "db/engine/exclusive_write.h"
#include "db/manifest/backup_exclusion.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/transfer/backup.h"
#include "db/transfer/backup_history.h"
#include "format/keys.h"

namespace coldpage::simulator {

// Unlike StoreConnection, it duplicates no request: a sender cannot know of such a DELETE.
class Backups::DestinationConnection final : public ObjectStore {
 public:
  DestinationConnection(Backups& backups, Process& process, bool is_forced)
      : backups_(backups), process_(process), is_forced_(is_forced) {}

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    SimulationState& world = backups_.environment_;
    Random& random = world.random;
    const StoreRequestId id = ++last_request_id_;
    callbacks_->emplace(id, std::move(callback));
    if (process_.IsCrashed()) {
      ScheduleReply(process_, callbacks_, id, Status(StatusCode::kPermissionDenied, "crashed"));
      return id;
    }
    Duration delay = random.DrawUniform(world.config.store_latency);
    if (random.DrawChance(world.config.store_faults.late_write)) {
      world.recorder.CountEvent("fault: late request to a backup");
      ScheduleReply(process_, callbacks_, id, Status(StatusCode::kUnavailable, "injected fault"));
      delay += random.DrawUniform(world.config.max_fault_duration);
    } else if (random.DrawChance(world.config.store_faults.slow_request)) {
      delay += random.DrawUniform(world.config.max_fault_duration);
    }
    world.scheduler.StartTimer(
        delay, [&backups = backups_, &process = process_, callbacks = callbacks_, id,
                request = std::move(request), is_forced = is_forced_] {
          ScheduleReply(process, callbacks, id, backups.ApplyRequest(request, is_forced));
        });
    return id;
  }

  void Cancel(StoreRequestId id) override {
    ScheduleReply(process_, callbacks_, id, Status(StatusCode::kCancelled, "cancelled"));
  }

  StoreTraits GetTraits() const override { return {.is_remote = true}; }

 private:
  using Callbacks = std::map<StoreRequestId, StoreCallback>;

  // A request gets only its first reply. Its write can outlive the connection.
  static void ScheduleReply(Process& process, const std::shared_ptr<Callbacks>& callbacks,
                            StoreRequestId id, Result<StoreResponse> result) {
    auto entry = callbacks->extract(id);
    if (!entry) return;
    process.GetRuntime().StartTimer({}, [callback = std::move(entry.mapped()),
                                         result = std::move(result)] { callback(result); });
  }

  Backups& backups_;
  Process& process_;
  const bool is_forced_;
  const std::shared_ptr<Callbacks> callbacks_ = std::make_shared<Callbacks>();
  StoreRequestId last_request_id_ = 0;
};

void Backups::StartOperations() {
  environment_.runtime.Spawn([this] {
    const ScheduleConfig& config = environment_.config;
    const Duration max_interval = config.workload_duration / random_.DrawOneOf({2, 6, 20});
    const double divergence_probability = random_.DrawOneOf({0.0, 0.0, 0.3});
    while (environment_.has_faults) {
      const std::string& name =
          config.database_names[random_.DrawIndex(config.database_names.size())];
      Process& process = cluster_.GetHostProcess(random_.DrawIndex(cluster_.GetHostCount()));
      if (!random_.DrawChance(divergence_probability)) {
        process.StartOperation([this, &process, &name] { RunBackup(process, name); });
      } else if (random_.DrawChance(0.5)) {
        process.StartOperation([this, &process, &name] { PurgeCopy(process, name); });
      } else {
        AddLostCommit(name);
      }
      environment_.runtime.SleepFor(random_.DrawUniform(max_interval));
    }
  });
}

void Backups::RunBackup(Process& process, const std::string& name) {
  const Copy& copy = copies_[name];
  const bool was_diverged = copy.is_diverged;
  const uint64_t divergence_count = copy.divergence_count;
  const bool is_forced = random_.DrawChance(was_diverged ? 0.5 : 0.05);
  FetchScheduler destination(process.GetRuntime(),
                             std::make_shared<DestinationConnection>(*this, process, is_forced));
  const Status status =
      Backup(process.GetEngine(), destination, {.is_forced = is_forced, .discards_labels = true})
          .CopyDatabase(name)
          .status();
  Recorder& recorder = environment_.recorder;
  recorder.LogEvent("p{} backs up {}, forced {}: {}", process.GetId(), name, is_forced,
                    status.ToString());
  recorder.CountEvent(fmt::format("backup: {}", GetStatusCodeName(status.code())));
  if (status.code() != StatusCode::kAlreadyExists) return;
  const bool is_unproven = status.message().find("--accept-unproven-history") != std::string::npos;
  if (is_unproven) recorder.CountEvent("path: backup without proof refused");
  if (!was_diverged && copy.divergence_count == divergence_count &&
      (!is_unproven || environment_.config.retains_all_versions)) {
    recorder.ReportViolation("backup", "an ordinary run of {} fails: {}", name, status.ToString());
  }
}

void Backups::PurgeCopy(Process& process, const std::string& name) {
  const Copy& copy = copies_[name];
  if (copy.manifest.state() != Manifest::LIVE) return;
  Manifest tombstone = copy.manifest;
  ConvertToTombstone(tombstone);
  tombstone.clear_owner();
  tombstone.clear_deleted_databases();
  StoreDivergedCopy(std::move(tombstone), copy.manifest);
  tombstone = copy.manifest;
  std::vector<ListedObject> objects;
  for (std::string& key : bucket_.ListKeys(GetDatabasePrefix(name))) {
    const std::optional<ObjectName> object_name = ParseObjectKey(name, key);
    if (object_name && object_name->epoch() < tombstone.epoch())
      objects.push_back({std::move(key)});
  }
  environment_.recorder.CountEvent("fault: purge in a backup");
  FetchScheduler destination(process.GetRuntime(),
                             std::make_shared<DestinationConnection>(*this, process, false));
  std::ignore = DeleteDatabaseObjects(destination, tombstone, objects, Priority::kLarge);
}

void Backups::AddLostCommit(const std::string& name) {
  Copy& copy = copies_[name];
  if (copy.manifest.state() != Manifest::LIVE || copy.is_diverged) return;
  Manifest next = copy.manifest;
  next.set_state_id(random_.DrawBits());
  next.set_state_version(next.version() + 1);
  // Every write that follows a rollback is later than the lost ones.
  next.set_state_time(1);
  StoreDivergedCopy(std::move(next), copy.manifest);
  copy.has_lost_commit = true;
  environment_.recorder.CountEvent("fault: backup has a lost commit");
}

void Backups::StoreDivergedCopy(Manifest manifest, const Manifest& base) {
  const std::string name = manifest.database_name();  // `base` can change while PutObject yields.
  manifest.set_version(base.version() + 1);
  manifest.set_epoch(base.epoch() + 1);
  manifest.set_sealed_sequence(0);
  manifest.set_commit_id(random_.DrawBits());
  RecordEpochStart(base, ProtocolLimits().history_epoch_count, manifest);
  bucket_.PutObject(GetManifestKey(name), *EncodeManifest(manifest));
  environment_.recorder.LogEvent("the backup of {} diverges at version {}", name,
                                 manifest.version());
  Copy& copy = copies_[name];
  copy = {.manifest = std::move(manifest),
          .divergence_count = copy.divergence_count + 1,
          .is_diverged = true};
}

Result<StoreResponse> Backups::ApplyRequest(const StoreRequest& request, bool is_forced) {
  Result<StoreResponse> result = bucket_.ApplyRequest(request);
  environment_.recorder.LogEvent("  the backup applies {} {}: {}", GetMethodName(request.method),
                                 request.key, GetStatusCodeName(result.status().code()));
  const auto name = ParseDatabasePrefix(request.key.substr(0, request.key.find('/') + 1));
  if (!result.ok() || !name) return result;
  Copy& copy = copies_[*name];
  if (request.method == StoreMethod::kPut && request.key == GetManifestKey(*name)) {
    CheckManifestWrite(copy, *DecodeManifest(request.body.view(), *name), is_forced);
    CheckObjects(copy.manifest);
  } else if (request.method == StoreMethod::kDelete) {
    CheckObjects(copy.manifest);
  }
  return result;
}

void Backups::CheckManifestWrite(Copy& copy, Manifest next, bool is_forced) const {
  if (next.commit_id() != copy.manifest.commit_id()) {
    if (copy.has_lost_commit && !is_forced && !RecordsIrreversibleDelete(copy.manifest, next)) {
      environment_.recorder.ReportViolation("backup", "version {} replaces the lost version {}",
                                            next.version(), copy.manifest.version());
    }
    copy.has_lost_commit = false;
    copy.is_diverged = false;
  }
  copy.manifest = std::move(next);
}

void Backups::CheckObjects(const Manifest& manifest) {
  // The source has no preserved copy. A forced run makes one if history expires while it runs.
  if (manifest.owner().id() != kBackupOwnerId || manifest.backup_listing_hash() == 0 ||
      std::ranges::any_of(manifest.retained(), IsPreserved)) {
    return;
  }
  for (const std::string& key : environment_.checker.ListReferencedKeys(manifest)) {
    if (bucket_.GetObject(key)) continue;
    environment_.recorder.ReportViolation("backup", "its version {} references the missing {}",
                                          manifest.version(), key);
  }
}

}  // namespace coldpage::simulator
