#include "server/http/http_exchange.h"

#include <poll.h>

#include <algorithm>

#include "net/percent_escapes.h"
#include "server/admission/limits.h"
#include "server/api/pipeline_parser.h"
#include "server/auth/token_validity.h"

namespace coldpage {
namespace {

constexpr size_t kChunkBytes = 64 * kKiB;
constexpr Duration kMalformedInputTimeout = std::chrono::seconds(1);

}  // namespace

std::string_view HttpExchange::GetPath() const {
  return std::string_view(head_.target).substr(0, head_.target.find('?'));
}

std::string HttpExchange::GetQueryParameter(std::string_view name) const {
  const std::vector<std::string> values = GetQueryValues(name);
  return values.empty() ? "" : values.front();
}

std::vector<std::string> HttpExchange::GetQueryValues(std::string_view name) const {
  std::vector<std::string> values;
  std::string_view query = std::string_view(head_.target).substr(GetPath().size());
  while (!query.empty()) {
    query.remove_prefix(1);
    const std::string_view parameter = query.substr(0, query.find('&'));
    if (parameter.starts_with(name) && parameter.substr(name.size()).starts_with('=')) {
      values.push_back(DecodePercentEscapes(std::string(parameter.substr(name.size() + 1))));
    }
    query.remove_prefix(parameter.size());
  }
  return values;
}

Result<bool> HttpExchange::GetQueryFlag(std::string_view name) const {
  const std::string value = GetQueryParameter(name);
  if (value.empty() || value == "false" || value == "true") return value == "true";
  return MakeError(StatusCode::kInvalidArgument, "{} is {:?}, not true or false", name, value);
}

Status HttpExchange::CheckQueryParameters(std::span<const std::string_view> names) const {
  std::string_view query = std::string_view(head_.target).substr(GetPath().size());
  while (!query.empty()) {
    query.remove_prefix(1);
    const std::string_view parameter = query.substr(0, query.find('&'));
    query.remove_prefix(parameter.size());
    const std::string_view name = parameter.substr(0, parameter.find('='));
    if (parameter.empty()) continue;
    if (std::ranges::find(names, name) == names.end()) {
      return MakeError(StatusCode::kInvalidArgument, "this endpoint has no parameter {:?}", name);
    }
    if (parameter.size() <= name.size() + 1) {
      return MakeError(StatusCode::kInvalidArgument, "the parameter {} has no value", name);
    }
  }
  return {};
}

Status HttpExchange::ReadBody(uint64_t max_bytes, const BodyConsumer& consume) {
  RETURN_IF_ERROR(CheckBodySize(head_.content_length.value_or(0), max_bytes));
  if (!std::exchange(has_started_body_, true) && !head_.is_http_1_0 &&
      !head_.FindField("Expect").empty()) {
    // A partly sent interim response cannot be continued, so no failure of it is kUnavailable.
    const Status status = connection_->WriteInterimResponse(100);
    if (!status.ok()) return {StatusCode::kIoError, status.message()};
  }
  return connection_->ReadBody(UINT64_MAX, [&](std::string_view bytes) -> Status {
    baton_scanner_.ScanBytes(bytes);  // Also of a piece that is refused.
    received_body_bytes_ += bytes.size();
    RETURN_IF_ERROR(CheckBodySize(received_body_bytes_, max_bytes));
    RETURN_IF_ERROR(consume(bytes));
    const WallTime now = GetSystemRuntime().GetWallTime();
    if (std::chrono::system_clock::to_time_t(now) >= token_expiry_seconds_) {
      return {StatusCode::kTokenRevoked, "the token expired before the request's body had arrived"};
    }
    if (should_pause_ && should_pause_()) return {StatusCode::kUnavailable, "the body is paused"};
    return {};
  });
}

Status HttpExchange::SkipBodyUntilBaton() {
  for (bool is_first_piece = true;; is_first_piece = false) {
    const bool is_malformed = connection_->IsMalformed();
    if (is_malformed ? baton_scanner_.IsFinished()
                     : connection_->IsBodyRead() || !baton_scanner_.NeedsMoreBytes()) {
      return {};
    }
    // A fast sender must not keep the thread.
    if (!is_first_piece && !connection_->HasBufferedInput()) {
      return {StatusCode::kUnavailable, "the baton has not arrived"};
    }
    RETURN_IF_ERROR(is_malformed ? ScanMalformedInput() : ScanBodyPiece());
  }
}

Status HttpExchange::ScanBodyPiece() {
  const Status status = ReadBody(UINT64_MAX, [](std::string_view) {
    return Status(StatusCode::kCancelled, "one piece is read");
  });
  if (connection_->IsMalformed()) return ScanMalformedInput();
  return status.code() == StatusCode::kCancelled ? Status() : status;
}

Status HttpExchange::ScanMalformedInput() {
  std::string buffer(kChunkBytes, '\0');
  const Result<size_t> size = connection_->ReceiveUnparsed(buffer);
  const TimePoint now = GetSystemRuntime().GetTime();
  if (size.ok() || malformed_input_deadline_ == kNoDeadline) {
    malformed_input_deadline_ = now + kMalformedInputTimeout;
  }
  if (size.ok()) baton_scanner_.ScanBytes(std::string_view(buffer).substr(0, *size));
  if (now < malformed_input_deadline_) return size.status();
  return {StatusCode::kNotFound, "the malformed request has no baton"};
}

Status HttpExchange::BufferBody(MemoryBudget& budget, std::string_view tenant) {
  if (account_ && (connection_ == nullptr || connection_->IsBodyRead())) return {};
  if (!account_) account_.emplace(budget, std::string(tenant));
  if (connection_ == nullptr) {
    if (body_.size() <= kMaxRequestBodyBytes) return account_->Add(body_.size());
    return MakeError(StatusCode::kLimitExceeded, "the request exceeds {} bytes",
                     kMaxRequestBodyBytes);
  }
  return ReadBody(kMaxRequestBodyBytes, [this](std::string_view bytes) -> Status {
    // The capacity follows the received bytes, since a client can declare any Content-Length.
    const size_t size = body_.size() + bytes.size();
    if (size + kJsonPaddingBytes > body_.capacity()) {
      const size_t capacity =
          std::min(2 * size, head_.content_length.value_or(kMaxRequestBodyBytes)) +
          kJsonPaddingBytes;
      RETURN_IF_ERROR(account_->Add(capacity - body_.capacity()));
      std::string resized_body;  // On `body_`, reserve would round up to twice the old capacity.
      resized_body.reserve(capacity);
      resized_body.append(body_).swap(body_);
    }
    body_.append(bytes);
    return {};
  });
}

void HttpExchange::ReleaseMemory(uint64_t kept_bytes) {
  if (!account_) return;
  std::string().swap(body_);
  const uint64_t used_bytes = account_->GetUsedBytes();
  if (used_bytes > kept_bytes) account_->Subtract(used_bytes - kept_bytes);
}

bool HttpExchange::CanSkipBody(uint64_t max_bytes) const {
  return !has_started_body_ && head_.FindField("Expect").empty() &&
         head_.content_length.value_or(UINT64_MAX) <= max_bytes;
}

bool HttpExchange::IsClientDisconnected() const {
  if (connection_ == nullptr) return is_client_disconnected_();
  return connection_->GetSocket().HasEvents(POLLRDHUP);
}

Result<std::unique_ptr<Socket>> HttpExchange::DetachSocket() {
  if (!connection_->IsBodyRead() || connection_->HasBufferedInput()) {
    return Status(StatusCode::kInvalidArgument, "bytes follow the head of an upgrade request");
  }
  Result<std::unique_ptr<Socket>> socket = connection_->GetSocket().Detach();
  is_streamed_ = socket.ok();
  return socket;
}

void HttpExchange::AddCommonFields(HttpResponse& response) const {
  for (const auto& [name, value] : common_fields_) response.fields.Add(name, value);
}

void HttpExchange::SetTokenCheck(std::function<Status(const HttpHead&)> check_token) {
  check_token_ = std::move(check_token);
  if (check_token_) next_token_check_time_ = GetSystemRuntime().GetTime() + kTokenCheckInterval;
}

Status HttpExchange::CheckTokenIfDue() {
  const TimePoint now = GetSystemRuntime().GetTime();
  if (now < next_token_check_time_) return {};
  RETURN_IF_ERROR(check_token_(head_));
  next_token_check_time_ = now + kTokenCheckInterval;
  return {};
}

Status HttpExchange::StreamResponse(const std::string& content_type,
                                    const std::function<Status(const BodyConsumer&)>& produce,
                                    const HttpFields& fields, const SendRunner& run_send) {
  const auto send_chunk = [&](std::string_view bytes) {
    const auto send = [&] { return connection_->WriteChunk(bytes); };
    return run_send ? run_send(send) : send();
  };
  std::string chunk;
  const auto flush_chunk = [&]() -> Status {
    // A follower whose token has ended between two versions gets a complete response.
    if (!chunk.empty()) RETURN_IF_ERROR(CheckTokenIfDue());
    if (!is_streamed_) {
      if (stream_start_callback_) stream_start_callback_();
      is_streamed_ = true;
      HttpResponse response{.content_type = content_type, .fields = fields};
      AddCommonFields(response);
      RETURN_IF_ERROR(connection_->WriteChunkedResponseHead(response));
    }
    return chunk.empty() ? Status() : send_chunk(std::exchange(chunk, {}));
  };
  Status status = produce([&](std::string_view bytes) -> Status {
    if (bytes.empty()) {
      RETURN_IF_ERROR(flush_chunk());
      const auto finish = [&] { return connection_->FinishChunk(); };
      return run_send ? run_send(finish) : finish();
    }
    // A slow client must not delay the checks for the whole of a large value.
    while (chunk.size() + bytes.size() >= kChunkBytes) {
      const size_t piece_bytes = kChunkBytes - chunk.size();
      chunk.append(bytes.substr(0, piece_bytes));
      bytes.remove_prefix(piece_bytes);
      RETURN_IF_ERROR(flush_chunk());
    }
    chunk.append(bytes);
    return {};
  });
  if (status.ok()) status = flush_chunk();
  if (status.ok()) status = send_chunk({});
  is_stream_complete_ = status.ok();
  return status;
}

}  // namespace coldpage
