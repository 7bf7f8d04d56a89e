#include "net/http_client.h"

#include "util/cancellation.h"
#include "util/future.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr size_t kControlLoopIndex = 0;
constexpr size_t kBulkLoopIndex = 1;
constexpr size_t kFirstInteractiveLoopIndex = 2;
// A narrow round then wakes one thread, and a wide one uses all.
constexpr uint64_t kConsecutiveRequestsPerLoop = 16;

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::Create(const std::string& url,
                                                       const HttpClientOptions& options) {
  // This registers OpenSSL's exit handler, which must run after one that closes the client.
  RETURN_IF_ERROR(InitializeOpenSsl());
  auto route = Route::Create(url, options.ca_bundle_path, options.environment);
  if (!route.ok()) return Status(StatusCode::kInvalidArgument, route.status().message());
  auto client = std::make_unique<HttpClient>(*std::move(route), options);
  for (Connector& connector : client->connectors_)
    RETURN_IF_ERROR(connector.Start("coldpage-conn"));
  for (TransferLoop& loop : client->loops_) RETURN_IF_ERROR(loop.Start("coldpage-http"));
  return client;
}

HttpClient::HttpClient(std::unique_ptr<Route> route, const HttpClientOptions& options)
    : route_(std::move(route)),
      pool_(std::make_shared<ConnectionPool>(
          [] { return GetSystemRuntime().GetTime(); },
          ConnectionPoolOptions{options.min_connection_count, route_->UsesTls(),
                                [this](size_t count) { WakeConnectors(count); },
                                GetThreadCpuTime})) {
  loops_.emplace_back(*pool_, *route_, TrafficClass::kControl, options.user_agent);
  loops_.emplace_back(*pool_, *route_, TrafficClass::kBulk, options.user_agent);
  for (size_t index = 0; index < options.thread_count; ++index) {
    loops_.emplace_back(*pool_, *route_, TrafficClass::kInteractive, options.user_agent);
  }
  for (size_t index = 0; index < options.handshake_thread_count; ++index) {
    connectors_.emplace_back(pool_, *route_, options.resolve_address, index == 0);
  }
}

HttpClient::~HttpClient() {
  Close();
  for (Connector& connector : connectors_) connector.Stop();
  for (TransferLoop& loop : loops_) loop.Stop();
}

void HttpClient::WakeConnectors(size_t count) {
  for (size_t index = 0; index < std::min(count, connectors_.size()); ++index) {
    connectors_[index].PostTask([] {});
  }
}

uint64_t HttpClient::Submit(TrafficClass traffic_class, HttpRequestBuilder build_request,
                            HttpCallback callback) {
  const uint64_t sequence_number = ++request_count_;
  size_t loop_index = traffic_class == TrafficClass::kControl ? kControlLoopIndex : kBulkLoopIndex;
  if (traffic_class == TrafficClass::kInteractive) {
    loop_index = kFirstInteractiveLoopIndex + sequence_number / kConsecutiveRequestsPerLoop %
                                                  (loops_.size() - kFirstInteractiveLoopIndex);
  }
  const uint64_t request_id = sequence_number * loops_.size() + loop_index;
  TransferLoop& loop = loops_[loop_index];
  ++unstarted_request_count_;
  loop.PostTask([this, &loop, request_id, build_request = std::move(build_request),
                 callback = std::move(callback)]() mutable {
    loop.StartRequest(request_id, std::exchange(build_request, nullptr), std::move(callback));
    --unstarted_request_count_;
  });
  return request_id;
}

void HttpClient::Cancel(uint64_t request_id, uint64_t max_drain_bytes) {
  TransferLoop& loop = loops_[request_id % loops_.size()];
  loop.PostTask([=, &loop] { loop.CancelRequest(request_id, max_drain_bytes); });
}

size_t HttpClient::CountReadyConnections() const {
  const size_t ready_count = pool_->CountReadyConnections();
  return ready_count - std::min(ready_count, unstarted_request_count_.load());
}

void HttpClient::Close() {
  pool_->Close();
  for (Connector& connector : connectors_) connector.CancelAttempts();
  for (TransferLoop& loop : loops_) loop.RunTask([&loop] { loop.Close(); });
}

Result<HttpClientResponse> ExecuteHttpRequest(const HttpClientRequest& request,
                                              HttpClientOptions options) {
  if (request.should_bypass_proxy) {
    options.environment = [environment = std::move(options.environment)](const char* name) {
      return name == std::string_view("no_proxy") ? "*" : environment(name);
    };
  }
  ASSIGN_OR_RETURN(const auto client, HttpClient::Create(request.url, options));
  Runtime& runtime = GetSystemRuntime();
  const Future<Result<HttpClientResponse>> future(runtime);
  client->Submit(
      TrafficClass::kControl, [&request] { return request; },
      [future](Result<HttpClientResponse> result) { future.SetValue(std::move(result)); });
  const TimePoint deadline =
      request.timeout.count() > 0 ? runtime.GetTime() + request.timeout : kNoDeadline;
  const CancellationCheck* const is_cancelled = CancellationScope::GetCurrentCheck();
  while (!future.WaitUntil(std::min(deadline, runtime.GetTime() + kCancellationCheckInterval))) {
    if (runtime.GetTime() >= deadline) {
      return MakeError(StatusCode::kUnavailable, "timeout after {} ms", request.timeout.count());
    }
    if (is_cancelled != nullptr && (*is_cancelled)())
      return Status(StatusCode::kCancelled, "the request was cancelled");
  }
  return future.WaitForValue();
}

}  // namespace coldpage
