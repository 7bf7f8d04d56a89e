#include "db/manifest/archive_reader.h"

#include <algorithm>

#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kReadConcurrency = 16;

bool IsReferenced(const Manifest& manifest, const ArchiveEntry& entry) {
  return entry.last_version() >= manifest.archive_start_version();
}

}  // namespace

Result<Manifest> ArchiveReader::LoadNode(const std::string& database_name,
                                         const ArchiveEntry& entry) {
  const ObjectName& name = entry.object();
  if (read_copy_) return read_copy_(name, entry.last_version());
  const CacheKey key{ComputeChecksum(database_name), EntryKind::kArchiveNode, name.nonce(),
                     name.sequence()};
  const auto cached = shared_cache_ != nullptr ? shared_cache_->Find<std::string>(key) : nullptr;
  if (Manifest copy; cached && copy.ParseFromString(*cached)) return copy;
  ASSIGN_OR_RETURN(Manifest copy, ReadManifestCopy(scheduler_, database_name, name, context_,
                                                   entry.last_version()));
  if (shared_cache_ != nullptr) {
    const auto bytes = std::make_shared<const std::string>(copy.SerializeAsString());
    shared_cache_->Insert(key, bytes, bytes->size(), RetentionClass::kScanned);
  }
  return copy;
}

Result<ArchiveReader::NodePointer> ArchiveReader::ReadNode(const Manifest& manifest,
                                                           const ArchiveEntry& entry) {
  const ObjectId id = GetObjectId(entry.object());
  {
    const MutexLock lock(mutex_);
    if (const auto cached = cached_nodes_.find(id); cached != cached_nodes_.end()) {
      return cached->second;
    }
  }
  ASSIGN_OR_RETURN(Manifest copy, LoadNode(manifest.database_name(), entry));
  // Decreasing levels bound the depth of every traversal.
  if (std::ranges::any_of(copy.archive(), [&](const ArchiveEntry& child) {
        return child.level() >= entry.level();
      })) {
    return MakeError(StatusCode::kCorrupt, "an index node of database {:?} has an invalid level",
                     manifest.database_name());
  }
  auto node = std::make_shared<const Manifest>(std::move(copy));
  const MutexLock lock(mutex_);
  if (caches_nodes_) cached_nodes_.emplace(id, node);
  return node;
}

Result<ArchiveReader::NodePointer> ArchiveReader::ReadCopy(const Manifest& manifest,
                                                           const ObjectName& name) {
  ArchiveEntry entry;
  *entry.mutable_object() = name;
  return ReadNode(manifest, entry);
}

Status ArchiveReader::VisitEntries(const Manifest& manifest, const ActionSelector& select_action,
                                   const EntryVisitor& visit) {
  return VisitChildren(manifest, manifest, select_action, visit);
}

Status ArchiveReader::VisitChildren(const Manifest& manifest, const Manifest& parent,
                                    const ActionSelector& select_action,
                                    const EntryVisitor& visit) {
  const auto get_action = [&](const ArchiveEntry& entry) {
    return IsReferenced(manifest, entry) ? select_action(entry) : Action::kSkip;
  };
  std::vector<int> read_indexes;
  std::vector<bool> may_be_lost;
  for (int index = 0; index < parent.archive_size(); ++index) {
    const Action action = get_action(parent.archive(index));
    may_be_lost.push_back(action == Action::kReadIfIntact);
    if (action == Action::kRead || may_be_lost.back()) read_indexes.push_back(index);
  }
  std::vector<NodePointer> nodes(parent.archive_size());
  const auto read_node = [&](size_t position) -> Status {
    const int index = read_indexes[position];
    const Result<NodePointer> node = ReadNode(manifest, parent.archive(index));
    if (node.ok()) nodes[index] = *node;
    return node.status().code() == StatusCode::kCorrupt && may_be_lost[index] ? Status()
                                                                              : node.status();
  };
  RETURN_IF_ERROR(
      RunInParallel(scheduler_.GetRuntime(), read_indexes.size(), kReadConcurrency, read_node));
  for (int index = 0; index < parent.archive_size(); ++index) {
    const ArchiveEntry& entry = parent.archive(index);
    if (get_action(entry) == Action::kSkip || (may_be_lost[index] && !nodes[index])) continue;
    const NodePointer node = std::move(nodes[index]);
    RETURN_IF_ERROR(visit(entry, node.get()));
    if (node) RETURN_IF_ERROR(VisitChildren(manifest, *node, select_action, visit));
  }
  return {};
}

Result<std::optional<ArchiveEntry>> ArchiveReader::FindFirstLeaf(const Manifest& manifest,
                                                                 const EntryPredicate& is_match) {
  std::optional<ArchiveEntry> leaf;
  RETURN_IF_ERROR(VisitEntries(
      manifest,
      [&](const ArchiveEntry& entry) {
        if (leaf || !is_match(entry)) return Action::kSkip;
        return entry.level() > 0 ? Action::kRead : Action::kList;
      },
      [&](const ArchiveEntry& entry, const Manifest*) {
        if (entry.level() == 0) leaf = entry;
        return Status();
      }));
  return leaf;
}

Result<std::optional<ArchiveEntry>> ArchiveReader::FindLastLeaf(const Manifest& manifest,
                                                                const EntryPredicate& is_match) {
  NodePointer node;
  for (const Manifest* parent = &manifest;; parent = node.get()) {
    const auto entry = std::find_if(parent->archive().rbegin(), parent->archive().rend(), is_match);
    if (entry == parent->archive().rend() || !IsReferenced(manifest, *entry)) return std::nullopt;
    if (entry->level() == 0) return *entry;
    ASSIGN_OR_RETURN(node, ReadNode(manifest, *entry));
  }
}

Result<Content> ArchiveReader::ReplayLogs(const Manifest& manifest, const ArchiveEntry& leaf) {
  Status gap_error = MakeError(
      StatusCode::kCorrupt, "the history of database {:?} lacks commits between versions {} and {}",
      manifest.database_name(), leaf.base_version(), leaf.last_version());
  std::optional<Content> content;
  RETURN_IF_ERROR(VisitEntries(
      manifest,
      [&](const ArchiveEntry& entry) {
        const bool is_in_chain = entry.last_version() >= leaf.base_version() &&
                                 entry.first_version() <= leaf.first_version();
        return is_in_chain ? Action::kRead : Action::kSkip;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) -> Status {
        if (entry.level() > 0) return {};
        const Content& later = node->content();
        if (!content && IsBase(entry)) {
          content = later;
        } else if (content &&
                   content->commit_number() + later.log_size() == later.commit_number()) {
          AppendLaterCommits(later, *content);
        } else {
          return gap_error;
        }
        return {};
      }));
  if (!content) return gap_error;
  return *std::move(content);
}

}  // namespace coldpage
