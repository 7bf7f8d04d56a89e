#pragma once

// The translation between store requests and the REST API of Azure Blob Storage.

#include "store/azure_config.h"
#include "store/object_store.h"

namespace coldpage {

inline constexpr std::string_view kAzureApiVersion = "2025-01-05";

// Azure's naming rules do not allow a path segment to end with a dot, but a database name can. So
// a segment that ends with a dot and any number of '!' gets one more '!' in the blob name.
std::string GetBlobName(const AzureConfig& config, std::string_view key);
std::string GetBlobUrl(const AzureConfig& config, std::string_view key);

// Returns the HTTP request for the valid `request`, without authorization or a copy source.
Result<HttpClientRequest> BuildAzureRequest(const AzureConfig& config, const StoreRequest& request);

// Checks `response` against `request`. Error messages do not repeat the request.
Result<StoreResponse> ParseAzureResponse(const AzureConfig& config, const StoreRequest& request,
                                         HttpClientResponse response);

}  // namespace coldpage
