#pragma once

// The names of all databases, listed once for the whole fleet.
//
// Names that fit in one page of a listing are just listed. Otherwise preload/names-0 to names-f
// cache the listing of the prefixes that start with that digit. A node that finds a shard missing,
// damaged or outdated claims it with a conditional write, and the other nodes wait for its result.

#include <map>

#include "db/base/name_listing.h"
#include "db/base/name_log.h"

namespace coldpage {

// Writers of earlier releases record no changes, so each listing is repeated after this time.
inline constexpr Duration kDirectoryLifetime = std::chrono::hours(24);

// One scan of the names. Not thread-safe.
class DirectoryScan {
 public:
  using NameVisitor = std::function<void(std::string_view database_name)>;

  // Together with the names in `changes` and later ones, the scan yields every database. It can
  // also yield deleted ones.
  DirectoryScan(FetchScheduler& scheduler, const NameList& changes);

  // Visits the names of the remaining shards, and returns false if some remain: because another
  // node is listing them, or after about a second, so that the caller can use the names so far. Can
  // be called again after false or an error. Blocks.
  Result<bool> VisitNames(const NameVisitor& visit);

 private:
  struct Shard {
    std::string claim_etag;
    TimePoint claim_deadline;
  };

  Result<bool> VisitShard(char digit, const NameVisitor& visit);
  Result<bool> ListShard(char digit, const std::string& etag, const NameVisitor& visit);

  FetchScheduler& scheduler_;
  const uint64_t first_sequence_;
  const uint64_t end_sequence_;
  std::optional<NameListing> listing_;
  std::map<char, Shard> remaining_shards_;
};

}  // namespace coldpage
