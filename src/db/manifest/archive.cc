// journal/retention.md has the measurements behind these thresholds.

#include "db/manifest/archive.h"

#include <algorithm>

#include "db/manifest/retention.h"

namespace coldpage {
namespace {

// These bound the requests that a read of an archived version needs.
constexpr uint64_t kMaxChainLeafCount = 256;
constexpr uint64_t kMaxChainSegmentCount = 128;
// Versions are deleted a chain at a time, so a chain spans at most this part of the restore window.
constexpr uint64_t kChainsPerRestoreWindow = 4;

bool CanContinueChain(const Content& content, const Manifest& next) {
  const ReplayChain& chain = next.replay_chain();
  return next.has_replay_chain() && chain.base_version() >= next.archive_start_version() &&
         chain.commit_number() + content.log_size() == content.commit_number();
}

bool IsBaseDue(const Content& content, const Manifest& next, const EngineOptions& options) {
  const ReplayChain& chain = next.replay_chain();
  const uint64_t max_log_bytes = options.pack_limits.max_log_bytes;
  // A base costs least after a compaction, when it has no delta objects with replaced pages.
  const uint64_t max_byte_count = content.has_overlay()
                                      ? 2 * max_log_bytes
                                      : std::min(2 * GetObjectBytes(content), max_log_bytes);
  const uint64_t max_age = GetRestoreWindow(next, options.retention) / kChainsPerRestoreWindow;
  return chain.byte_count() >= max_byte_count || chain.leaf_count() >= kMaxChainLeafCount ||
         chain.segment_count() >= kMaxChainSegmentCount ||
         next.write_time() >= chain.start_time() + max_age;
}

// Adds the log of `content` to the replay chain of `next`, or starts a new chain with it.
void ExtendChain(const Content& content, const EngineOptions& options, ArchiveEntry& leaf,
                 Manifest& next) {
  const bool is_base = !CanContinueChain(content, next) || IsBaseDue(content, next, options);
  ReplayChain& chain = *next.mutable_replay_chain();
  if (is_base) {
    chain.Clear();
    chain.set_base_version(leaf.first_version());
    chain.set_start_time(next.write_time());
  }
  LogSize log;
  for (const CommitRecord& record : content.log()) log.AddRecord(record);
  chain.set_commit_number(content.commit_number());
  chain.set_byte_count(chain.byte_count() + log.byte_count);
  chain.set_segment_count(chain.segment_count() + log.segment_count);
  chain.set_leaf_count(chain.leaf_count() + 1);
  leaf.set_base_version(chain.base_version());
  leaf.set_has_objects(is_base || log.segment_count > 0);
}

// Extends `entry` by later versions.
void AddVersions(ArchiveEntry& entry, uint64_t first_version, uint64_t last_version,
                 uint64_t version_count, uint64_t min_time, uint64_t replaced_time) {
  if (entry.version_count() == 0) entry.set_first_version(first_version);
  if (entry.version_count() == 0 || min_time < entry.min_time()) entry.set_min_time(min_time);
  entry.set_last_version(last_version);
  entry.set_replaced_time(std::max(entry.replaced_time(), replaced_time));
  entry.set_version_count(entry.version_count() + version_count);
}

// Some or all entries of the index node can have expired since it was built.
void InsertIndexEntry(const ArchiveEntry& index_entry, Manifest& next) {
  const auto is_indexed = [&](const ArchiveEntry& entry) {
    return entry.first_version() >= index_entry.first_version() &&
           entry.last_version() <= index_entry.last_version();
  };
  auto& entries = *next.mutable_archive();
  const auto first = std::find_if(entries.begin(), entries.end(), is_indexed);
  if (first == entries.end()) return;
  *first = index_entry;
  entries.erase(first + 1, std::find_if_not(first, entries.end(), is_indexed));
}

// Archives the versions below `end_version`. Those that have expired since `source` was published
// are still described, because its copy lists them.
void ArchiveLog(const Manifest& source, uint64_t end_version, const ArchiveUploads& uploads,
                const EngineOptions& options, Manifest& next) {
  if (uploads.index_entry) InsertIndexEntry(*uploads.index_entry, next);
  EraseIf(*next.mutable_retained(), [&](const RetainedVersion& retained) {
    return IsLoggedVersion(retained) && retained.version() < end_version;
  });
  ArchiveEntry leaf;
  *leaf.mutable_object() = uploads.copy;
  for (const RetainedVersion& retained : source.retained()) {
    if (!IsLoggedVersion(retained)) continue;
    AddVersions(leaf, retained.version(), retained.last_version(), 1, retained.time(),
                retained.replaced_time());
  }
  if (source.state_version() < end_version) {
    AddVersions(leaf, source.state_version(), end_version - 1, 1, source.state_time(),
                next.state_time());
  }
  if (leaf.version_count() == 0) return;
  ExtendChain(source.content(), options, leaf, next);
  *next.add_archive() = std::move(leaf);
}

}  // namespace

std::optional<Manifest> BuildIndexNode(const Manifest& manifest, int entry_count) {
  const auto& entries = manifest.archive();
  for (auto first = entries.begin(); entries.end() - first >= entry_count; ++first) {
    if (first->level() != first[entry_count - 1].level()) continue;
    Manifest node;
    node.set_database_name(manifest.database_name());
    node.set_state(manifest.state());
    node.set_version(manifest.version());
    node.set_epoch(manifest.epoch());
    node.mutable_archive()->Add(first, first + entry_count);
    return node;
  }
  return std::nullopt;
}

ArchiveEntry DescribeIndexNode(const Manifest& node, const ObjectName& name) {
  ArchiveEntry index_entry;
  *index_entry.mutable_object() = name;
  index_entry.set_level(node.archive(0).level() + 1);
  for (const ArchiveEntry& entry : node.archive()) {
    AddVersions(index_entry, entry.first_version(), entry.last_version(), entry.version_count(),
                entry.min_time(), entry.replaced_time());
  }
  return index_entry;
}

void ArchiveRewrittenLog(const Manifest& source, const ArchiveUploads& uploads,
                         const EngineOptions& options, Manifest& next) {
  ArchiveLog(source, source.state_version(), uploads, options, next);
}

void ArchiveReplacedLog(const Manifest& source, const ArchiveUploads& uploads,
                        const EngineOptions& options, Manifest& next) {
  ArchiveLog(source, next.state_version(), uploads, options, next);
  next.clear_replay_chain();
}

std::vector<RetainedVersion> ListLeafVersions(const ArchiveEntry& leaf, const Manifest& copy) {
  std::vector<RetainedVersion> versions(copy.retained().begin(), copy.retained().end());
  // The copy's own pages were replaced after it was stored, so only the entry has that time.
  if (leaf.last_version() >= copy.state_version()) {
    RetainedVersion& last = versions.emplace_back(DescribeCurrentVersion(copy));
    last.set_last_version(leaf.last_version());
    last.set_replaced_time(leaf.replaced_time());
  }
  return versions;
}

std::vector<ObjectRef> ListLeafObjects(const ArchiveEntry& leaf, const Manifest& copy) {
  Content logged;
  if (!IsBase(leaf)) AppendLaterCommits(copy.content(), logged);
  const auto& objects = (IsBase(leaf) ? copy.content() : logged).objects();
  return {objects.begin(), objects.end()};
}

void DropArchivePrefix(Manifest& manifest, uint64_t start_version) {
  manifest.set_archive_start_version(std::max(manifest.archive_start_version(), start_version));
  EraseIf(*manifest.mutable_archive(),
          [&](const ArchiveEntry& entry) { return entry.last_version() < start_version; });
}

}  // namespace coldpage
