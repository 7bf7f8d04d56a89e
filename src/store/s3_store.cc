#include "store/s3_store.h"

#include <atomic>

#include "net/http_client.h"
#include "store/credential_cache.h"
#include "store/s3_protocol.h"
#include "store/sigv4.h"
#include "store/text_formats.h"
#include "util/process_limits.h"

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

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Config config, std::shared_ptr<CredentialCache> credential_cache,
          std::unique_ptr<HttpClient> client, size_t handshake_thread_count)
      : config_(std::move(config)),
        credential_cache_(std::move(credential_cache)),
        signer_(config_.region),
        handshake_thread_count_(handshake_thread_count),
        client_(std::move(client)) {}
  ~S3Store() override { credential_cache_->StopRefreshes(); }

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    client_->SetSaturated(request.is_saturated);
    const auto call = std::make_shared<Call>(Call{std::move(request), std::move(callback)});
    return client_->Submit(
        SelectTrafficClass(call->request), [this, call] { return BuildRequest(*call); },
        [this, call](Result<HttpClientResponse> response) {
          if (response.ok() && !has_replied_) has_replied_ = true;
          call->callback(ParseResponse(*call, std::move(response)));
        });
  }

  void Cancel(StoreRequestId request_id) override {
    client_->Cancel(request_id,
                    config_.UsesTls() ? kMaxCancelledTlsDrainBytes : StoreTraits().max_drain_bytes);
  }

  void OpenConnections(size_t request_count) override { client_->OpenConnections(request_count); }

  void CloseConnections() override {
    credential_cache_->StopRefreshes();
    client_->Close();
  }

  std::string GetEndpoint() const override { return config_.bucket_url; }

  StoreTraits GetTraits() const override {
    StoreTraits traits{.is_remote = true, .has_replied = has_replied_};
    if (config_.UsesTls()) {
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
    bool is_valid = false;
    bool is_unsigned = false;
  };

  Result<HttpClientRequest> BuildRequest(Call& call) {
    RETURN_IF_ERROR(ValidateRequest(call.request));
    call.is_valid = true;
    ASSIGN_OR_RETURN(const auto credentials, credential_cache_->GetCredentials());
    HttpClientRequest request = BuildS3Request(config_, call.request);
    call.is_unsigned = credentials->access_key_id.empty();
    // The store checks a digest of each body, because TLS can end at a gateway in front of it.
    if (!call.is_unsigned) {
      signer_.SignRequest(request, ComputeSha256Hex(request.body.view()), *credentials,
                          GetSystemRuntime().GetWallTime());
    } else if (call.request.method == StoreMethod::kPut) {
      request.headers.emplace_back("content-md5", ComputeMd5Base64(request.body.view()));
    }
    // A proxy can change this header, so it is not signed.
    if (request.method == "GET") request.headers.emplace_back("cache-control", "no-cache");
    return request;
  }

  Result<StoreResponse> ParseResponse(const Call& call, Result<HttpClientResponse> response) const {
    const StoreRequest& request = call.request;
    Status error = response.status();
    if (!call.is_valid) return error;
    if (response.ok() && IsExpiredTokenResponse(*response) && credential_cache_->RequestRefresh()) {
      error = {StatusCode::kUnavailable, "the AWS session token has expired"};
    } else if (response.ok()) {
      const std::optional<StoreTime> store_time = ParseStoreTime(*response);
      Result<StoreResponse> result = ParseS3Response(config_, request, *std::move(response));
      if (result.ok()) result->store_time = store_time;
      if (result.ok()) return result;
      error = result.status();
      if (error.code() == StatusCode::kPermissionDenied && call.is_unsigned) {
        error = error.AddContext("no AWS credentials are configured");
      }
    }
    return error.AddContext(fmt::format("{} s3://{}/{}{}", GetMethodName(request.method),
                                        config_.bucket, config_.key_prefix, request.key));
  }

  const S3Config config_;
  const std::shared_ptr<CredentialCache> credential_cache_;
  RequestSigner signer_;
  const size_t handshake_thread_count_;
  std::atomic<bool> has_replied_ = false;
  // Last, because the client runs callbacks until it is destroyed.
  const std::unique_ptr<HttpClient> client_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenS3Store(const std::string& url,
                                                 const StoreOptions& options,
                                                 const Environment& environment) {
  ASSIGN_OR_RETURN(const AwsProfile profile, LoadAwsProfile(environment));
  ASSIGN_OR_RETURN(S3Config config, LoadS3Config(url, environment, profile));
  ASSIGN_OR_RETURN(
      const CredentialSource source,
      SelectCredentialSource(environment, profile,
                             {config.region, config.bucket_url, config.has_explicit_endpoint}));
  HttpClientOptions client_options{options.user_agent, config.ca_bundle_path, environment};
  GrowDescriptorTable();
  ASSIGN_OR_RETURN(auto credential_cache,
                   CredentialCache::Create(GetSystemRuntime(), [source, client_options] {
                     return source([&](const HttpClientRequest& request) {
                       return ExecuteHttpRequest(request, client_options);
                     });
                   }));
  client_options.min_connection_count = options.idle_connection_count;
  client_options.thread_count = std::max<size_t>(options.transfer_thread_count, 1);
  // Without a pool, each request of the first rounds waits for a handshake.
  if (options.idle_connection_count == 0) {
    client_options.handshake_thread_count = client_options.thread_count;
  }
  ASSIGN_OR_RETURN(auto client, HttpClient::Create(config.bucket_url, client_options));
  return std::make_shared<S3Store>(std::move(config), std::move(credential_cache),
                                   std::move(client), client_options.handshake_thread_count);
}

}  // namespace coldpage
