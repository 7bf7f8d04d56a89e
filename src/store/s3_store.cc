#include "store/s3_store.h"

#include <atomic>
#include <span>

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
// Handshakes run one after another on the client's thread, and delay all of its transfers.
constexpr size_t kMaxTlsHandshakesPerRound = 4;
// The CPU time of a handshake is 1 to 5 ms, depending on the system's key exchange group.
constexpr Duration kTlsHandshakeTime = std::chrono::milliseconds(3);

// Each client has its own thread. The first sends bulk requests, and the others take turns.
class S3Store final : public ObjectStore {
 public:
  S3Store(S3Config config, std::shared_ptr<CredentialCache> credential_cache,
          std::vector<std::unique_ptr<HttpClient>> clients)
      : config_(std::move(config)),
        credential_cache_(std::move(credential_cache)),
        signers_(clients.size(), RequestSigner(config_.region)),
        clients_(std::move(clients)) {}

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    const bool is_bulk = request.is_bulk || request.body.size() > kMaxInteractiveUploadBytes;
    const size_t client_index =
        is_bulk ? 0 : 1 + interactive_request_count_++ % (clients_.size() - 1);
    const auto call = std::make_shared<Call>(Call{std::move(request), std::move(callback)});
    const uint64_t request_id = clients_[client_index]->Submit(
        [this, call, client_index] { return BuildRequest(*call, signers_[client_index]); },
        [this, call](Result<HttpClientResponse> response) {
          if (response.ok() && !has_replied_) has_replied_ = true;
          call->callback(ParseResponse(*call, std::move(response)));
        });
    return request_id * clients_.size() + client_index;
  }

  void Cancel(StoreRequestId request_id) override {
    clients_[request_id % clients_.size()]->Cancel(request_id / clients_.size());
  }

  void OpenConnections(size_t request_count) override {
    for (const auto& client : std::span(clients_).subspan(1)) {
      client->OpenConnections(request_count / (clients_.size() - 1));
    }
  }

  void CancelHandshakes() override {
    for (const auto& client : clients_) client->CancelHandshakes();
  }

  StoreTraits GetTraits() const override {
    StoreTraits traits{.is_remote = true, .has_replied = has_replied_};
    if (config_.UsesTls()) {
      traits.max_drain_bytes = kMaxTlsDrainBytes;
      traits.connection_setup_time = kTlsHandshakeTime / (std::ssize(clients_) - 1);
      traits.ready_connection_count = kMaxTlsHandshakesPerRound * (clients_.size() - 1);
      for (size_t index = 1; index < clients_.size(); ++index) {
        traits.ready_connection_count += clients_[index]->GetIdleConnectionCount();
      }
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

  Result<HttpClientRequest> BuildRequest(Call& call, RequestSigner& signer) const {
    RETURN_IF_ERROR(ValidateRequest(call.request));
    call.is_valid = true;
    ASSIGN_OR_RETURN(const auto credentials, credential_cache_->GetCredentials());
    HttpClientRequest request = BuildS3Request(config_, call.request);
    call.is_unsigned = credentials->access_key_id.empty();
    if (call.is_unsigned) return request;
    // TLS already protects the body.
    const std::string payload_hash = config_.UsesTls() && !request.body.empty()
                                         ? std::string(kUnsignedPayload)
                                         : ComputeSha256Hex(request.body.view());
    signer.SignRequest(request, payload_hash, *credentials, GetSystemRuntime().GetWallTime());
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
  std::vector<RequestSigner> signers_;  // Each is used by one client's thread.
  std::atomic<bool> has_replied_ = false;
  std::atomic<size_t> interactive_request_count_ = 0;
  // Last, because the clients run callbacks until they are destroyed.
  const std::vector<std::unique_ptr<HttpClient>> clients_;
};

Result<AwsCredentials> LoadCredentials(const CredentialSource& source,
                                       const HttpClientOptions& options) {
  return source([&](HttpClientRequest request) -> Result<HttpClientResponse> {
    ASSIGN_OR_RETURN(const auto client, HttpClient::Create(options));
    return client->Execute(std::move(request));
  });
}

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenS3Store(const std::string& url,
                                                 const StoreOptions& options,
                                                 const Environment& environment) {
  ASSIGN_OR_RETURN(const AwsProfile profile, LoadAwsProfile(environment));
  ASSIGN_OR_RETURN(S3Config config, LoadS3Config(url, environment, profile));
  ASSIGN_OR_RETURN(const CredentialSource source,
                   SelectCredentialSource(environment, profile, config));
  HttpClientOptions client_options{options.user_agent, config.ca_bundle_path,
                                   environment("SSL_CERT_DIR")};
  GrowDescriptorTable();
  ASSIGN_OR_RETURN(auto credential_cache,
                   CredentialCache::Create(GetSystemRuntime(), [source, client_options] {
                     return LoadCredentials(source, client_options);
                   }));
  const size_t thread_count = std::max<size_t>(options.transfer_thread_count, 1);
  std::vector<std::unique_ptr<HttpClient>> clients(1 + thread_count);
  ASSIGN_OR_RETURN(clients.front(), HttpClient::Create(client_options));
  client_options.idle_connection_count = options.idle_connection_count / thread_count;
  client_options.pool_url = config.bucket_url;
  for (size_t index = 1; index < clients.size(); ++index) {
    ASSIGN_OR_RETURN(clients[index], HttpClient::Create(client_options));
  }
  return std::make_shared<S3Store>(std::move(config), std::move(credential_cache),
                                   std::move(clients));
}

}  // namespace coldpage
