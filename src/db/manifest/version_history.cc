#include "db/manifest/version_history.h"

#include <algorithm>

#include "db/manifest/history_identity.h"
#include "db/manifest/retention.h"
#include "db/manifest/version_selector.h"
#include "db/transfer/backup_history.h"

namespace coldpage {
namespace {

using Action = ArchiveReader::Action;

// Returns whether a later version had replaced `retained` at `position`.
bool IsReplacedAt(const Manifest& manifest, const RetainedVersion& retained,
                  const HistoryPosition& position) {
  return retained.last_version() == 0
             ? position.IsAtOrAfter(manifest.version() + 1, INT64_MAX)
             : position.IsAtOrAfter(retained.last_version() + 1, retained.replaced_time());
}

// Returns the newest retained version that starts at or before `position`.
Result<std::optional<FoundVersion>> FindPrecedingVersion(ArchiveReader& reader,
                                                         const Manifest& manifest,
                                                         const HistoryPosition& position) {
  const auto has_started = [&](const RetainedVersion& retained) {
    return position.IsAtOrAfter(retained.version(), retained.time());
  };
  if (RetainedVersion current = DescribeCurrentVersion(manifest); has_started(current)) {
    return FoundVersion{std::move(current)};
  }
  std::optional<FoundVersion> found;
  const auto listed =
      std::find_if(manifest.retained().rbegin(), manifest.retained().rend(), has_started);
  if (listed != manifest.retained().rend()) found = {*listed};
  // The leaf of a listed version can be lost. See db/transfer/backup_history.h.
  if (found && !IsReplacedAt(manifest, found->retained, position)) return found;
  const auto preserved = std::find_if(listed.base(), manifest.retained().end(), IsPreserved);
  if (preserved != manifest.retained().end()) {
    ASSIGN_OR_RETURN(const auto copy, reader.ReadCopy(manifest, preserved->manifest_copy()));
    for (RetainedVersion logged : copy->retained()) {
      if (!has_started(logged) || IsReplacedAt(manifest, logged, position) ||
          HasExpired(manifest, logged)) {
        continue;
      }
      *logged.mutable_manifest_copy() = preserved->manifest_copy();
      return FoundVersion{std::move(logged)};
    }
  }
  const uint64_t listed_version = found ? found->retained.version() : 0;
  ASSIGN_OR_RETURN(const auto leaf, reader.FindLastLeaf(manifest, [&](const ArchiveEntry& entry) {
    return entry.last_version() > listed_version &&
           position.IsAtOrAfter(entry.first_version(), entry.min_time());
  }));
  if (!leaf) return found;
  ASSIGN_OR_RETURN(const auto copy, reader.ReadNode(manifest, *leaf));
  const std::vector<RetainedVersion> versions = ListLeafVersions(*leaf, *copy);
  const auto archived = std::find_if(versions.rbegin(), versions.rend(), has_started);
  if (archived == versions.rend() || archived->version() <= listed_version ||
      HasExpired(manifest, *archived)) {
    return found;
  }
  return FoundVersion{*archived, leaf};
}

// Returns `manifest.retained` and the versions in the copies that a backup has preserved, in order.
Result<std::vector<RetainedVersion>> ReadListedVersions(ArchiveReader& reader,
                                                        const Manifest& manifest) {
  std::vector<RetainedVersion> versions(manifest.retained().begin(), manifest.retained().end());
  std::set<ObjectId> copy_ids;
  for (const RetainedVersion& retained : manifest.retained()) {
    if (!IsPreserved(retained) || !copy_ids.insert(GetObjectId(retained.manifest_copy())).second) {
      continue;
    }
    ASSIGN_OR_RETURN(const auto copy, reader.ReadCopy(manifest, retained.manifest_copy()));
    std::ranges::copy_if(copy->retained(), std::back_inserter(versions),
                         [&](const auto& logged) { return !HasExpired(manifest, logged); });
  }
  std::ranges::stable_sort(versions, {}, &RetainedVersion::version);
  return versions;
}

Status MakeGapError(ArchiveReader& reader, const Manifest& manifest, const std::string& selector,
                    const std::optional<FoundVersion>& preceding) {
  std::vector<std::string> nearest;
  const auto add_nearest = [&](const RetainedVersion& retained) {
    nearest.push_back(FormatVersion(retained.version(), ToWallTime(retained.time())));
    return Status();
  };
  if (preceding) RETURN_IF_ERROR(add_nearest(preceding->retained));
  RETURN_IF_ERROR(VisitVersions(reader, manifest, selector, 1, add_nearest));
  return MakeError(StatusCode::kNotFound, "database {:?} retains no version for {:?}; nearest: {}",
                   manifest.database_name(), selector, fmt::join(nearest, " and "));
}

}  // namespace

Result<FoundVersion> FindVersion(ArchiveReader& reader, const Manifest& manifest,
                                 const std::string& selector) {
  RETURN_IF_ERROR(CheckIsLive(manifest));
  if (ValidateLabel(selector).ok()) {
    ASSIGN_OR_RETURN(RetainedVersion labelled, FindLabel(manifest, selector));
    return FoundVersion{std::move(labelled)};
  }
  ASSIGN_OR_RETURN(const HistoryPosition position, ParseHistoryPosition(selector, true));
  if (!position.time && position.version > manifest.version()) {
    return MakeError(StatusCode::kNotFound,
                     "database {:?} has not reached version {}; a number is never a Unix time, so "
                     "write a time in RFC 3339 form, such as 2030-01-31T12:00:00Z",
                     manifest.database_name(), position.version);
  }
  if (!position.time && IsLostVersion(manifest, position.version)) {
    return MakeError(StatusCode::kNotFound,
                     "database {:?} has no version {}: a recovery has skipped that number, because "
                     "a lost commit can have had it; `coldpage versions` lists the retained ones",
                     manifest.database_name(), position.version);
  }
  ASSIGN_OR_RETURN(const auto found, FindPrecedingVersion(reader, manifest, position));
  if (found && !IsReplacedAt(manifest, found->retained, position)) return *found;
  return MakeGapError(reader, manifest, selector, found);
}

Result<Content> ReadVersionContent(ArchiveReader& reader, const Manifest& manifest,
                                   const FoundVersion& found) {
  const RetainedVersion& retained = found.retained;
  Content content;
  if (found.leaf) {
    ASSIGN_OR_RETURN(content, reader.ReplayLogs(manifest, *found.leaf));
  } else if (retained.has_manifest_copy()) {
    ASSIGN_OR_RETURN(const auto copy, reader.ReadCopy(manifest, retained.manifest_copy()));
    content = copy->content();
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

Status VisitVersions(ArchiveReader& reader, const Manifest& manifest, const std::string& start,
                     uint64_t max_count,
                     const std::function<Status(const RetainedVersion&)>& visit) {
  ASSIGN_OR_RETURN(const HistoryPosition position,
                   ParseHistoryPosition(start.empty() ? "0" : start, false));
  uint64_t visited_version = 0;
  const auto visit_version = [&](const RetainedVersion& retained) {
    // The labels of a version precede its unlabelled entry, which they make redundant.
    if (max_count == 0 || IsReplacedAt(manifest, retained, position) ||
        (retained.label().empty() && retained.version() == visited_version)) {
      return Status();
    }
    visited_version = retained.version();
    --max_count;
    return visit(retained);
  };
  ASSIGN_OR_RETURN(const auto listed_versions, ReadListedVersions(reader, manifest));
  // A backup preserves versions because both stores lack objects, which `verify` reports.
  const Action read_action =
      std::ranges::any_of(manifest.retained(), IsPreserved) ? Action::kReadIfIntact : Action::kRead;
  auto listed = listed_versions.begin();
  const auto merge_version = [&](const RetainedVersion& retained) -> Status {
    for (; listed != listed_versions.end() && listed->version() <= retained.version(); ++listed) {
      RETURN_IF_ERROR(visit_version(*listed));
    }
    return visit_version(retained);
  };
  RETURN_IF_ERROR(reader.VisitEntries(
      manifest,
      [&](const ArchiveEntry& entry) {
        const bool is_skipped =
            max_count == 0 || HasExpired(manifest, entry) ||
            position.IsAtOrAfter(entry.last_version() + 1, entry.replaced_time());
        return is_skipped ? Action::kSkip : read_action;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) -> Status {
        if (entry.level() > 0) return {};
        for (const RetainedVersion& retained : ListLeafVersions(entry, *node)) {
          if (!HasExpired(manifest, retained)) RETURN_IF_ERROR(merge_version(retained));
        }
        return {};
      }));
  return merge_version(DescribeCurrentVersion(manifest));
}

Result<uint64_t> CountPastVersions(ArchiveReader& reader, const Manifest& manifest) {
  // A labelled version is counted with the archive while that retains it.
  std::set<uint64_t> listed_versions;
  for (const RetainedVersion& retained : manifest.retained()) {
    listed_versions.insert(retained.version());
  }
  listed_versions.erase(manifest.state_version());
  uint64_t archived_count = 0;
  const auto count_range = [&](uint64_t first_version, uint64_t last_version, uint64_t count) {
    archived_count += count;
    std::erase_if(listed_versions, [&](uint64_t version) {
      return version >= first_version && version <= last_version;
    });
  };
  RETURN_IF_ERROR(reader.VisitEntries(
      manifest,
      [&](const ArchiveEntry& entry) {
        if (HasExpired(manifest, entry)) return Action::kSkip;
        return entry.min_time() > manifest.expired_through_time() ? Action::kList : Action::kRead;
      },
      [&](const ArchiveEntry& entry, const Manifest* node) {
        if (node == nullptr) {
          count_range(entry.first_version(), entry.last_version(), entry.version_count());
        } else if (entry.level() == 0) {
          for (const RetainedVersion& retained : ListLeafVersions(entry, *node)) {
            if (HasExpired(manifest, retained)) continue;
            count_range(retained.version(), retained.version(), 1);
          }
        }
        return Status();
      }));
  return archived_count + listed_versions.size();
}

}  // namespace coldpage
