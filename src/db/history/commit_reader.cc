#include "db/history/commit_reader.h"

#include <algorithm>

#include "db/commit/replay_memory.h"
#include "db/history/past_version_reader.h"
#include "db/manifest/history_identity.h"
#include "db/manifest/manifest_ancestry.h"
#include "db/manifest/version_history.h"
#include "format/commit_log.h"

namespace coldpage {
namespace {

// The owner needs no store request for a poll.
constexpr Duration kOwnerPollInterval = std::chrono::milliseconds(50);
constexpr Duration kStorePollInterval = std::chrono::milliseconds(500);
// The logs and segments that a reader holds before it visits them.
constexpr size_t kMaxQueuedLogCount = 16;
constexpr uint64_t kMaxQueuedLogBytes = 2 * kMiB;
constexpr uint64_t kMaxPrefetchedSegmentBytes = 2 * kMiB;

// A commit continues a version only if the log that holds that version also holds the commit. A
// restore or an import starts a new log, although its commit number can be the next one.
std::optional<Content> FindNextCommit(const Content& content, uint64_t commit_number) {
  const uint64_t later_count = content.commit_number() - commit_number;
  if (later_count == 0 || later_count > static_cast<uint64_t>(content.log_size())) {
    return std::nullopt;
  }
  const CommitRecord& record = content.log(content.log_size() - static_cast<int>(later_count));
  Content commit;
  commit.set_commit_number(commit_number + 1);
  commit.set_page_size(record.page_size());
  commit.set_page_count(record.page_count());
  *commit.add_log() = record;
  for (const ObjectRef& object : content.objects()) {
    if (std::ranges::count(record.object_identities(), object.identity()) > 0) {
      *commit.add_objects() = object;
    }
  }
  return commit;
}

class CommitReader {
 public:
  CommitReader(DatabaseHandle& database, const Manifest& manifest, uint64_t since_version,
               const std::function<Status(const VersionChange&)>& visit,
               const std::function<Status(uint64_t)>& reserve_memory)
      : database_(database),
        loader_(database.GetReader().GetLoader()),
        manifest_(manifest),
        since_version_(since_version),
        visit_(visit),
        reserve_memory_(reserve_memory) {
    // libSQL's replica requests only 128 pages at a time, and each request needs the same nodes.
    archive_.SetSharedCache(database.GetEngine().cache->GetMemory());
  }

  Status VisitAllLogs() {
    using Action = ArchiveReader::Action;
    const Status status = archive_.VisitEntries(
        manifest_,
        [this](const ArchiveEntry& entry) {
          if (HasExpired(manifest_, entry)) return Action::kSkip;
          return entry.last_version() < since_version_ ? Action::kList : Action::kRead;
        },
        [this](const ArchiveEntry& entry, const Manifest* node) -> Status {
          has_earlier_version_ |= node == nullptr;
          return node == nullptr || entry.level() > 0 ? Status() : QueueLog(entry, *node);
        });
    // The versions before an unreadable node are visited too.
    RETURN_IF_ERROR(VisitQueuedLogs());
    RETURN_IF_ERROR(Status(status));
    std::vector<RetainedVersion> versions;
    std::ranges::copy_if(manifest_.retained(), std::back_inserter(versions), IsLoggedVersion);
    versions.push_back(DescribeCurrentVersion(manifest_));
    std::vector<Content> commits;
    AddUncachedCommits(manifest_.content(), versions, commits);
    PrefetchSegments(commits);
    return VisitLog(manifest_.content(), versions, std::nullopt);
  }

 private:
  struct ArchivedLog {
    ArchiveEntry leaf;
    Content content;
    std::vector<RetainedVersion> versions;
  };

  Status QueueLog(const ArchiveEntry& leaf, const Manifest& node) {
    std::vector<RetainedVersion> versions = ListLeafVersions(leaf, node);
    std::erase_if(versions, [this](const RetainedVersion& version) {
      return !IsLoggedVersion(version) || HasExpired(manifest_, version);
    });
    queued_logs_.push_back({leaf, node.content(), std::move(versions)});
    queued_log_bytes_ += node.content().ByteSizeLong();
    const bool is_full =
        queued_logs_.size() == kMaxQueuedLogCount || queued_log_bytes_ >= kMaxQueuedLogBytes;
    return is_full ? VisitQueuedLogs() : Status();
  }

