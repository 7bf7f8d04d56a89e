#include "prefetch/plan.h"

#include <algorithm>
#include <bit>

namespace coldpage {
namespace {

constexpr uint64_t kStepsPerBatch = 60'000;  // About 2 ms.

constexpr size_t kMaxNamedTreeCount = 8;
constexpr size_t kSampleLeafCount = 32;
constexpr double kEstimateTolerance = 1.5;
// Seeks that are still going on after this many leaves, and after one leaf in each stride, cost
// more as single requests than the whole tree does.
constexpr size_t kMinDenseLeafCount = 1024;
constexpr size_t kMaxDenseStride = 48;

// The pages that would save one round.
struct RoundCandidate {
  std::vector<PageNumber> pages;
  std::set<PageNumber> root_pages;
  bool is_too_large = false;
  uint64_t byte_count = 0;
};

void AppendOverflowPages(JoinIndexReader& join_index, const LeafAddress& leaf, int max_column,
                         std::vector<PageNumber>& pages) {
  for (const OverflowChain& chain : join_index.FindOverflowChains(leaf, std::nullopt)) {
    if (chain.first_column > max_column) continue;
    pages.insert(pages.end(), chain.pages.begin(), chain.pages.end());
  }
}

}  // namespace

Plan::Plan(PlannerConnection& connection, std::shared_ptr<std::vector<Program>> programs,
           const PageViewOptions& options)
    : programs_(std::move(programs)),
      view_(connection.GetSnapshot(), connection.GetHeader(), options),
      pass_{view_, connection, virtual_tables_} {}

std::string Plan::DescribeTrees(const std::set<PageNumber>& root_pages,
                                std::string_view cause) const {
  std::string names;
  size_t name_count = 0;
  for (const PageNumber root_page : root_pages) {
    const SchemaEntry* entry = pass_.connection.FindSchemaEntry(root_page);
    names += names.empty() ? "" : ", ";
    if (++name_count > kMaxNamedTreeCount) return fmt::format("{}...: {}", names, cause);
    names += entry != nullptr ? entry->name : "sqlite_schema";
  }
  return names.empty() ? std::string(cause) : fmt::format("{}: {}", names, cause);
}

PageBatch Plan::PredictBatch(size_t page_count) {
  const uint64_t max_step_count = view_.GetStepCount() + kStepsPerBatch;
  for (; program_index_ < programs_->size(); ++program_index_) {
    if (!interpreter_) interpreter_.emplace((*programs_)[program_index_], pass_);
    if (!interpreter_->Run(max_step_count, page_count)) break;
    interpreter_.reset();
  }
  if (interpreter_) PredictDenseTrees();
  std::set<PageNumber> root_pages;
  PageBatch batch{.pages = view_.TakeNewPages(root_pages)};
  batch.is_last = !interpreter_ || view_.IsFull();
  batch.reason = DescribeTrees(root_pages, interpreter_ ? "planned scan" : "exact leaves");
  return batch;
}

uint64_t Plan::AppendPages(const LeafRange& range, int max_column, uint64_t budget_bytes,
                           std::vector<PageNumber>& pages) {
  Snapshot& snapshot = view_.GetSnapshot();
  const double leaf_count = range.first->EstimateDistance(*range.last) + 1;
  const size_t first_index = pages.size();
  TreePath path = *range.first;
  for (size_t count = 1; count <= snapshot.GetPageCount(); ++count) {
    const LeafAddress& leaf = path.GetLeaf();
    if (!snapshot.IsPageRequested(leaf.leaf_page)) pages.push_back(leaf.leaf_page);
    if (max_column >= 0) AppendOverflowPages(view_.GetJoinIndex(), leaf, max_column, pages);
    if (leaf.leaf_page == range.last->GetLeaf().leaf_page || !path.Advance(false)) break;
    if (count < kSampleLeafCount || !std::has_single_bit(count)) continue;
    // The leaves so far tell whether the rest is worth listing.
    const double sample_bytes =
        static_cast<double>(snapshot.EstimateFetchBytes(std::span(pages).subspan(first_index)));
    const double byte_count = sample_bytes * std::max(leaf_count / static_cast<double>(count), 1.0);
    if (byte_count > kEstimateTolerance * static_cast<double>(budget_bytes)) {
      pages.resize(first_index);
      return static_cast<uint64_t>(std::min(byte_count, 1e15)) + 1;
    }
  }
  const uint64_t byte_count = snapshot.EstimateFetchBytes(std::span(pages).subspan(first_index));
  if (byte_count > budget_bytes) pages.resize(first_index);
  return byte_count;
}

void Plan::PredictDenseTrees() {
  for (auto& [root_page, sought_count] : view_.GetSoughtLeafCounts()) {
    if (sought_count < kMinDenseLeafCount) continue;
    const auto first = std::make_shared<TreePath>(view_, root_page);
    const auto last = std::make_shared<TreePath>(view_, root_page);
    first->DescendToEnd(false);
    last->DescendToEnd(true);
    if (first->EstimateDistance(*last) > static_cast<double>(sought_count * kMaxDenseStride))
      continue;
    sought_count = 0;
    std::vector<PageNumber> pages;
    AppendPages({first, last}, -1, view_.GetOptions().dense_tree_budget_bytes, pages);
    for (const PageNumber page_number : pages) view_.PredictPage(root_page, page_number);
  }
}

bool Plan::HasUnknownSeeks() {
  return std::ranges::any_of(view_.GetUnknownSeeks(),
                             [](const auto& entry) { return !entry.second.ranges.empty(); });
}

// Seeks whose keys become known in the same round cost one more round together, so a round is saved
// by fetching everything that they can reach. The cheapest rounds are saved first.
Speculation Plan::ChooseSpeculation(uint64_t budget_bytes) {
  std::map<int, RoundCandidate> candidates_by_round;
  for (const auto& [group, seeks] : view_.GetUnknownSeeks()) {
    if (seeks.ranges.empty()) continue;
    RoundCandidate& candidate = candidates_by_round[group.first];
    candidate.is_too_large = candidate.is_too_large || seeks.is_too_large;
    for (const auto& [pages, range] : seeks.ranges) {
      if (candidate.is_too_large) break;
      candidate.byte_count += AppendPages(range, seeks.max_column,
                                          budget_bytes - candidate.byte_count, candidate.pages);
      candidate.is_too_large = candidate.byte_count > budget_bytes;
    }
    candidate.root_pages.insert(group.second);
  }
  std::vector<RoundCandidate> candidates;
  for (auto& [round_count, candidate] : candidates_by_round) {
    if (!candidate.is_too_large) candidates.push_back(std::move(candidate));
  }
  std::ranges::sort(candidates, {}, &RoundCandidate::byte_count);
  Speculation speculation{.further_round_count = static_cast<int>(candidates_by_round.size())};
  std::vector<PageNumber>& pages = speculation.batch.pages;
  std::set<PageNumber> root_pages;
  for (RoundCandidate& candidate : candidates) {
    // A recursive query needs the same tree in several rounds, so the union is measured.
    const size_t chosen_count = pages.size();
    pages.insert(pages.end(), candidate.pages.begin(), candidate.pages.end());
    if (chosen_count > 0 && view_.GetSnapshot().EstimateFetchBytes(pages) > budget_bytes) {
      pages.resize(chosen_count);
      continue;
    }
    if (!candidate.pages.empty()) root_pages.merge(candidate.root_pages);
    speculation.byte_count += candidate.byte_count;
    --speculation.further_round_count;
  }
  speculation.batch.reason = DescribeTrees(root_pages, "whole range for unknown keys");
  return speculation;
}

}  // namespace coldpage
