#include "store/http_client.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "store/http_transfer.h"
#include "store/socket_poller.h"
#include "util/future.h"
#include "util/signal_mask.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Servers close idle connections after about 20 s, and a request can cross that close.
constexpr seconds kMaxIdleTime(15);
// A pooled connection is replaced this long before it expires.
constexpr seconds kReplacementLeadTime(1);
constexpr long kMaxCachedConnectionCount = 2048;
// A TLS handshake occupies the thread for milliseconds, so the pool starts one at each check.
constexpr size_t kMaxTlsHandshakesPerCheck = 1;
constexpr size_t kMaxPoolHandshakeCount = 64;
// With these, OpenConnections keeps the thread busy while the server computes its key share.
constexpr size_t kMaxRequestedHandshakeCount = 2;
// A wide round is often followed by a wider one, so the pool grows while it is in flight.
constexpr size_t kIdleConnectionsPerTransfer = 6;
constexpr size_t kMaxPoolGrowthFactor = 4;
// One round is too short for many TLS handshakes, so the pool keeps its size for later queries.
constexpr seconds kPoolShrinkDelay(30);
constexpr milliseconds kBusyPoolCheckInterval(10);
constexpr milliseconds kIdlePoolCheckInterval(250);
constexpr seconds kFailedHandshakeBackoff(1);
constexpr double kRequestsPerSpareConnection = 64;
constexpr size_t kMaxStartsPerIteration = 32;

Status MakeCancelledError() { return {StatusCode::kCancelled, "the request was cancelled"}; }

