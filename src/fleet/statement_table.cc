#include "fleet/statement_table.h"

#include <bit>
#include <cmath>

#include "fleet/eviction.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSectionsPerStatement = 96;  // A join on text keys uses about 4 for each table.
constexpr size_t kMaxSectionNameBytes = 127;
// What Encode writes besides the names.
constexpr size_t kEncodedStatementBytes = 13;
constexpr size_t kEncodedNeedBytes = 20;
// The step classes are stored as the needed sizes of a section that no database has, which builds
// without step counts preserve.
constexpr char kStepClassesName[] = "";
// After an overrun, a statement gets whole sections for this long. Each retry risks one slow wake.
constexpr uint32_t kOverrunDayCount = 7;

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

void StatementTable::SectionNeed::Merge(const SectionNeed& other) {
  unneeded_sizes |= other.unneeded_sizes;
  needed_sizes |= other.needed_sizes;
  if (has_parts == other.has_parts) {
    access = access.Intersect(other.access);
    overrun_day = std::max(overrun_day, other.overrun_day);
  } else if (other.has_parts) {
    has_parts = true;
    access = other.access;
    overrun_day = other.overrun_day;
  }
}

StatementTable StatementTable::Decode(std::string_view bytes) {
  if (bytes.size() > kMaxEncodedBytes) return {};
  StatementTable table;
  ByteReader reader(bytes);
  while (!reader.IsAtEnd()) {
    const auto fingerprint = reader.ReadFixed<uint64_t>();
    Statement statement{.last_use_day = reader.ReadFixed<uint32_t>()};
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      const std::string name(reader.ReadLengthPrefixed());
      statement.sections[name] = {reader.ReadFixed<uint32_t>(),
                                  reader.ReadFixed<uint32_t>(),
                                  reader.ReadFixed<uint8_t>() != 0,
                                  {reader.ReadFixed<uint16_t>(), reader.ReadFixed<uint32_t>()},
                                  reader.ReadFixed<uint32_t>()};
    }
    if (const auto entry = statement.sections.extract(kStepClassesName)) {
      statement.step_classes = entry.mapped().needed_sizes;
    }
    table.MergeStatement(fingerprint, statement);
  }
  return reader.ok() ? table : StatementTable();
}

std::string StatementTable::Encode() const {
  std::string bytes;
  for (auto [fingerprint, statement] : statements_) {
    if (statement.step_classes != 0) {
      statement.sections[kStepClassesName].needed_sizes = statement.step_classes;
    }
    AppendFixed(bytes, fingerprint);
    AppendFixed(bytes, statement.last_use_day);
    AppendVarint(bytes, statement.sections.size());
    for (const auto& [name, need] : statement.sections) {
      AppendLengthPrefixed(bytes, name);
      AppendFixed(bytes, need.unneeded_sizes);
      AppendFixed(bytes, need.needed_sizes);
      AppendFixed<uint8_t>(bytes, need.has_parts);
      AppendFixed(bytes, need.access.key_tree_id);
      AppendFixed(bytes, need.access.value_mask);
      AppendFixed(bytes, need.overrun_day);
    }
  }
  return bytes;
}

bool StatementTable::RecordStatement(uint64_t fingerprint, SizeCode database_size,
                                     std::span<const SectionUse> sections, uint32_t day) {
  Statement statement{.last_use_day = RoundUseDay(day)};
  for (const SectionUse& use : sections) {
    SectionNeed need{.has_parts = use.section.layout.part_count != 0,
                     .access = use.access,
                     .overrun_day = use.is_overrun ? day : 0};
    (use.is_needed ? need.needed_sizes : need.unneeded_sizes) = GetSizeBit(database_size);
    statement.sections[use.section.name] = need;
  }
  // A statement without sections is recorded too, which tells it from an unknown one.
  const bool has_changed = MergeStatement(fingerprint, statement);
  if (has_changed) EvictOldStatements();
  return has_changed;
}

bool StatementTable::RecordStepCount(uint64_t fingerprint, uint32_t step_count) {
  const bool has_changed =
      statements_.contains(fingerprint) &&
      MergeStatement(fingerprint, {.step_classes = 1U << (std::bit_width(step_count) / 2)});
  if (has_changed) EvictOldStatements();
  return has_changed;
}

// The geometric mean of the classes. One tenant's outlier therefore changes it little.
std::optional<double> StatementTable::PredictStepCount(uint64_t fingerprint) const {
  const auto statement = statements_.find(fingerprint);
  if (statement == statements_.end() || statement->second.step_classes == 0) return std::nullopt;
  const uint32_t step_classes = statement->second.step_classes;
  double exponent_sum = 0;
  for (uint32_t bits = step_classes; bits != 0; bits &= bits - 1) {
    exponent_sum += std::countr_zero(bits);
  }
  return std::pow(4, exponent_sum / std::popcount(step_classes));
}

bool StatementTable::Merge(const StatementTable& other) {
  bool has_changed = false;
  for (const auto& [fingerprint, statement] : other.statements_) {
    has_changed |= MergeStatement(fingerprint, statement);
  }
  if (has_changed) EvictOldStatements();
  return has_changed;
}

std::optional<std::map<std::string, KeyAccess>> StatementTable::PredictSections(
    uint64_t fingerprint, SizeCode database_size, uint32_t day) const {
  const auto statement = statements_.find(fingerprint);
  if (statement == statements_.end()) return std::nullopt;
  std::map<std::string, KeyAccess> sections;
  for (const auto& [name, need] : statement->second.sections) {
    if (!need.IsExpected(database_size)) continue;
    const bool is_overrun = need.overrun_day != 0 && day < need.overrun_day + kOverrunDayCount;
    sections[name] = is_overrun ? KeyAccess() : need.access;
  }
  return sections;
}

void StatementTable::AddSectionNames(std::set<std::string>& names) const {
  for (const auto& [fingerprint, statement] : statements_) {
    for (const auto& [name, need] : statement.sections) names.insert(name);
  }
}

bool StatementTable::MergeStatement(uint64_t fingerprint, const Statement& statement) {
  const auto [entry, is_new] = statements_.try_emplace(fingerprint);
  Statement& merged = entry->second;
  bool has_changed = is_new || statement.last_use_day > merged.last_use_day ||
                     (statement.step_classes & ~merged.step_classes) != 0;
  merged.step_classes |= statement.step_classes;
  merged.last_use_day = std::max(merged.last_use_day, statement.last_use_day);
  for (const auto& [name, need] : statement.sections) {
    if (const auto found = merged.sections.find(name); found != merged.sections.end()) {
      const SectionNeed previous_need = found->second;
      found->second.Merge(need);
      has_changed |= found->second != previous_need;
    } else if (merged.sections.size() < kMaxSectionsPerStatement &&
               name.size() <= kMaxSectionNameBytes) {
      merged.sections.emplace(name, need);
      has_changed = true;
    }
  }
  return has_changed;
}

void StatementTable::EvictOldStatements() {
  EvictOldEntries(statements_, kMaxEncodedBytes, [](const auto& statement) {
    size_t byte_count = kEncodedStatementBytes;
    if (statement.second.step_classes != 0) byte_count += kEncodedNeedBytes;
    for (const auto& [name, need] : statement.second.sections) {
      byte_count += kEncodedNeedBytes + name.size();
    }
    return byte_count;
  });
}

}  // namespace coldpage
