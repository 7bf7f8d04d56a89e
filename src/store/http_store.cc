#include "store/http_store.h"

#include <atomic>

namespace coldpage {
namespace {

// Hashing or encrypting a larger upload would delay the thread that queries wait for.
constexpr uint64_t kMaxInteractiveUploadBytes = 256 * kKiB;
// A new TLS connection costs more CPU than receiving this. See journal/connection-pool.md.
constexpr uint64_t kMaxTlsDrainBytes = 2 * kMiB;
// A request is cancelled to free bandwidth, so less of its reply is received than of a duplicate.
constexpr uint64_t kMaxCancelledTlsDrainBytes = 64 * kKiB;
// The handshakes of one thread run one after another.
constexpr size_t kMaxTlsHandshakesPerRound = 4;
// The CPU time of a handshake is 1 to 5 ms, depending on the system's key exchange group.
constexpr Duration kTlsHandshakeTime = std::chrono::milliseconds(3);

static_assert(kMaxResponseBytes == kMaxHttpResponseBytes);

TrafficClass SelectTrafficClass(const StoreRequest& request) {
  if (request.is_control) return TrafficClass::kControl;
  return request.is_bulk || request.body.size() > kMaxInteractiveUploadBytes
             ? TrafficClass::kBulk
             : TrafficClass::kInteractive;
}

class HttpStore final : public ObjectStore {
 public:
  HttpStore(std::unique_ptr<StoreService> service, std::unique_ptr<HttpClient> client,
            size_t handshake_thread_count)
      : service_(std::move(service)),
        handshake_thread_count_(handshake_thread_count),
        client_(std::move(client)) {}
  ~HttpStore() override { service_->StopCredentialRefreshes(); }

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    client_->SetSaturated(request.is_saturated);
    const auto call = std::make_shared<Call>(Call{std::move(request), std::move(callback)});
    if (call->request.on_headers && call->request.on_progress) {
      call->request.on_headers = [&headers_time = call->headers_time,
                                  on_headers = std::move(call->request.on_headers)](uint64_t size) {
        headers_time = GetSystemRuntime().GetTime();
        on_headers(size);
      };
    }
    return client_->Submit(
        SelectTrafficClass(call->request), [this, call] { return BuildRequest(*call); },
        [this, call](Result<HttpClientResponse> response) {
          if (response.ok() && !has_replied_) has_replied_ = true;
          Result<StoreResponse> result = ParseResponse(*call, std::move(response));
          if (result.ok() && call->headers_time) {
            result->transfer_time = GetSystemRuntime().GetTime() - *call->headers_time;
          }
          call->callback(std::move(result));
        });
  }

  void Cancel(StoreRequestId request_id) override {
    client_->Cancel(request_id,
                    uses_tls_ ? kMaxCancelledTlsDrainBytes : StoreTraits().max_drain_bytes);
  }

  void OpenConnections(size_t request_count) override { client_->OpenConnections(request_count); }

  void CloseConnections() override {
    service_->StopCredentialRefreshes();
    client_->Close();
  }

  std::string GetEndpoint() const override { return service_->GetEndpoint(); }

  StoreTraits GetTraits() const override {
    StoreTraits traits{.is_remote = true, .has_replied = has_replied_};
    if (uses_tls_) {
      traits.max_drain_bytes = kMaxTlsDrainBytes;
      traits.connection_setup_time = kTlsHandshakeTime / handshake_thread_count_;
      traits.ready_connection_count =
          kMaxTlsHandshakesPerRound * handshake_thread_count_ + client_->CountReadyConnections();
    }
    return traits;
  }

 private:
  struct Call {
    StoreRequest request;
    StoreCallback callback;
    std::optional<TimePoint> headers_time;
    bool is_valid = false;
  };

  Result<HttpClientRequest> BuildRequest(Call& call) {
    RETURN_IF_ERROR(ValidateRequest(call.request));
    call.is_valid = true;
    ASSIGN_OR_RETURN(HttpClientRequest request, service_->BuildRequest(call.request));
    // A proxy can change this header, so it is not signed.
    if (request.method == "GET") request.headers.emplace_back("cache-control", "no-cache");
    return request;
  }

  Result<StoreResponse> ParseResponse(const Call& call, Result<HttpClientResponse> response) const {
    if (!call.is_valid) return response.status();
    Result<StoreResponse> result = response.ok()
                                       ? service_->ParseResponse(call.request, *std::move(response))
                                       : Result<StoreResponse>(response.status());
    if (result.ok()) return result;
    return result.status().AddContext(fmt::format("{} {}{}", GetMethodName(call.request.method),
                                                  service_->GetStoreUrl(), call.request.key));
  }

  const std::unique_ptr<StoreService> service_;
  const bool uses_tls_ = service_->GetEndpoint().starts_with("https://");
  const size_t handshake_thread_count_;
  std::atomic<bool> has_replied_ = false;
  // Last, because the client runs callbacks until it is destroyed.
  const std::unique_ptr<HttpClient> client_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenHttpStore(std::unique_ptr<StoreService> service,
                                                   const StoreOptions& options,
                                                   HttpClientOptions client_options) {
  client_options.min_connection_count = options.idle_connection_count;
  client_options.thread_count = std::max<size_t>(options.transfer_thread_count, 1);
  // Without a pool, each request of the first rounds waits for a handshake.
  if (options.idle_connection_count == 0) {
    client_options.handshake_thread_count = client_options.thread_count;
  }
  ASSIGN_OR_RETURN(auto client, HttpClient::Create(service->GetEndpoint(), client_options));
  return std::make_shared<HttpStore>(std::move(service), std::move(client),
                                     client_options.handshake_thread_count);
}

}  // namespace coldpage
