#include "snapshot/striped_read.h"

#include <algorithm>
#include <cstring>

namespace coldpage {
namespace {

constexpr uint64_t kStripeBytes = kMiB;

// Copies each stripe into one buffer as it arrives, so only the last copy delays the result.
class StripeAssembler {
 public:
  StripeAssembler(ByteRange range, size_t stripe_count, std::function<void(Result<Bytes>)> callback)
      : range_(range), remaining_count_(stripe_count), callback_(std::move(callback)) {}

  void AddStripe(uint64_t offset, const Result<StoreResponse>& response) {
    MutexLock lock(mutex_);
    if (error_.ok()) error_ = CopyStripe(offset, response);
    if (--remaining_count_ > 0) return;
    if (error_.ok() && (!buffer_ || copied_bytes_ != size_)) {
      error_ = MakeError(StatusCode::kOutOfRange, "received {} of {} bytes", copied_bytes_, size_);
    }
    Result<Bytes> result =
        error_.ok() ? Result<Bytes>(Bytes(buffer_, {buffer_.get(), size_})) : error_;
    lock.unlock();
    callback_(std::move(result));
  }

 private:
  Status CopyStripe(uint64_t offset, const Result<StoreResponse>& response) REQUIRES(mutex_) {
    // The size estimate was too high, or AddStripe finds bytes missing.
    if (response.status().code() == StatusCode::kOutOfRange) return {};
    RETURN_IF_ERROR(response);
    if (!buffer_) {
      size_ = range_.length == ByteRange::kToEnd ? response->object_size : range_.length;
      if (size_ > kMaxStripedReadBytes) {
        return MakeError(StatusCode::kLimitExceeded, "metadata of {} bytes exceeds the limit",
                         size_);
      }
      buffer_.reset(new char[size_]);
    }
    if (offset + response->body.size() > size_) {
      return MakeError(StatusCode::kOutOfRange, "the object changed its size during the read");
    }
    std::copy_n(response->body.data(), response->body.size(), buffer_.get() + offset);
    copied_bytes_ += response->body.size();
    return {};
  }

  const ByteRange range_;
  Mutex mutex_;
  size_t remaining_count_ GUARDED_BY(mutex_);
  const std::function<void(Result<Bytes>)> callback_;
  std::shared_ptr<char[]> buffer_ GUARDED_BY(mutex_);
  uint64_t size_ GUARDED_BY(mutex_) = 0;
  uint64_t copied_bytes_ GUARDED_BY(mutex_) = 0;
  Status error_ GUARDED_BY(mutex_);
};

}  // namespace

size_t GetStripeCount(uint64_t byte_count) {
  return std::max<uint64_t>(
      1, (std::min(byte_count, kMaxStripedReadBytes) + kStripeBytes * 3 / 4) / kStripeBytes);
}

void StartStripedRead(FetchScheduler& scheduler, const StripedRead& read, FetchOptions options,
                      std::function<void(Result<Bytes>)> callback) {
  const bool is_whole_object = read.range.length == ByteRange::kToEnd;
  const uint64_t byte_count = is_whole_object ? read.expected_bytes : read.range.length;
  const size_t stripe_count = GetStripeCount(byte_count);
  const uint64_t stripe_bytes = byte_count / stripe_count;
  options.expected_bytes = stripe_bytes;
  if (stripe_count == 1) {
    scheduler.Submit(
        {.key = read.key, .range = is_whole_object ? std::nullopt : std::optional(read.range)},
        std::move(options), [callback = std::move(callback)](Result<StoreResponse> response) {
          callback(response.ok() ? Result<Bytes>(response->body) : response.status());
        });
    return;
  }
  const auto assembler =
      std::make_shared<StripeAssembler>(read.range, stripe_count, std::move(callback));
  for (size_t index = 0; index < stripe_count; ++index) {
    const uint64_t offset = index * stripe_bytes;
    ByteRange stripe{read.range.offset + offset, stripe_bytes};
    if (index + 1 == stripe_count)
      stripe.length = is_whole_object ? ByteRange::kToEnd : byte_count - offset;
    scheduler.Submit({.key = read.key, .range = stripe}, options,
                     [assembler, offset](Result<StoreResponse> response) {
                       assembler->AddStripe(offset, response);
                     });
  }
}

}  // namespace coldpage
