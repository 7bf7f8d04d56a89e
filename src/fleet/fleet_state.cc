#include "fleet/fleet_state.h"

#include <array>
#include <atomic>
#include <charconv>

#include "btree/virtual_table_definition.h"
#include "fleet/fleet_objects.h"
#include "fleet/join_column_table.h"
#include "fleet/section_table.h"
#include "fleet/size_table.h"
#include "fleet/statement_table.h"
#include "util/checksum.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr size_t kSizeShardCount = 64;
// Every node reads the shard of each new statement, and an ORM can generate thousands of those.
constexpr size_t kStatementShardCount = 16;
constexpr size_t kStoreConcurrency = 32;
// Statements of this many bytecode steps are most of the slowest wakes (journal/steady-tail.md).
constexpr double kMinLongStepCount = 16'384;
// From this size on, the hydration copy lacks many rows of a list, and each takes its own request.
constexpr uint64_t kMinScatteredDatabaseBytes = 128 * kMiB;
constexpr double kMinScatteredStepCount = 256;
constexpr size_t kMaxPredictedStatementCount = 64;
constexpr size_t kMaxViewTableCount = 128;  // Of one statement, through all its views.
constexpr uint64_t kMaxPredictedBytes = 64 * kMiB;
// Round 1 requests this many stripes of an unlisted database. Fewer would list most databases.
constexpr size_t kUnlistedCopyStripeCount = 4;
// Storage format 1 has the join columns under this name.
constexpr const char* kJoinColumnsName = "statements";

std::string GetShardName(size_t shard_index) { return fmt::format("sizes-{:02}", shard_index); }

constexpr std::string_view kBucketUsePrefix = "bucket.";
constexpr uint64_t kExpectedBootPartBytes = 16 * kKiB;

// In the entry of a boot segment of format 4 that is in the boot hint, `boot_segment_size` has this
// flag, which no real size reaches, an index into kBootPartCounts, and the copy's stripe count.
constexpr uint8_t kPackedEntryFlag = 0x80;
constexpr int kStripeCountBitWidth = 5;
constexpr uint8_t kMaxPackedStripeCount = (1 << kStripeCountBitWidth) - 1;
constexpr std::array<size_t, 4> kBootPartCounts = {0, kFewBootPartCount, kTableBucketCount, 0};

bool IsPacked(const SizeEntry& entry) { return entry.boot_segment_size >= kPackedEntryFlag; }

// Only databases that have hint keys besides the boot hint are listed.
SizeEntry MakeSizeEntry(const SizeClass& size_class) {
  const SizeCode database_size = EncodeSize(size_class.database_bytes);
  if (size_class.boot_segment_bytes > kMaxHintedBootSegmentBytes) {
    return {database_size,
            std::min<SizeCode>(EncodeSize(size_class.boot_segment_bytes), kPackedEntryFlag - 1)};
  }
  if (size_class.boot_part_count.value_or(0) == 0 && size_class.external_sections.empty())
    return {};
  if (!size_class.boot_part_count) return {database_size};
  const auto count_index =
      std::ranges::find(kBootPartCounts, *size_class.boot_part_count) - kBootPartCounts.begin();
  return {
      database_size,
      static_cast<uint8_t>(kPackedEntryFlag | count_index << kStripeCountBitWidth |
                           std::min<size_t>(size_class.copy_stripe_count, kMaxPackedStripeCount))};
}

// The stripe count of a hydration copy is the `database_size` of a second entry in the same shard.
// Releases that do not know it preserve it as the entry of another database.
uint64_t GetCopyEntryHash(uint64_t name_hash) { return name_hash ^ ~(kSizeShardCount - 1); }

SizeEntry MakeCopyEntry(const SizeClass& size_class) {
  const SizeEntry entry = MakeSizeEntry(size_class);
  const bool is_unlisted =
      IsPacked(entry) ||
      (entry == SizeEntry() && size_class.copy_stripe_count <= kUnlistedCopyStripeCount);
  return {static_cast<uint8_t>(
      is_unlisted ? 0 : std::min<size_t>(size_class.copy_stripe_count, UINT8_MAX))};
}

TableBucketSet ListNamedBuckets(const ColumnReferences& references) {
  TableBucketSet buckets;
  for (const uint16_t table_id : references.table_ids) buckets.set(GetTableBucket(table_id));
  return buckets;
}

// The statement table stores a bucket as the use of a section that no database has.
void AddBucketUses(const TableBucketSet& buckets, std::vector<SectionUse>& uses) {
  for (size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    if (buckets[bucket]) uses.push_back({{.name = fmt::format("{}{}", kBucketUsePrefix, bucket)}});
  }
}

