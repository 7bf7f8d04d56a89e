#include "prefetch/policy/miss_history.h"

#include <climits>
#include <cmath>

namespace coldpage {
namespace {

// The leaves that a scan with a filter on an index can skip.
constexpr size_t kMaxScanStride = 128;
// A pointer map page can lie between two pages of an overflow chain.
constexpr PageNumber kMaxFileScanStride = 2;
// A join without sections, or a LIMIT behind an unknown filter, needs this many dependent rounds.
constexpr int kExpectedDependentMissCount = 4;
// The first misses spend less by a power of this factor, so a short descent wastes little.
constexpr double kSpendingGrowthFactor = 4;
constexpr int kFullSpendingMissCount = 3;
// Fetched around each miss even after evictions, once the request has missed an overflow page.
constexpr uint64_t kMinLongValueFetchBytes = 256 * kKiB;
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
        is_backward_(is_backward) {
    path_.Descend([&, depth = size_t{0}](const BtreePage& page) mutable {
      const size_t index = depth < start.child_indexes.size() ? start.child_indexes[depth++] : 0;
      return std::min<size_t>(index, page.GetCellCount());
    });
  }

  PageBatch PredictBatch(size_t page_count) override {
    for (size_t count = 0;
         has_leaf_ && pages_.size() + state_.prediction.GetNewPageCount() < page_count &&
         count < kVisitsPerPage * page_count;
         ++count) {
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
  bool has_leaf_ = true;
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

// Returns the bytes that a round is worth. Load raises their price steeply, which protects the
// ordinary wakes of a herd. After the first misses it only lowers the bandwidth that they can use.
double GetBytesPerMiss(const CostModel& model, int miss_count) {
  const Duration round_time = model.EstimateRoundTime();
  CostInputs inputs = model.GetInputs();
  if (miss_count > kFullSpendingMissCount) inputs.spare_fraction = 1;
  const double transfer_bytes =
      kMiB * ToSeconds(round_time) / ToSeconds(model.EstimateTransferTime(kMiB));
  const auto priced_bytes = static_cast<double>(CostModel(inputs).GetSpeculationBudget(round_time));
  return std::max(std::min(priced_bytes, transfer_bytes), 1.0);
}

}  // namespace

bool MissHistory::PredictWholeTrees(PlannerConnection& connection, const SchemaEntry& tree,
                                    FetchPolicy& policy, PageBatch& batch) {
  UnplannedPrediction state(connection);
  FetchBenefit benefit{.saved_round_count = earned_round_count_};
  const auto predict_tree = [&](PageNumber root_page) {
    if (fetched_root_pages_.contains(root_page)) return false;
    ReachableRange range{GetWholeTreeRange(state.reader, root_page), INT_MAX};
    range.size = EstimateRangeSize(state.prediction, range.leaves, range.max_column);
    const FetchLoad load = FetchLoad::CreateSpeculative(range.size);
    if (!policy.TrySelect({load, benefit})) return false;
    benefit.saved_cost -= policy.EstimateCost(load);
    fetched_root_pages_.insert(root_page);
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

std::shared_ptr<PageStream> MissHistory::DetectScan(PlannerConnection& connection,
                                                    PageNumber page_number,
                                                    const std::optional<LeafPosition>& leaf) const {
  const auto get_earlier_page = [&](size_t age) {
    return recent_pages_[(read_count_ - age) % recent_pages_.size()];
  };
  for (size_t age = 1; leaf && age < recent_pages_.size(); ++age) {
    // Earlier reads must be closer, or random lookups would often look like a scan.
    const size_t max_distance = std::max<size_t>(kMaxScanStride / (age * age), 1);
    const std::optional<ptrdiff_t> distance =
        locator_.FindLeafDistance(*leaf, get_earlier_page(age), max_distance);
    if (distance.value_or(0) != 0) {
      return std::make_shared<LeafScan>(connection, *leaf, /*is_backward=*/*distance > 0);
    }
  }
  const PageNumber previous_page = get_earlier_page(1);
  if (previous_page <= 1 || page_number - previous_page > kMaxFileScanStride) return nullptr;
  return std::make_shared<FileScan>(connection.GetSnapshot(), page_number);
}

void MissHistory::ChangeSnapshot(const Content& content) {
  locator_ = {};
  last_root_page_ = 0;
  if (block_selector_ && !block_selector_->MatchesObjects(content)) block_selector_.reset();
}

MissResponse MissHistory::RecordMiss(PlannerConnection& connection, const CostModel& model,
                                     PageNumber page_number, MissKind kind) {
  if (kind == MissKind::kDependent && ++dependent_miss_count_ <= kExpectedDependentMissCount)
    return {};
  Snapshot& snapshot = connection.GetSnapshot();
  const std::optional<LeafPosition> leaf = locator_.FindLeaf(connection, page_number);
  // Any other page is taken to be an overflow page in the tree of the last missed leaf.
  if (leaf) last_root_page_ = leaf->root_page;
  has_missed_overflow_page_ |= !leaf && last_root_page_ != 0;
  const SchemaEntry* tree =
      last_root_page_ != 0 ? connection.FindSchemaEntry(last_root_page_) : nullptr;
  // A plan that has failed once is usually right about the rest.
  const bool is_plan_trusted =
      ++miss_count_ <= kFullSpendingMissCount && kind == MissKind::kUnpredicted &&
      (tree == nullptr || connection.FindOwningVirtualTable(*tree) == nullptr);
  earned_round_count_ += !is_plan_trusted ? 1 : miss_count_ > 1 ? kPlannedMissProbability : 0;

  if (!block_selector_) block_selector_ = std::make_unique<BlockSelector>(snapshot.GetContent());
  const Result<std::optional<FrameLocation>> location = snapshot.GetView().FindFrame(page_number);
  const FrameLocation frame = location.ok() ? location->value_or(FrameLocation()) : FrameLocation();
  if (block_selector_->IsSelected(frame)) ++eviction_count_;
  // A download of a working set that exceeds the caches only evicts other pages of it.
  FetchPolicy policy(model, snapshot.GetMaxPrefetchBytes() >> std::min(2 * eviction_count_, 63));
  const double round_bytes = GetBytesPerMiss(model, miss_count_);
  double max_bytes = std::min((earned_round_count_ - spent_round_count_) * round_bytes,
                              static_cast<double>(policy.GetBudgetBytes()));

  if (eviction_count_ > 0 && has_missed_overflow_page_) {
    block_selector_->DeselectNearestBlocks(frame, kMinLongValueFetchBytes);
    max_bytes = std::max(max_bytes, static_cast<double>(kMinLongValueFetchBytes));
  }

  MissResponse response;
  const bool is_tree_whole =
      tree != nullptr && PredictWholeTrees(connection, *tree, policy, response.batch) && leaf;
  const bool completes_database =
      miss_count_ > 1 && static_cast<double>(GetObjectBytes(snapshot.GetContent())) <= max_bytes;
  if (miss_count_ < kFullSpendingMissCount && !completes_database) {
    max_bytes *=
        is_tree_whole ? 0 : std::pow(kSpendingGrowthFactor, miss_count_ - kFullSpendingMissCount);
  }
  // A dependent round has the read-ahead of its own plan.
  if (!is_tree_whole && !completes_database && kind != MissKind::kDependent) {
    response.stream = DetectScan(connection, page_number, leaf);
  }
  // The blocks around the page are mostly those of its tree, so they would repeat this batch.
  const uint64_t tree_bytes = snapshot.GetView().EstimateStoredBytes(response.batch.pages);
  const auto byte_count =
      static_cast<uint64_t>(std::max(max_bytes - static_cast<double>(tree_bytes), 0.0));
  if (response.stream) {
    response.window_bytes = byte_count;
  } else {
    response.blocks = block_selector_->SelectNearestBlocks(frame, byte_count);
  }
  const uint64_t spent_bytes = response.window_bytes + GetFetchSize(response.blocks).byte_count;
  spent_round_count_ += static_cast<double>(spent_bytes) / round_bytes;
  return response;
}

}  // namespace coldpage
