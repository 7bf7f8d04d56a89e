// The node acts as an HTTP client of itself: it keeps a baton for each stream of the socket, and
// sends each request of a stream as a pipeline, with the socket's token and with stored SQL
// inlined.
//
// Invariants:
//  1. The requests of a stream run in order, one at a time. Different streams run concurrently.
//  2. A stream that may have lost its state, or a request of its transaction, runs nothing more.

#include "server/hrana/websocket_session.h"

#include <list>
#include <map>

#include "format/keys.h"
#include "server/admission/limits.h"
#include "server/api/websocket_message.h"
#include "server/audit/audit_log.h"
#include "server/auth/token_validity.h"
#include "server/hrana/go_driver.h"
#include "server/hrana/hrana_endpoint.h"
#include "server/hrana/single_request.h"
#include "util/cancellation.h"

namespace coldpage {
namespace {

constexpr int kNewestHranaVersion = 3;
constexpr size_t kMaxSocketStreamCount = 1024;
// At either of these, the socket is not read. A COMMIT must still arrive while every other stream
// waits for its writer lock.
constexpr size_t kMaxPendingSocketRequestCount = 2 * kMaxSocketStreamCount;
constexpr uint64_t kMaxQueuedSocketBytes = 4 * kMiB;
// A stream, queued request or stored SQL text, with its entry in a container.
constexpr uint64_t kSocketObjectBytes = 256;
// A reply to fetch_cursor ends with the entry that exceeds this.
constexpr size_t kMaxFetchedEntryBytes = 256 * kKiB;
constexpr Duration kStreamRenewalInterval = std::chrono::milliseconds(200);
// After this, a hello is confirmed. Each request still checks its token.
constexpr Duration kRevocationCheckTimeout = std::chrono::seconds(2);

std::string EncodeApiError(const ApiError& error) {
  std::string json;
  AppendApiError(json, error);
  return json;
}

// Only the step of a write has a last_insert_rowid, and a failed step can have committed too. No
// value can contain these texts, because its quotation marks are escaped.
bool MayHaveWritingStep(std::string_view cursor_lines) {
  return cursor_lines.find(R"("last_insert_rowid":")") != std::string_view::npos ||
         cursor_lines.find(R"("type":"step_error")") != std::string_view::npos;
}

class WebSocketSession final : public WebSocketHandler {
 public:
  WebSocketSession(WebSocket& socket, const HttpService& service, std::string database_name,
                   int version, bool is_go_driver)
      : socket_(socket),
        service_(service),
        database_name_(std::move(database_name)),
        version_(version),
        is_go_driver_(is_go_driver) {}

  void HandleMessage(std::string text) override {
    if (!input_pause_time_) input_pause_time_ = GetSystemRuntime().GetTime();
    ConfirmHello();  // A request checks its token itself, so it does not wait for the manifest.
    const Result<WebSocketMessage> message = ParseWebSocketMessage(text);
    if (!message.ok()) return socket_.Close(CloseCode::kProtocolError, message.status().message());
    if (message->is_hello) return HandleHello(message->token);
    if (!credentials_) return socket_.Close(CloseCode::kProtocolError, "a request precedes hello");
    if (const Status status = HandleRequest(*message); !status.ok()) {
      SendError(message->request_id, ToApiError(status));
    }
  }

  // The message can be for any stream, and the requests of all others wait behind it.
  void HandlePartialMessage(size_t byte_count) override {
    partial_message_bytes_ += byte_count;
    const TimePoint now = GetSystemRuntime().GetTime();
    // Messages that each arrive within one interval delay other streams only as a backlog. So a
    // renewal becomes due only while a message is incomplete for more than half of the time.
    if (const std::optional<TimePoint> pause_time = std::exchange(input_pause_time_, {})) {
      next_renewal_time_ =
          std::min(now + kStreamRenewalInterval, next_renewal_time_ + 2 * (now - *pause_time));
    }
    if (now < next_renewal_time_ || partial_message_bytes_ < kStreamRenewalBytes) return;
    partial_message_bytes_ = 0;
    next_renewal_time_ = now + kStreamRenewalInterval;
    for (const auto& [stream_id, stream] : streams_) {
      if (stream->is_held) service_.handle_partial_body(stream->baton);
    }
  }

