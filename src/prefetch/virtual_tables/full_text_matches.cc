#include "prefetch/virtual_tables/full_text_matches.h"

#include "util/checksum.h"
#include "util/coding.h"
#include "util/thread_cpu_time.h"

namespace coldpage {
namespace {

// A ranked row takes about 15 instructions, with the module's lookup of its size.
constexpr size_t kMaxInstructionsPerMatch = 32;
// The time of starting a query and of one row, in steps of the interpreter.
constexpr size_t kSearchStepCount = 2000;
constexpr size_t kMatchStepCount = 4;
constexpr size_t kScoreStepCount = 48;
constexpr size_t kMaxRankedRowCount = 2'000'000;
constexpr size_t kMaxKeptRankedRowCount = 32'768;

// A module merges the doclists of a prefix inside one instruction, so only the CPU time until its
// first row shows that work. The limit keeps one search from exhausting a batch.
size_t ConvertMergeTimeToSteps(Duration cpu_time) {
  constexpr Duration kUnitTime = std::chrono::milliseconds(10);
  constexpr size_t kUnitStepCount = 300'000;
  constexpr size_t kMaxUnitCount = 6;
  return std::min<size_t>(cpu_time / kUnitTime, kMaxUnitCount) * kUnitStepCount;
}

}  // namespace

FullTextMatches::FullTextMatches(PlanState& state, PlannerConnection& connection,
                                 std::string_view table_name, const FullTextQuery& query)
    : state_(state),
      connection_(connection),
      from_clause_(fmt::format("FROM {} WHERE 1{} ORDER BY rowid {}", QuoteIdentifier(table_name),
                               query.conditions, query.is_backward ? "DESC" : "ASC")),
      arguments_(query.arguments) {}

bool FullTextMatches::VisitRows(const std::string& columns, Key parameters, size_t max_row_count,
                                const std::function<void(Key)>& visit) {
  Row arguments(parameters.begin(), parameters.end());
  arguments.insert(arguments.end(), arguments_.begin(), arguments_.end());
  size_t row_count = 0;
  const Duration start_time = ReadThreadCpuClock();
  Duration first_row_time{};
  const bool has_succeeded = connection_.VisitRows(
      fmt::format("SELECT {} {}", columns, from_clause_), arguments, state_.values,
      static_cast<int>(std::max(max_row_count, kMaxRowCount) * kMaxInstructionsPerMatch),
      [&](Key row) {
        if (row_count == 0) first_row_time = ReadThreadCpuClock();
        visit(row);
        return ++row_count < max_row_count && !state_.budget.IsFull() &&
               memory_charge_.TryRaiseTo((scores_.size() + 1) * rowids_.size() * sizeof(int64_t));
      });
  state_.budget.AddSteps(kSearchStepCount + std::min(row_count, kMaxRowCount) * kMatchStepCount);
  if (columns != "rowid") {
    state_.budget.AddQuerySteps(row_count * kScoreStepCount);
  } else {
    state_.budget.AddSteps(ConvertMergeTimeToSteps(
        (row_count == 0 ? ReadThreadCpuClock() : first_row_time) - start_time));
  }
  return has_succeeded;
}

bool FullTextMatches::ListRows(size_t max_row_count) {
  if (has_ended_ || rowids_.size() >= max_row_count) return !has_failed_;
  rowids_.clear();
  scores_.clear();
  has_failed_ =
      !VisitRows("rowid", {}, max_row_count, [&](Key row) { rowids_.push_back(row[0].integer); });
  has_ended_ = rowids_.size() < max_row_count;
  return !has_failed_;
}

const std::vector<double>* FullTextMatches::ComputeScores(const std::string& expression,
                                                          Key parameters) {
  const auto [entry, is_new] = scores_.try_emplace(CreateQueryKey(expression, parameters));
  std::vector<double>& scores = entry->second;
  if (is_new && !rowids_.empty()) {
    VisitRows(expression, parameters, rowids_.size(),
              [&](Key row) { scores.push_back(row[0].real); });
  }
  return scores.size() == rowids_.size() ? &scores : nullptr;
}

const std::vector<RankedRow>* FullTextMatches::RankRows(bool is_descending) {
  const auto [entry, is_new] = ranked_rows_.try_emplace(is_descending);
  std::optional<std::vector<RankedRow>>& result = entry->second;
  if (!is_new) return result ? &*result : nullptr;
  const auto get_sort_key = [&](const RankedRow& row) { return row.GetSortKey(is_descending); };
  std::vector<RankedRow> rows;  // A heap whose top is the last row in rank order.
  const auto add_row = [&](Key row) {
    rows.push_back({row[0].real, row[1].integer});
    std::ranges::push_heap(rows, {}, get_sort_key);
    if (rows.size() <= kMaxKeptRankedRowCount) return;
    std::ranges::pop_heap(rows, {}, get_sort_key);
    rows.pop_back();
  };
  if (!VisitRows("rank, rowid", {}, kMaxRankedRowCount, add_row)) return nullptr;
  std::ranges::sort_heap(rows, {}, get_sort_key);
  return &result.emplace(std::move(rows));
}

std::string CreateQueryKey(std::string_view sql, Key arguments) {
  std::string key;
  AppendLengthPrefixed(key, sql);
  for (const Register& argument : arguments) {
    AppendFixed(key, argument.type);
    AppendFixed(key, argument.round_count);
    AppendFixed(key, argument.integer);
    AppendFixed(key, argument.real);
    AppendFixed(key, ComputeChecksum(argument.bytes));
  }
  return key;
}

}  // namespace coldpage
