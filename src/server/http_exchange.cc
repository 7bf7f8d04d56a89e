#include "server/http_exchange.h"

#include <curl/curl.h>
#include <poll.h>

#include <algorithm>

namespace coldpage {
namespace {

constexpr uint64_t kMaxSkippedBodyBytes = 256 * kKiB;
constexpr size_t kChunkBytes = 64 * kKiB;
constexpr Duration kLingerTimeout = std::chrono::seconds(2);

std::string DecodePercentEscapes(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, void (*)(void*)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), 0, &size), curl_free);
  COLDPAGE_CHECK(decoded != nullptr);
  return {decoded.get(), static_cast<size_t>(size)};
}

}  // namespace

std::string_view HttpExchange::GetPath() const {
  return std::string_view(head_.target).substr(0, head_.target.find('?'));
}

std::string HttpExchange::GetQueryParameter(std::string_view name) const {
  std::string_view query = std::string_view(head_.target).substr(GetPath().size());
  while (!query.empty()) {
    query.remove_prefix(1);
    const std::string_view parameter = query.substr(0, query.find('&'));
    if (parameter.starts_with(name) && parameter.substr(name.size()).starts_with('=')) {
      return DecodePercentEscapes(std::string(parameter.substr(name.size() + 1)));
    }
    query.remove_prefix(parameter.size());
  }
  return {};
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
  has_started_body_ = true;
  if (!head_.FindField("Expect").empty() && head_.content_length.value_or(0) <= max_bytes) {
    RETURN_IF_ERROR(connection_.WriteInterimResponse(100));
  }
  return connection_.ReadBody(max_bytes, consume);
}

bool HttpExchange::IsClientDisconnected() const {
  return connection_.GetSocket().HasEvents(POLLRDHUP);
}

Status HttpExchange::StreamResponse(const std::string& content_type,
                                    const std::function<Status(const BodyConsumer&)>& produce) {
  bool has_sent_head = false;
  std::string chunk;
  const auto flush_chunk = [&]() -> Status {
    if (!std::exchange(has_sent_head, true)) {
      RETURN_IF_ERROR(connection_.WriteChunkedResponseHead({.content_type = content_type}, false));
    }
    return chunk.empty() ? Status() : connection_.WriteChunk(std::exchange(chunk, {}));
  };
  Status status = produce([&](std::string_view bytes) {
    chunk.append(bytes);
    return chunk.size() < kChunkBytes ? Status() : flush_chunk();
  });
  if (status.ok()) status = flush_chunk();
  if (status.ok()) status = connection_.WriteChunk({});
  is_streamed_ = has_sent_head;
  return status;
}

bool HttpExchange::SkipBody() {
  if (connection_.IsBodyRead()) return true;
  return !has_started_body_ && head_.FindField("Expect").empty() &&
         connection_.ReadBody(kMaxSkippedBodyBytes, [](std::string_view) { return Status(); }).ok();
}

bool HttpExchange::Finish(const HttpResponse& response, bool allows_keep_alive) {
  if (is_streamed_) return false;
  const bool is_request_read = SkipBody();
  // The response to HEAD has a body too, which the client does not expect.
  const bool is_keep_alive =
      allows_keep_alive && is_request_read && head_.is_keep_alive && head_.method != "HEAD";
  if (!connection_.WriteResponse(response, is_keep_alive).ok()) return false;
  if (!is_request_read) LingerBeforeClose(connection_.GetSocket());
  return is_keep_alive;
}

void LingerBeforeClose(Socket& socket) {
  socket.ShutdownSending();
  socket.SetReceiveTimeout(kLingerTimeout);
  const TimePoint deadline = GetSystemRuntime().GetTime() + kLingerTimeout;
  std::string discarded(kChunkBytes, '\0');
  while (GetSystemRuntime().GetTime() < deadline) {
    const Result<size_t> size = socket.Receive(discarded);
    if (!size.ok() || *size == 0) return;
  }
}

}  // namespace coldpage