  // Renews only the streams whose request or reply can be waiting behind the backlog.
  void HandleSendProgress(TimePoint queue_time, bool is_reading) override {
    for (const auto& [stream_id, stream] : streams_) {
      const bool is_idle =
          is_reading && stream->requests.empty() && stream->last_reply_time < queue_time;
      if (stream->is_held && !is_idle) service_.handle_partial_body(stream->baton);
    }
  }

  void HandleMessageSent() override { ResumePausedStreams(); }

  void HandleDisconnect() override {
    is_disconnected_ = true;
    ResumePausedStreams();
    cursors_.clear();
    for (const auto& [stream_id, stream] : std::exchange(streams_, {})) {
      EnqueueRequest(stream, {.action = Action::kCloseStream});
    }
  }

  void HandlePurge(const std::string& database_name) override {
    if (database_name != database_name_) return;
    for (const auto& [cursor_id, cursor] : cursors_) {
      cursor->remaining_lines = {};
      cursor->request.reset();
    }
  }

  void CloseIfUnusable() override {
    if (credentials_ && FindRefusal(*credentials_)) {
      socket_.Close(CloseCode::kPolicyViolation, "the token is no longer valid");
    } else if (credentials_ &&
               socket_.GetAccount().GetUsedBytes() >= MemoryAccount::kGranuleBytes) {
      StartRevocationCheck();  // The socket uses its database's memory share.
    }
    CloseIfOnlyStreamExpired();
  }

  bool CanReceive() const override {
    return pending_count_ < kMaxPendingSocketRequestCount && queued_bytes_ < kMaxQueuedSocketBytes;
  }

  bool HasPendingRequests() const override { return pending_count_ != 0; }

  bool HasState() const override {
    return !cursors_.empty() ||
           std::ranges::any_of(streams_, [](const auto& entry) { return entry.second->is_held; });
  }

 private:
  using MemoryCharge = std::shared_ptr<void>;

  struct SqlText {
    std::shared_ptr<const SqlJson> json;
    MemoryCharge charge;
  };

  struct Cursor {
    int32_t stream_id = 0;
    MemoryCharge charge;
    std::shared_ptr<InternalRequest> request;  // Null unless the batch has run.
    std::string_view remaining_lines;          // In the response of `request`.
    bool may_have_committed = false;
    TimePoint reply_time;  // Of the batch, which has checked the token.
  };

  enum class Action { kRunPipeline, kOpenCursor, kFetchCursor, kCloseStream };

  struct QueuedRequest {
    Action action = Action::kRunPipeline;
    int32_t request_id = 0;
    Status refusal;  // Reported in the request's turn, since the earlier ones must still run.
    bool may_begin_transaction = false;
    InlinedRequest json;
    MemoryCharge charge;
    std::shared_ptr<const HttpHead> credentials;  // Of the last hello before the request.
    std::shared_ptr<Cursor> cursor;
    uint32_t max_entry_count = 0;
  };

  struct SocketStream {
    MemoryCharge charge;
    std::string baton;
    bool is_held = false;  // A node holds state for `baton`.
    bool is_expired = false;
    TimePoint last_reply_time;  // Just after the last reply was queued.
    std::optional<int32_t> cursor_id;
    std::list<QueuedRequest> requests;  // The first one is running, unless the stream is paused.
  };

  using StreamPointer = std::shared_ptr<SocketStream>;

  // A driver with one stream for each socket replaces it only after the socket has closed.
  void CloseIfOnlyStreamExpired() {
    if (streams_.size() == 1 && streams_.begin()->second->is_expired) {
      socket_.Close(CloseCode::kTryAgainLater, "the only stream has expired");
    }
  }

  // Returns the error of an HTTP request with these credentials, if there is one.
  std::optional<HttpResponse> FindRefusal(const HttpHead& credentials) const {
    const HttpHead head = MakePipelineHead(database_name_, "v3/pipeline", credentials);
    HttpExchange exchange(head, {}, nullptr);
    HttpRouteOrResponse result = service_.route_request(exchange);
    const auto* const route = std::get_if<HttpRoute>(&result);
    if (route == nullptr) return std::get<HttpResponse>(std::move(result));
    if (route->provisional_refusal) RecordRefusedToken(exchange, {}, *route->provisional_refusal);
    return route->provisional_refusal;
  }

