#pragma once

#include "net/http_client.h"
#include "store/object_store.h"

namespace coldpage {

// The API and the authentication of one bucket or container. Thread-safe.
class StoreService {
 public:
  virtual ~StoreService() = default;

  // These two run on a thread of the HTTP client, and must not block. `request` is valid. Their
  // error messages do not repeat it.
  virtual Result<HttpClientRequest> BuildRequest(const StoreRequest& request) = 0;
  virtual Result<StoreResponse> ParseResponse(const StoreRequest& request,
                                              HttpClientResponse response) = 0;
  // See CredentialCache::StopRefreshes.
  virtual void StopCredentialRefreshes() = 0;

  // See ObjectStore::GetEndpoint.
  virtual std::string GetEndpoint() const = 0;
  // Returns the text that precedes a key in error messages, such as s3://BUCKET/PREFIX/.
  virtual std::string GetStoreUrl() const = 0;
};

// Returns a store that sends the requests of `service` through a pool of HTTP connections.
Result<std::shared_ptr<ObjectStore>> OpenHttpStore(std::unique_ptr<StoreService> service,
                                                   const StoreOptions& options,
                                                   HttpClientOptions client_options);

}  // namespace coldpage
