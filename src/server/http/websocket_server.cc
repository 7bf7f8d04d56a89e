#include "server/http/websocket_server.h"

#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <condition_variable>
#include <list>

#include "server/admission/limits.h"
#include "server/http/async_socket.h"
#include "server/http/waiting_connections.h"
#include "util/exceptions.h"
#include "util/periodic_task.h"

namespace coldpage {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr Duration kSocketScanInterval = std::chrono::milliseconds(250);
// Below the idle timeouts of common load balancers.
constexpr Duration kPingInterval = std::chrono::seconds(25);
// A request that crosses the close frame fails, so a drain first waits this long for a pause.
constexpr Duration kDrainPauseTimeout = std::chrono::seconds(2);
constexpr size_t kMinMessageBufferBytes = kKiB;
// Above this, no further message is read, and no request starts.
constexpr size_t kMaxQueuedOutputBytes = 64 * kKiB;
// Beast's state and read buffer, and the handler.
constexpr size_t kWebSocketOverheadBytes = 8 * kKiB;

bool HasFieldToken(const HttpHead& head, std::string_view name, std::string_view token) {
  return std::ranges::any_of(head.fields, [&](const auto& field) {
    return beast::iequals(field.first, name) && beast::http::token_list(field.second).exists(token);
  });
}

}  // namespace

// The connections of a WebSocketServer. Thread-safe.
class WebSocketClients {
 public:
  explicit WebSocketClients(WebSocketServer& server) : server_(server) {}
  // Disconnects every client, and waits for its destruction.
  ~WebSocketClients();

  void AddConnection(std::shared_ptr<Socket> socket, const HttpHead& head,
                     const std::string& subprotocol, const WebSocketHandlerFactory& create_handler);
  void ReportPurge(const std::string& database_name);

 private:
  class Client;

  // Counts a client until all of its other members are destroyed.
  class Registration {
   public:
    explicit Registration(WebSocketClients& clients) : clients_(clients) {
      ++clients_.server_.connection_count_;
    }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() {
      const MutexLock lock(clients_.mutex_);
      if (--clients_.server_.connection_count_ == 0) clients_.clients_destroyed_.notify_all();
    }

   private:
    WebSocketClients& clients_;
  };

  std::vector<std::shared_ptr<Client>> ListClients();
  void CheckTimers();
  // Returns null if the client is already removed.
  std::shared_ptr<Client> RemoveClient(ConnectionId connection_id) REQUIRES(mutex_);
  // Also evicts clients.
  void SetEvictionEntry(ConnectionId connection_id, WaitingConnections::Entry entry);

  WebSocketServer& server_;
  asio::io_context context_;  // It never runs. See StrandExecutor.
  std::atomic<ConnectionId> last_connection_id_ = 0;
  Mutex mutex_;
  std::condition_variable clients_destroyed_;
  std::unordered_map<ConnectionId, std::shared_ptr<Client>> clients_ GUARDED_BY(mutex_);
  WaitingConnections eviction_order_ GUARDED_BY(mutex_);
  const PeriodicTask timer_checker_{kSocketScanInterval, [this] { CheckTimers(); }};
};

