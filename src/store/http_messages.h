#pragma once

// The parts of requests and replies that the APIs of S3 and Azure Blob Storage have in common.

#include "net/http_client_message.h"
#include "store/object_store.h"

namespace coldpage {

// Returns "PREFIX/" for the `path` BUCKET/PREFIX of a store URL, or an empty string for BUCKET.
Result<std::string> ParseKeyPrefix(std::string_view path);

// Returns the method, range, conditions and body of the valid `request`, which is not a listing.
HttpClientRequest BuildObjectRequest(std::string url, const StoreRequest& request);

struct ErrorBody {
  std::string code;
  std::string message;
};

// The fields are empty unless `body` is an XML Error element.
ErrorBody ParseErrorBody(const Bytes& body);
// Limits `description`, which holds text from the server, to one short line.
Status MakeReplyError(StatusCode code, std::string description);
// Returns the error for a reply that violates the API, and so proves nothing.
Status MakeProtocolError(std::string_view cause);
// Returns the code for a definite refusal of `request` that has no more specific code.
StatusCode GetRefusalCode(const StoreRequest& request);

// Checks a reply against its request. A subclass decodes what is specific to its API.
class ResponseParser {
 public:
  virtual ~ResponseParser() = default;

  Result<StoreResponse> ParseResponse(const StoreRequest& request,
                                      HttpClientResponse response) const;

 private:
  // For a status outside 2xx.
  virtual Status ParseError(const StoreRequest& request,
                            const HttpClientResponse& response) const = 0;
  // Returns `etag` in the form that conditions need.
  virtual std::string NormalizeEtag(std::string_view etag) const = 0;
  virtual Result<StoreResponse> ParseListResponse(const StoreRequest& request,
                                                  const Bytes& body) const = 0;
  virtual Result<StoreResponse> ParseCopyResponse(const StoreRequest& request,
                                                  const HttpClientResponse& response) const = 0;
};

}  // namespace coldpage
