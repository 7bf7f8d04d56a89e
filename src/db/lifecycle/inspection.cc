// Inspect and verify. Neither writes.

#include "db/commit/expired_versions.h"
#include "db/commit/replay_memory.h"
#include "db/engine/exclusive_write.h"
#include "db/lifecycle/cleanup.h"
#include "db/lifecycle/lifecycle.h"
#include "db/manifest/version_history.h"
#include "pack/verify_content.h"

namespace coldpage {
namespace {

constexpr int kMaxVerificationCount = 3;

std::string DescribeOwner(const Owner& owner) {
  if (owner.id() == 0) return "none";
  if (owner.node_id().empty()) return fmt::format("unleased writer {:016x}", owner.id());
  return fmt::format("node {} (incarnation {:016x})", owner.node_id(), owner.id());
}

Status VerifyContent(EngineContext& engine, ContentVerifier& verifier, const Content& content) {
  ASSIGN_OR_RETURN(const MemoryPool::Grant memory,
                   engine.bulk_memory.ReserveWithLowPriority(
                       GetObjectBytes(content), ContentVerifier::kMaxConcurrentObjectCount));
  return verifier.VerifyContent(content, memory.concurrency);
}

// Adds damage to the problems. An object that has expired since the manifest was read is none.
Status RecordProblem(const Status& status, VerifyReport& report) {
  if (status.code() == StatusCode::kSnapshotExpired) return {};
  if (status.code() != StatusCode::kCorrupt) return status;
  if (std::ranges::count(report.problems, status.message()) == 0) {
    report.problems.push_back(status.message());
  }
  return {};
}

// Returns the last leaf of each replay chain, and counts the versions and the nodes of the archive.
Result<std::vector<ArchiveEntry>> ListChainEnds(ArchiveReader& archive, const Manifest& manifest,
                                                VerifyReport& report) {
  using Action = ArchiveReader::Action;
  const Result<uint64_t> past_count = CountPastVersions(archive, manifest);
  RETURN_IF_ERROR(RecordProblem(past_count.status(), report));
  if (past_count.ok()) report.version_count = *past_count + 1;
  std::vector<ArchiveEntry> leaves;
  const Status status = archive.VisitEntries(
      manifest,
      [](const ArchiveEntry& entry) { return entry.level() > 0 ? Action::kRead : Action::kList; },
      [&](const ArchiveEntry& entry, const Manifest*) {
        ++report.object_count;
        if (entry.level() > 0) return Status();
        if (leaves.empty() || IsBase(entry)) leaves.emplace_back();
        leaves.back() = entry;
        return Status();
      });
  RETURN_IF_ERROR(RecordProblem(status, report));
  return leaves;
}

Result<VerifyReport> VerifyManifest(EngineContext& engine, Manifest manifest,
                                    const ProgressCallback& report_progress) {
  manifest.clear_deleted_databases();  // They are not versions of this database.
  VerifyReport report;
  ArchiveReader archive(engine.scheduler, {.priority = Priority::kLarge});
  // Every retained version is a prefix of the log of the manifest, of a copy or of a replay chain.
  const std::vector<ObjectName> copies = ListManifestCopies(manifest);
  ASSIGN_OR_RETURN(const auto chain_ends, ListChainEnds(archive, manifest, report));
  ContentVerifier verifier(engine.scheduler, manifest.database_name());
  uint64_t finished_count = 0;
  const auto verify_content = [&](const Result<Content>& content) -> Status {
    RETURN_IF_ERROR(content.ok() ? VerifyContent(engine, verifier, *content)
                                 : RecordProblem(content.status(), report));
    if (report_progress) report_progress(++finished_count, 1 + copies.size() + chain_ends.size());
    return {};
  };
  RETURN_IF_ERROR(verify_content(manifest.content()));
  for (const ObjectName& name : copies) {
    const auto copy = archive.ReadCopy(manifest, name);
    RETURN_IF_ERROR(copy.ok() ? verify_content((*copy)->content()) : verify_content(copy.status()));
  }
  for (const ArchiveEntry& leaf : chain_ends) {
    ASSIGN_OR_RETURN(auto replay_memory, ReserveReplayMemory(engine));
    const Result<Content> content = archive.ReplayLogs(manifest, leaf);
    if (content.ok()) ShrinkReplayMemory(replay_memory, *content);
    RETURN_IF_ERROR(verify_content(content));
  }
  report.object_count += verifier.GetObjectCount() + copies.size();
  report.checked_bytes = verifier.GetCheckedBytes();
  report.problems.insert(report.problems.end(), verifier.GetProblems().begin(),
                         verifier.GetProblems().end());
  return report;
}

}  // namespace

Result<DatabaseInfo> InspectDatabase(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadLiveManifest(engine, database_name));
  const Manifest& manifest = stored->manifest;
  DatabaseInfo info{.name = database_name,
                    .format_version = stored->format_version,
                    .version = manifest.version(),
                    .epoch = manifest.epoch(),
                    .owner = DescribeOwner(manifest.owner()),
                    .page_size = manifest.content().page_size(),
                    .page_count = manifest.content().page_count(),
                    .manifest_bytes = stored->size};
  ArchiveReader archive(engine.GetScheduler(), {});
  ASSIGN_OR_RETURN(const auto unexpired, OmitExpiredVersions(engine.GetContext(), stored));
  ASSIGN_OR_RETURN(info.retained_version_count, CountPastVersions(archive, unexpired->manifest));
  for (const GroupSummary& group : SummarizeGroups(manifest.content())) {
    info.roles.push_back({group.role, group.object_count, group.stored_bytes});
  }
  RETURN_IF_ERROR(
      ListDatabaseObjects(engine.GetScheduler(), database_name, [&](const auto& objects) {
        for (const ListedObject& object : objects) info.stored_bytes += object.size;
        return Status();
      }));
  return info;
}

Result<VerifyReport> VerifyDatabase(Engine& engine, const std::string& database_name,
                                    const ProgressCallback& report_progress) {
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored, ReadLiveManifest(engine, database_name));
  std::vector<std::string> earlier_problems;
  for (int verification_count = 1;; ++verification_count) {
    ASSIGN_OR_RETURN(VerifyReport report,
                     VerifyManifest(database->GetEngine(), stored->manifest, report_progress));
    if (report.problems.empty()) return report;
    // An object of a version that expired meanwhile is not a problem.
    ASSIGN_OR_RETURN(ManifestPointer current, ReadLiveManifest(engine, database_name));
    if (current->etag == stored->etag) return report;
    stored = std::move(current);
    if (verification_count < kMaxVerificationCount) {
      earlier_problems = std::move(report.problems);
      continue;
    }
    // A cleanup explains no object that was already missing before this pass read its manifest.
    std::ranges::sort(earlier_problems);
    std::erase_if(report.problems, [&](const std::string& problem) {
      return !std::ranges::binary_search(earlier_problems, problem);
    });
    if (!report.problems.empty()) return report;
    return MakeError(StatusCode::kSnapshotExpired,
                     "versions of database {:?} expired during each of {} passes; verify it again",
                     database_name, kMaxVerificationCount);
  }
}

}  // namespace coldpage
