#include "prefetch/policy/miss_history.h"

#include <climits>
#include <cmath>

namespace coldpage {
namespace {

// Neighbors of a missed page arrive with it, so the next miss of a scan is up to this far away.
constexpr int64_t kMaxScanStride = 128;
// Parts grow by this factor and reach the budget at the third miss, so a short descent through a
// large tree wastes little.
constexpr double kPartGrowthFactor = 4;
constexpr int kFullPartMissCount = 3;
// Bounds the search for absent pages in a range that is mostly resident.
constexpr size_t kVisitsPerPage = 16;

// A prediction that no program makes.
struct UnplannedPrediction {
  explicit UnplannedPrediction(PlannerConnection& connection)
      : values(connection.GetHeader().encoding),
        reader(connection.GetSnapshot(), connection.GetHeader(), budget, true) {}

  ValueContext values;
  StepBudget budget{values};
  PageReader reader;
  Prediction prediction{reader};
};

// The leaves of one tree with their overflow pages, from a leaf on.
class LeafScan : public PageStream {
 public:
  LeafScan(PlannerConnection& connection, const LeafPosition& start, bool is_backward)
      : state_(connection),
        path_(state_.reader, start.root_page),
        reason_(connection.FindSchemaEntry(start.root_page)->name + ": read-ahead"),
        is_backward_(is_backward),
        has_leaf_(path_.FindLeaf(start.leaf_page)) {}

  int64_t GetLeafCount() const { return leaf_count_; }

  PageBatch PredictBatch(size_t page_count) override {
    for (size_t count = 0;
         has_leaf_ && pages_.size() + state_.prediction.GetNewPageCount() < page_count &&
         count < kVisitsPerPage * page_count;
         ++count, ++leaf_count_) {
      state_.prediction.PredictPage(path_.GetLeaf().root_page, path_.GetLeaf().leaf_page);
      state_.prediction.PredictOverflow(path_.GetLeaf(), std::nullopt, INT_MAX);
      has_leaf_ = path_.Advance(is_backward_) && !state_.budget.IsFull();
    }
    state_.budget.StartBatch();
    std::set<PageNumber> root_pages;
    std::ranges::copy(state_.prediction.TakeNewPages(root_pages), std::back_inserter(pages_));
    const auto end = pages_.begin() + std::min<ptrdiff_t>(page_count, std::ssize(pages_));
    PageBatch batch{{pages_.begin(), end}, reason_, !has_leaf_ && end == pages_.end()};
    pages_.erase(pages_.begin(), end);
    return batch;
  }

 private:
  UnplannedPrediction state_;
  TreePath path_;
  std::string reason_;
  bool is_backward_;
  bool has_leaf_;
  int64_t leaf_count_ = 0;
  std::vector<PageNumber> pages_;  // One leaf can have more overflow pages than a batch.
};

// The pages in file order, after a page.
class FileScan : public PageStream {
 public:
  FileScan(Snapshot& snapshot, PageNumber page_number)
      : snapshot_(snapshot), last_page_(page_number) {}

