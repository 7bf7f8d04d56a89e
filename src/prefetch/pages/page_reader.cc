#include "prefetch/pages/page_reader.h"

#include <algorithm>
#include <atomic>

#include "btree/sqlite_coding.h"
#include "btree/tree.h"

namespace coldpage {
namespace {

constexpr size_t kLookupStepCount = 20;  // Of a page in the cache, or of a leaf in the join index.
constexpr size_t kDecompressedBytesPerStep = 48;
constexpr size_t kMaxEmbeddedLeafCount = 256;
constexpr uint32_t kMaxPayloadBytes = 64 * kKiB;
// Kept leaves outlive their cache entries. Beyond this, the plans of a process share one limit.
constexpr uint64_t kMinKeptLeafBytes = 128 * kKiB;

std::atomic<uint64_t> total_kept_leaf_bytes = 0;

}  // namespace

PageReader::PageReader(Snapshot& snapshot, const DatabaseHeader& header, StepBudget& budget,
                       bool uses_join_index)
    : snapshot_(snapshot), header_(header), budget_(budget), uses_join_index_(uses_join_index) {}

PageReader::~PageReader() { total_kept_leaf_bytes -= kept_leaf_bytes_; }

JoinIndexReader& PageReader::GetJoinIndex() {
  if (!join_index_) join_index_ = snapshot_.OpenJoinIndex();
  return *join_index_;
}

size_t PageReader::GetPageLoadStepCount() const {
  return kLookupStepCount + header_.page_size / kDecompressedBytesPerStep;
}

Bytes PageReader::LoadImage(PageNumber page_number) {
  if (page_number == 0 || page_number > snapshot_.GetPageCount()) return {};
  Bytes image = snapshot_.FindResidentPage(page_number);
  budget_.AddSteps(image.empty() ? kLookupStepCount : GetPageLoadStepCount());
  return image;
}

ResidentPage PageReader::ParsePage(PageNumber page_number, Bytes image) const {
  ResidentPage resident{std::move(image)};
  if (resident.image.empty()) return {};
  resident.page = BtreePage::Parse(resident.image.view(), page_number, header_.usable_size);
  return resident;
}

const BtreePage* PageReader::FindPage(PageNumber page_number) {
  const auto [entry, is_new] = pages_.try_emplace(page_number);
  if (is_new) {
    // The image shares its buffer with up to megabytes of other pages, which the cache can evict.
    const Bytes image = LoadImage(page_number);
    ResidentPage resident =
        image.empty() ? ResidentPage() : ParsePage(page_number, Bytes(std::string(image.view())));
    budget_.AddPageEntry(resident.image.size());
    if (resident.page) entry->second = std::make_unique<ResidentPage>(std::move(resident));
  }
  return entry->second ? &*entry->second->page : nullptr;
}

const BtreePage* PageReader::FindLeaf(PageNumber page_number, ResidentPage& buffer) {
  if (budget_.CanKeepLeaves() &&
      (kept_leaf_bytes_ < kMinKeptLeafBytes ||
       total_kept_leaf_bytes - kept_leaf_bytes_ <= max_other_leaf_bytes_)) {
    const size_t entry_count = pages_.size();
    const BtreePage* const leaf = FindPage(page_number);
    if (leaf != nullptr && pages_.size() > entry_count) {
      kept_leaf_bytes_ += header_.page_size;
      total_kept_leaf_bytes += header_.page_size;
    }
    return leaf;
  }
  buffer = ParsePage(page_number, LoadImage(page_number));
  return buffer.page ? &*buffer.page : nullptr;
}

std::string_view PageReader::FindPayload(const Cell& cell) {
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
  budget_.AddPageEntry(payload.size());
  return entry->second = std::move(payload);
}

LeafSummary* PageReader::FindLeafSummary(const LeafAddress& leaf) {
  if (!uses_join_index_) return nullptr;
  const auto [entry, is_new] = summaries_.try_emplace(leaf.leaf_page);
  if (is_new) {
    entry->second = GetJoinIndex().FindLeafSummary(leaf);
    // Columns are decoded on demand, so this counts the chunks of the previous leaves.
    budget_.RaiseJoinIndexBytes(join_index_->GetMemoryBytes());
    budget_.AddSteps(kLookupStepCount);
  }
  return entry->second;
}

int PageReader::GetTreeHeight(PageNumber root_page) {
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

bool PageReader::DiscoverTreeLevel(const LeafAddress& leaf) {
  const BtreePage* page = FindPage(leaf.leaf_page);
  int& height = tree_heights_[leaf.root_page];
  if (page == nullptr || page->IsLeaf() || height >= static_cast<int>(kMaxTreeDepth)) return false;
  ++height;
  return true;
}

bool PageReader::IsTreeEmbedded(PageNumber root_page) {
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

}  // namespace coldpage
