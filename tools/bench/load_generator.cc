#include "tools/bench/load_generator.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <random>
#include <regex>
#include <thread>

#include "tools/bench/health_checker.h"
#include "tools/store/profile.h"
#include "util/bytes.h"

namespace coldpage::bench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using ErrorCode = boost::system::error_code;

constexpr size_t kReadBufferBytes = 16 * kKiB;
constexpr std::chrono::milliseconds kStartDelay(100);
constexpr std::chrono::microseconds kStartDelayPerSession(3);

struct Node {
  std::string authority;
  tcp::endpoint endpoint;
};

Result<Node> ResolveNode(const std::string& url) {
  static const std::regex kUrl(R"(http://(\[?([^/\]]+)\]?:(\d+))/?)");
  std::smatch match;
  if (!std::regex_match(url, match, kUrl)) {
    return MakeError(StatusCode::kInvalidArgument, "node URL {:?} is not http://HOST:PORT", url);
  }
  asio::io_context loop;
  ErrorCode error;
  const auto endpoints = tcp::resolver(loop).resolve(match.str(2), match.str(3), error);
  if (error) return MakeError(StatusCode::kUnavailable, "resolve {}: {}", url, error.message());
  return Node{match.str(1), *endpoints.begin()};
}

// What the threads of one run share.
struct Run {
  const LoadOptions& options;
  std::vector<Node> nodes;
  TimePoint start_time;
  std::optional<HealthChecker> health_checker;
};

// The event loop and the idle connections of one thread.
struct Worker {
  explicit Worker(size_t node_count) : idle_sockets(node_count) {}

  asio::io_context loop{1};
  std::vector<std::vector<tcp::socket>> idle_sockets;  // By node.
  std::mt19937_64 generator{std::random_device()()};
};

class SessionRunner : public std::enable_shared_from_this<SessionRunner> {
 public:
  SessionRunner(Run& run, Worker& worker, Session& session)
      : run_(run),
        worker_(worker),
        session_(session),
        own_sockets_(run.options.shares_connections ? 0 : run.nodes.size()) {}

  void ScheduleCall() {
    const size_t call_index = session_.outcomes.size();
    const double now_ms = std::max(GetElapsedMs(), 0.0);
    const double repeat_ms = ToMilliseconds(run_.options.repeat_duration);
    if (session_.calls.empty() ||
        (repeat_ms > 0 ? now_ms >= repeat_ms : call_index == session_.calls.size())) {
      return;
    }
    call_ = &session_.calls[call_index % session_.calls.size()];
    outcome_ = {.query = call_->query, .start_ms = call_->at_ms.value_or(now_ms)};
    const double due_ms = std::max(outcome_.start_ms, now_ms);
    timer_.expires_at(run_.start_time + rig::FromMilliseconds(due_ms));
    timer_.async_wait([self = shared_from_this(), due_ms](ErrorCode) {
      self->outcome_.send_lag_ms = self->GetElapsedMs() - due_ms;
      self->StartCall();
    });
  }

 private:
  double GetElapsedMs() const { return ToMilliseconds(Clock::now() - run_.start_time); }

  std::vector<tcp::socket>& GetIdleSockets() {
    return (run_.options.shares_connections ? worker_.idle_sockets : own_sockets_)[node_index_];
  }

  void StartCall() {
    const uint64_t random_number = worker_.generator();
    node_index_ = run_.health_checker ? run_.health_checker->SelectNode(random_number)
                                      : random_number % run_.nodes.size();
    node_index_ = call_->node_index.value_or(node_index_);
    outcome_.entry_node = run_.nodes[node_index_].authority;
    timer_.expires_after(run_.options.timeout);
    timer_.async_wait(
        [self = shared_from_this(), call_index = session_.outcomes.size()](ErrorCode error) {
          if (!error && self->session_.outcomes.size() == call_index) self->socket_.close(error);
        });
    if (TakeIdleSocket()) return SendRequest();
    socket_.async_connect(run_.nodes[node_index_].endpoint,
                          [self = shared_from_this()](ErrorCode error) {
                            if (error) return self->FinishCall(error);
                            self->socket_.set_option(tcp::no_delay(true), error);
                            self->SendRequest();
                          });
  }

