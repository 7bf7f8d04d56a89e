#include "prefetch/interpreter/allocation_predictor.h"

#include "btree/pointer_map.h"
#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

// Each moved page can be a request of its own. A larger commit is left to read-ahead.
constexpr uint32_t kMaxMovedPageCount = 512;
constexpr size_t kTrunkLeafCountOffset = 4;  // It follows the number of the next trunk.

}  // namespace

// SQLite takes free pages from the first trunk without reading them, and then reads the next trunk.
void AllocationPredictor::PredictAllocation(PageNumber root_page, double page_count) {
  PredictPointerMap(root_page);
  allocated_page_count_ += page_count;
  const PageNumber first_trunk = prediction_.GetReader().GetHeader().first_freelist_trunk;
  if (first_trunk == 0 || first_trunk > prediction_.GetReader().GetSnapshot().GetPageCount())
    return;
  prediction_.PredictPage(root_page, first_trunk);
  const Bytes trunk = prediction_.GetReader().GetSnapshot().FindResidentPage(first_trunk);
  if (!trunk.empty() &&
      allocated_page_count_ > LoadBigEndian32(trunk.data() + kTrunkLeafCountOffset)) {
    prediction_.PredictPage(root_page, LoadBigEndian32(trunk.data()));
  }
}

// A commit with full auto-vacuum fills each freed page with one from the end of the file, and
// updates the page that points to it.
void AllocationPredictor::PredictDeallocation(PageNumber root_page, double page_count) {
  const DatabaseHeader& header = prediction_.GetReader().GetHeader();
  if (!header.is_auto_vacuum || header.is_incremental_vacuum) return;
  freed_page_count_ += page_count;
  Snapshot& snapshot = prediction_.GetReader().GetSnapshot();
  const uint32_t max_page_count = std::min(kMaxMovedPageCount, snapshot.GetPageCount() / 2);
  while (moved_page_count_ < std::min<double>(freed_page_count_ + 1, max_page_count)) {
    const PageNumber page_number = snapshot.GetPageCount() - moved_page_count_++;
    const Bytes map_image = snapshot.FindResidentPage(FindPointerMapPage(header, page_number));
    prediction_.PredictPage(root_page, page_number);
    prediction_.PredictPage(root_page, ReadParentPage(header, map_image.view(), page_number));
  }
}

// A rebalance reads the entries of every page that it allocates or frees, and of the children and
// overflow pages of every cell that it moves. In an aged file these are anywhere, and each miss is
// a round. The whole map is one range of about a thousandth of the file.
void AllocationPredictor::PredictPointerMap(PageNumber root_page) {
  if (!prediction_.GetReader().GetHeader().is_auto_vacuum ||
      std::exchange(has_predicted_pointer_map_, true))
    return;
  Snapshot& snapshot = prediction_.GetReader().GetSnapshot();
  const std::vector<PageNumber> pages =
      ListPointerMapPages(prediction_.GetReader().GetHeader(), snapshot.GetPageCount());
  if (policy_.TrySelect({.load = {snapshot.EstimateFetchSize(pages)}})) {
    for (const PageNumber page_number : pages) prediction_.PredictPage(root_page, page_number);
  }
  prediction_.PredictPointerMapEntry(root_page, snapshot.GetPageCount());
}

}  // namespace coldpage
