#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "prefetch/pages/page_stream.h"
#include "snapshot/snapshot.h"

namespace coldpage {

// Keeps a window of a stream's pages requested in front of SQLite. The window grows with each
// batch that SQLite reaches, so what a scan that ends early wastes is proportional to what it read.
class ReadAhead {
 public:
  explicit ReadAhead(FetchScheduler& scheduler) : scheduler_(scheduler) {}

  // Replaces the current stream. `requested_batch` is the part that the caller has requested.
  void Start(std::shared_ptr<Snapshot> snapshot, std::shared_ptr<PageStream> stream,
             const PageBatch& requested_batch, uint64_t requested_bytes, uint64_t window_bytes,
             const FetchContext& context);
  void Stop();
  bool IsRunning() const { return stream_ != nullptr; }
  // Requires IsRunning().
  void HandleRead(PageNumber page_number, const FetchContext& context);

 private:
  struct RequestedBatch {
    std::vector<PageNumber> pages;
    uint64_t byte_count = 0;
  };

  uint64_t GetMaxWindowBytes() const;
  void AddBatch(std::vector<PageNumber> pages, uint64_t byte_count);
  void FillWindow(const FetchContext& context);

  FetchScheduler& scheduler_;
  std::shared_ptr<Snapshot> snapshot_;
  std::shared_ptr<PageStream> stream_;
  std::deque<RequestedBatch> batches_;  // Those that SQLite has not reached.
  uint64_t first_batch_number_ = 0;
  boost::unordered_flat_map<PageNumber, uint64_t> batch_numbers_;
  uint64_t empty_batch_count_ = 0;
  uint64_t window_bytes_ = 0;
  uint64_t requested_bytes_ = 0;  // Of `batches_`.
  uint64_t reached_bytes_ = 0;    // Of the earlier batches.
};

}  // namespace coldpage