// One WebSocket. Each pending operation and task holds a reference to it. Its functions run on its
// strand, unless they are thread-safe.
class WebSocketClients::Client final : public WebSocket,
                                       public std::enable_shared_from_this<Client> {
 public:
  Client(WebSocketClients& clients, ConnectionId connection_id, std::shared_ptr<Socket> socket,
         const WebSocketHandlerFactory& create_handler)
      : registration_(clients),
        clients_(clients),
        connection_id_(connection_id),
        stream_(server_.loops_, StrandExecutor{strand_.get(), &clients.context_}, std::move(socket),
                [this] { LogExceptions([this] { ReportPartialMessage(); }); }),
        handler_(create_handler(*this)) {}

  // Thread-safe.
  Strand& GetStrand() { return *strand_; }
  // Thread-safe.
  void PostDisconnect() {
    strand_->PostFunction([self = shared_from_this()] { self->Disconnect(); });
  }

  // Thread-safe.
  void PostPurge(const std::string& database_name) {
    strand_->PostFunction(
        [self = shared_from_this(), database_name] { self->handler_->HandlePurge(database_name); });
  }

  void StartHandshake(const HttpHead& head, const std::string& subprotocol) {
    stream_.next_layer().SetOwner(shared_from_this());
    beast::http::request<beast::http::empty_body> request(beast::http::verb::get, head.target, 11);
    for (const auto& [name, value] : head.fields) request.insert(name, value);
    stream_.set_option(beast::websocket::stream_base::decorator(
        [subprotocol](beast::websocket::response_type& response) {
          response.set(beast::http::field::sec_websocket_protocol, subprotocol);
          response.set(beast::http::field::server, "coldpage");
        }));
    stream_.auto_fragment(false);
    stream_.read_message_max(kMaxHttpHeadBytes);
    stream_.async_accept(request, MakeCompletion([this](size_t) { is_open_ = true; }));
    UpdateEvictionOrder();
  }

  void SendMessage(std::string message, std::shared_ptr<void> memory_owner) override {
    if (is_disconnected_) return;
    output_.push_back({std::move(message), std::move(memory_owner)});
    output_bytes_ += output_.back().GetTotalBytes();
    uncounted_output_bytes_ += output_.back().GetUncountedBytes();
    last_message_time_ = GetSystemRuntime().GetTime();
  }

  bool CanSend() const override {
    return is_disconnected_ || output_bytes_ <= kMaxQueuedOutputBytes;
  }

  void Close(CloseCode code, std::string_view reason) override {
    if (close_reason_) return;
    // A truncated reason must still be valid UTF-8.
    std::string text(reason.substr(0, beast::websocket::reason_string::static_capacity));
    std::ranges::replace_if(
        text, [](unsigned char byte) { return byte >= 0x80; }, '?');
    close_reason_.emplace(static_cast<beast::websocket::close_code>(code), text);
  }

  void SetTenant(const std::string& tenant) override {
    tenant_ = tenant;
    account_.emplace(*server_.service_.memory_budget, tenant);
    stream_.read_message_max(kMaxRequestBodyBytes);
    deadline_ = kNoDeadline;
  }

  MemoryAccount& GetAccount() override { return *account_; }

  Status StartTask(ResumableTask work, Task completion, bool holds_writer_lock) override {
    ASSIGN_OR_RETURN(auto running_request,
                     server_.service_.ReserveRunningRequest(tenant_, holds_writer_lock));
    server_.loops_.PostTask(std::bind_front(
        &Client::ContinueTask, std::make_shared<RunningTask>(RunningTask{
                                   shared_from_this(), std::move(work), std::move(completion),
                                   std::move(running_request)})));
    return {};
  }

  bool IsDisconnected() const override {
    // Under backpressure, no read notices the end of the stream.
    return is_disconnected_ || stream_.next_layer().GetSocket().HasEvents(POLLRDHUP);
  }

  // The caller must hold a reference.
  void Disconnect() {
    if (is_disconnected_.exchange(true)) return;
    stream_.next_layer().Shutdown();
    {
      const MutexLock lock(clients_.mutex_);
      clients_.RemoveClient(connection_id_);
    }
    handler_->HandleDisconnect();
  }

  void CheckTimers() {
    if (is_disconnected_) return;
    const TimePoint now = GetSystemRuntime().GetTime();
    const AsyncSocket& socket = stream_.next_layer();
    const TimePoint input_time = std::max(socket.GetLastReceiveTime(), last_message_time_);
    if (now > deadline_ || (is_reading_ && now - input_time > kConnectionIdleTimeout) ||
        now - socket.GetWriteStartTime().value_or(now) > kTransferProgressTimeout) {
      return Disconnect();
    }
    if (!is_open_) return;
    // Each piece that the socket accepts starts another write.
    if (is_writing_ && now - output_.front().queue_time > kSocketScanInterval &&
        socket.GetWriteStartTime() !=
            std::exchange(last_write_start_time_, socket.GetWriteStartTime())) {
      handler_->HandleSendProgress(output_.front().queue_time, is_reading_);
    }
    if (IsReadyToDrain(now)) {
      HandleEvent([] {});
    } else if (now > ping_time_) {
      ping_time_ = kNoDeadline;
      stream_.async_ping({}, MakeCompletion([this, now](size_t) {
                           ping_time_ = now + kPingInterval;
                           handler_->CloseIfUnusable();
                         }));
    }
  }

 private:
  struct OutgoingMessage {
    size_t GetTotalBytes() const { return sizeof(OutgoingMessage) + text.size(); }
    // The account of `memory_owner` does not count its last, partial granule.
    size_t GetUncountedBytes() const {
      return sizeof(OutgoingMessage) + text.size() % MemoryAccount::kGranuleBytes;
    }

    std::string text;
    std::shared_ptr<void> memory_owner;
    TimePoint queue_time = GetSystemRuntime().GetTime();
  };

  struct RunningTask {
    std::shared_ptr<Client> client;
    ResumableTask work;
    Task completion;
    std::unique_ptr<ResourceReservation> running_request;
  };

  // The completion handler of every operation. One type keeps Beast's instantiations few.
  struct Completion {
    void operator()(beast::error_code error, size_t byte_count = 0) const {
      if (error || client->is_disconnected_) return client->Disconnect();
      client->HandleEvent([&] { handle_success(byte_count); });
    }

    std::shared_ptr<Client> client;
    std::function<void(size_t byte_count)> handle_success;
  };

  // Runs outside the strand.
  static void ContinueTask(const std::shared_ptr<RunningTask>& task) {
    EventLoopPool& loops = task->client->server_.loops_;
    while (const std::optional<InputWait> wait = task->work()) {
      if (wait->TryResumeAfter(loops, [task] { ContinueTask(task); })) return;
    }
    task->running_request.reset();
    if (!loops.TryDeferTask([task] { FinishTask(task); })) FinishTask(task);
  }

  static void FinishTask(const std::shared_ptr<RunningTask>& task) {
    task->client->strand_->DispatchFunction([task] {
      task->work = nullptr;  // Only the strand may destroy what the handler has passed.
      task->client->HandleEvent(std::exchange(task->completion, nullptr));
    });
  }

  Completion MakeCompletion(std::function<void(size_t)> handle_success) {
    return {shared_from_this(), std::move(handle_success)};
  }

  // Runs `change_state`, and starts the operations that it has made possible.
  void HandleEvent(const Task& change_state) {
    const Status status = CatchExceptions([&] {
      change_state();
      if (is_disconnected_ || !is_open_) return;
      if (IsReadyToDrain(GetSystemRuntime().GetTime())) {
        Close(CloseCode::kGoingAway, "the node is shutting down");
      }
      ContinueReading();
      ContinueWriting();
      UpdateEvictionOrder();
    });
    if (!status.ok()) Disconnect();
  }

  void ContinueReading() {
    if (is_reading_ || close_reason_ || !CanSend() || !handler_->CanReceive()) return;
    if (input_size_ == input_.size()) {
      const size_t added_bytes = std::max(input_size_, kMinMessageBufferBytes);
      if (const Status status = account_ ? account_->Add(added_bytes) : Status(); !status.ok()) {
        return Close(CloseCode::kTryAgainLater, status.message());
      }
      input_.resize(input_size_ + added_bytes);
    }
    is_reading_ = true;
    stream_.async_read_some(asio::buffer(input_) + input_size_,
                            MakeCompletion([this](size_t byte_count) { AddInput(byte_count); }));
  }

  void AddInput(size_t byte_count) {
    is_reading_ = false;
    input_size_ += byte_count;
    unreported_input_bytes_ += byte_count;
    if (close_reason_) return;
    if (!stream_.is_message_done()) return ReportPartialMessage();
    if (!stream_.got_text()) return Close(CloseCode::kUnsupportedData, "a message is not text");
    last_message_time_ = GetSystemRuntime().GetTime();
    if (account_) account_->Subtract(input_.size());
    input_.resize(std::exchange(input_size_, 0));
    handler_->HandleMessage(std::exchange(input_, {}));
  }

  void ReportPartialMessage() {
    handler_->HandlePartialMessage(std::exchange(unreported_input_bytes_, 0));
  }

  void ContinueWriting() {
    if (is_writing_) return;
    if (!output_.empty()) {
      is_writing_ = true;
      stream_.async_write(asio::buffer(output_.front().text), MakeCompletion([this](size_t) {
                            is_writing_ = false;
                            output_bytes_ -= output_.front().GetTotalBytes();
                            uncounted_output_bytes_ -= output_.front().GetUncountedBytes();
                            output_.pop_front();
                            handler_->HandleMessageSent();
                          }));
    } else if (close_reason_ && !handler_->HasPendingRequests()) {
      is_open_ = false;
      deadline_ = std::min(deadline_, GetSystemRuntime().GetTime() + kLingerTimeout);
      stream_.async_close(*close_reason_, MakeCompletion([this](size_t) { Disconnect(); }));
    }
  }

  bool IsReadyToDrain(TimePoint now) const {
    const TimePoint start_time = server_.drain_start_time_;
    return now >= start_time && !handler_->HasPendingRequests() && !handler_->HasState() &&
           (now - last_message_time_ > kSocketScanInterval ||
            now - start_time > kDrainPauseTimeout);
  }

  void UpdateEvictionOrder() {
    // An account does not count its last, partial granule.
    const uint64_t uncounted_bytes = std::min<uint64_t>(
        account_ ? account_->GetUsedBytes() : input_.size(), MemoryAccount::kGranuleBytes);
    const uint64_t byte_count = kWebSocketOverheadBytes + uncounted_bytes +
                                uncounted_output_bytes_ +
                                stream_.next_layer().GetSocket().EstimateMemoryBytes();
    const WebSocketLimits& limits = server_.limits_;
    WaitingConnections::Entry entry{
        .tenant = tenant_,
        .weight = std::max(byte_count, limits.max_buffer_bytes / limits.max_connection_count),
        .start_time = handler_->HasPendingRequests() ? kNoDeadline : last_message_time_};
    if (entry == eviction_entry_) return;
    eviction_entry_ = entry;
    clients_.SetEvictionEntry(connection_id_, std::move(entry));
  }

  const Registration registration_;
  WebSocketClients& clients_;
  WebSocketServer& server_ = clients_.server_;
  const ConnectionId connection_id_;
  const std::shared_ptr<Strand> strand_ = std::make_shared<Strand>(server_.loops_);
  beast::websocket::stream<AsyncSocket, /*deflateSupported=*/false> stream_;
  std::string tenant_;
  WaitingConnections::Entry eviction_entry_;
  std::optional<MemoryAccount> account_;
  std::string input_;
  size_t input_size_ = 0;              // The received part of `input_`.
  size_t unreported_input_bytes_ = 0;  // Since the last call of ReportPartialMessage.
  std::list<OutgoingMessage> output_;
  size_t output_bytes_ = 0;
  size_t uncounted_output_bytes_ = 0;
  std::optional<beast::websocket::close_reason> close_reason_;
  bool is_open_ = false;  // Between the opening and the closing handshake.
  bool is_reading_ = false;
  bool is_writing_ = false;
  std::optional<TimePoint> last_write_start_time_;  // At the last call of CheckTimers.
  std::atomic<bool> is_disconnected_ = false;
  TimePoint last_message_time_ = GetSystemRuntime().GetTime();
  TimePoint deadline_ = last_message_time_ + kHttpHeadTimeout;
  TimePoint ping_time_ = last_message_time_ + kPingInterval;
  const std::unique_ptr<WebSocketHandler> handler_;
};

