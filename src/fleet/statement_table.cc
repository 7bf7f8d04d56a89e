#include "fleet/statement_table.h"

#include <algorithm>
#include <bit>

#include "util/coding.h"

namespace coldpage {
namespace {

constexpr size_t kMaxStatementCount = 4096;
constexpr size_t kMaxSectionsPerStatement = 32;  // A join on text keys uses about 3 for each table.
constexpr size_t kMaxCommonSectionCount = 16;
constexpr size_t kMaxJoinColumnCount = 4096;
constexpr uint64_t kMaxCommonSectionBytes = 16 * kMiB;
// An unknown statement takes the sections of those that are almost as similar as the nearest.
constexpr double kMinRelativeSimilarity = 0.7;
constexpr size_t kMaxSampleStatementCount = 256;
constexpr size_t kMaxNameLength = 128;
// A statement's day of last use is stored again only after this many days.
constexpr uint32_t kUseDayResolution = 7;

// Sizes up to 64 KiB share the first bit.
uint32_t GetSizeBit(SizeCode size) { return 1U << std::clamp(size / 4 - 16, 0, 31); }

}  // namespace

// A section is expected unless the nearest observations on both sides did without it. Small
// databases embed the trees that it leads to, and larger ones can fetch those trees whole.
bool StatementTable::SectionNeed::IsExpected(SizeCode database_size) const {
  const uint32_t bit = GetSizeBit(database_size);
  const uint32_t observed_sizes = needed_sizes | unneeded_sizes;
  const uint32_t larger_sizes = observed_sizes & ~(bit - 1);
  const uint32_t nearest_sizes =
      (larger_sizes & (0 - larger_sizes)) | std::bit_floor(observed_sizes & (bit | (bit - 1)));
  return larger_sizes == 0 || (nearest_sizes & needed_sizes) != 0;
}

StatementTable StatementTable::Decode(std::string_view bytes) {
  StatementTable table;
  ByteReader reader(bytes);
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    const auto fingerprint = reader.ReadFixed<uint64_t>();
    Statement statement{.last_use_day = reader.ReadFixed<uint32_t>(),
                        .table_mask = reader.ReadFixed<uint64_t>()};
    for (uint64_t section_count = reader.ReadVarint(); section_count > 0 && reader.ok();
         --section_count) {
      const std::string name(reader.ReadLengthPrefixed());
      statement.sections[name] = {reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint32_t>()};
      table.MergeSectionSize(name, {reader.ReadFixed<SizeCode>(), reader.ReadFixed<SizeCode>()});
    }
    table.MergeStatement(fingerprint, statement);
  }
  while (!reader.IsAtEnd()) {
    table.RecordJoinColumn({std::string(reader.ReadLengthPrefixed()), reader.ReadFixed<int32_t>()});
  }
  return reader.ok() ? table : StatementTable();
}

std::string StatementTable::Encode() const {
  std::string bytes;
  AppendVarint(bytes, statements_.size());
  for (const auto& [fingerprint, statement] : statements_) {
    AppendFixed(bytes, fingerprint);
    AppendFixed(bytes, statement.last_use_day);
    AppendFixed(bytes, statement.table_mask);
    AppendVarint(bytes, statement.sections.size());
    for (const auto& [name, need] : statement.sections) {
      const SectionSize size = section_sizes_.at(name);
      AppendLengthPrefixed(bytes, name);
      AppendFixed(bytes, need.unneeded_sizes);
      AppendFixed(bytes, need.needed_sizes);
      AppendFixed(bytes, size.database_size);
      AppendFixed(bytes, size.section_size);
    }
  }
  for (const JoinColumn& column : join_columns_) {
    AppendLengthPrefixed(bytes, column.table_name);
    AppendFixed<int32_t>(bytes, column.column);
  }
  return bytes;
}

bool StatementTable::RecordStatement(uint64_t fingerprint, uint64_t table_mask,
                                     uint64_t database_bytes, std::span<const SectionUse> sections,
                                     uint32_t day) {
  const SizeCode database_size = EncodeSize(database_bytes);
  Statement statement{.last_use_day = day - day % kUseDayResolution, .table_mask = table_mask};
  bool has_changed = false;
  for (const SectionUse& use : sections) {
    if (use.section.name.size() > kMaxNameLength) continue;
    SectionNeed& need = statement.sections[use.section.name];
    (use.is_needed ? need.needed_sizes : need.unneeded_sizes) = GetSizeBit(database_size);
    has_changed |=
        MergeSectionSize(use.section.name, {database_size, EncodeSize(use.section.size)});
  }
  // A statement without sections is recorded too, which tells it from an unknown one.
  has_changed |= MergeStatement(fingerprint, statement);
  EvictOldStatements();
  return has_changed;
}

bool StatementTable::RecordJoinColumn(const JoinColumn& column) {
  return join_columns_.size() < kMaxJoinColumnCount && column.table_name.size() <= kMaxNameLength &&
         join_columns_.insert(column).second;
}

bool StatementTable::Merge(const StatementTable& other) {
  bool has_changed = false;
  for (const auto& [name, size] : other.section_sizes_) has_changed |= MergeSectionSize(name, size);
  for (const auto& [fingerprint, statement] : other.statements_)
    has_changed |= MergeStatement(fingerprint, statement);
  for (const JoinColumn& column : other.join_columns_) has_changed |= RecordJoinColumn(column);
  EvictOldStatements();
  return has_changed;
}