  void HandleHello(std::string_view token) {
    HttpHead credentials{
        .fields = {
            {"Authorization", fmt::format("Bearer {}", token.substr(0, kMaxHttpHeadBytes))}}};
    if (is_go_driver_) credentials.fields.emplace_back(kClientVersionField, kGoWebSocketVersion);
    if (const std::optional<HttpResponse> refusal = FindRefusal(credentials)) {
      return RefuseHello(*refusal);
    }
    if (!credentials_) socket_.SetTenant(database_name_);
    credentials_ = std::make_shared<HttpHead>(std::move(credentials));
    has_unanswered_hello_ = true;
    StartRevocationCheck();
  }

  void ConfirmHello() {
    if (std::exchange(has_unanswered_hello_, false)) {
      socket_.SendMessage(R"({"type":"hello_ok"})", nullptr);
    }
  }

  void RefuseHello(const HttpResponse& refusal) {
    service_.record_error_response(refusal);
    socket_.SendMessage(R"({"type":"hello_error","error":)" + refusal.body + '}', nullptr);
    socket_.Close(CloseCode::kPolicyViolation, "the token was refused");
  }

  // Answers the last hello, and closes the socket if its token is revoked. One check runs at a
  // time.
  void StartRevocationCheck() {
    if (is_checking_revocation_) return;
    const auto status = std::make_shared<Status>();
    const auto check_token = [this, status, credentials = credentials_] {
      const TimePoint deadline = GetSystemRuntime().GetTime() + kRevocationCheckTimeout;
      const CancellationCheck is_cancelled = [&] {
        return socket_.IsDisconnected() || GetSystemRuntime().GetTime() >= deadline;
      };
      const CancellationScope cancellation_scope(&is_cancelled);
      *status = CatchExceptions([&] {
        return service_.check_revocation(
            MakePipelineHead(database_name_, "v3/pipeline", *credentials));
      });
      return std::optional<InputWait>();
    };
    const auto handle_status = [this, status, credentials = credentials_] {
      is_checking_revocation_ = false;
      if (is_disconnected_) return;
      if (credentials != credentials_) return StartRevocationCheck();
      if (status->code() != StatusCode::kTokenRevoked) return ConfirmHello();
      if (has_unanswered_hello_) return RefuseHello(MakeErrorResponse(*status));
      socket_.Close(CloseCode::kPolicyViolation, "the token is revoked");
    };
    is_checking_revocation_ =
        socket_.StartTask(check_token, handle_status, /*holds_writer_lock=*/false).ok();
    if (!is_checking_revocation_) ConfirmHello();
  }

  // After a success, the request is answered or queued.
  Status HandleRequest(const WebSocketMessage& message) {
    const std::string& type = message.request_type;
    if (type == "open_stream") {
      const Status status = OpenStream(message);
      if (!status.ok() && status.code() != StatusCode::kInvalidArgument) stream_refusal_ = status;
      RETURN_IF_ERROR(status);
    } else if (type == "store_sql") {
      RETURN_IF_ERROR(StoreSql(message));
    } else if (type == "close_sql") {
      if (message.sql_id) CloseSql(*message.sql_id);
    } else if (type == "close_cursor") {
      if (message.cursor_id) CloseCursor(*message.cursor_id);
    } else {
      return type == "fetch_cursor" ? QueueFetch(message) : QueueStreamRequest(message);
    }
    SendEmptyResponse(message.request_id, type);
    return {};
  }

  Result<MemoryCharge> ChargeMemory(uint64_t content_bytes) {
    const uint64_t byte_count = kSocketObjectBytes + content_bytes;
    RETURN_IF_ERROR(socket_.GetAccount().Add(byte_count));
    return MemoryCharge(&socket_.GetAccount(),
                        [byte_count](MemoryAccount* account) { account->Subtract(byte_count); });
  }

