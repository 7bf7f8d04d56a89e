#include "net/http_connection.h"

#include <fmt/compile.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <cstring>

namespace coldpage {
namespace {

constexpr int kMaxUnsentStreamedBytes = 256 * 1024;

// A server must also accept a target with a scheme and a host (RFC 9112, section 3.2.2).
std::string ConvertToOriginForm(std::string_view target) {
  const size_t scheme_size = target.starts_with('/') ? std::string_view::npos : target.find("://");
  if (scheme_size == std::string_view::npos) return std::string(target);
  target.remove_prefix(std::min(target.find_first_of("/?", scheme_size + 3), target.size()));
  return fmt::format("{}{}", target.starts_with('/') ? "" : "/", target);
}

namespace http = boost::beast::http;
using boost::beast::error_code;
using BeastString = boost::beast::string_view;

constexpr size_t kInitialInputBytes = 4 * kKiB;
constexpr size_t kMaxInputBytes = 128 * kKiB;
constexpr size_t kMaxCopiedBodyBytes = 32 * kKiB;  // A larger body is sent by a second system call.

// The head of a request is parsed beyond kMaxHttpHeadBytes, so that its body can still be read.
constexpr uint32_t GetMaxParsedHeadBytes(bool is_request) {
  return is_request ? kMaxInputBytes : kMaxHttpHeadBytes;
}

struct MessageState {
  HttpHead head;
  const BodyConsumer* consume_body = nullptr;
  Status consumer_status;
  uint64_t parsed_head_bytes = 0;
  uint64_t received_body_bytes = 0;
};

template <bool kIsRequest>
class MessageParser final : public http::basic_parser<kIsRequest> {
 public:
  explicit MessageParser(MessageState& state) : state_(state) {
    this->header_limit(GetMaxParsedHeadBytes(kIsRequest));
    this->body_limit(UINT64_MAX);
  }

