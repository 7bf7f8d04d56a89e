#include "server/auth/public_key_store.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "net/http_client.h"
#include "net/url.h"
#include "util/cancellation.h"
#include "util/file_io.h"
#include "util/log.h"

namespace coldpage {
namespace {

constexpr size_t kMaxKeySourceBytes = kMiB;
constexpr size_t kMaxQuotedIssuerBytes = 256;
constexpr std::chrono::seconds kKeySetTimeout(5);
constexpr Duration kRefreshInterval = std::chrono::minutes(1);
// Limits the requests that invalid tokens cause, and follows a failed load.
constexpr Duration kMinRefreshInterval = std::chrono::seconds(5);
constexpr Duration kRefreshPollInterval = std::chrono::milliseconds(20);

Status CheckKeySetUrl(const std::string& text) {
  ASSIGN_OR_RETURN(const Url url, ParseUrl(text));
  if (url.IsConfidential()) return {};
  return {StatusCode::kInvalidArgument, "it must start with https://, unless it names localhost"};
}

Result<std::string> FetchKeySet(const std::string& url) {
  RETURN_IF_ERROR(CheckKeySetUrl(url));
  const Result<HttpClientResponse> response =
      ExecuteHttpRequest({.url = url, .timeout = kKeySetTimeout},
                         {.ca_bundle_path = GetProcessVariable("SSL_CERT_FILE")});
  if (!response.ok()) return Status(StatusCode::kUnavailable, response.status().message());
  const int code = response->status_code;
  if (code == 200) return std::string(response->body.view().substr(0, kMaxKeySourceBytes));
  return MakeError(
      code >= 500 || code == 429 ? StatusCode::kUnavailable : StatusCode::kInvalidArgument,
      "the server replied with HTTP {}{}", code,
      code / 100 == 3 ? "; use the URL to which it redirects" : "");
}

Result<std::string> ReadKeyFile(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) return Status(StatusCode::kInvalidArgument, std::strerror(errno));
  return ReadAt(file, 0, kMaxKeySourceBytes);
}

}  // namespace

Result<std::unique_ptr<PublicKeyStore>> PublicKeyStore::Open(const PublicKeySources& sources) {
  std::vector<Source> list;
  list.reserve(sources.file_paths.size() + 1);
  for (const std::string& path : sources.file_paths) list.push_back({path});
  if (!sources.key_set_url.empty()) list.push_back({sources.key_set_url, /*is_url=*/true});
  std::unique_ptr<PublicKeyStore> store(new PublicKeyStore);
  {
    const MutexLock lock(store->mutex_);
    store->sources_ = std::make_shared<const std::vector<Source>>(list);
  }
  store->issuers_ = sources.issuers;
  store->next_refresh_time_ = GetSystemRuntime().GetTime() + kRefreshInterval;
  for (size_t index = 0; index < list.size(); ++index) {
    const Status status = store->LoadSource(index);
    // Otherwise no node could restart during an outage of that server.
    if (status.code() != StatusCode::kUnavailable) RETURN_IF_ERROR(status);
    if (!status.ok()) GetLogger().error("{}; the node tries again", status.message());
  }
  if (!list.empty()) {
    store->refresh_task_.emplace(kRefreshPollInterval,
                                 [self = store.get()] { self->RefreshIfDue(); });
  }
  return store;
}

Status PublicKeyStore::LoadSource(size_t index) {
  MutexLock lock(mutex_);
  std::vector<Source> sources = *sources_;
  lock.unlock();
  Source& source = sources[index];
  const Status status = [&]() -> Status {
    ASSIGN_OR_RETURN(std::string text,
                     source.is_url ? FetchKeySet(source.location) : ReadKeyFile(source.location));
    if (text == source.text) return {};
    ASSIGN_OR_RETURN(source.keys,
                     source.is_url
                         ? ParseKeySet(text)
                         : ParseKeyFile(text, /*allows_empty_set=*/source.text.has_value()));
    source.text = std::move(text);
    const MutexLock update_lock(mutex_);
    sources_ = std::make_shared<const std::vector<Source>>(sources);
    ++generation_;
    return {};
  }();
  if (!source.text) next_refresh_time_ = GetSystemRuntime().GetTime() + kMinRefreshInterval;
  // A URL can have a secret.
  return status.AddContext(source.is_url ? "--jwks-url"
                                         : fmt::format("--jwt-public-key {}", source.location));
}

