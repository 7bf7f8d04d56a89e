#include "db/backup_history.h"

#include <algorithm>

#include "db/retention.h"
#include "format/keys.h"

namespace coldpage {
namespace {

// The sequences of writers start at 1.
constexpr uint64_t kPreservedCopySequence = 0;
// Every release decodes a manifest with this many restore points beside its labels and its log.
constexpr int kMaxUnlabelledVersionCount = 64;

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

Status PreserveLoggedVersions(BackupStores& stores, Manifest previous, Manifest& manifest) {
  ObjectName name;
  name.set_epoch(previous.epoch());
  name.set_sequence(kPreservedCopySequence);
  name.set_nonce(stores.source.runtime.GenerateRandom());
  previous.clear_archive();  // The copy is read as a leaf.
  ASSIGN_OR_RETURN(std::string bytes, EncodeManifestCopy(previous, name, /*keeps_labels=*/false));
  RETURN_IF_ERROR(
      stores.WriteCopy(GetObjectKey(previous.database_name(), name), Bytes(std::move(bytes))));
  if (previous.state_version() < manifest.state_version()) {
    *previous.add_retained() = DescribeCurrentVersion(previous);
    EndCurrentVersions(previous, previous.version(), previous.write_time() + 1);
  }
  for (RetainedVersion& retained : *previous.mutable_retained()) {
    if (!retained.has_manifest_copy()) *retained.mutable_manifest_copy() = name;
  }
  InheritPreservedVersions(previous, manifest);
  return {};
}

void InheritPreservedVersions(const Manifest& previous, Manifest& manifest) {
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
  auto unlabelled_count = std::ranges::count_if(manifest.retained(), [](const auto& retained) {
    return retained.label().empty() && retained.has_manifest_copy();
  });
  std::set<ObjectId> listed_copies;
  std::vector<RetainedVersion> newest_versions;  // Of each copy, in descending order.
  for (auto entry = preserved.rbegin(); entry != preserved.rend(); ++entry) {
    const RetainedVersion& retained = entry->second;
    if (retained.label().empty() && retained.replaced_time() > manifest.expired_through_time() &&
        listed_copies.insert(GetObjectId(retained.manifest_copy())).second) {
      newest_versions.push_back(retained);
    }
  }
  // At the limit, a new copy does not displace one that is already preserved.
  for (; !newest_versions.empty() && ++unlabelled_count <= kMaxUnlabelledVersionCount;
       newest_versions.pop_back()) {
    *manifest.add_retained() = newest_versions.back();
  }
  std::stable_sort(
      manifest.mutable_retained()->begin(), manifest.mutable_retained()->end(),
      [](const auto& left, const auto& right) { return left.version() < right.version(); });
}

}  // namespace coldpage
