#include "prefetch/miss_history.h"

#include <climits>
#include <cmath>

namespace coldpage {
namespace {

// Neighbors of a missed page arrive with it, so the next miss of a scan is up to this far away.
constexpr double kMaxScanStride = 128;
constexpr int kMissesPerTreeBudget = 4;

// The leaves of one tree with their overflow pages, from a leaf on.
class LeafScan : public PageStream {
 public:
  explicit LeafScan(PlannerConnection& connection)
      : view_(connection.GetSnapshot(), connection.GetHeader(), {}), path_(view_, 1) {}

  // Moves to `leaf_page` if it is in the tree.
  bool FindLeaf(const SchemaEntry& tree, PageNumber leaf_page) {
    path_ = TreePath(view_, tree.root_page);
    name_ = tree.name;
    return tree.root_page != 0 && path_.FindLeaf(leaf_page);
  }

  // Returns about how many leaves lie before the current one, or after it.
  double EstimateLeafCount(bool is_after) const {
    TreePath end = path_;
    end.DescendToEnd(is_after);
    return std::abs(path_.EstimateDistance(end));
  }

  PageNumber GetRootPage() const { return path_.GetLeaf().root_page; }
  void Reverse() { is_backward_ = true; }
  void CoverWholeTree() {
    path_.DescendToEnd(false);
    covers_whole_tree_ = true;
  }

  PageBatch PredictBatch(size_t page_count) override {
    PageBatch batch{.reason = name_ + ": read-ahead"};
    if (covers_whole_tree_) page_count = view_.GetSnapshot().GetPageCount();
    for (size_t leaf_count = 0;
         !batch.is_last && view_.GetNewPageCount() < page_count && leaf_count < 16 * page_count;
         ++leaf_count) {
      view_.PredictPage(GetRootPage(), path_.GetLeaf().leaf_page);
      view_.PredictOverflow(path_.GetLeaf(), std::nullopt, INT_MAX);
      batch.is_last = !path_.Advance(is_backward_) || view_.IsFull();
    }
    std::set<PageNumber> root_pages;
    batch.pages = view_.TakeNewPages(root_pages);
    return batch;
  }

 private:
  PageView view_;
  TreePath path_;
  std::string name_;
  bool is_backward_ = false;
  bool covers_whole_tree_ = false;
};

// The pages in file order, from a page on.
class FileScan : public PageStream {
 public:
  FileScan(Snapshot& snapshot, PageNumber page_number)
      : snapshot_(snapshot), last_page_(page_number) {}

  PageBatch PredictBatch(size_t page_count) override {
    PageBatch batch{.reason = "read-ahead in file order"};
    for (size_t count = 0; batch.pages.size() < page_count && count < 16 * page_count &&
                           last_page_ < snapshot_.GetPageCount();
         ++count) {
      if (!snapshot_.IsPageRequested(++last_page_)) batch.pages.push_back(last_page_);
    }
    batch.is_last = last_page_ >= snapshot_.GetPageCount();
    return batch;
  }

 private:
  Snapshot& snapshot_;
  PageNumber last_page_;
};

}  // namespace

std::shared_ptr<PageStream> MissHistory::RecordMiss(PlannerConnection& connection,
                                                    PageNumber page_number,
                                                    uint64_t tree_budget_bytes) {
  auto scan = std::make_shared<LeafScan>(connection);
  const SchemaEntry* last_tree = connection.FindSchemaEntry(last_root_page_);
  bool is_leaf = last_tree != nullptr && scan->FindLeaf(*last_tree, page_number);
  for (const SchemaEntry& tree : connection.GetSchema()) {
    is_leaf = is_leaf || (&tree != last_tree && scan->FindLeaf(tree, page_number));
  }
  const PageNumber previous_page = std::exchange(last_page_, page_number);
  std::shared_ptr<PageStream> file_scan;
  if (previous_page != 0 && page_number - previous_page <= kMaxScanStride) {
    file_scan = std::make_shared<FileScan>(connection.GetSnapshot(), page_number);
  }
  if (!is_leaf) return file_scan;
  const PageNumber root_page = scan->GetRootPage();
  const double leaf_index = scan->EstimateLeafCount(false);
  const bool is_same_tree = std::exchange(last_root_page_, root_page) == root_page;
  const double leaf_stride = leaf_index - std::exchange(last_leaf_index_, leaf_index);
  if (is_same_tree && std::abs(leaf_stride) <= kMaxScanStride) {
    if (leaf_stride < 0) scan->Reverse();
    return scan;
  }
  if (file_scan) return file_scan;
  // The budget grows with the time that single misses have already cost.
  const uint64_t budget_bytes =
      ++miss_counts_[root_page] / kMissesPerTreeBudget * tree_budget_bytes;
  const double tree_bytes =
      (leaf_index + scan->EstimateLeafCount(true) + 1) * connection.GetHeader().page_size;
  if (tree_bytes > static_cast<double>(std::min(budget_bytes, 8 * tree_budget_bytes)))
    return nullptr;
  scan->CoverWholeTree();
  return scan;
}

}  // namespace coldpage
