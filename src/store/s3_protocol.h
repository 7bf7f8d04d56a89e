#pragma once

// The translation between store requests and the S3 REST API.

#include "store/s3_config.h"

namespace coldpage {

// Returns the unsigned HTTP request for the valid `request`, with a canonical URL.
HttpClientRequest BuildS3Request(const S3Config& config, const StoreRequest& request);

// Checks `response` against `request`. Error messages do not repeat the request.
Result<StoreResponse> ParseS3Response(const S3Config& config, const StoreRequest& request,
                                      HttpClientResponse response);

bool IsExpiredTokenResponse(const HttpClientResponse& response);

// Returns nullopt if `response` has no valid Date header.
std::optional<StoreTime> ParseStoreTime(const HttpClientResponse& response);

}  // namespace coldpage
