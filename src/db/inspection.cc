// Inspect and verify. Neither writes.

#include "db/cleanup.h"
#include "db/exclusive_write.h"
#include "db/lifecycle.h"
#include "db/references.h"
#include "pack/verify_content.h"

namespace coldpage {
namespace {

constexpr int kMaxVerificationCount = 3;

Result<ManifestPointer> ReadLiveManifest(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored,
                   ReadManifest(engine.GetScheduler(), database_name, Priority::kInteractive));
  RETURN_IF_ERROR(CheckIsLive(stored->manifest));
  return stored;
}

std::string DescribeOwner(const Owner& owner) {
  if (owner.id() == 0) return "none";
  if (owner.node_id().empty()) return fmt::format("unleased writer {:016x}", owner.id());
  return fmt::format("node {} (incarnation {:016x})", owner.node_id(), owner.id());
}

Result<VerifyReport> VerifyManifest(EngineContext& engine, const Manifest& manifest,
                                    const ProgressCallback& report_progress) {
  VerifyReport report;
  std::set<uint64_t> versions = {manifest.state_version()};
  for (const RetainedVersion& retained : manifest.retained()) versions.insert(retained.version());
  report.version_count = versions.size();
  // Every retained version is a prefix of the log of the manifest or of a copy.
  const std::vector<ObjectName> copies = ListManifestCopies(manifest);
  ContentVerifier verifier(engine.scheduler, manifest.database_name());
  const auto verify_content = [&](const Content& content) {
    uint64_t object_bytes = 0;
    for (const ObjectRef& object : content.objects()) object_bytes += object.size();
    const MemoryPool::Grant memory = engine.bulk_memory.ReserveWithLowPriority(
        object_bytes, ContentVerifier::kMaxConcurrentObjectCount);
    return verifier.VerifyContent(content, memory.concurrency);
  };
  RETURN_IF_ERROR(verify_content(manifest.content()));
  for (size_t index = 0; index < copies.size(); ++index) {
    if (report_progress) report_progress(index + 1, copies.size() + 1);
    const Result<Manifest> copy = ReadManifestCopy(engine.scheduler, manifest.database_name(),
                                                   copies[index], {.priority = Priority::kLarge});
    const StatusCode code = copy.status().code();
    if (code == StatusCode::kSnapshotExpired) continue;  // Since the manifest was read.
    if (code == StatusCode::kCorrupt) {
      report.problems.push_back(copy.status().message());
      continue;
    }
    RETURN_IF_ERROR(copy);
    RETURN_IF_ERROR(verify_content(copy->content()));
  }
  if (report_progress) report_progress(copies.size() + 1, copies.size() + 1);
  report.object_count = verifier.GetObjectCount() + copies.size();
  report.checked_bytes = verifier.GetCheckedBytes();
  report.problems.insert(report.problems.end(), verifier.GetProblems().begin(),
                         verifier.GetProblems().end());
  return report;
}

}  // namespace

Result<DatabaseInfo> InspectDatabase(Engine& engine, const std::string& database_name) {
  ASSIGN_OR_RETURN(const ManifestPointer stored, ReadLiveManifest(engine, database_name));
  const Manifest& manifest = stored->manifest;
  DatabaseInfo info{.format_version = kManifestFormatVersion,
                    .version = manifest.version(),
                    .epoch = manifest.epoch(),
                    .owner = DescribeOwner(manifest.owner()),
                    .page_size = manifest.content().page_size(),
                    .page_count = manifest.content().page_count(),
                    .manifest_bytes = stored->size,
                    .retained_version_count = static_cast<uint64_t>(manifest.retained_size())};
  for (const GroupSummary& group : SummarizeGroups(manifest.content())) {
    info.roles.push_back({group.role, group.object_count, group.stored_bytes});
  }
  ASSIGN_OR_RETURN(const auto objects, ListDatabaseObjects(engine.GetScheduler(), database_name));
  for (const ListedObject& object : objects) info.stored_bytes += object.size;
  return info;
}

Result<VerifyReport> VerifyDatabase(Engine& engine, const std::string& database_name,
                                    const ProgressCallback& report_progress) {
  ASSIGN_OR_RETURN(const auto database, OpenHandle(engine, database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored, ReadLiveManifest(engine, database_name));
  for (int verification_count = 1;; ++verification_count) {
    ASSIGN_OR_RETURN(VerifyReport report,
                     VerifyManifest(database->GetEngine(), stored->manifest, report_progress));
    if (report.problems.empty() || verification_count == kMaxVerificationCount) return report;
    // An object of a version that expired meanwhile is not a problem.
    ASSIGN_OR_RETURN(ManifestPointer current, ReadLiveManifest(engine, database_name));
    if (current->etag == stored->etag) return report;
    stored = std::move(current);
  }
}

}  // namespace coldpage