  // Skips the connections that the node has closed, so that no request is ever retried.
  bool TakeIdleSocket() {
    for (std::vector<tcp::socket>& sockets = GetIdleSockets(); !sockets.empty();) {
      tcp::socket socket = std::move(sockets.back());
      sockets.pop_back();
      char byte = 0;
      if (recv(socket.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN) {
        socket_ = std::move(socket);
        return true;
      }
    }
    return false;
  }

  void SendRequest() {
    const std::string& token = run_.options.token;
    request_text_ = fmt::format(
        "POST /db/{}/v2/pipeline HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
        "{}Content-Length: {}\r\n\r\n{}",
        call_->database_name != nullptr ? *call_->database_name : session_.database_name,
        run_.nodes[node_index_].authority,
        token.empty() ? "" : "Authorization: Bearer " + token + "\r\n", outcome_.query->body.size(),
        outcome_.query->body);
    asio::async_write(socket_, asio::buffer(request_text_),
                      [self = shared_from_this()](ErrorCode error, size_t) {
                        error ? self->FinishCall(error) : self->ReadReply();
                      });
  }

  void ReadReply() {
    parser_ = std::make_unique<http::response_parser<http::string_body>>();
    parser_->body_limit(kGiB);
    buffer_.reserve(kReadBufferBytes);
    http::async_read(
        socket_, buffer_, *parser_,
        [self = shared_from_this()](ErrorCode error, size_t) { self->FinishCall(error); });
  }

  void FinishCall(ErrorCode error) {
    outcome_.latency_ms = GetElapsedMs() - outcome_.start_ms;
    if (error) {
      outcome_.body = error == asio::error::operation_aborted ? "timeout" : error.message();
    } else {
      outcome_.http_status = static_cast<int>(parser_->get().result_int());
      if (!run_.options.discards_replies) outcome_.body = std::move(parser_->get().body());
      outcome_.server_timing = parser_->get()["Server-Timing"];
      if (parser_->keep_alive()) GetIdleSockets().push_back(std::move(socket_));
    }
    socket_ = tcp::socket(worker_.loop);
    timer_.cancel();
    buffer_ = {};
    parser_.reset();
    session_.outcomes.push_back(std::move(outcome_));
    ScheduleCall();
  }

  Run& run_;
  Worker& worker_;
  Session& session_;
  std::vector<std::vector<tcp::socket>> own_sockets_;  // By node.
  const Call* call_ = nullptr;
  asio::steady_timer timer_{worker_.loop};
  tcp::socket socket_{worker_.loop};
  size_t node_index_ = 0;
  std::string request_text_;
  boost::beast::flat_buffer buffer_;
  std::unique_ptr<http::response_parser<http::string_body>> parser_;
  Outcome outcome_;
};

}  // namespace

Result<Duration> RunSessions(std::span<Session> sessions, const LoadOptions& options) {
  Run run{.options = options};
  for (const std::string& url : options.node_urls) {
    ASSIGN_OR_RETURN(run.nodes.emplace_back(), ResolveNode(url));
  }
  if (run.nodes.empty()) return Status(StatusCode::kInvalidArgument, "no node URL is given");
  if (options.checks_health) run.health_checker.emplace(options.node_urls);
  const Duration start_delay =
      options.start_time ? *options.start_time - std::chrono::system_clock::now()
                         : Duration(kStartDelay + kStartDelayPerSession * std::ssize(sessions));
  if (start_delay < Duration::zero()) {
    return MakeError(StatusCode::kInvalidArgument, "the start time passed {:.0f} ms ago",
                     ToMilliseconds(-start_delay));
  }
  run.start_time = Clock::now() + start_delay;

  std::vector<std::unique_ptr<Worker>> workers(options.thread_count);
  for (auto& worker : workers) worker = std::make_unique<Worker>(run.nodes.size());
  for (size_t index = 0; index < sessions.size(); ++index) {
    std::make_shared<SessionRunner>(run, *workers[index % workers.size()], sessions[index])
        ->ScheduleCall();
  }
  std::vector<std::jthread> threads;
  threads.reserve(workers.size());
  for (auto& worker : workers) threads.emplace_back([&worker] { worker->loop.run(); });
  threads.clear();
  return Clock::now() - run.start_time;
}

}  // namespace coldpage::bench
