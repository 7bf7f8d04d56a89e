#include "fleet/fleet_state.h"

#include <array>

#include "fleet/fleet_objects.h"
#include "fleet/size_table.h"
#include "fleet/statement_fingerprint.h"
#include "fleet/statement_table.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kSizeShardCount = 64;
constexpr size_t kStoreConcurrency = 32;
constexpr size_t kMaxPredictedStatementCount = 64;
constexpr size_t kMaxUnknownStatementCount = 4;
constexpr uint64_t kMaxPredictedBytes = 64 * kMiB;
const std::string kStatementsName = "statements";

std::string GetShardName(size_t shard_index) { return fmt::format("sizes-{:02}", shard_index); }

// Only databases that have hint keys besides the boot hint are listed.
SizeEntry MakeSizeEntry(const SizeClass& size_class) {
  const bool has_boot_section = size_class.boot_segment_bytes > kMaxHintedBootSegmentBytes;
  if (!has_boot_section && !size_class.has_external_sections) return {};
  return {EncodeSize(size_class.database_bytes),
          has_boot_section ? EncodeSize(size_class.boot_segment_bytes) : SizeCode{0}};
}

class StoredFleetState final : public FleetState {
 public:
  explicit StoredFleetState(FetchScheduler& scheduler)
      : runtime_(scheduler.GetRuntime()), objects_(scheduler) {}

  Status Refresh() override {
    RETURN_IF_ERROR(objects_.LoadChangedObjects(
        [&](const std::string& name, std::string_view payload) { InstallObject(name, payload); }));
    const MutexLock lock(mutex_);
    is_loaded_ = true;
    return {};
  }

  Status StoreChanges() override {
    std::vector<std::function<Result<bool>()>> updates;
    {
      const MutexLock lock(mutex_);
      for (size_t index = 0; index < kSizeShardCount; ++index) {
        if (!shards_[index].unstored_entries.empty())
          updates.emplace_back([this, index] { return StoreShard(index); });
      }
      if (std::exchange(has_unstored_statements_, false))
        updates.emplace_back([this] { return StoreStatements(); });
    }
    Status first_error;
    // One failed update does not keep the others from being stored and announced.
    RETURN_IF_ERROR(RunInParallel(runtime_, updates.size(), kStoreConcurrency, [&](size_t index) {
      const Result<bool> has_written = updates[index]();
      const MutexLock lock(mutex_);
      if (first_error.ok()) first_error = has_written.status();
      has_unannounced_changes_ |= !has_written.ok() || *has_written;
      return Status();
    }));
    RETURN_IF_ERROR(AnnounceChanges());
    return first_error;
  }

  ColdStartHint PredictColdStart(const std::string& database_name,
                                 std::span<const std::string_view> sql_texts) const override {
    const uint64_t name_hash = ComputeChecksum(database_name);
    const MutexLock lock(mutex_);
    const SizeEntry entry = shards_[name_hash % kSizeShardCount].FindEntry(name_hash);
    if (entry == SizeEntry()) return {};
    std::map<std::string, uint64_t> sizes_by_name;
    size_t unknown_count = 0;
    for (const std::string_view sql_text :
         sql_texts.first(std::min(sql_texts.size(), kMaxPredictedStatementCount))) {
      if (!statements_.PredictSections(ComputeStatementFingerprint(sql_text), entry.database_size,
                                       sizes_by_name) &&
          ++unknown_count <= kMaxUnknownStatementCount) {
        statements_.PredictCommonSections(ComputeTableMask(sql_text), entry.database_size,
                                          sizes_by_name);
      }
    }
    ColdStartHint hint;
    if (entry.boot_segment_size != 0) {
      hint.boot_segment_bytes =
          std::max(DecodeSize(entry.boot_segment_size), kMaxHintedBootSegmentBytes + 1);
    }
    uint64_t predicted_bytes = 0;
    for (const auto& [name, size] : sizes_by_name) {
      if (predicted_bytes + size > kMaxPredictedBytes) continue;
      predicted_bytes += size;
      hint.sections.push_back({name, size});
    }
    return hint;
  }

  std::vector<JoinColumn> GetObservedJoinColumns() const override {
    const MutexLock lock(mutex_);
    return {statements_.GetJoinColumns().begin(), statements_.GetJoinColumns().end()};
  }