  Status OpenStream(const WebSocketMessage& message) {
    if (!message.stream_id || streams_.contains(*message.stream_id)) {
      return {StatusCode::kInvalidArgument, "open_stream needs a stream_id that is not in use"};
    }
    if (streams_.size() >= kMaxSocketStreamCount) {
      return MakeError(StatusCode::kLimitExceeded, "a WebSocket has at most {} open streams",
                       kMaxSocketStreamCount);
    }
    auto stream = std::make_shared<SocketStream>();
    ASSIGN_OR_RETURN(stream->charge, ChargeMemory(0));
    streams_.emplace(*message.stream_id, std::move(stream));
    return {};
  }

  Status StoreSql(const WebSocketMessage& message) {
    if (!message.sql_id || message.sql_json.empty() || sql_texts_.contains(*message.sql_id)) {
      // Later requests would run the earlier text.
      const char* const reason = "store_sql needs sql, and an sql_id that is not in use";
      socket_.Close(CloseCode::kProtocolError, reason);
      return {StatusCode::kInvalidArgument, reason};
    }
    RETURN_IF_ERROR(
        CheckStoredSqlLimits(sql_texts_.size() + 1, sql_bytes_ + message.sql_json.size()));
    ASSIGN_OR_RETURN(MemoryCharge charge, ChargeMemory(message.sql_json.size()));
    sql_texts_.emplace(*message.sql_id,
                       SqlText{std::make_shared<SqlJson>(message.sql_json), std::move(charge)});
    sql_bytes_ += message.sql_json.size();
    return {};
  }

  void CloseSql(int32_t sql_id) {
    if (const auto entry = sql_texts_.extract(sql_id))
      sql_bytes_ -= entry.mapped().json->text.size();
  }

  void CloseCursor(int32_t cursor_id) {
    const auto entry = cursors_.extract(cursor_id);
    if (entry) streams_.at(entry.mapped()->stream_id)->cursor_id.reset();
  }

  Status QueueFetch(const WebSocketMessage& message) {
    const auto entry = message.cursor_id ? cursors_.find(*message.cursor_id) : cursors_.end();
    if (entry == cursors_.end()) {
      return {StatusCode::kInvalidArgument, "fetch_cursor needs the cursor_id of an open cursor"};
    }
    EnqueueRequest(streams_.at(entry->second->stream_id),
                   {.action = Action::kFetchCursor,
                    .request_id = message.request_id,
                    .cursor = entry->second,
                    .max_entry_count = message.max_entry_count});
    return {};
  }

  Status QueueStreamRequest(const WebSocketMessage& message) {
    const auto entry = message.stream_id ? streams_.find(*message.stream_id) : streams_.end();
    if (entry == streams_.end()) {
      // Clients send a stream's requests without waiting for the reply to open_stream.
      if (!stream_refusal_.ok()) return stream_refusal_.AddContext("the stream is not open");
      return MakeError(StatusCode::kInvalidArgument,
                       "request {:?} needs the stream_id of an open stream",
                       message.request_type.substr(0, 32));
    }
    const StreamPointer stream = entry->second;
    QueuedRequest request{.request_id = message.request_id};
    if (message.request_type == "close_stream") {
      request.action = Action::kCloseStream;
      if (stream->cursor_id) CloseCursor(*stream->cursor_id);
      streams_.erase(entry);
    } else {
      request.refusal = PreparePipeline(message, *stream, request);
      request.may_begin_transaction = !request.refusal.ok() || request.json.MayBeginTransaction();
    }
    EnqueueRequest(stream, std::move(request));
    return {};
  }

  Status PreparePipeline(const WebSocketMessage& message, SocketStream& stream,
                         QueuedRequest& request) {
    RETURN_IF_ERROR(InlineStoredSql(message, request));
    if (message.request_type != "open_cursor") return {};
    if (!message.cursor_id || cursors_.contains(*message.cursor_id) || stream.cursor_id) {
      return {StatusCode::kInvalidArgument,
              "open_cursor needs a cursor_id that is not in use, and a stream without a cursor"};
    }
    // The account of the response does not count its last, partial granule.
    ASSIGN_OR_RETURN(MemoryCharge charge, ChargeMemory(MemoryAccount::kGranuleBytes));
    request.action = Action::kOpenCursor;
    request.cursor = std::make_shared<Cursor>(Cursor{*message.stream_id, std::move(charge)});
    cursors_.emplace(*message.cursor_id, request.cursor);
    stream.cursor_id = message.cursor_id;
    return {};
  }