  // Several logs share the round for their segments, and that for the pages that they change.
  Status VisitQueuedLogs() {
    const std::vector<ArchivedLog> logs = std::exchange(queued_logs_, {});
    queued_log_bytes_ = 0;
    std::vector<Content> commits;
    for (const ArchivedLog& log : logs) AddUncachedCommits(log.content, log.versions, commits);
    PrefetchSegments(commits);
    for (auto log = logs.begin(), prefetch_end = log; log != logs.end(); ++log) {
      RETURN_IF_ERROR(VisitLog(log->content, log->versions, log->leaf));
      if (!snapshot_ || log < prefetch_end) continue;
      // The later logs of its replay chain change the same objects. VisitLog reports their errors.
      for (prefetch_end = log + 1; prefetch_end != logs.end() && !IsBase(prefetch_end->leaf);
           ++prefetch_end) {
        std::ignore = PrefetchLoggedPages(prefetch_end->content, 0);
      }
    }
    return {};
  }

  // Adds the commits after `since_version_` whose segment needs a request.
  void AddUncachedCommits(const Content& content, std::span<const RetainedVersion> versions,
                          std::vector<Content>& commits) const {
    const auto first = std::ranges::find_if(versions, [this](const RetainedVersion& version) {
      return version.version() > since_version_;
    });
    if (first == versions.end()) return;
    for (const CommitRecord& record : content.log()) {
      if (!record.has_segment() || record.commit_number() < first->commit_number()) continue;
      std::optional<Content> commit = FindNextCommit(content, record.commit_number() - 1);
      if (commit && !loader_.HasCachedSegments(*commit)) commits.push_back(*std::move(commit));
    }
  }

  void PrefetchSegments(std::span<const Content> commits) {
    size_t commit_count = 0;
    for (uint64_t byte_count = 0; commit_count < commits.size(); ++commit_count) {
      byte_count += commits[commit_count].log(0).segment().length();
      if (byte_count > kMaxPrefetchedSegmentBytes) break;
    }
    if (commit_count > 1) loader_.PrefetchSegments(commits.first(commit_count), context_);
  }

  // `versions` are prefixes of the log of `content`, which is that of `leaf` or of the manifest.
  Status VisitLog(const Content& content, std::span<const RetainedVersion> versions,
                  const std::optional<ArchiveEntry>& leaf) {
    bool is_first = true;
    for (const RetainedVersion& version : versions) {
      if (version.last_version() != 0 && version.last_version() < since_version_) {
        has_earlier_version_ = true;
        continue;
      }
      const bool is_continued =
          next_commit_ && next_commit_->commit_number() == version.commit_number();
      if (is_continued) {
        RETURN_IF_ERROR(VisitNextCommit(version));
      } else if (!snapshot_ && version.version() > since_version_) {
        RETURN_IF_ERROR(CheckMissingVersion(version));
      }
      // Cleanup deletes the objects of one replay chain together, so a snapshot uses only one.
      if (!is_continued || (is_first && (!leaf || IsBase(*leaf)))) {
        ASSIGN_OR_RETURN(snapshot_, LoadVersion({version, leaf}));
      }
      if (!is_continued && version.version() > since_version_) {
        RETURN_IF_ERROR(
            visit_({.version = version.version(), .time = version.time(), .pages = snapshot_}));
      }
      if (std::exchange(is_first, false)) {
        RETURN_IF_ERROR(PrefetchLoggedPages(content, version.commit_number()));
      }
      snapshot_time_ = version.time();
      next_commit_ = FindNextCommit(content, version.commit_number());
    }
    return {};
  }

  Result<std::shared_ptr<Snapshot>> LoadVersion(const FoundVersion& found) {
    if (!reserve_memory_) return LoadFoundVersion(database_, archive_, manifest_, found, context_);
    ASSIGN_OR_RETURN(const Content content, ReadVersionContent(archive_, manifest_, found));
    RETURN_IF_ERROR(reserve_memory_(kReplayCopyCount * content.ByteSizeLong()));
    return loader_.LoadSnapshot(content, context_);
  }

  Status VisitNextCommit(const RetainedVersion& version) {
    VersionChange change{version.version(), version.time(), snapshot_time_, snapshot_};
    ASSIGN_OR_RETURN(
        snapshot_, loader_.ExtendSnapshot(*snapshot_, *std::move(next_commit_), nullptr, context_));
    ASSIGN_OR_RETURN(ChangeSummary summary,
                     snapshot_->GetView().SummarizeLog(1, change.base->GetPageSize()));
    change.pages = snapshot_;
    change.changed_pages = std::move(summary.page_numbers);
    std::erase_if(change.changed_pages,
                  [this](PageNumber page) { return page > snapshot_->GetPageCount(); });
    return visit_(change);
  }

