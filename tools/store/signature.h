#pragma once

// Verification of AWS Signature Version 4. It shares no code with the product's signer, so that
// each tests the other.

#include "tools/store/http_message.h"

namespace coldpage::rig {

struct Credentials {
  std::string access_key_id;  // Empty to accept unsigned requests.
  std::string secret_access_key;
  std::string session_token;  // Optional.
};

// Returns the error response, or nullopt if `request` is signed with `credentials` and dated within
// 15 minutes of `unix_time`.
std::optional<Response> CheckSignature(const Request& request, const Credentials& credentials,
                                       time_t unix_time);

}  // namespace coldpage::rig
