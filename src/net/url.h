#pragma once

#include "net/address.h"

namespace coldpage {

// The parts of a URL that select a server.
struct Url {
  bool UsesTls() const { return scheme == "https"; }

  std::string scheme;  // In lower case.
  Address address;     // The port is zero if the URL has none.
  std::string user;    // Percent-decoded, as is the password.
  std::string password;
};

// The default scheme is http. An error does not repeat `text`, which can hold a password.
Result<Url> ParseUrl(const std::string& text);

}  // namespace coldpage