void PublicKeyStore::RefreshIfDue() {
  const bool is_requested = is_refresh_requested_;
  if (!is_requested && GetSystemRuntime().GetTime() < next_refresh_time_) return;
  next_refresh_time_ = GetSystemRuntime().GetTime() + kRefreshInterval;
  const CancellationCheck is_cancelled = [this] { return is_closing_.load(); };
  const CancellationScope cancellation_scope(&is_cancelled);
  MutexLock lock(mutex_);
  const size_t source_count = sources_->size();
  lock.unlock();
  for (size_t index = 0; index < source_count; ++index) {
    const Status status = CatchExceptions([&] { return LoadSource(index); });
    if (!status.ok()) GetLogger().error("{}; its earlier keys stay in use", status.message());
  }
  if (!is_requested) return;
  lock.lock();
  next_request_time_ = GetSystemRuntime().GetTime() + kMinRefreshInterval;
  is_refresh_requested_ = false;
}

// A provider can sign the tokens of all its customers with one key set (RFC 8725, section 3.8).
Status PublicKeyStore::CheckIssuer(const SignedToken& token, const Source& source) const {
  const nlohmann::json claims = ReadClaims(token);
  const std::string issuer = GetStringMember(claims, "iss");
  if (issuers_.empty()) {
    const bool owns_key_set =
        !issuer.empty() && source.location.starts_with(issuer + (issuer.ends_with('/') ? "" : "/"));
    if (!source.is_url || !claims.contains("iss") || owns_key_set) return {};
  } else if (std::ranges::count(issuers_, issuer) != 0) {
    return {};
  }
  return MakeError(StatusCode::kPermissionDenied,
                   R"(the token's "iss" is {:?}; a node accepts an issuer with --jwt-issuer)",
                   issuer.substr(0, kMaxQuotedIssuerBytes));
}

Status PublicKeyStore::VerifySignature(const SignedToken& token) const {
  MutexLock lock(mutex_);
  const std::shared_ptr<const std::vector<Source>> sources = sources_;
  lock.unlock();
  Status issuer_status;
  for (const Source& source : *sources) {
    for (const PublicKey& key : source.keys) {
      if (!key.VerifySignature(token)) continue;
      issuer_status = CheckIssuer(token, source);
      if (issuer_status.ok()) return {};
    }
  }
  RETURN_IF_ERROR(issuer_status);
  if (sources->empty()) {
    return MakeError(StatusCode::kPermissionDenied,
                     "a token of the algorithm {} needs a node with --jwt-public-key or --jwks-url",
                     token.algorithm);
  }
  if (!sources->back().text) {
    return {StatusCode::kUnavailable, "the node has not yet loaded the keys of --jwks-url"};
  }
  return {StatusCode::kPermissionDenied, "no public key of the node verifies the token"};
}

bool PublicKeyStore::RequestRefresh() {
  const MutexLock lock(mutex_);
  if (sources_->empty() || GetSystemRuntime().GetTime() < next_request_time_) return false;
  is_refresh_requested_ = true;
  return true;
}

void PublicKeyStore::WaitForRefresh() const {
  MutexLock lock(mutex_);
  // A later request can follow at once if this thread is delayed.
  const TimePoint request_time = next_request_time_;
  while (is_refresh_requested_ && next_request_time_ == request_time) {
    lock.unlock();
    GetSystemRuntime().SleepFor(kRefreshPollInterval);
    lock.lock();
  }
}

}  // namespace coldpage