  // `first` is the oldest retained version after `since_version_`, which is not retained itself.
  Status CheckMissingVersion(const RetainedVersion& first) const {
    const uint64_t creation_version = GetCreationVersion(manifest_);
    if (since_version_ == 0 || since_version_ < creation_version || has_earlier_version_) return {};
    return MakeError(
        StatusCode::kSnapshotExpired,
        "database {:?} no longer retains version {}, and its oldest is {}; discard the "
        "copy, and start again with since=0, or load a dump of a retained version and "
        "continue from that",
        manifest_.database_name(), since_version_, first.version());
  }

  // Fetches the earlier images of all pages that the log changes in one round, and not in one for
  // each commit.
  Status PrefetchLoggedPages(const Content& content, uint64_t commit_number) {
    LogIndex logged_pages;
    for (const CommitRecord& record : content.log()) {
      if (record.commit_number() <= commit_number) continue;
      RETURN_IF_ERROR(logged_pages.AddPageDiffs(record.page_diffs(), record.page_count()));
    }
    logged_pages.MergeQueuedPages(nullptr);
    std::vector<PageNumber> page_numbers;
    for (const LogIndex::Entry& entry : logged_pages.GetEntries()) {
      if (entry.page_number <= snapshot_->GetPageCount()) page_numbers.push_back(entry.page_number);
    }
    CreatePageSource(snapshot_, context_)->PrefetchPages(page_numbers);
    return {};
  }

  DatabaseHandle& database_;
  SnapshotLoader& loader_;
  const Manifest& manifest_;
  const uint64_t since_version_;
  const FetchContext& context_ = GetHistoryContext();
  const std::function<Status(const VersionChange&)>& visit_;
  const std::function<Status(uint64_t)>& reserve_memory_;
  ArchiveReader archive_{database_.GetEngine().scheduler, context_};
  std::vector<ArchivedLog> queued_logs_;
  uint64_t queued_log_bytes_ = 0;
  bool has_earlier_version_ = false;    // A retained one ends before `since_version_`.
  std::shared_ptr<Snapshot> snapshot_;  // Of the last version that was read.
  uint64_t snapshot_time_ = 0;
  std::optional<Content> next_commit_;  // The one that continues `snapshot_`.
};

}  // namespace

const FetchContext& GetHistoryContext() {
  static const FetchContext context{.priority = Priority::kSpeculative, .reason = "history"};
  return context;
}

Result<ManifestPointer> ReadCurrentManifest(DatabaseHandle& database) {
  database.RecordUse();
  ManifestTracker& tracker = database.GetReader().GetTracker();
  ManifestPointer stored = database.CanReadUnderLease() ? tracker.GetLatest() : nullptr;
  if (!stored) {
    ASSIGN_OR_RETURN(stored, tracker.Refresh());
  }
  RETURN_IF_ERROR(CheckIsLive(stored->manifest));
  return stored;
}

Status ReloadManifest(DatabaseHandle& database) {
  return database.GetReader().GetTracker().Refresh().status();
}

Duration GetManifestPollInterval(const DatabaseHandle& database) {
  return database.CanReadUnderLease() ? kOwnerPollInterval : kStorePollInterval;
}

Result<std::shared_ptr<Snapshot>> LoadRetainedVersion(DatabaseHandle& database,
                                                      const Manifest& manifest, uint64_t version) {
  ArchiveReader reader(database.GetEngine().scheduler, GetHistoryContext(), /*caches_nodes=*/true);
  ASSIGN_OR_RETURN(const FoundVersion found,
                   FindVersion(reader, manifest, std::to_string(version)));
  return LoadFoundVersion(database, reader, manifest, found, GetHistoryContext());
}

bool ReadsArchive(const Manifest& manifest, uint64_t since_version) {
  return since_version < manifest.state_version() && !manifest.archive().empty() &&
         since_version <= manifest.archive().rbegin()->last_version();
}

Status VisitCommits(DatabaseHandle& database, const Manifest& manifest, uint64_t since_version,
                    const std::function<Status(const VersionChange&)>& visit,
                    const std::function<Status(uint64_t)>& reserve_memory) {
  if (since_version > manifest.version()) {
    return MakeError(StatusCode::kSnapshotExpired,
                     "database {:?} has version {}, and has not reached version {}; its store has "
                     "lost that version, so discard the copy, and start again with since=0",
                     manifest.database_name(), manifest.version(), since_version);
  }
  // A reader of an earlier database of this name gets a first version without a base.
  if (IsLostVersion(manifest, since_version) && since_version >= GetCreationVersion(manifest)) {
    return MakeError(StatusCode::kSnapshotExpired,
                     "database {:?} was recovered from a backup that lacks version {}; discard the "
                     "copy, and start again with since=0",
                     manifest.database_name(), since_version);
  }
  if (since_version >= manifest.state_version()) return {};
  return CommitReader(database, manifest, since_version, visit, reserve_memory).VisitAllLogs();
}

}  // namespace coldpage