 private:
  void on_request_impl(http::verb, BeastString method, BeastString target, int version,
                       error_code&) override {
    state_.head.is_http_1_0 = version < 11;
    state_.head.method = method;
    state_.head.target = ConvertToOriginForm({target.data(), target.size()});
  }
  void on_response_impl(int status_code, BeastString, int, error_code&) override {
    state_.head.status_code = status_code;
  }
  void on_field_impl(http::field field, BeastString name, BeastString value,
                     error_code& error) override {
    if (this->is_header_done()) return;
    state_.head.fields.emplace_back(name, value);
    // Beast gives a request with any other coding no body, so it would parse that as a request.
    if (kIsRequest && field == http::field::transfer_encoding &&
        (state_.head.is_http_1_0 || !boost::beast::iequals(value, "chunked"))) {
      error = http::error::bad_transfer_encoding;
    }
  }
  void on_header_impl(error_code&) override {
    state_.head.is_keep_alive = this->keep_alive();
    if (const auto length = this->content_length()) state_.head.content_length = *length;
  }
  size_t on_body_impl(BeastString bytes, error_code&) override {
    if (state_.consumer_status.ok()) state_.consumer_status = (*state_.consume_body)(bytes);
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t, BeastString bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }
  void on_body_init_impl(const boost::optional<uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(uint64_t, BeastString, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  MessageState& state_;
};

Status MakeClosedError() { return {StatusCode::kIoError, "connection closed"}; }

Status MakeHeadSizeError() {
  return MakeError(StatusCode::kLimitExceeded, "HTTP head exceeds {} bytes", kMaxHttpHeadBytes);
}

void SetResetsOnClose(const Socket& socket, bool resets_on_close) {
  const linger option{.l_onoff = resets_on_close ? 1 : 0, .l_linger = 0};
  setsockopt(socket.GetDescriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

std::string_view GetReasonPhrase(int status_code) {
  return http::obsolete_reason(http::int_to_status(status_code));
}

}  // namespace

class HttpConnection::Parser {
 public:
  void StartMessage(bool is_request) {
    state.head.method.clear();
    state.head.fields.clear();
    state.head.content_length.reset();
    state.consumer_status = {};
    state.parsed_head_bytes = 0;
    state.received_body_bytes = 0;
    request_.reset();
    response_.reset();
    if (is_request) {
      request_.emplace(state);
    } else {
      response_.emplace(state);
    }
  }

  size_t Parse(boost::asio::const_buffer bytes, error_code& error) {
    return request_ ? request_->put(bytes, error) : response_->put(bytes, error);
  }
  bool IsRequest() const { return request_.has_value(); }
  bool IsHeadDone() const {
    return request_ ? request_->is_header_done() : response_->is_header_done();
  }
  bool IsDone() const { return request_ ? request_->is_done() : response_->is_done(); }
  bool IsBodyEndedByClose() const { return response_ && response_->need_eof(); }

  MessageState state;

 private:
  std::optional<MessageParser<true>> request_;
  std::optional<MessageParser<false>> response_;
};

std::string_view FindHeader(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [field_name, value] : headers) {
    if (boost::beast::iequals(field_name, name)) return value;
  }
  return {};
}

Status CheckBodySize(uint64_t byte_count, uint64_t max_bytes) {
  if (byte_count <= max_bytes) return {};
  return MakeError(StatusCode::kLimitExceeded, "HTTP body exceeds {} bytes", max_bytes);
}

void HttpFields::Add(std::string_view name, std::string_view value) {
  COLDPAGE_CHECK(value.find('\r') == std::string_view::npos &&
                 value.find('\n') == std::string_view::npos);
  text_.reserve(text_.size() + name.size() + value.size() + 4);
  text_.append(name).append(": ").append(value).append("\r\n");
}

HttpConnection::HttpConnection(std::unique_ptr<Socket> socket)
    : socket_(std::move(socket)), parser_(std::make_unique<Parser>()) {}

HttpConnection::~HttpConnection() = default;

Status HttpConnection::ReceiveMore() {
  const size_t pending_size = input_end_ - input_start_;
  if (pending_size == kMaxInputBytes) {
    is_malformed_ = true;
    return MakeError(StatusCode::kLimitExceeded, "HTTP framing exceeds {} bytes", kMaxInputBytes);
  }
  if (input_end_ == input_.size()) {
    input_.resize(std::clamp(2 * input_.size(), kInitialInputBytes, kMaxInputBytes));
  }
  std::memmove(input_.data(), input_.data() + input_start_, pending_size);
  input_start_ = 0;
  input_end_ = pending_size;
  ASSIGN_OR_RETURN(const size_t size, socket_->Receive(std::span(input_).subspan(input_end_)));
  has_input_ended_ = size == 0;
  if (has_input_ended_) return MakeClosedError();
  input_end_ += size;
  return {};
}

Status HttpConnection::WaitForMessage() {
  return input_start_ == input_end_ ? ReceiveMore() : Status();
}

bool HttpConnection::CheckIdleState() {
  return !socket_->MayHaveInput() || WaitForMessage().code() == StatusCode::kUnavailable;
}

bool HttpConnection::HasBufferedInput() const {
  return input_start_ != input_end_ || socket_->HasBufferedInput();
}

void HttpConnection::ShrinkBuffers() {
  input_ = std::vector<char>(input_.begin() + input_start_, input_.begin() + input_end_);
  input_start_ = 0;
  input_end_ = input_.size();
  if (unsent_output_.empty()) std::string().swap(output_);
}

uint64_t HttpConnection::EstimateMemoryBytes() const {
  const HttpHead& head = parser_->state.head;
  uint64_t byte_count = sizeof(Parser) + socket_->EstimateMemoryBytes() + input_.capacity() +
                        output_.capacity() + head.method.capacity() + head.target.capacity() +
                        head.fields.capacity() * sizeof(head.fields[0]);
  for (const auto& [name, value] : head.fields) byte_count += name.size() + value.size();
  return byte_count;
}

Status HttpConnection::AdvanceParser() {
  RETURN_IF_ERROR(WaitForMessage());
  error_code error;
  const bool was_head_done = parser_->IsHeadDone();
  const size_t size =
      parser_->Parse({input_.data() + input_start_, input_end_ - input_start_}, error);
  input_start_ += size;
  // Beast applies its limit only to the bytes of one call.
  if (!was_head_done) parser_->state.parsed_head_bytes += size;
  if (!parser_->IsHeadDone() &&
      parser_->state.parsed_head_bytes > GetMaxParsedHeadBytes(parser_->IsRequest())) {
    error = http::error::header_limit;
  }
  if (!error) return std::exchange(parser_->state.consumer_status, {});
  if (error == http::error::need_more) return ReceiveMore();
  is_malformed_ = true;
  if (error == http::error::header_limit) return MakeHeadSizeError();
  return MakeError(StatusCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
}

Result<const HttpHead*> HttpConnection::ReadHead(bool is_request) {
  if (!std::exchange(is_reading_head_, true)) parser_->StartMessage(is_request);
  RETURN_IF_ERROR(AdvanceParser());
  // Most heads arrive at once, and then the clock is not read.
  for (TimePoint deadline = kNoDeadline; !parser_->IsHeadDone();) {
    const TimePoint now = GetSystemRuntime().GetTime();
    if (now > deadline) return Status(StatusCode::kUnavailable, "receive HTTP head: timeout");
    deadline = std::min(deadline, now + kHttpHeadTimeout);
    RETURN_IF_ERROR(AdvanceParser());
  }
  is_reading_head_ = false;
  if (parser_->state.parsed_head_bytes > kMaxHttpHeadBytes) return MakeHeadSizeError();
  return &parser_->state.head;
}

const HttpHead& HttpConnection::GetLastHead() const { return parser_->state.head; }

Result<const HttpHead*> HttpConnection::ReadRequestHead() { return ReadHead(true); }

Result<const HttpHead*> HttpConnection::ReadResponseHead() { return ReadHead(false); }

bool HttpConnection::IsBodyRead() const { return parser_->IsDone(); }

bool HttpConnection::IsBodyBuffered() const {
  return parser_->state.head.content_length.value_or(UINT64_MAX) <= input_end_ - input_start_;
}

HttpHeaders HttpConnection::TakeFields() { return std::exchange(parser_->state.head.fields, {}); }

Result<size_t> HttpConnection::ReceiveUnparsed(std::span<char> buffer) {
  size_t size = std::min(buffer.size(), input_end_ - input_start_);
  std::copy_n(input_.begin() + input_start_, size, buffer.begin());
  input_start_ += size;
  if (size > 0) return size;
  ASSIGN_OR_RETURN(size, socket_->Receive(buffer));
  if (size == 0) return MakeClosedError();
  return size;
}

Status HttpConnection::ReadBody(uint64_t max_bytes, const BodyConsumer& consume) {
  RETURN_IF_ERROR(CheckBodySize(parser_->state.head.content_length.value_or(0), max_bytes));
  uint64_t& received_bytes = parser_->state.received_body_bytes;
  const auto consume_within_limit = [&](std::string_view bytes) -> Status {
    received_bytes += bytes.size();
    RETURN_IF_ERROR(CheckBodySize(received_bytes, max_bytes));
    return consume(bytes);
  };
  const BodyConsumer consumer = std::cref(consume_within_limit);
  parser_->state.consume_body = &consumer;
  while (!parser_->IsDone()) {
    const Status status = AdvanceParser();
    if (has_input_ended_ && parser_->IsBodyEndedByClose()) break;
    RETURN_IF_ERROR(status);
  }
  return {};
}

void HttpConnection::QueueOutput(std::string_view body) {
  const bool is_copied = body.size() <= kMaxCopiedBodyBytes;
  unsent_output_ = is_copied ? output_.append(body) : output_;
  unsent_body_ = is_copied ? std::string_view() : body;
}

Status HttpConnection::FlushOutput() {
  RETURN_IF_ERROR(socket_->SendRemaining(unsent_output_));
  return socket_->SendRemaining(unsent_body_);
}

Status HttpConnection::SendOutput(std::string_view body) {
  QueueOutput(body);
  return FlushOutput();
}

void HttpConnection::FormatRequestHead(std::string_view method, std::string_view target,
                                       const HttpFields& fields, size_t body_size) {
  output_ = fmt::format(FMT_COMPILE("{} {} HTTP/1.1\r\n{}"), method, target, fields.GetText());
  if (body_size > 0 || method != "GET") output_ += fmt::format("Content-Length: {}\r\n", body_size);
  output_ += "\r\n";
}

void HttpConnection::QueueRequest(std::string_view method, std::string_view target,
                                  const HttpFields& fields, std::string_view body) {
  FormatRequestHead(method, target, fields, body.size());
  QueueOutput(body);
}

Status HttpConnection::WriteRequest(std::string_view method, std::string_view target,
                                    const HttpFields& fields, std::string_view body) {
  QueueRequest(method, target, fields, body);
  return FlushOutput();
}

Status HttpConnection::WriteRequestHead(std::string_view method, std::string_view target,
                                        const HttpFields& fields, size_t body_size) {
  FormatRequestHead(method, target, fields, body_size);
  return SendOutput({});
}

void HttpConnection::FormatResponseHead(const HttpResponse& response, bool is_keep_alive) {
  if (response.status_code == 200) {
    output_.assign("HTTP/1.1 200 OK\r\nContent-Type: ");
  } else {
    output_ = fmt::format("HTTP/1.1 {} {}\r\nContent-Type: ", response.status_code,
                          GetReasonPhrase(response.status_code));
  }
  output_.append(response.content_type);
  output_.append(is_keep_alive ? "\r\nConnection: keep-alive\r\n" : "\r\nConnection: close\r\n");
  output_.append(response.fields.GetText());
}

void HttpConnection::QueueResponse(const HttpResponse& response, bool is_keep_alive) {
  FormatResponseHead(response, is_keep_alive);
  output_.append("Content-Length: ").append(std::to_string(response.body.size()));
  output_.append("\r\n\r\n");
  QueueOutput(response.body);
}

Status HttpConnection::WriteResponse(const HttpResponse& response, bool is_keep_alive) {
  QueueResponse(response, is_keep_alive);
  return FlushOutput();
}

Status HttpConnection::WriteInterimResponse(int status_code, const HttpFields& fields) {
  return socket_->Send(fmt::format("HTTP/1.1 {} {}\r\n{}\r\n", status_code,
                                   GetReasonPhrase(status_code), fields.GetText()));
}

Status HttpConnection::WriteChunkedResponseHead(const HttpResponse& response) {
  const bool is_chunked = !parser_->state.head.is_http_1_0;
  FormatResponseHead(response, /*is_keep_alive=*/is_chunked);
  SetResetsOnClose(*socket_, true);
  // Otherwise a slow client could read megabytes after the sender has decided to stop.
  setsockopt(socket_->GetDescriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentStreamedBytes,
             sizeof(kMaxUnsentStreamedBytes));
  return SendOutput(is_chunked ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
}

Status HttpConnection::WriteChunk(std::string_view bytes) {
  if (!parser_->state.head.is_http_1_0) {
    const bool follows_chunk = std::exchange(has_unfinished_chunk_, !bytes.empty());
    RETURN_IF_ERROR(socket_->Send(fmt::format("{}{:x}\r\n{}", follows_chunk ? "\r\n" : "",
                                              bytes.size(), bytes.empty() ? "\r\n" : bytes)));
  } else if (!bytes.empty()) {
    RETURN_IF_ERROR(socket_->Send(bytes));
  }
  if (bytes.empty()) SetResetsOnClose(*socket_, false);
  return {};
}

Status HttpConnection::FinishChunk() {
  return std::exchange(has_unfinished_chunk_, false) ? socket_->Send("\r\n") : Status();
}

}  // namespace coldpage