  // Sets `request.json`.
  Status InlineStoredSql(const WebSocketMessage& message, QueuedRequest& request) {
    if (message.sql_id_fields.size() > kMaxStatementCount) {
      return MakeError(StatusCode::kLimitExceeded, "the number of statements exceeds {}",
                       kMaxStatementCount);
    }
    InlinedRequest json(message, [this](int32_t sql_id) {
      const auto entry = sql_texts_.find(sql_id);
      return entry == sql_texts_.end() ? nullptr : entry->second.json;
    });
    if (json.GetSize() > kMaxRequestBodyBytes) {
      return MakeError(StatusCode::kLimitExceeded, "the request and its stored SQL exceed {} bytes",
                       kMaxRequestBodyBytes);
    }
    ASSIGN_OR_RETURN(request.charge, ChargeMemory(json.GetSize()));
    request.json = std::move(json);
    return {};
  }

  void EnqueueRequest(const StreamPointer& stream, QueuedRequest request) {
    request.credentials = credentials_;
    ++pending_count_;
    queued_bytes_ += request.json.GetSize();
    stream->requests.push_back(std::move(request));
    if (stream->requests.size() == 1) RunQueuedRequests(stream);
  }

  void RunQueuedRequests(const StreamPointer& stream) {
    for (; !stream->requests.empty(); RemoveFirstRequest(*stream)) {
      if (!socket_.CanSend()) return paused_streams_.push_back(stream);
      if (StartFirstRequest(stream)) return;
    }
  }

  void ResumePausedStreams() {
    for (; !paused_streams_.empty() && socket_.CanSend(); paused_streams_.pop_front()) {
      RunQueuedRequests(paused_streams_.front());
    }
  }

  void RemoveFirstRequest(SocketStream& stream) {
    stream.requests.pop_front();
    stream.last_reply_time = GetSystemRuntime().GetTime();
    --pending_count_;
    if (is_go_driver_) CloseIfOnlyStreamExpired();
  }

  // Returns false if the request has ended without a task.
  bool StartFirstRequest(const StreamPointer& stream) {
    QueuedRequest& request = stream->requests.front();
    InlinedRequest json = std::move(request.json);
    queued_bytes_ -= json.GetSize();
    request.charge.reset();  // The pipeline has its own account.
    if (request.action == Action::kCloseStream) {
      if (stream->is_held && StartPipeline(stream, InlinedRequest(R"({"type":"close"})")).ok())
        return true;
      SendEmptyResponse(request.request_id, "close_stream");
    } else if (request.action == Action::kFetchCursor) {
      if (stream->is_held) service_.handle_partial_body(stream->baton);
      // As with any other write, no further check may delay or replace a prompt reply.
      const Cursor& cursor = *request.cursor;
      if (cursor.may_have_committed &&
          GetSystemRuntime().GetTime() < cursor.reply_time + kTokenCheckInterval) {
        SendCursorEntries(request);
        return false;
      }
      const Status status = StartFetch(stream);
      if (status.ok()) return true;
      SendFetchError(request, status);
    } else if (stream->is_expired || is_disconnected_) {
      SendError(request.request_id,
                {"STREAM_EXPIRED", "an earlier error closed the stream; this request did not run"});
    } else {
      const Status status =
          request.refusal.ok() ? StartPipeline(stream, std::move(json)) : request.refusal;
      if (status.ok()) return true;
      RecordLostRequest(*stream);
      SendError(request.request_id, ToApiError(status));
    }
    return false;
  }

  // The client may already have sent the rest of a transaction. Otherwise the stream can continue,
  // because a stateless baton stays valid.
  static void RecordLostRequest(SocketStream& stream) {
    stream.is_expired = stream.is_held || stream.requests.front().may_begin_transaction;
  }

