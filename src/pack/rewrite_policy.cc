// journal/flush-and-compaction.md has the measurements behind these thresholds.

#include "pack/rewrite_policy.h"

#include <algorithm>
#include <numeric>

namespace coldpage {
namespace {

// Every manifest lists every delta object.
constexpr size_t kMaxDeltaObjectCount = 64;
// Delta objects can grow to this multiple of `compaction_overlay_bytes`, or to half of the base.
constexpr uint64_t kDeltaBytesPerOverlayByte = 32;
// Each segment of a large commit is one more request on a cold start.
constexpr size_t kMaxLogSegmentCount = 64;

// Replaced bytes that kept groups may hold, relative to all live bytes.
constexpr double kMaxGarbageRatio = 0.12;
// A few replaced blobs can be most of a small database's garbage, and its rewrite is cheap.
constexpr uint64_t kMaxSmallBaseBytes = 4 * kMiB;
constexpr double kIdleDeltaRatio = 0.1;
constexpr double kIdleStoredPageRatio = 1.25;
// As kMaxGarbageRatio, in pages. A compaction must not leave another one due.
constexpr double kMaxGarbagePageRatio = 0.2;
static_assert(1 + kMaxGarbagePageRatio < kIdleStoredPageRatio);
// Freed pages are zeroed, so a small delta can replace many incompressible bytes.
constexpr double kIdleReplacedRatio = 0.2;
constexpr uint64_t kMinIdleReplacedBytes = 256 * kKiB;
// Smaller commits mostly change the same pages again.
constexpr uint32_t kMinReplacingPageCount = 16;

struct ContentSizes {
  explicit ContentSizes(const Content& content) {
    for (const CommitRecord& record : content.log()) {
      log.AddRecord(record);
      if (record.inline_page_count() >= kMinReplacingPageCount) {
        changed_page_count += record.inline_page_count();
      }
    }
    for (const ObjectRef& object : content.objects()) {
      const bool is_delta = object.role() == GROUP_ROLE_DELTA;
      (is_delta ? delta_bytes : base_bytes) += object.size();
      delta_object_count += is_delta ? 1 : 0;
      stored_page_count += object.page_count();
      changed_page_count += is_delta ? object.page_count() : 0;
    }
  }

