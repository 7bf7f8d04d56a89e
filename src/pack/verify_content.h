#pragma once

#include <set>
#include <string>
#include <vector>

#include "fetch/fetch_scheduler.h"
#include "format/content.pb.h"

namespace coldpage {

// Checks the versions of one database against the store, not against a cache. Not thread-safe.
class ContentVerifier {
 public:
  static constexpr size_t kMaxConcurrentObjectCount = 8;

  ContentVerifier(FetchScheduler& scheduler, std::string database_name)
      : scheduler_(scheduler), database_name_(std::move(database_name)) {}

  // Reads the objects of `content` that no earlier call read, and checks that every page can be
  // located and that the segments and the log decode. A missing or damaged object is added to the
  // problems. Any other store error is returned. Blocks.
  Status VerifyContent(const Content& content, size_t concurrency = kMaxConcurrentObjectCount);

  uint64_t GetObjectCount() const { return checked_keys_.size(); }
  uint64_t GetCheckedBytes() const { return checked_bytes_; }
  const std::vector<std::string>& GetProblems() const { return problems_; }

 private:
  Status VerifyObjects(const Content& content, size_t concurrency);
  Status VerifyPages(const Content& content);
  Result<Bytes> ReadRange(const Content& content, uint64_t object_identity, ByteRange range) const;
  // Records `status` if it reports damage, and otherwise returns it.
  Status RecordProblem(const Status& status);

  FetchScheduler& scheduler_;
  std::string database_name_;
  std::set<std::string> checked_keys_;
  uint64_t checked_bytes_ = 0;
  std::vector<std::string> problems_;
};

struct GroupSummary {
  std::string role;  // "metadata", "index", "table", "other", "mixed" or "delta".
  uint64_t object_count = 0;
  uint64_t stored_bytes = 0;
};

// Returns the roles that have objects.
std::vector<GroupSummary> SummarizeGroups(const Content& content);

}  // namespace coldpage
