#pragma once

// Produces Content values and the objects that they reference. It publishes nothing: src/db puts a
// Content into a manifest. Every function blocks and uses bounded memory.

#include <functional>
#include <vector>

#include "join_index/builder/builder.h"
#include "snapshot/snapshot_loader.h"
#include "sqlite_file/page_changes.h"

namespace coldpage {

// Stores immutable objects under names that are never reused. Thread-safe.
class ObjectUploader {
 public:
  virtual ~ObjectUploader() = default;
  // Blocks until the object is stored.
  virtual Result<ObjectName> UploadObject(Bytes body) = 0;
};

// A boot segment is split into parts if that saves a join this much.
inline constexpr uint64_t kMinSavedBootBytes = 64 * kKiB;

// A compaction can keep a part of this size, and the join index sections of a tree if they have
// four times this size, although some of their pages have changed.
inline constexpr uint64_t kMinKeptPartBytes = 256 * kKiB;

// Sizes before compression. journal/frame-size.md has the measurements behind the defaults.
struct LayoutOptions {
  uint64_t frame_bytes = 8 * kKiB;
  uint64_t group_bytes = 32 * kMiB;
  int compression_level = 4;
  // Beyond this many embedded bytes, the interior levels of a tree with a small fanout go into
  // frames. Every wake downloads the boot segment, and only joins through that tree gain from them.
  uint64_t max_small_fanout_embedded_bytes = 32 * kMiB;
  bool allows_boot_parts = false;     // See StoreFeatures.
  bool allows_term_sections = false;  // See StoreFeatures.
  uint64_t min_saved_boot_bytes = kMinSavedBootBytes;
  uint64_t min_kept_part_bytes = kMinKeptPartBytes;
  // The limit on the patch of the kept sections, which stays in the overlay.
  uint64_t max_kept_patch_bytes = 128 * kKiB;
  // A compaction keeps no object, part or section that has bytes of a replaced page.
  bool erases_garbage = false;
};

struct PackContext {
  Runtime& runtime;
  ObjectUploader& uploader;
  SnapshotLoader& loader;
  size_t concurrency = 1;  // Tasks that compress and upload.
  std::vector<JoinColumn> observed_join_columns;
  std::function<void(uint64_t finished_bytes, uint64_t total_bytes)> report_progress;  // Optional.
  LayoutOptions layout;
  Priority priority = Priority::kBackground;  // Of the reads of a rewrite.
  TermMemoryReserver reserve_term_memory;     // Optional.
};

// The pages of a commit up to this size are held in memory, diffed and described by a patch.
inline constexpr uint64_t kMaxDescribedCommitBytes = 16 * kMiB;

// When the log and the overlay are folded. The simulator lowers these.
struct PackLimits {
  uint64_t max_inline_commit_bytes = 128 * kKiB;  // A larger encoded commit is uploaded.
  uint64_t flush_log_bytes = 32 * kKiB;
  uint64_t max_log_bytes = 4 * kMiB;  // Commits wait for a flush above this.
  uint64_t compaction_overlay_bytes = 256 * kKiB;
  uint64_t min_saved_boot_bytes = kMinSavedBootBytes;
  uint64_t min_kept_part_bytes = kMinKeptPartBytes;
};

// Packs every page of `pages` by B-tree role, and stores the join index sections.
Result<Content> PackDatabase(PageSource& pages, const PackContext& context);

// Returns the dimensions after `changes`, with one log record and the objects that it uploaded, for
// SnapshotLoader::ExtendSnapshot. Only a large commit uploads.
Result<Content> EncodeCommit(Snapshot& base, PageChanges& changes, const PackLimits& limits,
                             const PackContext& context);
// Returns the content of `base` with `changes` appended to its log.
Result<Content> AppendCommit(Snapshot& base, PageChanges& changes, const PackLimits& limits,
                             const PackContext& context);

enum class RewriteKind {
  kNone,
  kFlush,       // Moves the log into a delta group and a new overlay segment.
  kCompaction,  // Also folds delta groups into role groups, and rebuilds the boot segment and the
                // join index. Groups, parts and sections with few changes are kept.
};

RewriteKind GetDueRewrite(const Content& content, const PackLimits& limits);
// Returns a `max_kept_patch_bytes` with which a compaction does not leave another one due.
uint64_t GetMaxKeptPatchBytes(const PackLimits& limits);
bool IsLogFull(const LogSize& log, const PackLimits& limits);
bool IsLogFull(const Content& content, const PackLimits& limits);
// Returns whether a database that is about to become idle stores enough garbage to be compacted.
bool IsIdleCompactionDue(const Content& content);

// Returns a Content with the same pages and commit number as `snapshot`, and an empty log. A flush
// becomes a compaction if no boot page is left.
Result<Content> RewriteContent(const std::shared_ptr<Snapshot>& snapshot, RewriteKind kind,
                               const PackContext& context);

// Returns a Content with the pages and commit number of `snapshot`, an empty log, and the boot
// segment of `base`. `changes` lead from that boot segment to `snapshot`, and inherit some page.
Result<Content> WriteOverlay(const std::shared_ptr<Snapshot>& snapshot, const ContentView& base,
                             const ChangeSummary& changes, const PackContext& context);

// Appends the log records of `later` that follow the last commit of `content`, with the objects
// that they uploaded. Does not block.
void AppendLaterCommits(const Content& later, Content& content);

// Returns `rewritten` followed by the log records of `current` that came after it. Requires that
// `current` is the content that was rewritten plus AppendCommit calls only. Does not block.
Content RebaseContent(const Content& rewritten, const Content& current);

}  // namespace coldpage