  void RecordSizeClass(const std::string& database_name, const SizeClass& size_class) override {
    const uint64_t name_hash = ComputeChecksum(database_name);
    const SizeEntry entry = MakeSizeEntry(size_class);
    const MutexLock lock(mutex_);
    Shard& shard = shards_[name_hash % kSizeShardCount];
    if (!is_loaded_ || shard.FindEntry(name_hash) != entry)
      shard.unstored_entries[name_hash] = entry;
  }

  void RecordStatement(std::string_view sql_text, uint64_t database_bytes,
                       std::span<const SectionUse> sections) override {
    const uint64_t fingerprint = ComputeStatementFingerprint(sql_text);
    const uint64_t table_mask = ComputeTableMask(sql_text);
    const auto day =
        std::chrono::floor<std::chrono::days>(runtime_.GetWallTime().time_since_epoch()).count();
    const MutexLock lock(mutex_);
    // A process that has not loaded the state cannot tell what is new, so it stores nothing.
    has_unstored_statements_ |=
        statements_.RecordStatement(fingerprint, table_mask, database_bytes, sections, day) &&
        is_loaded_;
  }

  void RecordJoinColumn(const JoinColumn& column) override {
    const MutexLock lock(mutex_);
    has_unstored_statements_ |= statements_.RecordJoinColumn(column) && is_loaded_;
  }

 private:
  struct Shard {
    SizeTable table;
    std::map<uint64_t, SizeEntry> unstored_entries;

    SizeEntry FindEntry(uint64_t name_hash) const {
      const auto found = unstored_entries.find(name_hash);
      return found == unstored_entries.end() ? table.FindEntry(name_hash) : found->second;
    }
  };

  void InstallObject(const std::string& name, std::string_view payload) {
    if (name == kStatementsName) {
      const StatementTable stored = StatementTable::Decode(payload);
      const MutexLock lock(mutex_);
      statements_.Merge(stored);
    }
    for (size_t index = 0; index < kSizeShardCount; ++index) {
      if (name != GetShardName(index)) continue;
      SizeTable stored = SizeTable::Decode(payload);
      const MutexLock lock(mutex_);
      shards_[index].table = std::move(stored);
    }
  }

  Result<bool> StoreShard(size_t shard_index) {
    MutexLock lock(mutex_);
    Shard& shard = shards_[shard_index];
    const std::map<uint64_t, SizeEntry> entries = shard.unstored_entries;
    lock.unlock();
    SizeTable table;
    ASSIGN_OR_RETURN(
        const bool has_written,
        objects_.UpdateObject(GetShardName(shard_index), [&](std::string_view payload) {
          table = SizeTable::Decode(payload);
          for (const auto& [name_hash, entry] : entries) table.SetEntry(name_hash, entry);
          std::string updated = table.Encode();
          return updated == payload ? std::nullopt : std::optional(std::move(updated));
        }));
    lock.lock();
    shard.table = std::move(table);
    std::erase_if(shard.unstored_entries, [&](const auto& entry) {
      return shard.table.FindEntry(entry.first) == entry.second;
    });
    return has_written;
  }

  Result<bool> StoreStatements() {
    Result<bool> has_written =
        objects_.UpdateObject(kStatementsName, [&](std::string_view payload) {
          StatementTable stored = StatementTable::Decode(payload);
          MutexLock lock(mutex_);
          const bool has_changed = stored.Merge(statements_);
          lock.unlock();
          return has_changed ? std::optional(stored.Encode()) : std::nullopt;
        });
    const MutexLock lock(mutex_);
    has_unstored_statements_ |= !has_written.ok();
    return has_written;
  }

  Status AnnounceChanges() {
    MutexLock lock(mutex_);
    if (!std::exchange(has_unannounced_changes_, false)) return {};
    lock.unlock();
    Status status = objects_.AnnounceChanges();
    lock.lock();
    has_unannounced_changes_ |= !status.ok();
    return status;
  }

  Runtime& runtime_;
  FleetObjects objects_;
  mutable Mutex mutex_;
  std::array<Shard, kSizeShardCount> shards_ GUARDED_BY(mutex_);
  StatementTable statements_ GUARDED_BY(mutex_);
  bool is_loaded_ GUARDED_BY(mutex_) = false;
  bool has_unstored_statements_ GUARDED_BY(mutex_) = false;
  bool has_unannounced_changes_ GUARDED_BY(mutex_) = false;
};

}  // namespace

std::shared_ptr<FleetState> FleetState::Create(FetchScheduler& scheduler) {
  return std::make_shared<StoredFleetState>(scheduler);
}

}  // namespace coldpage
