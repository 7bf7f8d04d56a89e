#include "db/engine/deletion_purger.h"

#include <fcntl.h>

#include <fstream>

#include "db/commit/cleanup_markers.h"
#include "format/keys.h"
#include "keys/key_ring_cache.h"
#include "util/checksum.h"
#include "util/file_io.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kFrequentListingDuration = std::chrono::seconds(10);
constexpr Duration kPendingListingInterval = std::chrono::minutes(1);
// A release without preload files advances its file after a rollback, and erases none of them.
constexpr const char* kPreviousSequenceFileName = "deletion-sequence";
constexpr const char* kSequenceFileName = "deletion-sequence-3";

// A command or the extension schedules a delete's cleanup by the default reader_grace_period,
// which is too late for a node with a shorter one. Does not block.
void ScheduleEarlierCleanups(EngineContext& engine, std::set<std::string> database_names) {
  if (!engine.IsNode() ||
      engine.options.retention.reader_grace_period >= RetentionOptions().reader_grace_period) {
    return;
  }
  std::erase_if(database_names, [&](const auto& name) { return !engine.IsPlacementNode(name); });
  if (database_names.empty()) return;
  engine.tasks.Spawn([&engine, names = std::move(database_names)] {
    for (const std::string& name : names) {
      // After an error, the deleting process's marker still causes the cleanup.
      if (engine.shutdown.IsSet() ||
          !WriteCleanupMarker(engine, name, GetGarbageDueTime(engine)).ok()) {
        return;
      }
    }
  });
}

}  // namespace

void EraseCachedBytes(EngineContext& engine, const std::vector<std::string>& database_names) {
  for (const std::string& name : database_names) {
    if (engine.preload_store) engine.preload_store->EraseDatabases({ComputeChecksum(name)});
    if (const auto& key_rings = engine.options.cache.key_rings) key_rings->EraseRing(name);
  }
  if (!database_names.empty()) engine.cache->EraseDatabases(database_names);
}

void CancelPageReads(EngineContext& engine, const std::string& database_name) {
  const std::string prefix = GetDatabasePrefix(database_name);
  const std::string manifest_key = GetManifestKey(database_name);
  engine.scheduler.FailReads(
      MakeError(StatusCode::kUnavailable, "database {:?} is being erased from the caches",
                database_name),
      [&](const std::string& key) { return key.starts_with(prefix) && key != manifest_key; });
}

Result<std::vector<std::string>> DeletionPurger::PurgeDatabases(
    const std::function<void(const std::string&)>& close_connections) {
  RETURN_IF_ERROR(ReadDeletionLog());
  // A query of a deleted database fetches its hints before the manifest says that it is deleted.
  for (const auto& database : registry_.ListDatabases()) {
    const ManifestPointer latest = database->GetReader().GetTracker().GetLatest();
    if (latest && latest->manifest.state() == Manifest::DELETED) SchedulePurge(database->GetName());
  }
  std::vector<std::string> erased_names = AdvancePurges(close_connections);
  SaveSequence();
  if (const Status status = engine_.deletion_log.StoreChanges(); !status.ok()) {
    GetLogger().warn("cannot store the names of deleted databases: {}", status.ToString());
  }
  AppendPendingNamesIfDue();
  return erased_names;
}

void DeletionPurger::AppendPendingNamesIfDue() {
  const TimePoint now = engine_.runtime.GetTime();
  if (now >= frequent_listing_end_time_ && now < next_listing_time_) return;
  next_listing_time_ = now + kPendingListingInterval;
  if (!engine_.IsPlacementNode("deletions")) return;
  if (!engine_.deletion_log.AppendPendingNames().ok()) next_listing_time_ = now;
}

Status DeletionPurger::ReadDeletionLog() {
  // A name is in the log before its pending object is deleted, so this order misses none.
  std::set<std::string> pending_names;
  if (next_sequence_ == kUnknownSequence) {
    ASSIGN_OR_RETURN(pending_names, engine_.deletion_log.ListPendingNames());
    next_listing_time_ = engine_.runtime.GetTime() + kPendingListingInterval;
  }
  const std::string previous_etag = list_.etag;
  RETURN_IF_ERROR(engine_.deletion_log.RefreshList(list_));
  // Most names become pending because another process has just written the log.
  if (list_.etag != previous_etag || !pending_names.empty()) {
    frequent_listing_end_time_ = engine_.runtime.GetTime() + kFrequentListingDuration;
  }
  for (const char* file_name : {kSequenceFileName, kPreviousSequenceFileName}) {
    if (next_sequence_ == kUnknownSequence) {
      std::ifstream(GetSequencePath(file_name)) >> next_sequence_;
    }
  }
  if (next_sequence_ < list_.first_sequence || next_sequence_ > list_.GetEndSequence()) {
    if (engine_.preload_store) engine_.preload_store->Clear();
    engine_.cache->Clear();
    next_sequence_ = list_.GetEndSequence();
    for (const auto& database : registry_.ListDatabases()) SchedulePurge(database->GetName());
  }
  std::set<std::string> logged_names;
  for (; next_sequence_ < list_.GetEndSequence(); ++next_sequence_) {
    const std::string& name = list_.database_names[next_sequence_ - list_.first_sequence];
    SchedulePurge(name);
    logged_names.insert(name);
  }
  ScheduleEarlierCleanups(engine_, std::move(logged_names));
  for (const std::string& name : pending_names) SchedulePurge(name);
  return {};
}

void DeletionPurger::SchedulePurge(const std::string& database_name) {
  PendingPurge& purge =
      pending_purges_.emplace(database_name, PendingPurge{next_sequence_}).first->second;
  purge.deadline = engine_.runtime.GetTime() + engine_.options.retention.reader_grace_period;
  purge.state = PendingPurge::State::kNew;
}

std::vector<std::string> DeletionPurger::AdvancePurges(
    const std::function<void(const std::string&)>& close_connections) {
  using State = PendingPurge::State;
  std::vector<std::string> erased_names;
  for (auto entry = pending_purges_.begin(); entry != pending_purges_.end();) {
    auto& [database_name, purge] = *entry;
    const bool is_final =
        purge.state == State::kClosed ||
        (purge.state == State::kOpen && engine_.runtime.GetTime() > purge.deadline);
    if (is_final || purge.state == State::kNew) erased_names.push_back(database_name);
    if (is_final) {
      entry = pending_purges_.erase(entry);
      continue;
    }
    // The name can belong to a lost manifest, whose owner no release request has reached.
    if (const auto database = registry_.Find(database_name);
        database && purge.state == State::kNew) {
      database->StartOwnerValidation();
    }
    close_connections(database_name);
    purge.state = registry_.TryClose(database_name) ? State::kClosed : State::kOpen;
    if (purge.state == State::kClosed) CancelPageReads(engine_, database_name);
    ++entry;
  }
  EraseCachedBytes(engine_, erased_names);
  return erased_names;
}

std::string DeletionPurger::GetSequencePath(const char* file_name) const {
  const std::string& directory = engine_.options.cache.disk_directory;
  return directory.empty() ? "" : directory + "/" + file_name;
}

// If the file is outdated or missing, the next start only purges more than it has to.
void DeletionPurger::SaveSequence() {
  uint64_t sequence = next_sequence_;
  for (const auto& entry : pending_purges_) sequence = std::min(sequence, entry.second.sequence);
  if (sequence == saved_sequence_) return;
  const FileDescriptor file(open(GetSequencePath(kSequenceFileName).c_str(),
                                 O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (WriteAt(file, 0, std::to_string(sequence)).ok()) saved_sequence_ = sequence;
}

}  // namespace coldpage
