#pragma once

#include <span>

#include "cache/preload_store.h"

namespace coldpage {

struct PreloadProgress {
  uint64_t placed_count = 0;   // Known databases that are placed on this node.
  uint64_t loaded_count = 0;   // Of those, the ones that have a file.
  uint64_t pending_count = 0;  // Databases that still need a PreloadJob.
};

struct PreloadJob {
  enum class Kind {
    kReadUseTime,   // Reads only the manifest, so that the database can be ranked.
    kLoadRequired,  // The segments and the used sections.
    kLoadComplete,
  };

  std::string database_name;
  Kind kind = Kind::kReadUseTime;
  PreloadSummary summary;          // The job updates it.
  uint8_t interruption_count = 0;  // Consecutive attempts that started and were cancelled.
};

struct PreloadPlan {
  DatabaseIdSet evicted_ids;
  std::vector<PreloadJob> jobs;  // The most useful ones, at most one batch.
  PreloadProgress progress;
};

// The databases that one node may preload, and the choice among them. Does no I/O. Not thread-safe.
//
// The most recently used databases come first. Required bytes may fill GetRequiredLimit. Unused
// sections, and the files of databases that are placed elsewhere, stay within half of the cache.
class PreloadTable {
 public:
  PreloadTable(std::string_view node_id, uint64_t cache_bytes);

  uint64_t GetRequiredLimit() const { return cache_bytes_ / 4 * 3; }

  // `member_ids` includes this node. Returns the databases that this node opened in place of an
  // absent member and no longer serves. That member's files of them can be stale.
  std::vector<std::string> SetMembers(std::span<const std::string> member_ids);
  // Returns whether so many members have left that AddName can have ignored a placed database.
  bool NeedsScan() const;
  // Call it before passing every name to AddName. Failed jobs are then repeated.
  void BeginScan();

  // Ignores a database that this node would not get even if a few members left.
  void AddName(std::string_view database_name);
  void AddFile(const PreloadIndex& index);
  // Also adds the name. `use_time` is in Unix milliseconds, or zero if it is unknown.
  void MarkStale(std::string_view database_name, uint64_t use_time);
  void MarkOpened(std::string_view database_name, uint64_t use_time);  // Implies MarkStale.
  void MarkFilesStale(const PreloadStore& store);
  std::vector<std::string> ListStaleFiles(const PreloadStore& store) const;

  // Databases in `active_ids` get no job. A file with another `used_section_checksum` gets one.
  PreloadPlan MakePlan(const PreloadStore& store, const DatabaseIdSet& active_ids,
                       uint64_t used_section_checksum) const;
  // `status` is kNoSuchDatabase, kLimitExceeded if the file did not fit, or the job's result.
  void FinishJob(const PreloadJob& job, const Status& status);

  // Increases with each change that can affect MakePlan.
  uint64_t GetChangeCount() const { return change_count_; }

 private:
  struct Entry {
    std::string database_name;
    PreloadSummary summary;
    uint64_t initial_use_time = 0;  // `summary.use_time` when this process first loaded it.
    uint8_t interruption_count = 0;
    bool is_placed = false;
    bool is_inherited = false;  // It became placed here when a member left.
    bool was_opened = false;    // Since its placement changed.
    bool is_stale = false;
    bool has_failed = false;
  };

  using Ranking = std::vector<std::pair<uint64_t, const Entry*>>;

  // While many databases are unranked, returns those that will probably fit.
  Ranking SelectEarlyLoads(const Ranking& ranking) const;
  // Counts the members that rank before this node, up to the ranks that AddName keeps.
  size_t GetRank(uint64_t database_id) const;
  Entry* FindOrAddEntry(std::string_view database_name);

  const uint64_t node_hash_;
  const uint64_t cache_bytes_;
  std::vector<uint64_t> member_hashes_;
  std::unordered_set<uint64_t> member_hashes_since_scan_;
  size_t scan_member_count_ = 0;
  std::unordered_map<uint64_t, Entry> entries_;  // By database id.
  uint64_t change_count_ = 0;
};

// Returns whether a job that ended with `status` should be repeated soon.
bool IsPreloadRetryable(const Status& status);

}  // namespace coldpage