// Adds the bucket that `use_name` stands for, if it is a name of AddBucketUses.
void AddUsedBucket(std::string_view use_name, TableBucketSet& buckets) {
  if (!use_name.starts_with(kBucketUsePrefix)) return;
  size_t bucket = 0;
  std::from_chars(use_name.data() + kBucketUsePrefix.size(), use_name.data() + use_name.size(),
                  bucket);
  buckets.set(bucket % kTableBucketCount);
}

// The statement table stores a use of this name once the statement has run on a database whose
// `section_name` has parts by another tree than that of the statement's key. Until then, such
// layouts are taken for those of another application's table with the same name.
std::string GetOtherKeyUseName(const std::string& section_name) { return "key." + section_name; }

void AddOtherKeyUses(std::span<const SectionUse> sections, std::vector<SectionUse>& uses) {
  for (const SectionUse& use : sections) {
    const PartLayout& layout = use.section.layout;
    if (use.access.value_mask != 0 && layout.part_count != 0 &&
        layout.key_tree_id != use.access.key_tree_id) {
      uses.push_back({{.name = GetOtherKeyUseName(use.section.name)}});
    }
  }
}

// The statement table stores the name ids of a view's tables as the sections of this statement.
uint64_t GetViewFingerprint(uint16_t view_id) { return ComputeChecksum("view", view_id); }

bool HasIndirectTables(const SchemaEntry& entry) {
  return entry.type == "view" || IsVirtualTable(entry);
}

using GuessedSections =
    std::set<std::pair<uint64_t, ObjectSizes>>;  // By their objects' total size.

// Adds the smallest sections first, while they cost less than the round that they can save.
void AddGuessedObjects(const GuessedSections& sections, const CostModel& model,
                       ObjectSizes& objects) {
  FetchSize total;
  for (const auto& [byte_count, parts] : sections) {
    total = {total.request_count + parts.size(), total.byte_count + byte_count};
    if (model.EstimateSpeculationCost(total) > model.EstimateRoundTime()) break;
    objects.insert(parts.begin(), parts.end());
  }
}

// An object to which every node adds its observations, and the local copy of its table.
template <typename Table>
struct MergedObject {
  std::string name;
  Table table;
  bool has_unstored_changes = false;
};

class StoredFleetState final : public FleetState {
 public:
  explicit StoredFleetState(FetchScheduler& scheduler)
      : scheduler_(scheduler), runtime_(scheduler.GetRuntime()), objects_(scheduler) {
    for (size_t index = 0; index < kStatementShardCount; ++index) {
      statement_shards_[index].name = fmt::format("statements-{:02}", index);
    }
  }

  Status Refresh() override {
    RETURN_IF_ERROR(objects_.LoadChangedObjects(
        [&](const std::string& name, std::string_view payload) { InstallObject(name, payload); }));
    const MutexLock lock(mutex_);
    is_loaded_ = true;
    return {};
  }

  Status LoadJoinColumns() override {
    const auto install_payload = [&](std::string_view payload) -> std::optional<std::string> {
      InstallObject(kJoinColumnsName, payload);
      return std::nullopt;
    };
    return objects_.UpdateObject(kJoinColumnsName, install_payload).status();
  }

