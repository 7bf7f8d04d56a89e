#include "db/manifest/references.h"

#include <algorithm>

#include "db/manifest/archive_reader.h"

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

bool IsSealed(const ObjectName& name, const Manifest& manifest) {
  return name.epoch() < manifest.epoch() ||
         (name.epoch() == manifest.epoch() && name.sequence() <= manifest.sealed_sequence());
}

Status VisitReferencedObjects(FetchScheduler& scheduler, const Manifest& manifest,
                              Priority priority, const ObjectVisitor& visit, CopyReader read_copy) {
  using Action = ArchiveReader::Action;
  const FetchContext context{.priority = priority, .reason = "retained manifest"};
  if (!read_copy) {
    read_copy = [&](const ObjectName& name, uint64_t archived_version) {
      return ReadManifestCopy(scheduler, manifest.database_name(), name, context, archived_version);
    };
  }
  const auto visit_objects = [&](const auto& objects) {
    for (const ObjectRef& object : objects) visit(object.name(), &object);
  };
  visit_objects(manifest.content().objects());
  std::vector<ObjectName> names = ListManifestCopies(manifest);
  for (const DeletedDatabase& deleted : manifest.deleted_databases()) {
    const ObjectName& name = deleted.manifest_copy();
    std::erase_if(names,
                  [&](const auto& other) { return GetObjectId(other) == GetObjectId(name); });
    ASSIGN_OR_RETURN(Manifest copy, read_copy(name, 0));
    copy.clear_deleted_databases();  // Bounds the recursion for any stored bytes.
    visit(name, nullptr);
    RETURN_IF_ERROR(VisitReferencedObjects(scheduler, copy, priority, visit, read_copy));
  }
  Mutex mutex;
  RETURN_IF_ERROR(RunInParallel(scheduler.GetRuntime(), names.size(), kCopyReadConcurrency,
                                [&](size_t index) -> Status {
                                  ASSIGN_OR_RETURN(const Manifest copy, read_copy(names[index], 0));
                                  const MutexLock lock(mutex);
                                  visit(names[index], nullptr);
                                  visit_objects(copy.content().objects());
                                  return {};
                                }));
  ArchiveReader reader(scheduler, context);
  reader.SetCopyReader(read_copy);
  RETURN_IF_ERROR(reader.VisitEntries(
      manifest,
      [](const ArchiveEntry& entry) {
        return entry.level() > 0 || entry.has_objects() ? Action::kRead : Action::kList;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) {
        visit(entry.object(), nullptr);
        if (entry.has_objects()) visit_objects(ListLeafObjects(entry, *node));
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
    Status status = VisitReferencedObjects(scheduler, stored->manifest, Priority::kInteractive,
                                           [&](const ObjectName& other, const ObjectRef*) {
                                             is_referenced |=
                                                 GetObjectId(other) == GetObjectId(name);
                                           });
    if (status.ok()) return is_referenced;
    // A copy can expire after the manifest was read.
    if (status.code() != StatusCode::kSnapshotExpired || read_count == kMaxManifestReadCount) {
      return status;
    }
  }
}

}  // namespace coldpage
