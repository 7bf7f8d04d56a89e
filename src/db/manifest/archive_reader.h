#pragma once

#include <map>

#include "cache/memory_cache.h"
#include "db/manifest/archive.h"
#include "db/manifest/manifest_store.h"

namespace coldpage {

// Reads the leaves and index nodes of a database's archive. Every function blocks. Not thread-safe.
class ArchiveReader {
 public:
  enum class Action {
    kSkip,
    kList,          // Visits the entry, and does not read its object.
    kRead,          // Visits the entry with its object, and then the entries of an index node.
    kReadIfIntact,  // As kRead, but skips the entry if its object is lost or damaged.
  };
  using ActionSelector = std::function<Action(const ArchiveEntry&)>;
  // `node` is null after kList.
  using EntryVisitor = std::function<Status(const ArchiveEntry& entry, const Manifest* node)>;
  using NodePointer = std::shared_ptr<const Manifest>;

  // With `caches_nodes`, no object is read twice.
  ArchiveReader(FetchScheduler& scheduler, FetchContext context, bool caches_nodes = false)
      : scheduler_(scheduler), context_(std::move(context)), caches_nodes_(caches_nodes) {}

  // Replaces ReadManifestCopy. It is called concurrently.
  void SetCopyReader(CopyReader read_copy) { read_copy_ = std::move(read_copy); }

  // Keeps the nodes in `cache` for later readers. A check of the store's objects must not use it.
  void SetSharedCache(MemoryCache& cache) { shared_cache_ = &cache; }

  // Visits the referenced entries, oldest first. Siblings are read together, so `select_action` is
  // called before that read and again before the visit, when it can change to kSkip.
  Status VisitEntries(const Manifest& manifest, const ActionSelector& select_action,
                      const EntryVisitor& visit);
  // These return the oldest and the newest referenced leaf that matches. An index entry must match
  // if one of its leaves does.
  using EntryPredicate = std::function<bool(const ArchiveEntry&)>;
  Result<std::optional<ArchiveEntry>> FindFirstLeaf(const Manifest& manifest,
                                                    const EntryPredicate& is_match);
  Result<std::optional<ArchiveEntry>> FindLastLeaf(const Manifest& manifest,
                                                   const EntryPredicate& is_match);

  Result<NodePointer> ReadNode(const Manifest& manifest, const ArchiveEntry& entry);
  // Reads the copy that a label or a restore point of format 1 names.
  Result<NodePointer> ReadCopy(const Manifest& manifest, const ObjectName& name);
  // Returns the pages of the base of `leaf`, followed by the logs up to that of `leaf`.
  Result<Content> ReplayLogs(const Manifest& manifest, const ArchiveEntry& leaf);

 private:
  Result<Manifest> LoadNode(const std::string& database_name, const ArchiveEntry& entry);
  Status VisitChildren(const Manifest& manifest, const Manifest& parent,
                       const ActionSelector& select_action, const EntryVisitor& visit);

  FetchScheduler& scheduler_;
  const FetchContext context_;
  const bool caches_nodes_;
  CopyReader read_copy_;
  MemoryCache* shared_cache_ = nullptr;
  Mutex mutex_;
  std::map<ObjectId, NodePointer> cached_nodes_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
