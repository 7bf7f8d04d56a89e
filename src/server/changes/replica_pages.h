#pragma once

// The pages of a version, as the file of an embedded replica has them.

#include "server/changes/history_request.h"

namespace coldpage {

// Both clients have this size built in.
inline constexpr uint32_t kReplicaPageSize = 4096;

// A replica of an empty database has one page.
inline uint32_t GetReplicaPageCount(const Snapshot& snapshot) {
  return std::max(snapshot.GetPageCount(), 1U);
}

Status CheckReplicaPageSize(const std::string& database_name, const Content& content);
// Returns the pages that a replica must write to get from the previous version to `change`.
std::vector<PageNumber> ListReplicatedPages(const VersionChange& change);
std::vector<PageNumber> ListAllReplicaPages(const Snapshot& snapshot);

// Passes each of `page_numbers` to `consume_page`, in order. Requires HistoryRequest::RunAdmitted.
Status ReadReplicaPages(HistoryRequest& request, const std::shared_ptr<Snapshot>& snapshot,
                        std::span<const PageNumber> page_numbers, const PageConsumer& consume_page);

}  // namespace coldpage
