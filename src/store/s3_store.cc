#include "store/s3_store.h"

#include <atomic>

#include "store/credential_cache.h"
#include "store/http_store.h"
#include "store/s3_protocol.h"
#include "store/sigv4.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

class S3Service final : public StoreService {
 public:
  S3Service(S3Config config, std::shared_ptr<CredentialCache<AwsCredentials>> credential_cache)
      : config_(std::move(config)),
        credential_cache_(std::move(credential_cache)),
        signer_(config_.region) {}

  Result<HttpClientRequest> BuildRequest(const StoreRequest& store_request) override {
    ASSIGN_OR_RETURN(const auto credentials, credential_cache_->GetCredentials());
    HttpClientRequest request = BuildS3Request(config_, store_request);
    // The store checks a digest of each body, because TLS can end at a gateway in front of it.
    if (!credentials->access_key_id.empty()) {
      signer_.SignRequest(request, ComputeSha256Hex(request.body.view()), *credentials,
                          GetSystemRuntime().GetWallTime());
      return request;
    }
    is_unsigned_ = true;
    if (store_request.method == StoreMethod::kPut) {
      request.headers.emplace_back("content-md5", ComputeMd5Base64(request.body.view()));
    }
    return request;
  }

  Result<StoreResponse> ParseResponse(const StoreRequest& request,
                                      HttpClientResponse response) override {
    if (IsExpiredTokenResponse(response) && credential_cache_->RequestRefresh()) {
      return Status(StatusCode::kUnavailable, "the AWS session token has expired");
    }
    const std::optional<StoreTime> store_time = ParseStoreTime(response);
    Result<StoreResponse> result = ParseS3Response(config_, request, std::move(response));
    if (result.ok()) result->store_time = store_time;
    if (result.status().code() != StatusCode::kPermissionDenied || !is_unsigned_) return result;
    return result.status().AddContext("no AWS credentials are configured");
  }

  void StopCredentialRefreshes() override { credential_cache_->StopRefreshes(); }

  std::string GetEndpoint() const override { return config_.bucket_url; }
  std::string GetStoreUrl() const override {
    return fmt::format("s3://{}/{}", config_.bucket, config_.key_prefix);
  }

 private:
  const S3Config config_;
  const std::shared_ptr<CredentialCache<AwsCredentials>> credential_cache_;
  RequestSigner signer_;
  std::atomic<bool> is_unsigned_ = false;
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
  const HttpClientOptions client_options{options.user_agent, config.ca_bundle_path, environment};
  GrowDescriptorTable();
  ASSIGN_OR_RETURN(
      auto credential_cache,
      CredentialCache<AwsCredentials>::Create(GetSystemRuntime(), [source, client_options] {
        return source([&](const HttpClientRequest& request) {
          return ExecuteHttpRequest(request, client_options);
        });
      }));
  return OpenHttpStore(std::make_unique<S3Service>(std::move(config), std::move(credential_cache)),
                       options, client_options);
}

}  // namespace coldpage
