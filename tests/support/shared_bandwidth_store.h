#pragma once

#include <map>

#include "tests/support/memory_store.h"

namespace coldpage {

struct StoreBandwidth {
  double connection_bytes_per_second = 90e6;
  double shared_bytes_per_second = 5000e6;
};

// Answers each request from `objects`, or without them each ranged GET with zeros, after 40 to
// 150 ms. Bodies share the bandwidth equally. It needs a runtime on virtual time, which runs one
// task at a time.
class SharedBandwidthStore final : public ObjectStore {
 public:
  SharedBandwidthStore(Runtime& runtime, StoreBandwidth bandwidth, MemoryStore* objects = nullptr)
      : runtime_(runtime), bandwidth_(bandwidth), objects_(objects) {}
  ~SharedBandwidthStore() override { runtime_.CancelTimer(transfer_timer_); }

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    const StoreRequestId request_id = next_request_id_++;
    const Duration delay = std::chrono::microseconds(40'000 + runtime_.GenerateRandom() % 110'000);
    uint64_t byte_count = request.range.value_or(ByteRange{0, 1}).length;
    Result<StoreResponse> response = objects_ ? objects_->ApplyRequest(request)
                                              : StoreResponse{.body = zeros_.Slice(0, byte_count)};
    if (objects_) byte_count = response.ok() ? response->body.size() : 0;
    const TimerId timer = runtime_.StartTimer(delay, [=, this] {
      transfers_.insert(delayed_replies_.extract(request_id));
      if (transfer_timer_ == 0) StartTransferTimer();
      if (byte_count > 0 && request.on_headers) request.on_headers(byte_count);
    });
    delayed_replies_[request_id] = {std::move(callback), std::move(response), byte_count, timer,
                                    request.on_progress};
    return request_id;
  }

  void Cancel(StoreRequestId request_id) override {
    auto entry =
        (transfers_.contains(request_id) ? transfers_ : delayed_replies_).extract(request_id);
    if (!entry) return;
    runtime_.CancelTimer(entry.mapped().timer);
    runtime_.StartTimer({}, [callback = std::move(entry.mapped().callback)] {
      callback(Status(StatusCode::kCancelled, "the request was cancelled"));
    });
  }

  StoreTraits GetTraits() const override { return {.is_remote = true}; }
  void SetBandwidth(StoreBandwidth bandwidth) { bandwidth_ = bandwidth; }
  double GetSentBytes() const { return sent_bytes_; }

 private:
  static constexpr Duration kTransferInterval = std::chrono::milliseconds(1);

  struct Reply {
    StoreCallback callback;
    Result<StoreResponse> response = StoreResponse();
    uint64_t byte_count = 0;
    TimerId timer = 0;
    std::function<void(uint64_t)> on_progress;
    double sent_bytes = 0;
    uint64_t next_progress_bytes = 32 * kKiB;  // The intervals are those of HttpTransfer.
  };

  void StartTransferTimer() {
    transfer_timer_ = runtime_.StartTimer(kTransferInterval, [this] { AdvanceTransfers(); });
  }

  void AdvanceTransfers() {
    const double byte_count =
        ToSeconds(kTransferInterval) *
        std::min(bandwidth_.connection_bytes_per_second,
                 bandwidth_.shared_bytes_per_second / std::max<size_t>(transfers_.size(), 1));
    std::vector<Reply> finished_replies;
    std::vector<Task> progress_calls;
    for (auto entry = transfers_.begin(); entry != transfers_.end();) {
      auto& [request_id, reply] = *entry++;
      sent_bytes_ += std::min(byte_count, reply.byte_count - reply.sent_bytes);
      reply.sent_bytes += byte_count;
      if (reply.response.ok()) reply.response->transfer_time += kTransferInterval;
      if (reply.on_progress && reply.sent_bytes < reply.byte_count &&
          reply.sent_bytes >= reply.next_progress_bytes) {
        const auto received_bytes = static_cast<uint64_t>(reply.sent_bytes);
        reply.next_progress_bytes = received_bytes + std::min(received_bytes, 256 * kKiB);
        progress_calls.emplace_back(std::bind_front(reply.on_progress, received_bytes));
      }
      if (reply.sent_bytes < reply.byte_count) continue;
      finished_replies.push_back(std::move(transfers_.extract(request_id).mapped()));
    }
    transfer_timer_ = 0;
    if (!transfers_.empty()) StartTransferTimer();
    for (const Task& call : progress_calls) call();
    for (Reply& reply : finished_replies) reply.callback(std::move(reply.response));
  }

  Runtime& runtime_;
  StoreBandwidth bandwidth_;
  MemoryStore* const objects_;
  const Bytes zeros_{std::string(4 * kMiB, 0)};
  std::map<StoreRequestId, Reply> delayed_replies_;
  std::map<StoreRequestId, Reply> transfers_;
  StoreRequestId next_request_id_ = 1;
  TimerId transfer_timer_ = 0;
  double sent_bytes_ = 0;
};

}  // namespace coldpage
