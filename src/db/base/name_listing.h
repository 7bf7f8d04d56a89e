#pragma once

// Lists the prefixes of databases, in parallel. A range is a prefix of the hash's hexadecimal
// digits, so a store needs only `prefix`, the delimiter "/" and its continuation tokens.

#include <span>

#include "fetch/fetch_scheduler.h"

namespace coldpage {

// One of `count` disjoint parts of all database names.
struct NameShard {
  uint64_t index = 0;
  uint64_t count = 1;
  // A range of hashes is listed by itself. Otherwise `index` is the hash modulo `count`, as in
  // releases up to 0.3.0, and every name is listed.
  bool is_hash_range = false;

  bool ContainsDatabase(std::string_view database_name) const;
};

struct NameBatch {
  std::vector<std::string> hash_prefixes;  // Only "" if all names fit in one page.
  std::vector<std::string> names;          // In hash order.
};

// Returns the database of a key or common prefix, if the hash in it is that of the name.
using NameParser = std::optional<std::string> (*)(std::string_view key);

// Returns the names of the keys and common prefixes that start with `root` and one of
// `hash_prefixes`, in hash order. Blocks.
Result<std::vector<std::string>> ListNames(FetchScheduler& scheduler, const FetchOptions& options,
                                           std::string_view root,
                                           std::span<const std::string> hash_prefixes,
                                           NameParser parse_name);

// The names that have a prefix in the store, those of deleted databases included. Blocks.
class NameListing {
 public:
  // Reads the store's root up to the first page with a name, which shows how many ranges are
  // needed.
  static Result<NameListing> Start(FetchScheduler& scheduler, const FetchOptions& options);

  bool FitsInOnePage() const { return digit_count_ == 0; }
  bool IsEmpty() const { return first_page_names_.empty(); }
  // Visits the names of `shard` in hash order, until `visit` returns an error. A batch has up to
  // about 640,000 names.
  Status VisitBatches(const NameShard& shard, const std::function<Status(NameBatch)>& visit) const;

 private:
  NameListing(FetchScheduler& scheduler, FetchOptions options)
      : scheduler_(&scheduler), options_(std::move(options)) {}

  FetchScheduler* scheduler_;
  FetchOptions options_;
  size_t digit_count_ = 0;  // Of a range.
  std::vector<std::string> first_page_names_;
};

}  // namespace coldpage
