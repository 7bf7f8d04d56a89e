#include "prefetch/policy/read_ahead.h"

#include <algorithm>

#include "prefetch/policy/fetch_policy.h"

namespace coldpage {
namespace {

constexpr uint64_t kMinWindowBytes = 256 * kKiB;  // Stored bytes.
// Under load, the fetch scheduler has at most this many bytes of all scans in flight.
constexpr uint64_t kMaxLoadedWindowBytes = 16 * kMiB;
constexpr uint64_t kBatchesPerWindow = 4;
constexpr uint64_t kMaxBatchPageBytes = 8 * kMiB;
// Pages that compress better than this count as if they did not, which bounds their number.
constexpr uint64_t kMaxCompressionRatio = 4;
// A stream that predicts nothing new is resident, or in a loop over the same pages. It may produce
// this many empty batches in all for each one that had pages, and as many at first.
constexpr uint64_t kEmptyBatchesPerBatch = 4;
constexpr uint64_t kMaxConsecutiveEmptyBatchCount = 16;

}  // namespace

void ReadAhead::Start(std::shared_ptr<Snapshot> snapshot, std::shared_ptr<PageStream> stream,
                      const PageBatch& requested_batch, uint64_t requested_bytes,
                      uint64_t window_bytes, const FetchContext& context) {
  Stop();
  snapshot_ = std::move(snapshot);
  stream_ = std::move(stream);
  window_bytes_ = std::min(std::max(window_bytes, requested_bytes), GetMaxWindowBytes());
  // In parts, so that the window advances only as fast as SQLite reads.
  const std::vector<PageNumber>& pages = requested_batch.pages;
  const ptrdiff_t max_page_count = kMaxBatchPageBytes / snapshot_->GetPageSize();
  for (auto begin = pages.begin(); begin != pages.end();) {
    const auto end = begin + std::min(max_page_count, pages.end() - begin);
    AddBatch({begin, end}, requested_bytes * (end - begin) / pages.size());
    begin = end;
  }
  FillWindow(context);
}

void ReadAhead::Stop() {
  stream_.reset();
  snapshot_.reset();
  batches_.clear();
  batch_numbers_ = {};
  first_batch_number_ = 0;
  empty_batch_count_ = 0;
  requested_bytes_ = 0;
  reached_bytes_ = 0;
}

// A scan is expected to read as much again as it has, so those bytes are no speculation.
uint64_t ReadAhead::GetMaxWindowBytes() const {
  const FetchPolicy policy(scheduler_.GetCostModel());
  const uint64_t max_bytes = policy.GetMaxBytes({.saved_round_count = kSavedRoundsPerWindow});
  return std::min(std::max(max_bytes, std::min(reached_bytes_, kMaxLoadedWindowBytes)),
                  snapshot_->GetMaxPrefetchBytes());
}

void ReadAhead::AddBatch(std::vector<PageNumber> pages, uint64_t byte_count) {
  if (pages.empty()) return;
  for (const PageNumber page_number : pages) {
    batch_numbers_[page_number] = first_batch_number_ + batches_.size();
  }
  byte_count = std::max(byte_count, pages.size() * snapshot_->GetPageSize() / kMaxCompressionRatio);
  // A batch with a whole tree, which has its own budget, must not delay the next batches by a
  // round.
  byte_count = std::min(byte_count, window_bytes_ / 2);
  requested_bytes_ += byte_count;
  batches_.push_back({std::move(pages), byte_count});
}

void ReadAhead::FillWindow(const FetchContext& context) {
  const auto window_bytes = std::max(window_bytes_, kMinWindowBytes);
  const size_t page_count = std::max<size_t>(
      std::min(window_bytes / kBatchesPerWindow, kMaxBatchPageBytes) / snapshot_->GetPageSize(), 4);
  for (uint64_t empty_count = 0; requested_bytes_ < window_bytes;) {
    PageBatch batch = stream_->PredictBatch(page_count);
    empty_count = batch.pages.empty() ? empty_count + 1 : 0;
    if (!batch.pages.empty()) {
      const uint64_t byte_count = snapshot_->EstimateFetchBytes(batch.pages);
      snapshot_->FetchPages(batch.pages, context.Derive(Priority::kSpeculative, batch.reason,
                                                        /*new_is_read_ahead=*/true));
      AddBatch(std::move(batch.pages), byte_count);
    }
    empty_batch_count_ += empty_count > 0 ? 1 : 0;
    const uint64_t batch_count = first_batch_number_ + batches_.size();
    if (batch.is_last || empty_count >= kMaxConsecutiveEmptyBatchCount ||
        empty_batch_count_ >= kEmptyBatchesPerBatch * (batch_count + 1)) {
      return Stop();
    }
  }
}

void ReadAhead::HandleRead(PageNumber page_number, const FetchContext& context) {
  const auto entry = batch_numbers_.find(page_number);
  if (entry == batch_numbers_.end()) return;
  for (const uint64_t reached = entry->second; first_batch_number_ <= reached;
       ++first_batch_number_) {
    const RequestedBatch& batch = batches_.front();
    for (const PageNumber page : batch.pages) batch_numbers_.erase(page);
    requested_bytes_ -= batch.byte_count;
    reached_bytes_ += batch.byte_count;
    window_bytes_ = std::min(window_bytes_ + 2 * batch.byte_count, GetMaxWindowBytes());
    batches_.pop_front();
  }
  FillWindow(context);
}

}  // namespace coldpage