  Status StartPipeline(const StreamPointer& stream, InlinedRequest json) {
    const QueuedRequest& request = stream->requests.front();
    const bool is_cursor = request.action == Action::kOpenCursor;
    const char* const pipeline_endpoint = version_ >= 3 ? "v3/pipeline" : "v2/pipeline";
    const auto pipeline = std::make_shared<InternalRequest>(
        MakePipelineHead(database_name_, is_cursor ? "v3/cursor" : pipeline_endpoint,
                         *request.credentials),
        "", [this, is_cancellable = request.action != Action::kCloseStream] {
          return is_cancellable && socket_.IsDisconnected();
        });
    const uint64_t body_bytes = json.GetSize();
    pipeline->DeferBody(body_bytes,
                        std::bind_front(is_cursor ? EncodeCursorRequest : EncodeSingleRequest,
                                        stream->baton, std::move(json)));
    return socket_.StartTask([this, pipeline] { return pipeline->RunUntilWait(service_); },
                             [this, pipeline, stream] {
                               FinishPipeline(*stream, pipeline);
                               RemoveFirstRequest(*stream);
                               RunQueuedRequests(stream);
                             },
                             IsWriterBaton(stream->baton));
  }

  void FinishPipeline(SocketStream& stream, const std::shared_ptr<InternalRequest>& pipeline) {
    const QueuedRequest& request = stream.requests.front();
    // If the close has failed, the stream ends at its idle timeout.
    if (request.action == Action::kCloseStream) {
      return SendEmptyResponse(request.request_id, "close_stream");
    }
    HttpResponse& response = pipeline->GetResponse();
    const bool held_writer_lock = IsWriterBaton(stream.baton);
    const SingleResult result =
        (request.cursor ? DecodeCursorResult : DecodeSingleResult)(response);
    if (response.status_code == 200) {
      stream.baton = result.baton;
      stream.is_expired = stream.baton.empty();
      stream.is_held = !stream.is_expired && !DecodeStatelessBaton(stream.baton, database_name_);
    } else {
      service_.record_error_response(response);
      RecordLostRequest(stream);
    }
    if (request.cursor && !result.is_error) {
      request.cursor->request = pipeline;
      request.cursor->remaining_lines = result.json;
      request.cursor->may_have_committed = held_writer_lock || MayHaveWritingStep(result.json);
      request.cursor->reply_time = GetSystemRuntime().GetTime();
      return SendEmptyResponse(request.request_id, "open_cursor");
    }
    SendResult(request.request_id, result, pipeline);
    std::string().swap(response.body);  // Its charge now covers the message.
  }

  // The cursor's rows were read earlier, so each fetch checks its token.
  Status StartFetch(const StreamPointer& stream) {
    const auto status = std::make_shared<Status>();
    const auto check_token = [this, status, credentials = stream->requests.front().credentials] {
      const CancellationCheck is_cancelled = [this] { return socket_.IsDisconnected(); };
      const CancellationScope cancellation_scope(&is_cancelled);
      *status = CatchExceptions([&] {
        return service_.check_reply_token(
            MakePipelineHead(database_name_, "v3/cursor", *credentials));
      });
      return std::optional<InputWait>();
    };
    const auto send_reply = [this, status, stream] {
      const QueuedRequest& request = stream->requests.front();
      if (status->ok()) {
        SendCursorEntries(request);
      } else {
        SendFetchError(request, *status);
      }
      RemoveFirstRequest(*stream);
      RunQueuedRequests(stream);
    };
    return socket_.StartTask(check_token, send_reply, IsWriterBaton(stream->baton));
  }

  // The code of `error` would state that the batch has saved nothing.
  void SendFetchError(const QueuedRequest& request, const Status& error) {
    if (!request.cursor->may_have_committed) {
      return SendError(request.request_id, ToApiError(error));
    }
    SendError(request.request_id,
              ToApiError(MakeError(StatusCode::kCommitUnknown,
                                   "the cursor's batch has run and can have committed, but its "
                                   "results cannot be returned: {}",
                                   error.message())));
  }