class CurlHttpClient final : public HttpClient {
 public:
  explicit CurlHttpClient(HttpClientOptions options) : options_(std::move(options)) {
    COLDPAGE_CHECK(multi_handle_ != nullptr && share_handle_ != nullptr);
    poller_.AttachMultiHandle(multi_handle_);
    curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, kMaxCachedConnectionCount);
    curl_share_setopt(share_handle_, CURLSHOPT_SHARE, CURL_LOCK_DATA_SSL_SESSION);
    if (options_.idle_connection_count > 0) pool_check_time_ = runtime_.GetTime();
  }

  ~CurlHttpClient() override {
    if (thread_.joinable()) {
      PostCommand([this] { is_stopping_ = true; });
      thread_.join();
    }
    curl_multi_cleanup(multi_handle_);
    curl_share_cleanup(share_handle_);
  }

  Status Start() {
    if (!poller_.IsValid()) return MakeErrnoError("creating the HTTP client's epoll instance");
    const ScopedWorkerSignalMask signal_mask;
    thread_ = std::thread([this] { RunLoop(); });
    return {};
  }

  uint64_t Submit(RequestBuilder build_request, HttpCallback callback) override {
    const uint64_t request_id = next_request_id_++;
    ++queued_request_count_;
    PostCommand([this, request_id, build_request = std::move(build_request),
                 callback = std::move(callback)]() mutable {
      StartRequest(request_id, build_request, std::move(callback));
    });
    return request_id;
  }

  void Cancel(uint64_t request_id) override {
    PostCommand([this, request_id] { CancelTransfer(request_id); });
  }

  void OpenConnections(size_t connection_count) override {
    PostCommand([this, connection_count] {
      const size_t open_count = CountIdleConnections() + transfers_.size();
      unopened_connection_count_ = connection_count - std::min(open_count, connection_count);
    });
  }

  void CancelHandshakes() override {
    const Future<Status> completion(runtime_);
    PostCommand([this, completion] {
      unopened_connection_count_ = 0;
      for (auto entry = transfers_.begin(); entry != transfers_.end();) {
        const auto& [request_id, active] = *entry++;
        if (!active.callback) RemoveTransfer(request_id);
      }
      pool_handshake_count_ = 0;
      completion.SetValue({});
    });
    completion.WaitUntil(kNoDeadline);
  }

  size_t GetIdleConnectionCount() const override {
    return std::max<int64_t>(idle_connection_count_ - queued_request_count_, 0);
  }

 private:
  struct ActiveTransfer {
    std::unique_ptr<HttpTransfer> transfer;
    HttpCallback callback;  // Empty for a handshake of the pool.
  };

  void PostCommand(Task command) {
    const MutexLock lock(mutex_);
    if (commands_.empty()) poller_.Interrupt();
    commands_.push_back(std::move(command));
  }

  void RunLoop() {
    pthread_setname_np(pthread_self(), "coldpage-http");
    while (!is_stopping_) {
      poller_.ProcessEvents(pool_check_time_);
      FinishCompletedTransfers();
      RunCommands();
      if (pool_check_time_ <= runtime_.GetTime()) ReplenishPool();
      for (; unopened_connection_count_ > 0 && pool_handshake_count_ < kMaxRequestedHandshakeCount;
           --unopened_connection_count_) {
        StartHandshake();
      }
      // A pool counts its connections at each check.
      if (options_.idle_connection_count == 0 && !options_.pool_url.empty()) {
        idle_connection_count_ = CountIdleConnections() + pool_handshake_count_;
      }
    }
    // A callback can submit another request.
    do {
      while (!transfers_.empty()) CancelTransfer(transfers_.begin()->first);
    } while (RunCommands());
  }

  // Returns whether there was a command. A long backlog alternates with socket events.
  bool RunCommands() {
    for (size_t count = 0; count < kMaxStartsPerIteration; ++count) {
      MutexLock lock(mutex_);
      if (commands_.empty()) return count > 0;
      const Task command = std::move(commands_.front());
      commands_.pop_front();
      lock.unlock();
      command();
    }
    poller_.Interrupt();
    return true;
  }

  void StartRequest(uint64_t request_id, const RequestBuilder& build_request,
                    HttpCallback callback) {
    --queued_request_count_;
    --idle_connection_count_;
    handshake_budget_ = std::min<double>(handshake_budget_ + 1 / kRequestsPerSpareConnection,
                                         options_.idle_connection_count);
    Result<HttpClientRequest> request = build_request();
    if (!request.ok()) return callback(request.status());
    if (std::exchange(is_pool_idle_, false)) {
      pool_check_time_ = runtime_.GetTime() + kBusyPoolCheckInterval;
    }
    AddTransfer(request_id, {std::make_unique<HttpTransfer>(*std::move(request), options_),
                             std::move(callback)});
  }

  void AddTransfer(uint64_t request_id, ActiveTransfer active) {
    CURL* const handle = active.transfer->GetHandle();
    poller_.AttachEasyHandle(handle);
    curl_easy_setopt(handle, CURLOPT_SHARE, share_handle_);
    curl_easy_setopt(handle, CURLOPT_MAXAGE_CONN, static_cast<long>(kMaxIdleTime.count()));
    curl_easy_setopt(handle, CURLOPT_PRIVATE, reinterpret_cast<void*>(request_id));
    COLDPAGE_CHECK(curl_multi_add_handle(multi_handle_, handle) == CURLM_OK);
    transfers_.emplace(request_id, std::move(active));
  }

  // Returns an empty transfer if the request has ended.
  ActiveTransfer RemoveTransfer(uint64_t request_id) {
    auto entry = transfers_.extract(request_id);
    if (!entry) return {};
    curl_multi_remove_handle(multi_handle_, entry.mapped().transfer->GetHandle());
    return std::move(entry.mapped());
  }

  void CancelTransfer(uint64_t request_id) {
    const ActiveTransfer active = RemoveTransfer(request_id);
    if (active.callback) active.callback(MakeCancelledError());
  }

  void FinishCompletedTransfers() {
    int queued_count = 0;
    while (const CURLMsg* const message = curl_multi_info_read(multi_handle_, &queued_count)) {
      const CURLcode code = message->data.result;
      void* request_id = nullptr;
      curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &request_id);
      ActiveTransfer active = RemoveTransfer(reinterpret_cast<uint64_t>(request_id));
      if (code == CURLE_PEER_FAILED_VERIFICATION && active.transfer->SwitchToCaBundle()) {
        options_.ca_directory.clear();
        AddTransfer(reinterpret_cast<uint64_t>(request_id), std::move(active));
        continue;
      }
      if (active.callback) {
        active.callback(active.transfer->TakeResult(code));
        continue;
      }
      --pool_handshake_count_;
      if (!HttpTransfer::IsHandshakeComplete(code)) {
        unopened_connection_count_ = 0;
        pool_check_time_ = runtime_.GetTime() + kFailedHandshakeBackoff;
      }
    }
  }

  size_t CountIdleConnections() const {
    return poller_.CountIdleConnections(kMaxIdleTime - kReplacementLeadTime);
  }

  void StartHandshake() {
    auto transfer =
        std::make_unique<HttpTransfer>(HttpClientRequest{.url = options_.pool_url}, options_);
    transfer->LimitToHandshake();
    AddTransfer(next_request_id_++, {std::move(transfer)});
    ++pool_handshake_count_;
  }

  void ReplenishPool() {
    idle_connection_count_ = CountIdleConnections();
    const size_t ready_count = idle_connection_count_ + pool_handshake_count_;
    const size_t needed_count = std::clamp(
        kIdleConnectionsPerTransfer * (transfers_.size() - pool_handshake_count_),
        options_.idle_connection_count, kMaxPoolGrowthFactor * options_.idle_connection_count);
    if (needed_count >= pool_target_count_ || pool_shrink_time_ <= runtime_.GetTime()) {
      pool_target_count_ = needed_count;
      pool_shrink_time_ = runtime_.GetTime() + kPoolShrinkDelay;
    }
    size_t missing_count = pool_target_count_ - std::min(ready_count, pool_target_count_);
    missing_count = std::min<size_t>(missing_count, handshake_budget_);
    if (options_.pool_url.starts_with("https://")) {
      missing_count = std::min(missing_count, kMaxTlsHandshakesPerCheck);
    }
    is_pool_idle_ = missing_count == 0 && transfers_.empty();
    pool_check_time_ =
        runtime_.GetTime() + (is_pool_idle_ ? kIdlePoolCheckInterval : kBusyPoolCheckInterval);
    for (; missing_count > 0 && pool_handshake_count_ < kMaxPoolHandshakeCount; --missing_count) {
      --handshake_budget_;
      StartHandshake();
    }
  }

  Runtime& runtime_ = GetSystemRuntime();
  std::atomic<uint64_t> next_request_id_ = 1;
  std::atomic<int64_t> idle_connection_count_ = 0;
  std::atomic<int64_t> queued_request_count_ = 0;
  Mutex mutex_;
  std::deque<Task> commands_ GUARDED_BY(mutex_);

  // Used only by `thread_` while it runs.
  HttpClientOptions options_;
  double handshake_budget_ = options_.idle_connection_count;
  SocketPoller poller_;
  CURLM* const multi_handle_ = curl_multi_init();
  CURLSH* const share_handle_ = curl_share_init();
  std::unordered_map<uint64_t, ActiveTransfer> transfers_;
  size_t pool_handshake_count_ = 0;
  size_t unopened_connection_count_ = 0;  // Of those that OpenConnections requested.
  size_t pool_target_count_ = 0;
  TimePoint pool_shrink_time_;
  TimePoint pool_check_time_ = kNoDeadline;
  bool is_pool_idle_ = true;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::Create(HttpClientOptions options) {
  static const CURLcode kInitializationCode = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (kInitializationCode != CURLE_OK) {
    return MakeError(StatusCode::kInternal, "cannot initialize libcurl: {}",
                     curl_easy_strerror(kInitializationCode));
  }
  if (options.ca_directory.empty()) options.ca_directory = HttpTransfer::GetDefaultCaDirectory();
  auto client = std::make_unique<CurlHttpClient>(std::move(options));
  RETURN_IF_ERROR(client->Start());
  return client;
}

Result<HttpClientResponse> HttpClient::Execute(HttpClientRequest request) {
  const Future<Result<HttpClientResponse>> future(GetSystemRuntime());
  Submit([request = std::move(request)] { return request; },
         [future](Result<HttpClientResponse> result) { future.SetValue(std::move(result)); });
  return future.WaitForValue();
}

}  // namespace coldpage
