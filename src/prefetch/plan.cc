#include "prefetch/plan.h"

#include <algorithm>

namespace coldpage {
namespace {

constexpr uint64_t kStepsPerBatch = 60'000;  // About 2 ms.

constexpr size_t kMaxNamedTreeCount = 8;

// The pages that would save one round.
struct RoundCandidate {
  std::vector<PageNumber> pages;
  std::set<PageNumber> root_pages;
  bool is_too_large = false;
  uint64_t byte_count = 0;
};

}  // namespace

Plan::Plan(SideConnection& connection, std::shared_ptr<std::vector<Program>> programs,
           const PageViewOptions& options)
    : programs_(std::move(programs)),
      view_(connection.GetSnapshot(), connection.GetHeader(), options),
      virtual_tables_(view_, connection),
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
  std::set<PageNumber> root_pages;
  PageBatch batch{.pages = view_.TakeNewPages(root_pages)};
  batch.is_last = !interpreter_ || view_.IsFull();
  batch.reason = DescribeTrees(root_pages, interpreter_ ? "planned scan" : "exact leaves");
  return batch;
}

std::vector<PageNumber> Plan::ListPages(const UnknownSeeks& seeks) {
  std::vector<PageNumber> pages;
  for (const LeafAddress& leaf : seeks.leaves) {
    pages.push_back(leaf.leaf_page);
    for (const OverflowChain& chain : view_.GetJoinIndex().FindOverflowChains(leaf, std::nullopt)) {
      if (chain.first_column > seeks.max_column) continue;
      pages.insert(pages.end(), chain.pages.begin(), chain.pages.end());
    }
  }
  return pages;
}

// Seeks whose keys become known in the same round cost one more round together, so a round is saved
// by fetching everything that they can reach. The cheapest rounds are saved first.
Speculation Plan::ChooseSpeculation(uint64_t budget_bytes) {
  std::map<int, RoundCandidate> candidates_by_round;
  for (const auto& [group, seeks] : view_.GetUnknownSeeks()) {
    if (seeks.leaves.empty() && !seeks.is_too_large) continue;
    RoundCandidate& candidate = candidates_by_round[group.first];
    candidate.is_too_large = candidate.is_too_large || seeks.is_too_large;
    if (candidate.is_too_large) continue;
    const std::vector<PageNumber> pages = ListPages(seeks);
    candidate.pages.insert(candidate.pages.end(), pages.begin(), pages.end());
    candidate.root_pages.insert(group.second);
  }
  std::vector<RoundCandidate> candidates;
  for (auto& [round_count, candidate] : candidates_by_round) {
    if (candidate.is_too_large) continue;
    candidate.byte_count = view_.GetSnapshot().EstimateFetchBytes(candidate.pages);
    candidates.push_back(std::move(candidate));
  }
  std::ranges::sort(candidates, {}, &RoundCandidate::byte_count);
  Speculation speculation{.further_round_count = static_cast<int>(candidates_by_round.size())};
  std::vector<PageNumber>& pages = speculation.batch.pages;
  std::set<PageNumber> root_pages;
  for (RoundCandidate& candidate : candidates) {
    // A recursive query needs the same tree in several rounds, so the union is measured.
    const size_t chosen_count = pages.size();
    pages.insert(pages.end(), candidate.pages.begin(), candidate.pages.end());
    if (candidate.byte_count > budget_bytes ||
        (chosen_count > 0 && view_.GetSnapshot().EstimateFetchBytes(pages) > budget_bytes)) {
      pages.resize(chosen_count);
      continue;
    }
    root_pages.merge(candidate.root_pages);
    --speculation.further_round_count;
  }
  speculation.batch.reason = DescribeTrees(root_pages, "whole range for unknown keys");
  return speculation;
}

}  // namespace coldpage
