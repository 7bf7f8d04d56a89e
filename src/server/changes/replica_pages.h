#pragma once

// The pages of a version, as the file of an embedded replica has them.

#include "server/changes/history_request.h"
#include "server/changes/replica_check.h"

namespace coldpage {

// A replica of an empty database has one page.
inline uint32_t GetReplicaPageCount(const Snapshot& snapshot) {
  return std::max(snapshot.GetPageCount(), 1U);
}

// Returns the pages that a replica must write to get from the previous version to `change`.
std::vector<PageNumber> ListReplicatedPages(const VersionChange& change);
std::vector<PageNumber> ListAllReplicaPages(const Snapshot& snapshot);

// For the error of a read of a past version: it has expired, or is damaged.
inline bool IsMissingVersion(const Status& status) {
  return status.code() == StatusCode::kNotFound || status.code() == StatusCode::kSnapshotExpired ||
         status.code() == StatusCode::kCorrupt;
}
// Loads the version of the request's manifest.
Result<std::shared_ptr<Snapshot>> LoadCurrentVersion(HistoryRequest& request);
Result<ReplicaSchema> ReadReplicaSchema(const std::shared_ptr<Snapshot>& snapshot);
// Passes each of `page_numbers` to `consume_page`, in order, unless `client` would misread them.
// Requires HistoryRequest::RunAdmitted.
Status ReadReplicaPages(HistoryRequest& request, ReplicaClient client,
                        const std::shared_ptr<Snapshot>& snapshot,
                        std::span<const PageNumber> page_numbers, const PageConsumer& consume_page);
// Likewise, after HistoryRequest::ReserveSnapshot.
Status ReadReplicaPages(HistoryRequest& request, ReplicaClient client, PageSource& pages,
                        std::span<const PageNumber> page_numbers, const PageConsumer& consume_page);

}  // namespace coldpage
