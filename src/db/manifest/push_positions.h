#pragma once

// The position of the last saved push of each replica of @tursodatabase/sync, in the manifest.
// A restore, import or re-creation replaces the client's own table. See journal/turso-push.md.

#include <optional>

#include "btree/page_source.h"
#include "format/manifest.pb.h"

namespace coldpage {

inline constexpr std::string_view kPushTableName = "turso_sync_last_change_id";
// Above this total, the manifest drops the records of the clients that have pushed least recently.
inline constexpr size_t kMaxPushRecordBytes = 32 * kKiB;

struct PushPosition {
  auto operator<=>(const PushPosition&) const = default;  // NOLINT(modernize-use-nullptr)

  int64_t pull_generation = 0;  // Each pull that changes a page starts the change ids again.
  int64_t change_id = 0;
};

using PushRecords = google::protobuf::RepeatedPtrField<PushRecord>;

PushPosition GetPushPosition(const PushRecord& record);
std::optional<PushPosition> FindPushRecord(const Manifest& manifest, std::string_view client_id);
// For the commit of a push.
void SetPushRecord(const std::string& client_id, const PushPosition& position, Manifest& manifest);
// Returns whether a replica has pushed since the pages were last replaced.
bool HasPushInLineage(const Manifest& manifest);

// Returns the records for the manifest that replaces `base`, which has `pages`. They include the
// rows of the client's table that have no record, as after a push to release 0.4.0.
Result<PushRecords> CollectPushRecords(const Manifest& base, PageSource& pages);

}  // namespace coldpage
