#include "prefetch/page_view.h"

#include <climits>

#include "btree/pointer_map.h"
#include "btree/sqlite_coding.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

constexpr size_t kLookupStepCount = 20;  // Of a page in the cache, or of a leaf in the join index.
constexpr size_t kDecompressedBytesPerStep = 48;
constexpr size_t kMaxEmbeddedLeafCount = 256;
constexpr uint32_t kMaxGuessedOverflowPageCount = 4096;
constexpr uint32_t kMaxPayloadBytes = 64 * kKiB;
constexpr double kMinCacheShare = 1.0 / 8;  // Of one round, on a node that serves many at once.
constexpr size_t kPredictedPageBytes = 32;  // One entry of a hash set.

}  // namespace

PageView::PageView(Snapshot& snapshot, const DatabaseHeader& header, const PageViewOptions& options)
    : snapshot_(snapshot),
      header_(header),
      options_(options),
      values_(header.encoding),
      join_index_(snapshot.OpenJoinIndex()) {}

uint64_t PageView::GetMaxRoundBytes() const {
  return static_cast<uint64_t>(static_cast<double>(snapshot_.GetMaxPrefetchBytes()) *
                               std::max(GetCostModel().GetInputs().spare_fraction, kMinCacheShare));
}

size_t PageView::GetPageLoadStepCount() const {
  return kLookupStepCount + header_.page_size / kDecompressedBytesPerStep;
}

Bytes PageView::LoadImage(PageNumber page_number) {
  if (page_number == 0 || page_number > snapshot_.GetPageCount()) return {};
  Bytes image = snapshot_.FindResidentPage(page_number);
  AddSteps(image.empty() ? kLookupStepCount : GetPageLoadStepCount());
  return image;
}

ResidentPage PageView::LoadPage(PageNumber page_number) {
  ResidentPage resident{LoadImage(page_number)};
  if (resident.image.empty()) return {};
  resident.page = BtreePage::Parse(resident.image.view(), page_number, header_.usable_size);
  return resident;
}

const BtreePage* PageView::FindPage(PageNumber page_number) {
  const auto [entry, is_new] = pages_.try_emplace(page_number);
  if (is_new) {
    ResidentPage resident = LoadPage(page_number);
    memory_bytes_ += kPredictedPageBytes + resident.image.size();
    if (resident.page) entry->second = std::make_unique<ResidentPage>(std::move(resident));
  }
  return entry->second ? &*entry->second->page : nullptr;
}

const BtreePage* PageView::FindLeaf(PageNumber page_number, ResidentPage& buffer) {
  if (memory_bytes_ < kMaxMemoryBytes / 8) return FindPage(page_number);
  buffer = LoadPage(page_number);
  return buffer.page ? &*buffer.page : nullptr;
}

std::string_view PageView::FindPayload(const Cell& cell) {
  if (cell.payload_size > kMaxPayloadBytes) return {};
  const auto [entry, is_new] = payloads_.try_emplace(cell.first_overflow_page);
  if (!is_new) return entry->second;
  std::string payload(cell.local_payload);
  for (PageNumber page_number = cell.first_overflow_page; payload.size() < cell.payload_size;) {
    const Bytes page = LoadImage(page_number);
    if (page.empty()) return {};
    const size_t size = std::min<size_t>(header_.usable_size - sizeof(PageNumber),
                                         cell.payload_size - payload.size());
    payload += page.view().substr(sizeof(PageNumber), size);
    page_number = LoadBigEndian32(page.data());
  }
  memory_bytes_ += payload.size();
  return entry->second = std::move(payload);
}

LeafSummary* PageView::FindLeafSummary(const LeafAddress& leaf) {
  if (!options_.uses_join_index) return nullptr;
  const auto [entry, is_new] = summaries_.try_emplace(leaf.leaf_page);
  if (is_new) {
    entry->second = join_index_->FindLeafSummary(leaf);
    // Columns are decoded on demand, so this counts the chunks of the previous leaves.
    const size_t previous_bytes = std::exchange(
        join_index_bytes_, std::max(join_index_bytes_, join_index_->GetMemoryBytes()));
    AddSteps(kLookupStepCount + (join_index_bytes_ - previous_bytes) / kBytesPerStep);
  }
  return entry->second;
}

