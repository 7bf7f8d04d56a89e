#include "db/references.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr size_t kCopyReadConcurrency = 16;
constexpr int kMaxManifestReadCount = 3;

}  // namespace

Result<ManifestCopies> ReadManifestCopies(FetchScheduler& scheduler, const Manifest& manifest,
                                          Priority priority) {
  const std::vector<ObjectName> names = ListManifestCopies(manifest);
  ManifestCopies copies;
  Mutex mutex;
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), names.size(), kCopyReadConcurrency, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(Manifest copy,
                         ReadManifestCopy(scheduler, manifest.database_name(), names[index],
                                          {.priority = priority, .reason = "retained manifest"}));
        const MutexLock lock(mutex);
        copies.emplace(GetObjectId(names[index]), std::move(copy));
        return {};
      }));
  return copies;
}

std::set<ObjectId> ListReferencedObjects(const Manifest& manifest, const ManifestCopies& copies) {
  std::set<ObjectId> referenced;
  for (const ObjectRef& object : manifest.content().objects()) {
    referenced.insert(GetObjectId(object.name()));
  }
  for (const auto& [copy_id, copy] : copies) {
    referenced.insert(copy_id);
    for (const ObjectRef& object : copy.content().objects()) {
      referenced.insert(GetObjectId(object.name()));
    }
  }
  return referenced;
}

Result<bool> IsObjectReferenced(FetchScheduler& scheduler, const std::string& database_name,
                                const ObjectName& name) {
  for (int read_count = 1;; ++read_count) {
    ASSIGN_OR_RETURN(const ManifestPointer stored,
                     ReadManifest(scheduler, database_name, Priority::kInteractive));
    if (ListReferencedObjects(stored->manifest, {}).contains(GetObjectId(name))) return true;
    const Result<ManifestCopies> copies =
        ReadManifestCopies(scheduler, stored->manifest, Priority::kInteractive);
    if (copies.ok()) {
      return ListReferencedObjects(stored->manifest, *copies).contains(GetObjectId(name));
    }
    // A copy can expire after the manifest was read.
    if (copies.status().code() != StatusCode::kSnapshotExpired ||
        read_count == kMaxManifestReadCount) {
      return copies.status();
    }
  }
}

Result<Content> ReadRetainedContent(FetchScheduler& scheduler, const Manifest& manifest,
                                    const RetainedVersion& retained, const FetchContext& context) {
  Content content;
  if (retained.has_manifest_copy()) {
    ASSIGN_OR_RETURN(Manifest copy, ReadManifestCopy(scheduler, manifest.database_name(),
                                                     retained.manifest_copy(), context));
    content = std::move(*copy.mutable_content());
  } else {
    content = manifest.content();
  }
  while (!content.log().empty() &&
         content.log().rbegin()->commit_number() > retained.commit_number()) {
    content.mutable_log()->RemoveLast();
  }
  content.set_commit_number(retained.commit_number());
  content.set_page_size(retained.page_size());
  content.set_page_count(retained.page_count());
  return content;
}

}  // namespace coldpage
