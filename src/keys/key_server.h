#pragma once

// The master keys that never leave a key server, and the requests to one.

#include <nlohmann/json.hpp>

#include "keys/master_key.h"
#include "net/http_client.h"

namespace coldpage {

// `key_id` is an id, an alias or an ARN of a symmetric key.
Result<std::unique_ptr<MasterKey>> OpenAwsKmsKey(std::string_view key_id,
                                                 const Environment& environment);
// `key_path` is NAME or MOUNT/NAME, of a key in a transit secrets engine.
Result<std::unique_ptr<MasterKey>> OpenVaultKey(std::string_view key_path,
                                                const Environment& environment);

// A branch key travels unencrypted inside these requests. Returns `url` without a final slash.
Result<std::string> CheckKeyServerUrl(std::string_view variable_name, std::string url);

// Returns the reply's JSON. Blocks.
Result<nlohmann::json> SendKeyServerRequest(HttpClientRequest request,
                                            const HttpClientOptions& options);
// Sends the request that `build_request` returns, and repeats it for a few seconds after transient
// errors. Returns the reply's JSON. With `confirmed_pointer`, it starts with two concurrent copies,
// and continues until two replies are equal in that field. Blocks.
Result<nlohmann::json> CallKeyServer(
    const std::function<Result<HttpClientRequest>()>& build_request,
    const HttpClientOptions& options, const char* confirmed_pointer = nullptr);

// Returns the string at `pointer`, such as /data/plaintext.
Result<std::string> GetReplyField(const nlohmann::json& reply, const std::string& pointer);
Result<std::string> DecodeReplyField(const nlohmann::json& reply, const std::string& pointer);

}  // namespace coldpage
