#include "db/engine/preload_table.h"

#include <algorithm>

#include "fetch/retry_policy.h"
#include "format/keys.h"
#include "util/checksum.h"
#include "util/rendezvous_hash.h"

namespace coldpage {
namespace {

// One fewer members can be absent at once before a node scans the directory again.
constexpr size_t kKeptRankCount = 4;
// About 15 MB of memory. It holds the names of 32,000 placed databases.
constexpr size_t kMaxPreloadEntryCount = 128'000;
constexpr size_t kPreloadJobBatchCount = 256;
// A database that does not fit uses up this fraction of the limit at most, so that it does not keep
// all smaller ones out.
constexpr uint64_t kMaxSkippedBytesDivisor = 64;
constexpr uint64_t kCompletionMarginDivisor = 128;

// Adds `byte_count` to `planned_bytes`, and returns whether that stays within `limit_bytes`.
bool PlanBytes(uint64_t byte_count, uint64_t limit_bytes, uint64_t& planned_bytes) {
  const bool fits = planned_bytes + byte_count < limit_bytes;
  planned_bytes += fits ? byte_count : std::min(byte_count, limit_bytes / kMaxSkippedBytesDivisor);
  return fits;
}

// Ranking this many databases takes a few seconds.
constexpr size_t kMaxAwaitedRankingCount = 2 * kPreloadJobBatchCount;
// The databases that are loaded to estimate the size of a file.
constexpr uint64_t kSizeSampleCount = 16;

}  // namespace

bool IsPreloadRetryable(const Status& status) {
  return IsTransientError(status.code()) || status.code() == StatusCode::kCancelled ||
         status.code() == StatusCode::kOverloaded;
}

PreloadTable::PreloadTable(std::string_view node_id, uint64_t cache_bytes)
    : node_hash_(ComputeChecksum(node_id)), cache_bytes_(cache_bytes) {}

std::vector<std::string> PreloadTable::SetMembers(std::span<const std::string> member_ids) {
  std::vector<uint64_t> hashes;
  for (const std::string& member_id : member_ids) hashes.push_back(ComputeChecksum(member_id));
  if (hashes == member_hashes_) return {};
  member_hashes_since_scan_.insert(hashes.begin(), hashes.end());
  member_hashes_ = std::move(hashes);
  std::vector<std::string> returned_names;
  for (auto& [database_id, entry] : entries_) {
    const bool is_placed = GetRank(database_id) == 0;
    if (is_placed == entry.is_placed) continue;
    if (entry.is_inherited && entry.was_opened) returned_names.push_back(entry.database_name);
    entry.is_placed = entry.is_inherited = is_placed;
    entry.was_opened = false;
    // A placement node does not announce its own changes.
    entry.is_stale |= is_placed;
  }
  ++change_count_;
  return returned_names;
}

bool PreloadTable::NeedsScan() const {
  const size_t member_count = member_hashes_.size();
  // A full table has ignored names. They can fit once the fleet has grown.
  return member_hashes_since_scan_.size() >= member_count + kKeptRankCount ||
         (entries_.size() >= kMaxPreloadEntryCount && member_count > scan_member_count_ * 5 / 4);
}

void PreloadTable::BeginScan() {
  member_hashes_since_scan_ = {member_hashes_.begin(), member_hashes_.end()};
  scan_member_count_ = member_hashes_.size();
  std::erase_if(entries_, [&](const auto& item) { return GetRank(item.first) == kKeptRankCount; });
  for (auto& [database_id, entry] : entries_) entry.has_failed = false;
  ++change_count_;
}

size_t PreloadTable::GetRank(uint64_t database_id) const {
  const uint64_t own_score = ComputePlacementScore(node_hash_, database_id);
  size_t rank = 0;
  for (const uint64_t member_hash : member_hashes_) {
    if (ComputePlacementScore(member_hash, database_id) > own_score && ++rank == kKeptRankCount)
      break;
  }
  return rank;
}

PreloadTable::Entry* PreloadTable::FindOrAddEntry(std::string_view database_name) {
  const uint64_t database_id = ComputeChecksum(database_name);
  if (const auto found = entries_.find(database_id); found != entries_.end()) return &found->second;
  const size_t rank = GetRank(database_id);
  if (rank == kKeptRankCount || entries_.size() >= kMaxPreloadEntryCount ||
      !ValidateDatabaseName(database_name).ok()) {
    return nullptr;
  }
  ++change_count_;
  return &(entries_[database_id] = {.database_name = std::string(database_name),
                                    .is_placed = rank == 0});
}

void PreloadTable::AddName(std::string_view database_name) { FindOrAddEntry(database_name); }

void PreloadTable::AddFile(const PreloadIndex& index) {
  Entry* entry = FindOrAddEntry(index.database_name);
  if (entry == nullptr) return;
  entry->summary = index.summary;
  entry->initial_use_time = index.summary.use_time;
}

void PreloadTable::MarkStale(std::string_view database_name, uint64_t use_time) {
  Entry* entry = FindOrAddEntry(database_name);
  if (entry == nullptr) return;
  entry->summary.use_time = std::max(entry->summary.use_time, use_time);
  if (!entry->is_stale || entry->has_failed) ++change_count_;
  entry->is_stale = true;
  entry->has_failed = false;
}

void PreloadTable::MarkOpened(std::string_view database_name, uint64_t use_time) {
  MarkStale(database_name, use_time);
  if (Entry* entry = FindOrAddEntry(database_name)) entry->was_opened = true;
}

void PreloadTable::MarkFilesStale(const PreloadStore& store) {
  for (auto& [database_id, entry] : entries_) entry.is_stale |= store.GetFileBytes(database_id) > 0;
  ++change_count_;
}

std::vector<std::string> PreloadTable::ListStaleFiles(const PreloadStore& store) const {
  std::vector<std::string> names;
  for (const auto& [database_id, entry] : entries_) {
    if (entry.is_stale && store.GetFileBytes(database_id) > 0) names.push_back(entry.database_name);
  }
  return names;
}

// The order of the ranking jobs is that of hashes, so the ranked databases are a random sample. Its
// most recently used ones get the sample's share of the space.
PreloadTable::Ranking PreloadTable::SelectEarlyLoads(const Ranking& ranking) const {
  Ranking ranked;
  uint64_t unranked_count = 0;
  uint64_t sized_count = 0;
  uint64_t sized_bytes = 0;
  for (const auto& [database_id, entry] : ranking) {
    if (!entry->is_placed || entry->has_failed) continue;
    if (entry->summary.use_time == 0) {
      ++unranked_count;
      continue;
    }
    ranked.emplace_back(database_id, entry);
    sized_count += entry->summary.required_bytes > 0;
    sized_bytes += entry->summary.required_bytes;
  }
  if (unranked_count <= kMaxAwaitedRankingCount) return {};
  if (sized_count == 0) {
    ranked.resize(std::min<size_t>(ranked.size(), kSizeSampleCount));
    return ranked;
  }
  const uint64_t limit_bytes =
      GetRequiredLimit() / (ranked.size() + unranked_count) * ranked.size();
  uint64_t planned_bytes = 0;
  std::erase_if(ranked, [&](const auto& item) {
    const uint64_t byte_count = item.second->summary.required_bytes;
    return !PlanBytes(byte_count > 0 ? byte_count : sized_bytes / sized_count, limit_bytes,
                      planned_bytes);
  });
  return ranked;
}

PreloadPlan PreloadTable::MakePlan(const PreloadStore& store, const DatabaseIdSet& active_ids,
                                   uint64_t used_section_checksum) const {
  using Kind = PreloadJob::Kind;
  PreloadPlan plan{.evicted_ids = store.ListDatabaseIds()};
  Ranking ranking;
  for (const auto& [database_id, entry] : entries_) {
    if (entry.is_placed || plan.evicted_ids.contains(database_id))
      ranking.emplace_back(database_id, &entry);
    plan.progress.placed_count += entry.is_placed;
  }
  std::ranges::sort(ranking, std::greater(), [](const auto& item) {
    return std::tuple(item.second->is_placed, item.second->summary.use_time, item.first);
  });

  std::vector<PreloadJob> shrinking_jobs;
  std::vector<PreloadJob> early_jobs;
  std::vector<PreloadJob> ranking_jobs;
  std::vector<PreloadJob> required_jobs;
  std::vector<PreloadJob> completing_jobs;
  const auto add_job = [&](auto& jobs, uint64_t database_id, const Entry& entry, Kind kind) {
    if (entry.has_failed || active_ids.contains(database_id)) return;
    ++plan.progress.pending_count;
    if (jobs.size() < kPreloadJobBatchCount)
      jobs.push_back({entry.database_name, kind, entry.summary, entry.interruption_count});
  };
  for (const auto& [database_id, entry] : SelectEarlyLoads(ranking)) {
    if (store.GetFileBytes(database_id) == 0)
      add_job(early_jobs, database_id, *entry, Kind::kLoadRequired);
  }
  plan.progress.pending_count = 0;  // The loops below count those databases too.
  uint64_t planned_bytes = 0;
  uint64_t fixed_optional_bytes = 0;
  std::erase_if(ranking, [&](const auto& item) {
    const Entry& entry = *item.second;
    if (!entry.is_placed) return false;
    // A file that gets no job cannot shrink.
    const uint64_t fixed_bytes =
        entry.has_failed || active_ids.contains(item.first) ? store.GetFileBytes(item.first) : 0;
    const bool fits = PlanBytes(std::max(entry.summary.required_bytes, fixed_bytes),
                                GetRequiredLimit(), planned_bytes);
    if (fits)
      fixed_optional_bytes += fixed_bytes - std::min(fixed_bytes, entry.summary.required_bytes);
    // The order within one batch does not matter.
    if (entry.summary.use_time != 0 ||
        (fits && plan.progress.placed_count <= kPreloadJobBatchCount))
      return !fits;
    add_job(ranking_jobs, item.first, entry, Kind::kReadUseTime);
    return true;
  });
  // Each change of the files that have their unused sections costs requests. So neither their order
  // nor their space depends on which databases wake, and a file is completed only with a margin.
  planned_bytes -= fixed_optional_bytes;
  std::ranges::sort(ranking, std::greater(), [](const auto& item) {
    const Entry& entry = *item.second;
    const uint64_t use_time =
        entry.initial_use_time != 0 ? entry.initial_use_time : entry.summary.use_time;
    return std::tuple(entry.is_placed, use_time, item.first);
  });
  for (const auto& [database_id, entry] : ranking) {
    const PreloadSummary& summary = entry->summary;
    const uint64_t file_bytes = store.GetFileBytes(database_id);
    const uint64_t optional_bytes =
        entry->is_placed ? summary.complete_bytes - summary.required_bytes : file_bytes;
    const bool has_optional_bytes = summary.is_complete || !entry->is_placed;
    const uint64_t margin_bytes = has_optional_bytes ? 0 : cache_bytes_ / kCompletionMarginDivisor;
    const bool is_complete =
        optional_bytes > 0 &&
        PlanBytes(optional_bytes, cache_bytes_ / 2 - margin_bytes, planned_bytes);
    if (entry->is_placed || is_complete) plan.evicted_ids.erase(database_id);
    if (!entry->is_placed) continue;
    plan.progress.loaded_count += file_bytes > 0;
    const Kind kind = is_complete ? Kind::kLoadComplete : Kind::kLoadRequired;
    if (!is_complete && file_bytes > summary.required_bytes) {
      add_job(shrinking_jobs, database_id, *entry, kind);
    } else if (file_bytes == 0 || entry->is_stale) {
      add_job(required_jobs, database_id, *entry, file_bytes == 0 ? Kind::kLoadRequired : kind);
    } else if (is_complete
                   ? !summary.is_complete
                   : optional_bytes > 0 && summary.used_section_checksum != used_section_checksum) {
      add_job(completing_jobs, database_id, *entry, kind);
    }
  }
  for (auto* jobs :
       {&shrinking_jobs, &early_jobs, &ranking_jobs, &required_jobs, &completing_jobs}) {
    if (plan.jobs.empty()) plan.jobs = std::move(*jobs);
  }
  return plan;
}

void PreloadTable::FinishJob(const PreloadJob& job, const Status& status) {
  ++change_count_;
  const uint64_t database_id = ComputeChecksum(job.database_name);
  entries_.at(database_id).interruption_count = status.ok() ? 0 : job.interruption_count;
  if (IsPreloadRetryable(status)) return;
  if (status.code() == StatusCode::kNoSuchDatabase) {
    entries_.erase(database_id);
    return;
  }
  Entry& entry = entries_.at(database_id);
  // The next plan makes room for a file whose size this plan did not know.
  const bool needs_space = status.code() == StatusCode::kLimitExceeded;
  entry.has_failed = !status.ok() && !needs_space;
  entry.summary = job.summary;
  if (entry.initial_use_time == 0) entry.initial_use_time = job.summary.use_time;
  if (status.ok() && job.kind != PreloadJob::Kind::kReadUseTime) entry.is_stale = false;
}

}  // namespace coldpage
