#include "tools/store/rig_server.h"

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <thread>

#include "tools/store/exchange.h"

namespace coldpage::rig {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::milliseconds kAcceptRetryDelay(5);
// Each waits for one reply of a shard at a time.
constexpr size_t kGatewayWorkerCount = 96;

class AsioRigServer final : public RigServer {
 public:
  AsioRigServer(const RigOptions& options, std::unique_ptr<ObjectStorage> storage,
                std::unique_ptr<RequestLog> request_log)
      : workers_(storage ? options.thread_count : kGatewayWorkerCount) {
    if (!storage) state_.shards = std::make_unique<ShardRouter>(options.shard_urls);
    state_.storage = std::move(storage);
    state_.request_log = std::move(request_log);
    state_.credentials = options.credentials;
    state_.SetProfile(options.profile);
    for (size_t index = 0; index < options.thread_count; ++index) loops_.emplace_back(1);
  }

  ~AsioRigServer() override {
    accept_loop_.stop();
    for (asio::io_context& loop : loops_) loop.stop();
    threads_.clear();
    // The workers finish first, because their handlers own sockets of the loops.
    workers_.join();
  }

  // Throws if an address or a TLS file cannot be used.
  void Listen(const RigOptions& options, const std::string& host, const std::string& port) {
    if (!options.tls_certificate_path.empty()) {
      tls_context_ = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_server);
      tls_context_->use_certificate_chain_file(options.tls_certificate_path);
      tls_context_->use_private_key_file(options.tls_key_path, asio::ssl::context::pem);
    }
    const std::string address = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
    tcp::endpoint endpoint = *tcp::resolver(accept_loop_).resolve(address, port);
    for (size_t index = 0; index < options.address_count; ++index) {
      if (index > 0)
        endpoint.address(asio::ip::address_v4(endpoint.address().to_v4().to_uint() + 1));
      endpoint = acceptors_.emplace_back(accept_loop_, endpoint).local_endpoint();
      AcceptConnection(acceptors_.back());
    }
    url_ = fmt::format("{}://{}:{}", tls_context_ ? "https" : "http", host, endpoint.port());
    threads_.emplace_back([this] { accept_loop_.run(); });
    if (!options.bandwidth_coordinator_url.empty()) {
      threads_.emplace_back(ShareBandwidth, options.bandwidth_coordinator_url,
                            std::ref(state_.bandwidth), [this] { return state_.GetProfile(); });
    }
    for (asio::io_context& loop : loops_) {
      threads_.emplace_back([&loop] {
        const auto work_guard = asio::make_work_guard(loop);
        loop.run();
      });
    }
  }

  std::string GetUrl() const override { return url_; }

 private:
  void AcceptConnection(tcp::acceptor& acceptor) {
    asio::io_context& loop = loops_[accepted_count_++ % loops_.size()];
    acceptor.async_accept(
        loop, [this, &acceptor](boost::system::error_code error, tcp::socket socket) {
          if (!error) {
            ServeConnection(std::move(socket), tls_context_.get(), state_, handle_request_);
            return AcceptConnection(acceptor);
          }
          // Without a free descriptor, connections wait in the listen backlog.
          const auto timer = std::make_shared<asio::steady_timer>(accept_loop_, kAcceptRetryDelay);
          timer->async_wait([this, &acceptor, timer](const auto&) { AcceptConnection(acceptor); });
        });
  }

  RigState state_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  const RequestHandler handle_request_ = [this](auto connection, auto received) {
    StartExchange(state_, workers_, std::move(connection), std::move(received));
  };
  asio::thread_pool workers_;
  std::deque<asio::io_context> loops_;
  asio::io_context accept_loop_{1};
  std::deque<tcp::acceptor> acceptors_;
  size_t accepted_count_ = 0;
  std::string url_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<RigServer>> RigServer::Start(const RigOptions& options) {
  const std::string& address = options.listen_address;
  const size_t colon_index = address.rfind(':');
  const std::string port = address.substr(colon_index + 1);
  if (colon_index == std::string::npos || colon_index == 0 ||
      ParseUnsigned(port).value_or(UINT64_MAX) > UINT16_MAX) {
    return MakeError(StatusCode::kInvalidArgument, "listen address {:?} is not HOST:PORT", address);
  }
  std::unique_ptr<ObjectStorage> storage;
  if (options.shard_urls.empty()) {
    ASSIGN_OR_RETURN(storage, ObjectStorage::Open(options.data_directory));
  }
  std::unique_ptr<RequestLog> request_log;
  if (!options.request_log_path.empty()) {
    ASSIGN_OR_RETURN(request_log, RequestLog::Open(options.request_log_path));
  }
  try {
    auto server =
        std::make_unique<AsioRigServer>(options, std::move(storage), std::move(request_log));
    server->Listen(options, address.substr(0, colon_index), port);
    return server;
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kIoError, "cannot listen on {}: {}", address, error.what());
  }
}

}  // namespace coldpage::rig