  PageBatch PredictBatch(size_t page_count) override {
    PageBatch batch{.reason = "read-ahead in file order"};
    for (size_t count = 0; batch.pages.size() < page_count && count < kVisitsPerPage * page_count &&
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

// The trees share `benefit`. Returns whether `tree` itself is among them.
bool PredictWholeTrees(PlannerConnection& connection, const SchemaEntry& tree, FetchPolicy& policy,
                       FetchBenefit benefit, PageBatch& batch) {
  UnplannedPrediction state(connection);
  const auto predict_tree = [&](PageNumber root_page) {
    ReachableRange range{GetWholeTreeRange(state.reader, root_page), INT_MAX};
    range.size = EstimateRangeSize(state.prediction, range.leaves, range.max_column);
    const FetchLoad load = FetchLoad::CreateSpeculative(range.size);
    if (!policy.TrySelect({load, benefit})) return false;
    benefit.saved_cost -= policy.EstimateCost(load);
    return PredictLeafRange(state.prediction, range);
  };
  const bool is_whole = predict_tree(tree.root_page);
  // An index leads to its table, and a module reads its shadow tables together.
  const SchemaEntry* owner = connection.FindOwningVirtualTable(tree);
  for (const SchemaEntry& other : connection.GetSchema()) {
    const bool is_related = owner != nullptr ? connection.FindOwningVirtualTable(other) == owner
                                             : other.name == tree.table_name;
    if (is_related && &other != &tree && other.root_page != 0 && !state.budget.IsFull()) {
      predict_tree(other.root_page);
    }
  }
  std::set<PageNumber> root_pages;
  batch = {state.prediction.TakeNewPages(root_pages),
           (owner != nullptr ? owner->name : tree.table_name) + ": whole trees after a miss"};
  return is_whole;
}

}  // namespace

FetchBenefit MissHistory::CountMiss(PageNumber page_number, bool expects_more_misses) {
  const double miss_count = ++miss_count_;
  if (page_number < is_requested_.size() && is_requested_[page_number]) ++eviction_count_;
  // A plan that has failed once is usually right about the rest.
  return expects_more_misses ? FetchBenefit{1, miss_count}
                             : FetchBenefit{kPlannedMissProbability, miss_count - 1};
}

std::shared_ptr<PageStream> MissHistory::DetectLeafScan(
    PlannerConnection& connection, const std::optional<LeafPosition>& previous_leaf) const {
  if (!previous_leaf || previous_leaf->root_page != last_leaf_->root_page) return nullptr;
  const int64_t stride = last_leaf_->leaf_index - previous_leaf->leaf_index;
  if (stride < -kMaxScanStride || stride > last_part_leaf_count_ + kMaxScanStride) return nullptr;
  return std::make_shared<LeafScan>(connection, *last_leaf_, stride < 0);
}

void MissHistory::AppendPart(PlannerConnection& connection, const std::optional<LeafPosition>& leaf,
                             uint64_t part_bytes, PageBatch& batch) {
  const size_t page_count = part_bytes / connection.GetHeader().page_size;
  PageBatch part;
  if (leaf) {
    LeafScan scan(connection, *leaf, false);
    part = scan.PredictBatch(page_count);
    last_part_leaf_count_ = scan.GetLeafCount();
  } else {
    part = FileScan(connection.GetSnapshot(), last_page_).PredictBatch(page_count);
  }
  total_part_bytes_ += connection.GetSnapshot().EstimateFetchBytes(part.pages);
  batch.pages.insert(batch.pages.begin(), part.pages.begin(), part.pages.end());
  if (!part.pages.empty()) batch.reason = part.reason;
}

MissResponse MissHistory::RecordMiss(PlannerConnection& connection, const CostModel& model,
                                     PageNumber page_number, bool has_plan) {
  Snapshot& snapshot = connection.GetSnapshot();
  const PageNumber previous_page = std::exchange(last_page_, page_number);
  const std::optional<LeafPosition> previous_leaf = last_leaf_;
  const std::optional<LeafPosition> leaf = locator_.FindLeaf(connection, page_number);
  // Any other page is taken to be an overflow page in the tree of the last missed leaf.
  if (leaf) last_leaf_ = leaf;
  const SchemaEntry* tree =
      last_leaf_ ? connection.FindSchemaEntry(last_leaf_->root_page) : nullptr;
  const SchemaEntry* owner = tree != nullptr ? connection.FindOwningVirtualTable(*tree) : nullptr;
  if (tree != nullptr) missed_names_.insert((owner != nullptr ? owner : tree)->name);
  const FetchBenefit benefit = CountMiss(page_number, !has_plan || owner != nullptr);
  // Speculation on a working set that exceeds the cache only evicts other pages of it.
  FetchPolicy policy(model, snapshot.GetMaxPrefetchBytes() >> std::min(2 * eviction_count_, 63));
  const uint64_t budget_bytes = policy.GetMaxBytes(benefit);
  MissResponse response;
  if (missed_names_.size() > 1 && GetObjectBytes(snapshot.GetContent()) <= budget_bytes) {
    response.batch = FileScan(snapshot, 0).PredictBatch(snapshot.GetPageCount());
  } else if (tree == nullptr ||
             !PredictWholeTrees(connection, *tree, policy, benefit, response.batch) || !leaf) {
    const auto part_bytes = static_cast<uint64_t>(
        static_cast<double>(budget_bytes - std::min(budget_bytes, total_part_bytes_)) *
        std::pow(kPartGrowthFactor, std::min(miss_count_ - kFullPartMissCount, 0)));
    const bool is_file_scan = previous_page != 0 && page_number - previous_page <= kMaxScanStride;
    response.stream = leaf ? DetectLeafScan(connection, previous_leaf) : nullptr;
    if (!response.stream && is_file_scan) {
      response.stream = std::make_shared<FileScan>(snapshot, page_number);
    }
    response.window_bytes = part_bytes;
    if (!response.stream) AppendPart(connection, leaf, part_bytes, response.batch);
  }
  is_requested_.resize(size_t{snapshot.GetPageCount()} + 1);
  for (const PageNumber page : response.batch.pages) is_requested_[page] = true;
  return response;
}

}  // namespace coldpage