  LogSize log;
  uint64_t base_bytes = 0;
  uint64_t delta_bytes = 0;
  size_t delta_object_count = 0;
  uint64_t stored_page_count = 0;
  uint64_t changed_page_count = 0;
};

// A compaction uploads the boot segment and the changed join index sections, so a larger database
// has to spread it over more commits.
uint64_t GetMaxOverlayBytes(const Content& content, const PackLimits& limits) {
  return std::clamp(GetBootBytes(content) / 2, limits.compaction_overlay_bytes,
                    2 * limits.compaction_overlay_bytes);
}

bool HasUndescribedCommit(const Content& content) {
  return std::ranges::any_of(content.log(), &CommitRecord::needs_compaction);
}

struct Candidate {
  int object_index = 0;
  uint64_t live_page_count = 0;
  double live_bytes = 0;
  double garbage_bytes = 0;
  double dead_page_count = 0;
};

}  // namespace

bool NeedsNewBootSegment(const Content& content) {
  return !content.has_boot() || HasUndescribedCommit(content);
}

RewriteKind GetDueRewrite(const Content& content, const PackLimits& limits) {
  const ContentSizes sizes(content);
  const uint64_t max_delta_bytes =
      std::max(kDeltaBytesPerOverlayByte * limits.compaction_overlay_bytes, sizes.base_bytes / 2);
  if (HasUndescribedCommit(content) ||
      content.overlay().length() > GetMaxOverlayBytes(content, limits) ||
      sizes.delta_bytes > max_delta_bytes || sizes.delta_object_count > kMaxDeltaObjectCount) {
    return RewriteKind::kCompaction;
  }
  if (sizes.log.segment_count == 0 &&
      sizes.log.byte_count <= std::min(limits.flush_log_bytes, limits.max_log_bytes)) {
    return RewriteKind::kNone;
  }
  return NeedsNewBootSegment(content) ? RewriteKind::kCompaction : RewriteKind::kFlush;
}

uint64_t GetMaxKeptPatchBytes(const PackLimits& limits) {
  constexpr uint64_t kEmptySegmentBytes = 32;
  return std::max(limits.compaction_overlay_bytes / 2, kEmptySegmentBytes) - kEmptySegmentBytes;
}

bool IsRewriteOverdue(const Content& content, const PackLimits& limits) {
  const ContentSizes sizes(content);
  return sizes.log.byte_count > 8 * limits.flush_log_bytes ||
         sizes.delta_object_count > kMaxDeltaObjectCount * 3 / 2 ||
         content.overlay().length() > 2 * GetMaxOverlayBytes(content, limits);
}

bool IsLogFull(const LogSize& log, const PackLimits& limits) {
  return log.byte_count > limits.max_log_bytes || log.segment_count > kMaxLogSegmentCount;
}

bool IsLogFull(const Content& content, const PackLimits& limits) {
  return IsLogFull(ContentSizes(content).log, limits);
}

bool IsIdleCompactionDue(const Content& content) {
  const ContentSizes sizes(content);
  return sizes.delta_bytes > kIdleDeltaRatio * sizes.base_bytes ||
         sizes.changed_page_count * content.page_size() >
             std::max<double>(kIdleReplacedRatio * sizes.base_bytes, kMinIdleReplacedBytes) ||
         sizes.stored_page_count > kIdleStoredPageRatio * content.page_count();
}

std::vector<bool> ChooseObjectsToKeep(const Content& content,
                                      std::span<const uint32_t> live_page_counts,
                                      const LayoutOptions& layout,
                                      std::span<const uint64_t> live_frame_bytes) {
  const bool assumes_incompressible_garbage =
      ContentSizes(content).base_bytes <= kMaxSmallBaseBytes;
  std::vector<Candidate> candidates;
  uint64_t moved_page_count = 0;
  double live_bytes = 0;
  double garbage_bytes = 0;
  double garbage_page_count = 0;
  for (int index = 0; index < content.objects_size(); ++index) {
    const ObjectRef& object = content.objects(index);
    const uint32_t live_page_count = live_page_counts[index];
    if (live_page_count == 0) continue;
    const double frame_bytes = static_cast<double>(object.size() - object.segment_bytes());
    const double dead_page_count = static_cast<double>(object.page_count()) - live_page_count;
    const double dead_page_bytes = assumes_incompressible_garbage
                                       ? content.page_size()
                                       : frame_bytes / std::max(object.page_count(), 1U);
    double object_live_bytes = std::max(frame_bytes - dead_page_count * dead_page_bytes, 0.0);
    if (!live_frame_bytes.empty()) {
      object_live_bytes = std::min<double>(object_live_bytes, live_frame_bytes[index]);
    }
    live_bytes += object_live_bytes;
    if (object.role() == GROUP_ROLE_DELTA) {
      moved_page_count += live_page_count;
      continue;
    }
    candidates.push_back({index, live_page_count, object_live_bytes,
                          object.size() - object_live_bytes, dead_page_count});
    garbage_page_count += dead_page_count;
    garbage_bytes += candidates.back().garbage_bytes;
  }
  // The group at the back frees the most bytes for each byte that is rewritten.
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return candidate.garbage_bytes / std::max(candidate.live_bytes, 1.0);
  });
  const double max_garbage_page_count =
      kMaxGarbagePageRatio * std::accumulate(live_page_counts.begin(), live_page_counts.end(), 0.0);
  for (; !candidates.empty() && (garbage_bytes > kMaxGarbageRatio * live_bytes ||
                                 garbage_page_count > max_garbage_page_count);
       candidates.pop_back()) {
    garbage_page_count -= candidates.back().dead_page_count;
    garbage_bytes -= candidates.back().garbage_bytes;
    moved_page_count += candidates.back().live_page_count;
  }
  // A small group joins the output unless it is larger than the output so far. The number of small
  // groups then stays logarithmic, and so does the number of times that a page is rewritten.
  std::ranges::stable_sort(candidates, {}, &Candidate::live_page_count);
  std::vector<bool> is_kept(content.objects_size());
  for (const Candidate& candidate : candidates) {
    is_kept[candidate.object_index] =
        candidate.live_page_count > moved_page_count ||
        candidate.live_page_count * content.page_size() >= layout.group_bytes / 4;
    if (!is_kept[candidate.object_index]) moved_page_count += candidate.live_page_count;
  }
  return is_kept;
}

}  // namespace coldpage