  Status StoreChanges() override {
    std::vector<std::function<Result<bool>()>> updates;
    {
      const MutexLock lock(mutex_);
      for (size_t index = 0; index < kSizeShardCount; ++index) {
        if (!shards_[index].unstored_entries.empty())
          updates.emplace_back([this, index] { return StoreShard(index); });
      }
      VisitMergedObjects([&](auto& object) {
        if (std::exchange(object.has_unstored_changes, false)) {
          updates.emplace_back([this, &object] { return StoreMergedObject(object); });
        }
      });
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
                                 std::span<const StatementKeys> statements) const override {
    const uint64_t name_hash = ComputeChecksum(database_name);
    const SizeEntry entry = FindSizeEntry(name_hash);
    const size_t stripe_count = FindSizeEntry(GetCopyEntryHash(name_hash)).database_size;
    if (entry == SizeEntry()) {
      return {.copy_stripe_count = std::max(stripe_count, kUnlistedCopyStripeCount)};
    }
    ObjectSizes objects;
    TableBucketSet buckets;
    GuessedSections guessed_sections;
    const bool is_scattered = DecodeSize(entry.database_size) >= kMinScatteredDatabaseBytes;
    double step_count = 0;
    for (const StatementKeys& statement :
         statements.first(std::min(statements.size(), kMaxPredictedStatementCount))) {
      const uint64_t fingerprint = ComputeStatementFingerprint(statement.sql_text);
      // A statement that has woken no database yet is taken for a list.
      step_count +=
          PredictStepCount(fingerprint).value_or(is_scattered ? kMinScatteredStepCount : 0);
      if (!PredictObjects(fingerprint, statement.keys, entry.database_size, objects, buckets)) {
        guessed_sections.merge(GuessSections(statement, entry.database_size, buckets));
      }
    }
    if (!guessed_sections.empty())
      AddGuessedObjects(guessed_sections, scheduler_.GetCostModel(), objects);
    ColdStartHint hint{.copy_stripe_count = stripe_count,
                       .has_long_statement = step_count >= (is_scattered ? kMinScatteredStepCount
                                                                         : kMinLongStepCount)};
    if (IsPacked(entry)) {
      hint.copy_stripe_count = entry.boot_segment_size & kMaxPackedStripeCount;
      hint.boot_part_count =
          kBootPartCounts[(entry.boot_segment_size - kPackedEntryFlag) >> kStripeCountBitWidth];
      PredictBootParts(buckets, hint.boot_part_count, entry.database_size, objects);
    } else if (entry.boot_segment_size != 0) {
      hint.boot_segment_bytes =
          std::max(DecodeSize(entry.boot_segment_size), kMaxHintedBootSegmentBytes + 1);
    }
    uint64_t predicted_bytes = 0;
    for (const auto& [name, size] : objects) {
      if (predicted_bytes + size > kMaxPredictedBytes) continue;
      predicted_bytes += size;
      hint.sections.push_back({name, size});
    }
    return hint;
  }

  std::optional<double> PredictStepCount(uint64_t fingerprint) const override {
    const MutexLock lock(mutex_);
    return statement_shards_[fingerprint % kStatementShardCount].table.PredictStepCount(
        fingerprint);
  }

  std::set<std::string> ListUsedSections() const override {
    std::set<std::string> names;
    for (size_t index = 0; index < kStatementShardCount; ++index) {
      const MutexLock lock(mutex_);
      statement_shards_[index].table.AddSectionNames(names);
    }
    return names;
  }

  std::vector<JoinColumn> GetObservedJoinColumns() const override {
    const MutexLock lock(mutex_);
    return {join_columns_.table.GetColumns().begin(), join_columns_.table.GetColumns().end()};
  }

  void RecordSizeClass(const std::string& database_name, const SizeClass& size_class) override {
    const uint64_t name_hash = ComputeChecksum(database_name);
    const SizeEntry entry = MakeSizeEntry(size_class);
    const MutexLock lock(mutex_);
    Shard& shard = shards_[name_hash % kSizeShardCount];
    if (!is_loaded_ || shard.FindEntry(name_hash) != entry)
      shard.unstored_entries[name_hash] = entry;
    const uint64_t copy_hash = GetCopyEntryHash(name_hash);
    const SizeEntry copy_entry = MakeCopyEntry(size_class);
    if (!is_loaded_ || shard.FindEntry(copy_hash) != copy_entry)
      shard.unstored_entries[copy_hash] = copy_entry;
    sections_.has_unstored_changes |=
        sections_.table.RecordSections(size_class.external_sections, entry.database_size, GetDay());
  }

  void RecordStatement(std::string_view sql_text, uint64_t database_bytes,
                       std::span<const SectionUse> sections,
                       const TableBucketSet& buckets) override {
    const uint64_t fingerprint = ComputeStatementFingerprint(sql_text);
    const ColumnReferences references = FindColumnReferences(sql_text);
    // Such statements can be countless, as with the generated names of savepoints.
    if (references.table_set_hash == 0 && sections.empty()) return;
    const SizeCode database_size = EncodeSize(database_bytes);
    const uint32_t day = GetDay();
    std::vector<SectionUse> uses(sections.begin(), sections.end());
    AddBucketUses(buckets, uses);
    AddOtherKeyUses(sections, uses);
    const MutexLock lock(mutex_);
    RecordSectionUses(fingerprint, database_size, uses, day);
    // The text does not name the tables and columns that views, triggers and index updates read.
    // Unknown statements on the same tables probably read them too.
    std::vector<SectionUse> implicit_uses;
    AddBucketUses(buckets & ~ListNamedBuckets(references), implicit_uses);
    for (const SectionUse& use : sections) {
      if (use.section.is_embedded || use.section.size == 0) continue;
      sections_.has_unstored_changes |=
          sections_.table.RecordSections({&use.section, 1}, database_size, day);
      if (use.is_needed && !references.column_ids.contains(use.section.column_id)) {
        implicit_uses.push_back({{.name = use.section.name}});
      }
    }
    if (implicit_uses.empty()) return;
    RecordSectionUses(references.table_set_hash, database_size, implicit_uses, day);
  }

  void RecordIndirectTables(std::span<const SchemaEntry> schema, bool is_imported) override {
    const uint32_t day = GetDay();
    uint64_t checksum = 2 * uint64_t{day} + is_imported;
    for (const SchemaEntry& entry : schema) {
      if (HasIndirectTables(entry)) checksum = ComputeChecksum(entry.sql, checksum);
    }
    if (recorded_schema_checksum_.exchange(checksum) == checksum) return;
    for (const SchemaEntry& entry : schema) {
      if (!HasIndirectTables(entry)) continue;
      std::set<uint16_t> table_ids;
      if (entry.type == "view") {
        table_ids = FindColumnReferences(entry.sql).table_ids;
      } else if (const auto content = VirtualTableDefinition(entry).FindOption("content")) {
        if (!content->empty()) table_ids = {ComputeNameId(*content)};
      }
      std::vector<SectionUse> uses;
      uses.reserve(table_ids.size());
      for (const uint16_t table_id : table_ids)
        uses.push_back({{.name = std::to_string(table_id)}});
      if (uses.empty()) continue;
      const uint64_t fingerprint = GetViewFingerprint(ComputeNameId(entry.name));
      const MutexLock lock(mutex_);
      RecordSectionUses(fingerprint, 0, uses, day);
      statement_shards_[fingerprint % kStatementShardCount].has_unstored_changes |= is_imported;
    }
  }

  void RecordStepCount(uint64_t fingerprint, uint32_t step_count) override {
    const MutexLock lock(mutex_);
    auto& shard = statement_shards_[fingerprint % kStatementShardCount];
    shard.has_unstored_changes |=
        shard.table.RecordStepCount(fingerprint, step_count) && is_loaded_;
  }

  void RecordJoinColumn(const JoinColumn& column) override {
    const MutexLock lock(mutex_);
    join_columns_.has_unstored_changes |= join_columns_.table.RecordColumn(column) && is_loaded_;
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

  uint32_t GetDay() const {
    return std::chrono::floor<std::chrono::days>(runtime_.GetWallTime().time_since_epoch()).count();
  }

  SizeEntry FindSizeEntry(uint64_t name_hash) const {
    const MutexLock lock(mutex_);
    return shards_[name_hash % kSizeShardCount].FindEntry(name_hash);
  }

  void RecordSectionUses(uint64_t fingerprint, SizeCode database_size,
                         std::span<const SectionUse> sections, uint32_t day) REQUIRES(mutex_) {
    auto& shard = statement_shards_[fingerprint % kStatementShardCount];
    // A process that has not loaded the state cannot tell what is new, so it stores nothing.
    shard.has_unstored_changes |=
        shard.table.RecordStatement(fingerprint, database_size, sections, day) && is_loaded_;
  }

  std::optional<std::map<std::string, KeyAccess>> FindSectionUses(uint64_t fingerprint,
                                                                  SizeCode database_size) const
      REQUIRES(mutex_) {
    const StatementTable& table = statement_shards_[fingerprint % kStatementShardCount].table;
    return table.PredictSections(fingerprint, database_size, GetDay());
  }

  // Returns false if the statement is unknown.
  bool PredictObjects(uint64_t fingerprint, const std::vector<std::string>& keys,
                      SizeCode database_size, ObjectSizes& objects, TableBucketSet& buckets) const {
    const MutexLock lock(mutex_);
    const auto sections = FindSectionUses(fingerprint, database_size);
    if (!sections) return false;
    for (const auto& [name, access] : *sections) {
      AddUsedBucket(name, buckets);
      sections_.table.PredictObjects(name, database_size, access.key_tree_id,
                                     access.SelectKeys(keys), objects,
                                     sections->contains(GetOtherKeyUseName(name)));
    }
    return true;
  }

  void PredictBootParts(const TableBucketSet& buckets, size_t part_count, SizeCode database_size,
                        ObjectSizes& objects) const {
    const MutexLock lock(mutex_);
    for (size_t bucket = 0; part_count > 0 && bucket < buckets.size(); ++bucket) {
      if (!buckets[bucket]) continue;
      const std::string name = GetBootPartName(part_count, bucket % part_count);
      objects[name] = kExpectedBootPartBytes;
      sections_.table.PredictObjects(name, database_size, 0, {}, objects);
    }
  }

  // Adds the buckets of `table_ids`, and of the tables that those read if they are views.
  void AddTableBuckets(std::set<uint16_t> table_ids, TableBucketSet& buckets) const
      REQUIRES(mutex_) {
    std::vector<uint16_t> pending_ids(table_ids.begin(), table_ids.end());
    for (size_t index = 0; index < std::min(pending_ids.size(), kMaxViewTableCount); ++index) {
      buckets.set(GetTableBucket(pending_ids[index]));
      const auto uses = FindSectionUses(GetViewFingerprint(pending_ids[index]), 0);
      if (!uses) continue;
      for (const auto& [name, access] : *uses) {
        const auto table_id = static_cast<uint16_t>(ParseUnsigned(name).value_or(0));
        if (table_ids.insert(table_id).second) pending_ids.push_back(table_id);
      }
    }
  }

  GuessedSections GuessSections(const StatementKeys& statement, SizeCode database_size,
                                TableBucketSet& buckets) const {
    const ColumnReferences references = FindColumnReferences(statement.sql_text);
    if (references.table_set_hash == 0) return {};
    const MutexLock lock(mutex_);
    AddTableBuckets(references.table_ids, buckets);
    auto accesses = sections_.table.GuessSections(references, database_size);
    if (auto implicit_uses = FindSectionUses(references.table_set_hash, database_size)) {
      accesses.merge(*implicit_uses);
    }
    GuessedSections sections;
    for (const auto& [name, access] : accesses) {
      AddUsedBucket(name, buckets);
      ObjectSizes parts;
      sections_.table.PredictObjects(name, database_size, access.key_tree_id,
                                     access.SelectKeys(statement.keys), parts);
      uint64_t byte_count = 0;
      for (const auto& [part_name, size] : parts) byte_count += size;
      sections.emplace(byte_count, std::move(parts));
    }
    return sections;
  }

  // The names are constant, and `visit` needs the mutex for the other members.
  void VisitMergedObjects(const auto& visit) NO_THREAD_SAFETY_ANALYSIS {
    visit(sections_);
    visit(join_columns_);
    std::ranges::for_each(statement_shards_, visit);
  }

  void InstallObject(const std::string& name, std::string_view payload) {
    VisitMergedObjects([&]<typename Table>(MergedObject<Table>& object) {
      if (name != object.name) return;
      const Table stored = Table::Decode(payload);
      const MutexLock lock(mutex_);
      object.table.Merge(stored);
    });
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

  template <typename Table>
  Result<bool> StoreMergedObject(MergedObject<Table>& object) {
    Result<bool> has_written = objects_.UpdateObject(object.name, [&](std::string_view payload) {
      Table stored = Table::Decode(payload);
      MutexLock lock(mutex_);
      const bool has_changed = stored.Merge(object.table);
      lock.unlock();
      return has_changed ? std::optional(stored.Encode()) : std::nullopt;
    });
    const MutexLock lock(mutex_);
    object.has_unstored_changes |= !has_written.ok();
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

  // Of the last call of RecordIndirectTables. Most tenants have the same schema.
  std::atomic<uint64_t> recorded_schema_checksum_ = 0;
  FetchScheduler& scheduler_;
  Runtime& runtime_;
  FleetObjects objects_;
  mutable Mutex mutex_;
  std::array<Shard, kSizeShardCount> shards_ GUARDED_BY(mutex_);
  std::array<MergedObject<StatementTable>, kStatementShardCount> statement_shards_
      GUARDED_BY(mutex_);
  MergedObject<SectionTable> sections_ GUARDED_BY(mutex_) = {"sections"};
  MergedObject<JoinColumnTable> join_columns_ GUARDED_BY(mutex_) = {kJoinColumnsName};
  bool is_loaded_ GUARDED_BY(mutex_) = false;
  bool has_unannounced_changes_ GUARDED_BY(mutex_) = false;
};

}  // namespace

std::vector<std::string> KeyAccess::SelectKeys(std::span<const std::string> keys) const {
  // Every part has the ends of its tree.
  if (value_mask == kTreeEndBit) return {""};
  std::vector<std::string> selected_keys;
  for (size_t index = 0; index < std::min(keys.size(), kMaxStatementValueCount); ++index) {
    if ((value_mask >> index & 1) != 0) selected_keys.push_back(keys[index]);
  }
  return selected_keys;
}

std::shared_ptr<FleetState> FleetState::Create(FetchScheduler& scheduler) {
  return std::make_shared<StoredFleetState>(scheduler);
}

}  // namespace coldpage