WebSocketClients::~WebSocketClients() {
  for (const auto& client : ListClients()) client->PostDisconnect();
  MutexLock lock(mutex_);
  while (server_.connection_count_ != 0) clients_destroyed_.wait(lock);
}

void WebSocketClients::AddConnection(std::shared_ptr<Socket> socket, const HttpHead& head,
                                     const std::string& subprotocol,
                                     const WebSocketHandlerFactory& create_handler) {
  const ConnectionId connection_id = ++last_connection_id_;
  const auto client =
      std::make_shared<Client>(*this, connection_id, std::move(socket), create_handler);
  client->GetStrand().DispatchFunction([this, connection_id, client, head, subprotocol] {
    {
      const MutexLock lock(mutex_);
      clients_.emplace(connection_id, client);
    }
    client->StartHandshake(head, subprotocol);
  });
}

std::vector<std::shared_ptr<WebSocketClients::Client>> WebSocketClients::ListClients() {
  std::vector<std::shared_ptr<Client>> clients;
  const MutexLock lock(mutex_);
  clients.reserve(clients_.size());
  for (const auto& [connection_id, client] : clients_) clients.push_back(client);
  return clients;
}

void WebSocketClients::ReportPurge(const std::string& database_name) {
  for (const std::shared_ptr<Client>& client : ListClients()) client->PostPurge(database_name);
}

