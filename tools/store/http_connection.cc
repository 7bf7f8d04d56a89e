#include "tools/store/http_connection.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "tools/store/control_api.h"
#include "tools/store/s3_xml.h"
#include "tools/store/tls_codec.h"
#include "util/bytes.h"

namespace coldpage::rig {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;

constexpr uint64_t kMaxBodyBytes = kGiB;
constexpr size_t kMaxHeaderBytes = 16 * kKiB;
constexpr size_t kMaxPipelinedBytes = kMiB;
constexpr size_t kMinReadBytes = 2 * kKiB;
constexpr size_t kMaxReadBytes = 256 * kKiB;
constexpr std::chrono::seconds kIdleCheckInterval(1);

class SocketConnection final : public HttpConnection,
                               public std::enable_shared_from_this<SocketConnection> {
 public:
  SocketConnection(asio::ip::tcp::socket socket, RigState& state, const RequestHandler& handler)
      : socket_(std::move(socket)), state_(state), handle_request_(handler) {
    state_.counters.CountOpenedConnection();
  }

  void Start(asio::ssl::context* tls_context) {
    ErrorCode ignored_error;
    socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
    local_address_ = socket_.local_endpoint(ignored_error).address().to_string();
    if (state_.faults.IsAddressHung(local_address_)) return CloseAfterHang();
    ResetParser();
    CheckIdleTimeout();
    if (tls_context != nullptr) tls_.emplace(*tls_context->native_handle());
    ReadMore();
  }

  asio::any_io_executor GetExecutor() override { return socket_.get_executor(); }
  bool IsOpen() const override { return socket_.is_open(); }

  uint64_t GetWrittenBytes() const override { return written_bytes_; }

  void WriteBytes(std::string_view bytes, Task on_written) override {
    written_bytes_ += bytes.size();
    if (tls_ && !tls_->Encrypt(bytes)) return Close();
    const Bytes records = tls_ ? Bytes(tls_->TakeOutput()) : Bytes();
    asio::async_write(socket_, asio::buffer(tls_ ? records.view() : bytes),
                      [self = shared_from_this(), records, on_written = std::move(on_written)](
                          ErrorCode error, size_t) { error ? self->Close() : on_written(); });
  }

  void FinishRequest() override {
    is_busy_ = false;
    last_activity_time_ = GetSteadyTime();
    ParseInput();
  }

  void Close() override {
    if (!IsOpen()) return;
    ErrorCode ignored_error;
    socket_.close(ignored_error);
    idle_timer_.cancel();
    state_.counters.CountClosedConnection();
  }

 private:
  void CloseAfterHang() {
    if (!state_.faults.IsAddressHung(local_address_)) return Close();
    idle_timer_.expires_after(kBlackholePollInterval);
    idle_timer_.async_wait([self = shared_from_this()](ErrorCode) { self->CloseAfterHang(); });
  }

  void ResetParser() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(kMaxBodyBytes);
    received_ = {.accept_time = accept_time_};
  }

  // A read is always pending, so that a cancelled request releases its descriptor at once.
  void ReadMore() {
    const uint64_t missing_bytes =
        parser_->is_header_done() ? parser_->content_length_remaining().value_or(0) : 0;
    const size_t buffer_bytes = std::clamp<uint64_t>(missing_bytes, kMinReadBytes, kMaxReadBytes);
    read_buffer_.resize(buffer_bytes);
    if (missing_bytes == 0) read_buffer_.shrink_to_fit();
    auto handler = [self = shared_from_this()](ErrorCode error, size_t byte_count) {
      if (error || self->input_.size() > kMaxPipelinedBytes) return self->Close();
      self->last_activity_time_ = GetSteadyTime();
      if (!self->AddInput({self->read_buffer_.data(), byte_count})) return self->Close();
      self->ParseInput();
      self->ReadMore();
    };
    socket_.async_read_some(asio::buffer(read_buffer_), std::move(handler));
  }

  // Returns false if the TLS connection has ended.
  bool AddInput(std::string_view bytes) {
    if (tls_) return tls_->Decrypt(bytes, input_);
    input_ += bytes;
    return true;
  }

