#include "db/transfer/backup_history.h"

#include <algorithm>

#include "db/manifest/archive_reader.h"
#include "db/manifest/retention.h"
#include "format/content_view.h"
#include "format/keys.h"

namespace coldpage {
namespace {

// Every release decodes a manifest with this many restore points beside its labels and its log.
constexpr int kMaxUnlabelledVersionCount = 64;

bool IsRestorePoint(const RetainedVersion& retained) {
  return retained.label().empty() && retained.has_manifest_copy();
}

Result<ObjectName> WritePreservedCopy(BackupStores& stores, Manifest copy) {
  ObjectName name;
  name.set_epoch(copy.epoch());
  name.set_sequence(kPreservedCopySequence);
  name.set_nonce(stores.source.runtime.GenerateRandom());
  copy.clear_archive();  // The copy is read as a leaf.
  ASSIGN_OR_RETURN(std::string bytes, EncodeManifestCopy(copy, name, /*keeps_labels=*/false));
  RETURN_IF_ERROR(
      stores.WriteCopy(GetObjectKey(copy.database_name(), name), Bytes(std::move(bytes))));
  return name;
}

// Extends the manifest copy `merged` to the state of `later`. Returns false if their logs leave a
// gap.
bool AppendLoggedVersions(Manifest later, Manifest& merged) {
  const uint64_t commit_number = merged.content().commit_number();
  if (later.lineage_id() != merged.lineage_id() ||
      later.content().commit_number() > commit_number + later.content().log_size())
    return false;
  if (later.content().commit_number() <= commit_number) return true;
  AppendLaterCommits(later.content(), *merged.mutable_content());
  for (const RetainedVersion& retained : later.retained()) {
    if (retained.version() >= merged.state_version()) *merged.add_retained() = retained;
  }
  later.mutable_content()->Swap(merged.mutable_content());
  later.mutable_retained()->Swap(merged.mutable_retained());
  merged = std::move(later);
  return true;
}

// Returns one copy with the versions of two preserved ones and of the leaves between them, or
// nullopt if those lack an object or start a replay chain, which bounds the size of the result.
Result<std::optional<Manifest>> MergeCopyPair(ArchiveReader& archive, const BackupObjects& objects,
                                              const Manifest& manifest, const Manifest& earlier,
                                              const Manifest& later) {
  Manifest merged = earlier;
  bool is_contiguous = true;
  RETURN_IF_ERROR(archive.VisitEntries(
      manifest,
      [&](const ArchiveEntry& entry) {
        const bool is_between = entry.last_version() >= earlier.state_version() &&
                                entry.first_version() < later.state_version();
        return is_between && !objects.IsLost(entry.object()) ? ArchiveReader::Action::kRead
                                                             : ArchiveReader::Action::kSkip;
      },
      [&](const ArchiveEntry& entry, const Manifest* leaf) {
        if (entry.level() > 0) return Status();
        if (IsBase(entry) && entry.first_version() > earlier.state_version()) is_contiguous = false;
        if (is_contiguous && leaf->state_version() <= later.state_version()) {
          is_contiguous = AppendLoggedVersions(*leaf, merged);
        }
        return Status();
      }));
  if (!is_contiguous || !AppendLoggedVersions(later, merged) ||
      std::ranges::any_of(merged.content().objects(),
                          [&](const ObjectRef& object) { return objects.IsLost(object.name()); })) {
    return std::nullopt;
  }
  return merged;
}

// Replaces each sequence of preserved copies of `manifest` that MergeCopyPair accepts by one copy.
Status MergePreservedCopies(BackupStores& stores, const BackupObjects& objects,
                            Manifest& manifest) {
  ArchiveReader archive(stores.destination, MakeBackupFetchOptions().context);
  std::vector<RetainedVersion> entries;
  std::ranges::copy_if(manifest.retained(), std::back_inserter(entries), [&](const auto& entry) {
    return IsRestorePoint(entry) && IsPreserved(entry) && !objects.IsLost(entry.manifest_copy());
  });
  for (size_t index = 0; index < entries.size(); ++index) {
    ASSIGN_OR_RETURN(const auto first, archive.ReadCopy(manifest, entries[index].manifest_copy()));
    Manifest merged = *first;
    std::set<ObjectId> merged_ids{GetObjectId(entries[index].manifest_copy())};
    while (index + 1 < entries.size()) {
      ASSIGN_OR_RETURN(const auto later,
                       archive.ReadCopy(manifest, entries[index + 1].manifest_copy()));
      ASSIGN_OR_RETURN(auto extended, MergeCopyPair(archive, objects, manifest, merged, *later));
      if (!extended) break;
      merged = *std::move(extended);
      merged_ids.insert(GetObjectId(entries[++index].manifest_copy()));
    }
    if (merged_ids.size() == 1) continue;
    ASSIGN_OR_RETURN(const ObjectName name, WritePreservedCopy(stores, std::move(merged)));
    const auto is_merged = [&](const RetainedVersion& retained) {
      return merged_ids.contains(GetObjectId(retained.manifest_copy()));
    };
    EraseIf(*manifest.mutable_retained(), [&](const RetainedVersion& retained) {
      return IsRestorePoint(retained) && is_merged(retained) &&
             retained.version() < entries[index].version();
    });
    for (RetainedVersion& retained : *manifest.mutable_retained()) {
      if (is_merged(retained)) *retained.mutable_manifest_copy() = name;
    }
  }
  return {};
}

}  // namespace

bool IsPreserved(const RetainedVersion& retained) {
  return retained.has_manifest_copy() &&
         retained.manifest_copy().sequence() == kPreservedCopySequence;
}

bool ContinuesDatabase(const Manifest& previous, const Manifest& manifest) {
  return previous.state() == Manifest::LIVE && manifest.state() == Manifest::LIVE &&
         ContinuesOrigin(previous, manifest) &&
         previous.deletion_time() == manifest.deletion_time();
}

Status PreserveLoggedVersions(BackupStores& stores, const BackupObjects& objects, Manifest previous,
                              Manifest& manifest) {
  if (std::ranges::count_if(manifest.retained(), IsRestorePoint) >= kMaxUnlabelledVersionCount) {
    RETURN_IF_ERROR(MergePreservedCopies(stores, objects, manifest));
  }
  ASSIGN_OR_RETURN(const ObjectName name, WritePreservedCopy(stores, previous));
  EraseIf(*previous.mutable_retained(), IsPreserved);  // `manifest` has inherited these.
  if (previous.state_version() < manifest.state_version()) {
    *previous.add_retained() = DescribeCurrentVersion(previous);
    EndCurrentVersions(previous, previous.version(), previous.write_time() + 1);
  }
  for (RetainedVersion& retained : *previous.mutable_retained()) {
    if (!retained.has_manifest_copy()) *retained.mutable_manifest_copy() = name;
  }
  return InheritPreservedVersions(previous, manifest);
}

Status InheritPreservedVersions(const Manifest& previous, Manifest& manifest) {
  // The unlabelled entry of a version follows its labels.
  std::map<uint64_t, RetainedVersion> preserved;
  for (const RetainedVersion& retained : previous.retained()) {
    if (IsPreserved(retained)) preserved[retained.version()] = retained;
  }
  for (RetainedVersion& retained : *manifest.mutable_retained()) {
    const auto match = preserved.find(retained.version());
    if (match == preserved.end()) continue;
    if (retained.label().empty()) {
      preserved.erase(match);
    } else if (retained.has_manifest_copy()) {
      *retained.mutable_manifest_copy() = match->second.manifest_copy();
      retained.set_commit_number(match->second.commit_number());
    }
  }
  std::set<ObjectId> listed_copies;  // Each is listed with its newest version.
  for (auto entry = preserved.rbegin(); entry != preserved.rend(); ++entry) {
    const RetainedVersion& retained = entry->second;
    if (retained.label().empty() && retained.replaced_time() > manifest.expired_through_time() &&
        listed_copies.insert(GetObjectId(retained.manifest_copy())).second) {
      *manifest.add_retained() = retained;
    }
  }
  if (std::ranges::count_if(manifest.retained(), IsRestorePoint) > kMaxUnlabelledVersionCount) {
    return MakeError(StatusCode::kLimitExceeded,
                     "its copy holds the limit of {} ranges of past versions that the source has "
                     "lost; use a new destination, or wait until they leave the restore window",
                     kMaxUnlabelledVersionCount);
  }
  std::stable_sort(
      manifest.mutable_retained()->begin(), manifest.mutable_retained()->end(),
      [](const auto& left, const auto& right) { return left.version() < right.version(); });
  return {};
}

}  // namespace coldpage