void WebSocketClients::CheckTimers() {
  for (const auto& client : ListClients()) {
    client->GetStrand().DispatchFunction([client] { client->CheckTimers(); });
  }
}

std::shared_ptr<WebSocketClients::Client> WebSocketClients::RemoveClient(
    ConnectionId connection_id) {
  eviction_order_.Remove(connection_id);
  const auto entry = clients_.extract(connection_id);
  return entry ? entry.mapped() : nullptr;
}

void WebSocketClients::SetEvictionEntry(ConnectionId connection_id,
                                        WaitingConnections::Entry entry) {
  MutexLock lock(mutex_);
  if (!clients_.contains(connection_id)) return;
  eviction_order_.Remove(connection_id);
  eviction_order_.Add(connection_id, std::move(entry));
  while (eviction_order_.GetTotalWeight() > server_.limits_.max_buffer_bytes) {
    std::shared_ptr<Client> client = RemoveClient(*eviction_order_.FindEvictionCandidate());
    const ScopedUnlock unlock(mutex_);
    std::exchange(client, nullptr)->PostDisconnect();
  }
}

bool IsWebSocketUpgrade(const HttpHead& head) {
  return head.method == "GET" && HasFieldToken(head, "Upgrade", "websocket");
}

bool OffersSubprotocol(const HttpHead& head, std::string_view subprotocol) {
  return HasFieldToken(head, "Sec-WebSocket-Protocol", subprotocol);
}