  void SendCursorEntries(const QueuedRequest& request) {
    Cursor& cursor = *request.cursor;
    if (!cursor.request) {
      return SendError(request.request_id,
                       {"INVALID_ARGUMENT", "open_cursor has failed, or the database was purged"});
    }
    std::string json = R"({"type":"fetch_cursor","entries":[)";
    std::string_view& lines = cursor.remaining_lines;
    for (uint32_t index = 0;
         index < request.max_entry_count && !lines.empty() && json.size() < kMaxFetchedEntryBytes;
         ++index) {
      const std::string_view entry = lines.substr(0, lines.find('\n'));
      json.append(index == 0 ? "" : ",").append(entry);
      lines.remove_prefix(std::min(entry.size() + 1, lines.size()));
    }
    json += fmt::format(R"(],"done":{}}})", lines.empty());
    SendResult(request.request_id, {.json = json}, cursor.request);
  }

  void SendEmptyResponse(int32_t request_id, std::string_view type) {
    SendResult(request_id, {.json = fmt::format(R"({{"type":"{}"}})", type)}, nullptr);
  }

  void SendError(int32_t request_id, const ApiError& error) {
    SendResult(request_id, {.is_error = true, .json = EncodeApiError(error)}, nullptr);
  }

  void SendResult(int32_t request_id, const SingleResult& result,
                  std::shared_ptr<void> memory_owner) {
    std::string message = fmt::format(R"({{"type":"response_{}","request_id":{},"{}":)",
                                      result.is_error ? "error" : "ok", request_id,
                                      result.is_error ? "error" : "response");
    message.reserve(message.size() + result.json.size() + 1);
    message.append(result.json) += '}';
    socket_.SendMessage(std::move(message), std::move(memory_owner));
  }

  WebSocket& socket_;
  const HttpService& service_;
  const std::string database_name_;
  const int version_;
  const bool is_go_driver_;
  std::shared_ptr<const HttpHead> credentials_;  // Null before the first hello.
  // The client chooses the ids, so they could all collide in a hash table.
  std::map<int32_t, StreamPointer> streams_;
  Status stream_refusal_;                    // The last error of an open_stream past a limit.
  std::list<StreamPointer> paused_streams_;  // They wait until the client has read more replies.
  std::map<int32_t, std::shared_ptr<Cursor>> cursors_;
  std::map<int32_t, SqlText> sql_texts_;
  TimePoint next_renewal_time_;
  // The end of the last message that arrived in parts. Unset while a message is incomplete.
  std::optional<TimePoint> input_pause_time_ = TimePoint();
  size_t partial_message_bytes_ = 0;  // Since the last renewal.
  uint64_t sql_bytes_ = 0;
  size_t pending_count_ = 0;   // Queued and running requests.
  uint64_t queued_bytes_ = 0;  // Of the requests that have not started.
  bool has_unanswered_hello_ = false;
  bool is_checking_revocation_ = false;
  bool is_disconnected_ = false;
};

}  // namespace

HttpResponse AcceptHranaWebSocket(WebSocketServer& server, const HttpService& service,
                                  HttpExchange& exchange) {
  const std::string database_name(HranaEndpoint::GetDatabaseName(exchange.GetPath()));
  Status status = ValidateDatabaseName(database_name);
  if (!status.ok()) return MakeErrorResponse(status);
  for (int version = kNewestHranaVersion; version >= 1; --version) {
    const std::string subprotocol = fmt::format("hrana{}", version);
    if (!OffersSubprotocol(exchange.GetHead(), subprotocol)) continue;
    const bool is_go_driver = IsGoDriverHandshake(exchange.GetHead(), version);
    status = server.AcceptConnection(
        exchange, subprotocol, [&service, database_name, version, is_go_driver](WebSocket& socket) {
          return std::make_unique<WebSocketSession>(socket, service, database_name, version,
                                                    is_go_driver);
        });
    return status.ok() ? HttpResponse() : MakeErrorResponse(status);
  }
  return MakeErrorResponse(
      400, {"INVALID_ARGUMENT", "Sec-WebSocket-Protocol has none of hrana1, hrana2 and hrana3"});
}

}  // namespace coldpage
