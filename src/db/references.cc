#include "db/references.h"

#include <algorithm>

#include "db/archive_reader.h"

namespace coldpage {
namespace {

constexpr size_t kCopyReadConcurrency = 16;
constexpr int kMaxManifestReadCount = 3;

}  // namespace

std::set<ObjectId> ListContentObjects(const Content& content) {
  std::set<ObjectId> objects;
  for (const ObjectRef& object : content.objects()) objects.insert(GetObjectId(object.name()));
  return objects;
}

Status VisitReferencedObjects(FetchScheduler& scheduler, const Manifest& manifest,
                              Priority priority,
                              const std::function<void(const ObjectId&)>& visit) {
  using Action = ArchiveReader::Action;
  const FetchContext context{.priority = priority, .reason = "retained manifest"};
  std::ranges::for_each(ListContentObjects(manifest.content()), visit);
  const std::vector<ObjectName> names = ListManifestCopies(manifest);
  Mutex mutex;
  RETURN_IF_ERROR(RunInParallel(
      scheduler.GetRuntime(), names.size(), kCopyReadConcurrency, [&](size_t index) -> Status {
        ASSIGN_OR_RETURN(const Manifest copy, ReadManifestCopy(scheduler, manifest.database_name(),
                                                               names[index], context));
        const MutexLock lock(mutex);
        visit(GetObjectId(names[index]));
        std::ranges::for_each(ListContentObjects(copy.content()), visit);
        return {};
      }));
  ArchiveReader reader(scheduler, context);
  RETURN_IF_ERROR(reader.VisitEntries(
      manifest,
      [](const ArchiveEntry& entry) {
        return entry.level() > 0 || entry.has_objects() ? Action::kRead : Action::kList;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) {
        visit(GetObjectId(entry.object()));
        if (!entry.has_objects()) return Status();
        for (const ObjectRef& object : ListLeafObjects(entry, *node)) {
          visit(GetObjectId(object.name()));
        }
        return Status();
      }));
  return {};
}

Result<bool> IsObjectReferenced(FetchScheduler& scheduler, const std::string& database_name,
                                const ObjectName& name) {
  for (int read_count = 1;; ++read_count) {
    ASSIGN_OR_RETURN(const ManifestPointer stored,
                     ReadManifest(scheduler, database_name, Priority::kInteractive));
    if (ListContentObjects(stored->manifest.content()).contains(GetObjectId(name))) return true;
    bool is_referenced = false;
    Status status = VisitReferencedObjects(
        scheduler, stored->manifest, Priority::kInteractive,
        [&](const ObjectId& id) { is_referenced |= id == GetObjectId(name); });
    if (status.ok()) return is_referenced;
    // A copy can expire after the manifest was read.
    if (status.code() != StatusCode::kSnapshotExpired || read_count == kMaxManifestReadCount) {
      return status;
    }
  }
}

}  // namespace coldpage