int PageView::GetTreeHeight(PageNumber root_page) {
  const auto [entry, is_new] = tree_heights_.try_emplace(root_page, 0);
  if (!is_new) return entry->second;
  // Interior pages are embedded up to a limit, so an absent page is taken to be a leaf.
  for (const BtreePage* page = FindPage(root_page);
       page != nullptr && !page->IsLeaf() && entry->second < static_cast<int>(kMaxTreeDepth);
       page = FindPage(page->GetChild(0))) {
    ++entry->second;
  }
  return entry->second;
}

bool PageView::DiscoverTreeLevel(const LeafAddress& leaf) {
  const BtreePage* page = FindPage(leaf.leaf_page);
  int& height = tree_heights_[leaf.root_page];
  if (page == nullptr || page->IsLeaf() || height >= static_cast<int>(kMaxTreeDepth)) return false;
  ++height;
  return true;
}

bool PageView::IsTreeEmbedded(PageNumber root_page) {
  const auto [entry, is_new] = embedded_trees_.try_emplace(root_page, false);
  if (!is_new) return entry->second;
  const auto is_embedded = [&](PageNumber page_number) {
    const auto frame = snapshot_.GetView().FindFrame(page_number);
    return frame.ok() && !frame->has_value();
  };
  const BtreePage* root = FindPage(root_page);
  if (root == nullptr || root->IsLeaf()) return entry->second = is_embedded(root_page);
  if (root->GetCellCount() > kMaxEmbeddedLeafCount || GetTreeHeight(root_page) > 1) return false;
  for (size_t index = 0; index <= root->GetCellCount(); ++index) {
    if (!is_embedded(root->GetChild(index))) return false;
  }
  return entry->second = true;
}

void PageView::PredictPage(PageNumber root_page, PageNumber page_number) {
  if (page_number == 0 || page_number > snapshot_.GetPageCount()) return;
  if (!predicted_pages_.insert(page_number).second) return;
  AddSteps(4);
  memory_bytes_ += kPredictedPageBytes;
  if (snapshot_.IsPageRequested(page_number)) return;
  absent_pages_.push_back({root_page, page_number, read_probability_});
}

int PageView::PredictOverflow(const LeafAddress& leaf, std::optional<int64_t> rowid, int column) {
  AddSteps(2);
  int covered_column = INT_MAX;
  if (IsExhausted() || !join_index_->MayHaveOverflowChains(leaf)) return covered_column;
  for (const OverflowChain& chain : join_index_->FindOverflowChains(leaf, rowid)) {
    if (column < chain.first_column) {
      AddSteps(chain.pages.size() / kDecodedPagesPerStep);
      covered_column = std::min(covered_column, chain.first_column - 1);
      continue;
    }
    AddSteps(chain.pages.size());
    for (const PageNumber page_number : chain.pages) PredictPage(leaf.root_page, page_number);
    overflow_page_count_ += chain.pages.size();
    if (!header_.is_auto_vacuum || column == chain.first_column) continue;
    // To skip or to free an overflow page, SQLite asks the pointer map whether the next page of the
    // file continues the chain.
    for (const PageNumber page_number : chain.pages)
      PredictPointerMapEntry(leaf.root_page, page_number + 1);
  }
  return covered_column;
}

void PageView::PredictCellOverflow(PageNumber root_page, const Cell& cell) {
  PageNumber page_number = cell.first_overflow_page;
  const uint32_t page_count = std::min(cell.overflow_page_count, kMaxGuessedOverflowPageCount);
  for (uint32_t index = 0; index < page_count && !IsExhausted(); ++index) {
    if (page_number == 0 || page_number > snapshot_.GetPageCount()) return;
    AddSteps(1);
    PredictPage(root_page, page_number);
    const Bytes page = index + 1 < page_count ? LoadImage(page_number) : Bytes();
    page_number = page.empty() ? page_number + 1 : LoadBigEndian32(page.data());
  }
}

void PageView::PredictPointerMapEntry(PageNumber root_page, PageNumber page_number) {
  PredictPage(root_page, FindPointerMapPage(header_, page_number));
}

std::vector<PageNumber> PageView::TakeNewPages(std::set<PageNumber>& root_pages) {
  if (!IsExhausted()) max_step_count_ = GetStepCount() + kMaxStepsPerBatch;
  std::vector<PageNumber> pages;
  const size_t max_count = std::exchange(first_batch_page_count_, 0);
  const size_t end =
      max_count == 0 ? absent_pages_.size() : std::min(max_count, absent_pages_.size());
  for (; taken_page_count_ < end; ++taken_page_count_) {
    pages.push_back(absent_pages_[taken_page_count_].page_number);
    root_pages.insert(absent_pages_[taken_page_count_].root_page);
  }
  return pages;
}

}  // namespace coldpage
