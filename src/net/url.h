#pragma once

#include "net/address.h"

namespace coldpage {

// The parts of a URL that select a server.
struct Url {
  bool UsesTls() const { return scheme == "https"; }
  // Returns whether no network can read or change the requests.
  bool IsConfidential() const {
    const std::string& host = address.host;
    return UsesTls() ||
           (scheme == "http" && (host == "localhost" || host == "127.0.0.1" || host == "::1"));
  }

  std::string scheme;  // In lower case.
  Address address;     // The port is zero if the URL has none.
  std::string user;    // Percent-decoded, as is the password.
  std::string password;
};

// The default scheme is http. An error does not repeat `text`, which can hold a password.
Result<Url> ParseUrl(const std::string& text);

}  // namespace coldpage