Status WebSocketServer::AcceptConnection(HttpExchange& exchange, const std::string& subprotocol,
                                         const WebSocketHandlerFactory& create_handler) {
  if (drain_start_time_.load() != kNoDeadline) {
    return {StatusCode::kUnavailable, "the node is shutting down; connect to another node"};
  }
  MutexLock lock(mutex_);
  if (!clients_) clients_ = std::make_unique<WebSocketClients>(*this);
  WebSocketClients& clients = *clients_;
  lock.unlock();
  ASSIGN_OR_RETURN(std::shared_ptr<Socket> socket, exchange.DetachSocket());
  clients.AddConnection(std::move(socket), exchange.GetHead(), subprotocol, create_handler);
  return {};
}

WebSocketServer::WebSocketServer(const HttpService& service, EventLoopPool& loops,
                                 WebSocketLimits limits)
    : service_(service), loops_(loops), limits_(limits) {}

WebSocketServer::~WebSocketServer() {
  LogExceptions([this] { Stop(); });
}

void WebSocketServer::ReportPurge(const std::string& database_name) {
  const MutexLock lock(mutex_);
  if (clients_) clients_->ReportPurge(database_name);
}

void WebSocketServer::Stop() {
  const MutexLock lock(mutex_);
  clients_.reset();
}

}  // namespace coldpage
