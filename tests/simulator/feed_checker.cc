#include "tests/simulator/feed_checker.h"

#include <algorithm>

#include "format/keys.h"
#include "format/manifest.h"

namespace coldpage::simulator {

void FeedChecker::CheckWrite(const StoreRequest& request) {
  const Bytes body = bucket_.GetObject(request.key).value_or(Bytes());
  const auto name = ParseDatabasePrefix(request.key.substr(0, request.key.find('/') + 1));
  if (name && request.key == GetManifestKey(*name)) {
    const Result<Manifest> manifest = DecodeManifest(body.view(), *name);
    if (!manifest.ok()) return;
    DatabaseState& database = databases_[*name];
    if (std::exchange(database.state_id, manifest->state_id()) != manifest->state_id() &&
        GetManifestFormatVersion(body.view()) >= kNewestManifestFormatVersion) {
      database.saved_version = manifest->state_version();
    }
  } else if (request.key == kFeedHeadKey) {
    const FeedHead head = DecodeFeedHead(body.view()).value();
    for (const DatabaseChange& change : head.tail.changes) {
      uint64_t& version = databases_[change.database_name].reported_version;
      if (change.kind == ChangeKind::kUnknown && change.version > version) {
        recorder_.CountEvent("path: change recovered for the feed");
      }
      version = std::max(version, change.version);
    }
  } else if (const std::optional<FeedRecordKey> key = ParseFeedRecordKey(request.key)) {
    if (request.method == StoreMethod::kDelete) {
      records_.erase(request.key);
    } else {
      records_[request.key] = {*key, DecodeFeedRecord(body.view()).value()};
    }
  } else {
    return;
  }
  for (const auto& [database_name, database] : databases_) {
    if (database.reported_version < database.saved_version &&
        !IsInRecord(database_name, database.saved_version)) {
      recorder_.ReportViolation("change feed",
                                "after the write of {}, nothing names version {} of {}",
                                request.key, database.saved_version, database_name);
    }
  }
}

bool FeedChecker::IsInRecord(const std::string& name, uint64_t version) const {
  // Backwards, since the keys of a writer are in the order of their sequences.
  std::optional<uint64_t> completed_writer_id;
  for (auto entry = records_.rbegin(); entry != records_.rend(); ++entry) {
    const auto& [key, record] = entry->second;
    if (key.writer_id != completed_writer_id && std::ranges::count(record.open_names, name) > 0) {
      return true;
    }
    if (key.is_complete) completed_writer_id = key.writer_id;
    for (const DatabaseChange& change : record.changes) {
      if (change.database_name == name && change.version >= version) return true;
    }
  }
  return false;
}

bool FeedChecker::HasUnreportedChange() const {
  return std::ranges::any_of(databases_, [](const auto& entry) {
    return entry.second.reported_version < entry.second.saved_version;
  });
}

}  // namespace coldpage::simulator