uint64_t StatementTable::EstimateSectionBytes(const std::string& name, const SectionNeed& need,
                                              SizeCode database_size) const {
  if (!need.IsExpected(database_size)) return 0;
  // Sections grow in proportion to their database.
  const SectionSize observed = section_sizes_.at(name);
  const uint64_t section_bytes = DecodeSize(static_cast<SizeCode>(std::clamp(
      observed.section_size + database_size - observed.database_size, 0, int{database_size})));
  return section_bytes > kMaxEmbeddedSectionBytes / 2 ? section_bytes : 0;
}

void StatementTable::PredictCommonSections(uint64_t table_mask, SizeCode database_size,
                                           std::map<std::string, uint64_t>& sizes_by_name) const {
  // Fingerprints are hashes, so the first statements of each similarity are a random sample.
  std::vector<std::pair<double, const Statement*>> neighbors;
  for (const auto& [fingerprint, statement] : statements_) {
    const int shared_count = std::popcount(statement.table_mask & table_mask);
    if (shared_count == 0 || statement.sections.empty()) continue;
    neighbors.emplace_back(1.0 * shared_count / std::popcount(statement.table_mask | table_mask),
                           &statement);
  }
  std::ranges::stable_sort(neighbors, std::greater(), &std::pair<double, const Statement*>::first);
  neighbors.resize(std::min(neighbors.size(), kMaxSampleStatementCount));
  struct Candidate {
    std::string_view name;
    uint64_t size = 0;
    double weight = 0;
  };
  std::map<std::string_view, Candidate> candidates_by_name;
  for (const auto& [similarity, statement] : neighbors) {
    if (similarity < kMinRelativeSimilarity * neighbors[0].first) break;
    for (const auto& [name, need] : statement->sections) {
      const uint64_t size = EstimateSectionBytes(name, need, database_size);
      if (size == 0) continue;
      candidates_by_name.try_emplace(name, Candidate{name, size}).first->second.weight +=
          similarity;
    }
  }
  std::vector<Candidate> candidates;
  candidates.reserve(candidates_by_name.size());
  for (const auto& [name, candidate] : candidates_by_name) candidates.push_back(candidate);
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::weight);
  uint64_t total_bytes = 0;
  size_t section_count = 0;
  for (const Candidate& candidate : candidates) {
    if (total_bytes + candidate.size > kMaxCommonSectionBytes) continue;
    if (++section_count > kMaxCommonSectionCount) break;
    total_bytes += candidate.size;
    sizes_by_name[std::string(candidate.name)] = candidate.size;
  }
}

bool StatementTable::PredictSections(uint64_t fingerprint, SizeCode database_size,
                                     std::map<std::string, uint64_t>& sizes_by_name) const {
  const auto statement = statements_.find(fingerprint);
  if (statement == statements_.end()) return false;
  for (const auto& [name, need] : statement->second.sections) {
    const uint64_t section_bytes = EstimateSectionBytes(name, need, database_size);
    if (section_bytes > 0) sizes_by_name[name] = section_bytes;
  }
  return true;
}

bool StatementTable::MergeStatement(uint64_t fingerprint, const Statement& statement) {
  const auto [entry, is_new] = statements_.try_emplace(fingerprint);
  Statement& merged = entry->second;
  bool has_changed = is_new || statement.last_use_day > merged.last_use_day;
  merged.last_use_day = std::max(merged.last_use_day, statement.last_use_day);
  merged.table_mask |= statement.table_mask;
  for (const auto& [name, need] : statement.sections) {
    if (merged.sections.size() == kMaxSectionsPerStatement && !merged.sections.contains(name))
      continue;
    SectionNeed& merged_need = merged.sections[name];
    has_changed |= (need.unneeded_sizes & ~merged_need.unneeded_sizes) != 0 ||
                   (need.needed_sizes & ~merged_need.needed_sizes) != 0;
    merged_need.unneeded_sizes |= need.unneeded_sizes;
    merged_need.needed_sizes |= need.needed_sizes;
  }
  return has_changed;
}

bool StatementTable::MergeSectionSize(const std::string& section_name, SectionSize size) {
  SectionSize& merged = section_sizes_[section_name];
  return std::exchange(merged, std::max(merged, size)) < size;
}

void StatementTable::EvictOldStatements() {
  if (statements_.size() <= kMaxStatementCount &&
      section_sizes_.size() <= kMaxStatementCount * kMaxSectionsPerStatement)
    return;
  std::vector<std::pair<uint32_t, uint64_t>> by_age;
  by_age.reserve(statements_.size());
  for (const auto& [fingerprint, statement] : statements_)
    by_age.emplace_back(statement.last_use_day, fingerprint);
  std::sort(by_age.begin(), by_age.end());
  // Evicting an eighth at once keeps the cost for each recorded statement constant.
  for (size_t index = 0; statements_.size() > kMaxStatementCount * 7 / 8; ++index)
    statements_.erase(by_age[index].second);
  std::map<std::string, SectionSize> used_sizes;
  for (const auto& [fingerprint, statement] : statements_) {
    for (const auto& [name, need] : statement.sections)
      used_sizes.emplace(name, section_sizes_.at(name));
  }
  section_sizes_ = std::move(used_sizes);
}

}  // namespace coldpage
