#include "net/http_transfer.h"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>

namespace coldpage {
namespace {

// A transfer waits for this much input, and then lets the other transfers of its thread run.
constexpr uint64_t kReceiveBatchBytes = 256 * kKiB;
constexpr uint64_t kFirstProgressBytes = 32 * kKiB;
constexpr uint64_t kMinPopulatedBytes = 64 * kKiB;

// One system call maps the pages of `buffer` in about half the time of their page faults. A kernel
// before 5.14 refuses the call, and then the faults map them.
void PopulatePages(std::span<char> buffer) {
  if (buffer.size() < kMinPopulatedBytes) return;
  const size_t page_offset = reinterpret_cast<uintptr_t>(buffer.data()) % getpagesize();
  madvise(buffer.data() - page_offset, page_offset + buffer.size(), MADV_POPULATE_WRITE);
}

}  // namespace

Status HttpTransfer::ReceiveHead() {
  Status send_status;
  if (!is_request_sent_) {
    send_status = connection_.FlushOutput();
    is_request_sent_ = send_status.ok();
    if (is_request_sent_) return {StatusCode::kUnavailable, ""};
  }
  // A server can refuse an upload, and close the connection, before it has received the body.
  Result<const HttpHead*> head = connection_.ReadResponseHead();
  while (head.ok() && (*head)->status_code < 200) head = connection_.ReadResponseHead();
  if (!head.ok()) return send_status.code() == StatusCode::kIoError ? send_status : head.status();
  response_.status_code = (*head)->status_code;
  is_keep_alive_ = (*head)->is_keep_alive;
  body_size_ = connection_.IsBodyRead() ? 0 : (*head)->content_length;
  response_.headers = connection_.TakeFields();
  if (body_size_.value_or(0) <= kMaxHttpResponseBytes) return {};
  return MakeError(StatusCode::kLimitExceeded, "the reply exceeds the limit of {} bytes",
                   kMaxHttpResponseBytes);
}

Status HttpTransfer::ReceiveBody(bool should_keep_body) {
  if (body_size_) return ReceiveSizedBody(*body_size_, should_keep_body);
  RETURN_IF_ERROR(connection_.ReadBody(kMaxHttpResponseBytes, [&](std::string_view bytes) {
    received_bytes_ += bytes.size();
    if (should_keep_body) unsized_body_ += bytes;
    return Status();
  }));
  response_.body = Bytes(std::move(unsized_body_));
  return {};
}

// The bytes go from the socket, or from the TLS layer, to their final buffer.
Status HttpTransfer::ReceiveSizedBody(uint64_t body_size, bool should_keep_body) {
  if (should_keep_body && !sized_body_ && body_size > 0) {
    sized_body_.reset(new (std::nothrow) char[body_size]);
    if (!sized_body_) return MakeError(StatusCode::kIoError, "cannot allocate {} bytes", body_size);
  }
  Socket& socket = connection_.GetSocket();
  std::array<char, 16 * kKiB> discarded_bytes;
  const uint64_t batch_end = received_bytes_ + kReceiveBatchBytes;
  while (received_bytes_ < body_size) {
    has_yielded_ = received_bytes_ >= batch_end;
    if (has_yielded_) return {StatusCode::kUnavailable, ""};
    const uint64_t remaining_bytes = body_size - received_bytes_;
    if (should_keep_body && received_bytes_ >= populated_bytes_) {
      populated_bytes_ = received_bytes_ + std::min(remaining_bytes, kReceiveBatchBytes);
      PopulatePages({sized_body_.get() + received_bytes_, sized_body_.get() + populated_bytes_});
    }
    const Result<size_t> size = connection_.ReceiveUnparsed(
        should_keep_body
            ? std::span(sized_body_.get() + received_bytes_, remaining_bytes)
            : std::span(discarded_bytes.data(), std::min(remaining_bytes, discarded_bytes.size())));
    if (!size.ok()) {
      const uint64_t progress_bytes =
          reports_progress_ ? std::max(received_bytes_, kFirstProgressBytes) : UINT64_MAX;
      socket.SetReceiveThreshold(std::min({remaining_bytes, kReceiveBatchBytes, progress_bytes}));
      return size.status();
    }
    received_bytes_ += *size;
  }
  socket.SetReceiveThreshold(1);
  if (should_keep_body) response_.body = Bytes(sized_body_, {sized_body_.get(), body_size});
  return {};
}

// After a yield, input can wait in the TLS layer. The socket is writable, so EPOLLOUT is immediate.
uint32_t HttpTransfer::GetAwaitedEvents() const {
  const bool is_sending = !is_request_sent_ && !HasHead();
  return is_sending || has_yielded_ ? EPOLLIN | EPOLLOUT : EPOLLIN;
}

uint64_t HttpTransfer::GetRemainingBytes() const {
  return body_size_ ? *body_size_ - received_bytes_ : UINT64_MAX;
}

bool HttpTransfer::IsConnectionReusable() const {
  return is_keep_alive_ && is_request_sent_ && !connection_.HasBufferedInput();
}

}  // namespace coldpage