  // Writes bytes that are not a request's final reply, and then continues to parse.
  void WriteInterimBytes(std::string_view bytes) {
    is_busy_ = true;
    WriteBytes(bytes, [this] { FinishRequest(); });
  }

  void ParseInput() {
    if (!is_busy_ && tls_ && tls_->HasOutput()) WriteInterimBytes({});
    while (!is_busy_ && IsOpen() && (!input_.empty() || parser_->is_done())) {
      if (parser_->is_done()) return DispatchRequest();
      const bool had_headers = parser_->is_header_done();
      ErrorCode error;
      const size_t parsed_bytes = parser_->put(asio::buffer(input_), error);
      input_.erase(0, parsed_bytes);
      received_.account.AddReceivedBytes(parsed_bytes);
      if (error == http::error::need_more) return;
      if (error) return RefuseRequest(error);
      if (!had_headers && parser_->is_header_done()) AcceptHeaders();
    }
  }

  void AcceptHeaders() {
    const auto& message = parser_->get();
    Request& request = received_.request;
    request.local_address = local_address_;
    request.method = message.method_string();
    for (const auto& field : message) {
      request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
    }
    request.ParseTarget(message.target());
    received_.arrival_time = GetSteadyTime();
    const double request_limit = state_.GetProfile().requests_per_connection;
    ++request_count_;
    received_.keeps_alive =
        parser_->keep_alive() && (request_limit == 0 || request_count_ < request_limit);
    if (!IsControlRequest(request)) received_.account = state_.counters.CountRequest(request);
    if (!parser_->is_done() && request.GetHeader("expect") == "100-continue") {
      WriteInterimBytes("HTTP/1.1 100 Continue\r\n\r\n");
    }
  }

  void DispatchRequest() {
    is_busy_ = true;
    ReceivedRequest received = std::move(received_);
    received.request.body = std::move(parser_->get().body());
    ResetParser();
    input_.shrink_to_fit();
    handle_request_(shared_from_this(), std::move(received));
  }

  void RefuseRequest(ErrorCode error) {
    is_busy_ = true;
    const Response response =
        error == http::error::body_limit
            ? MakeErrorResponse(400, "EntityTooLarge", "the body limit is 1 GiB")
            : MakeErrorResponse(400, "BadRequest", error.message());
    const Bytes reply(response.FormatHead(false) + response.body);
    WriteBytes(reply.view(), [this, reply] { Close(); });
  }

  void CheckIdleTimeout() {
    const TimePoint now = GetSteadyTime();
    const Duration timeout = FromMilliseconds(state_.GetProfile().idle_timeout_ms);
    if (timeout == Duration::zero()) {
      idle_timer_.expires_after(kIdleCheckInterval);
    } else if (is_busy_) {
      idle_timer_.expires_after(timeout);
    } else if (now < last_activity_time_ + timeout) {
      idle_timer_.expires_at(last_activity_time_ + timeout);
    } else {
      return Close();
    }
    idle_timer_.async_wait([self = shared_from_this()](ErrorCode) {
      if (self->IsOpen()) self->CheckIdleTimeout();
    });
  }

  asio::ip::tcp::socket socket_;
  std::optional<TlsCodec> tls_;
  asio::steady_timer idle_timer_{socket_.get_executor()};
  RigState& state_;
  const RequestHandler& handle_request_;

  const TimePoint accept_time_ = GetSteadyTime();
  TimePoint last_activity_time_ = accept_time_;
  std::string local_address_;
  uint64_t request_count_ = 0;
  uint64_t written_bytes_ = 0;
  bool is_busy_ = false;  // Whether a reply is due or is being written.
  std::vector<char> read_buffer_;
  std::string input_;  // Received and not yet parsed.
  std::optional<http::request_parser<http::string_body>> parser_;
  ReceivedRequest received_;
};

}  // namespace

void ServeConnection(asio::ip::tcp::socket socket, asio::ssl::context* tls_context, RigState& state,
                     const RequestHandler& handle_request) {
  auto connection = std::make_shared<SocketConnection>(std::move(socket), state, handle_request);
  asio::post(connection->GetExecutor(),
             [connection, tls_context] { connection->Start(tls_context); });
}

}  // namespace coldpage::rig
