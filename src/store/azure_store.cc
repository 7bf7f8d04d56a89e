#include "store/azure_store.h"

#include <fmt/chrono.h>

#include "store/azure_protocol.h"
#include "store/azure_signer.h"
#include "store/credential_cache.h"
#include "store/http_store.h"
#include "util/process_limits.h"
#include "util/text.h"

namespace coldpage {
namespace {

using TokenCache = CredentialCache<AzureCredentials>;

// Above the 15 minutes by which Azure allows the clock of a client to differ.
constexpr Duration kCopySourceTokenLifetime = std::chrono::minutes(30);

class AzureService final : public StoreService {
 public:
  // `token_cache` is null without a workload identity.
  AzureService(AzureConfig config, std::shared_ptr<TokenCache> token_cache)
      : config_(std::move(config)), token_cache_(std::move(token_cache)) {
    if (!config_.account_key.empty()) signer_.emplace(config_);
  }

  Result<HttpClientRequest> BuildRequest(const StoreRequest& store_request) override {
    ASSIGN_OR_RETURN(HttpClientRequest request, BuildAzureRequest(config_, store_request));
    const WallTime now = GetSystemRuntime().GetWallTime();
    // Without the flag L, the names do not depend on the locale.
    request.headers.emplace_back(
        "x-ms-date", fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT",
                                 fmt::gmtime(std::chrono::system_clock::to_time_t(now))));
    const bool is_copy = store_request.method == StoreMethod::kCopy;
    if (is_copy) {
      request.headers.emplace_back("x-ms-copy-source", GetSourceUrl(store_request.source_key, now));
    }
    if (signer_) {
      signer_->SignRequest(request);
    } else if (token_cache_) {
      ASSIGN_OR_RETURN(const auto credentials, token_cache_->GetCredentials());
      const std::string authorization = "Bearer " + credentials->bearer_token;
      request.headers.emplace_back("authorization", authorization);
      if (is_copy) request.headers.emplace_back("x-ms-copy-source-authorization", authorization);
    } else {
      request.url += store_request.method == StoreMethod::kList ? '&' : '?';
      request.url += config_.sas_token;
    }
    return request;
  }

  Result<StoreResponse> ParseResponse(const StoreRequest& request,
                                      HttpClientResponse response) override {
    const bool is_token_refused = token_cache_ && response.status_code == 401;
    Result<StoreResponse> result = ParseAzureResponse(config_, request, std::move(response));
    if (!is_token_refused || !token_cache_->RequestRefresh()) return result;
    return MakeError(StatusCode::kUnavailable, "the bearer token is expired or invalid: {}",
                     result.status().message());
  }

  void StopCredentialRefreshes() override {
    if (token_cache_) token_cache_->StopRefreshes();
  }

  std::string GetEndpoint() const override { return config_.container_url; }
  std::string GetStoreUrl() const override {
    return fmt::format("az://{}/{}", config_.container_name, config_.key_prefix);
  }

 private:
  // The authorization of a synchronous copy does not cover its source.
  std::string GetSourceUrl(const std::string& key, WallTime now) const {
    std::string url = GetBlobUrl(config_, key);
    if (token_cache_) return url;
    return fmt::format("{}?{}", url,
                       signer_ ? signer_->CreateReadToken(key, now + kCopySourceTokenLifetime)
                               : config_.sas_token);
  }

  const AzureConfig config_;
  const std::shared_ptr<TokenCache> token_cache_;
  std::optional<SharedKeySigner> signer_;
};

// The loader of a TokenCache, which makes one call at a time.
struct BearerTokenLoader {
  static constexpr uint64_t kMaxRetryAfterSeconds = 60;

  Result<AzureCredentials> operator()() {
    Runtime& runtime = GetSystemRuntime();
    if (runtime.GetTime() < retry_time) return last_error;
    ASSIGN_OR_RETURN(const HttpClientRequest request, BuildTokenRequest(identity));
    const WallTime send_time = runtime.GetWallTime();
    const Result<HttpClientResponse> response = ExecuteHttpRequest(request, client_options);
    if (!response.ok()) return response.status().AddContext(request.url);
    Result<AzureCredentials> credentials = ParseTokenResponse(*response, send_time);
    // A starting process has only a few attempts, within a second.
    if (!credentials.ok() && has_loaded_token) {
      const uint64_t delay_seconds = ParseUnsigned(response->GetHeader("retry-after")).value_or(0);
      retry_time =
          runtime.GetTime() + std::chrono::seconds(std::min(delay_seconds, kMaxRetryAfterSeconds));
      last_error = credentials.status();
    }
    has_loaded_token |= credentials.ok();
    return credentials;
  }

  WorkloadIdentity identity;
  HttpClientOptions client_options;
  bool has_loaded_token = false;
  TimePoint retry_time = TimePoint::min();
  Status last_error;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenAzureStore(const std::string& url,
                                                    const StoreOptions& options,
                                                    const Environment& environment) {
  ASSIGN_OR_RETURN(AzureConfig config, LoadAzureConfig(url, environment, options.profile_name));
  const HttpClientOptions client_options{options.user_agent, environment("REQUESTS_CA_BUNDLE"),
                                         environment};
  GrowDescriptorTable();
  std::shared_ptr<TokenCache> token_cache;
  if (config.workload_identity) {
    const BearerTokenLoader load_token{.identity = *config.workload_identity,
                                       .client_options = client_options};
    ASSIGN_OR_RETURN(token_cache, TokenCache::Create(GetSystemRuntime(), load_token));
  }
  return OpenHttpStore(std::make_unique<AzureService>(std::move(config), std::move(token_cache)),
                       options, client_options);
}

}  // namespace coldpage
