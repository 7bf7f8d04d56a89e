#include "fleet/first_statements.h"

#include <algorithm>
#include <map>

#include "fleet/column_references.h"
#include "snapshot/boot_part_hints.h"
#include "snapshot/section_bundle.h"

namespace coldpage {
namespace {

// The sections of a smaller database usually fit in its bundle.
constexpr uint64_t kMinRecordedDatabaseBytes = 256 * kMiB;
// A statement that woke none of this many databases is forgotten.
constexpr size_t kRecordedWakeCount = 64;
constexpr size_t kMaxRecordedSqlBytes = 16 * kKiB;
constexpr Duration kFleetRefreshInterval = std::chrono::minutes(1);
// The connections of rarer wakes would expire before the next one.
constexpr Duration kMaxPooledWakeInterval = std::chrono::seconds(5);
// A short-lived process would exit before the handshakes have paid off.
constexpr size_t kMinPooledWakeCount = 8;
// For the copies of the manifest, the boot hint and the bundle, and for handshakes that the cost
// model tolerates in a round.
constexpr size_t kReservedConnectionCount = 32;

}  // namespace

std::optional<FirstStatements::Preparation> FirstStatements::RecordStatement(
    std::string_view sql_text, uint64_t database_bytes, TimePoint now) {
  if (database_bytes < kMinRecordedDatabaseBytes || sql_text.size() > kMaxRecordedSqlBytes) {
    return Preparation();
  }
  if (FindColumnReferences(sql_text).table_set_hash == 0) return std::nullopt;
  const MutexLock lock(mutex_);
  // A process that wakes only one database has no use for either.
  const Preparation preparation{
      .refreshes_fleet_state = !sql_texts_.empty() && now >= next_refresh_time_,
      .opens_connections = now - kMaxPooledWakeInterval < std::exchange(last_wake_time_, now) &&
                           sql_texts_.size() + 1 >= kMinPooledWakeCount};
  if (preparation.refreshes_fleet_state) next_refresh_time_ = now + kFleetRefreshInterval;
  sql_texts_.emplace_front(sql_text);
  if (sql_texts_.size() > kRecordedWakeCount) sql_texts_.pop_back();
  return preparation;
}

std::vector<SectionEstimate> FirstStatements::PredictSections(const FleetState& fleet_state,
                                                              const std::string& database_name,
                                                              const CostModel& model) const {
  MutexLock lock(mutex_);
  std::map<std::string, size_t> wake_counts;
  for (const std::string& sql_text : sql_texts_) ++wake_counts[sql_text];
  lock.unlock();
  std::vector<std::pair<std::string, size_t>> statements(wake_counts.begin(), wake_counts.end());
  std::ranges::stable_sort(statements, std::greater(), &std::pair<std::string, size_t>::second);

  std::vector<SectionEstimate> sections;
  FetchSize total;
  for (const auto& [sql_text, wake_count] : statements) {
    const StatementKeys statement{sql_text};
    std::vector<SectionEstimate> added =
        fleet_state.PredictColdStart(database_name, {&statement, 1}).sections;
    std::erase_if(added, [&](const SectionEstimate& section) {
      return IsBootPartName(section.name) ||  // The bundle has those.
             std::ranges::count(sections, section.name, &SectionEstimate::name) > 0;
    });
    FetchSize size = total;
    for (const SectionEstimate& section : added) size += {1, section.size};
    if (model.GetPrice(size) > model.EstimateRoundTime() ||
        size.request_count + kReservedConnectionCount > model.GetInputs().ready_connection_count) {
      continue;
    }
    total = size;
    std::ranges::move(added, std::back_inserter(sections));
  }
  // The bundle needs fewer requests. A database that is too large for a hydration copy has none
  // with sections.
  if (total.byte_count <= kMaxBundleBytes &&
      fleet_state.PredictColdStart(database_name, {}).copy_stripe_count > 0) {
    return {};
  }
  return sections;
}

}  // namespace coldpage
