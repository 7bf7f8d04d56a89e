#pragma once

#include <netdb.h>

#include <memory>
#include <string>
#include <vector>

#include "util/status.h"

namespace coldpage {

struct Address {
  std::string host;  // A name or an IP address, without brackets.
  uint16_t port = 0;

  // Returns HOST:PORT, with brackets around an IPv6 address.
  std::string ToString() const;
};

struct NodeUrl {
  Address address;
  bool uses_tls = false;
};

// An IP address and a port.
struct SocketAddress {
  std::vector<char> bytes;  // A sockaddr.

  bool operator==(const SocketAddress&) const = default;
};

using ResolvedAddresses = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

// Parses HOST:PORT or [IPV6]:PORT.
Result<Address> ParseAddress(std::string_view text);
// Parses http://HOST:PORT or https://HOST:PORT.
Result<NodeUrl> ParseNodeUrl(std::string_view text);
// Returns a list of at least one TCP address. Can block.
Result<ResolvedAddresses> ResolveAddress(const Address& address);
Result<std::vector<SocketAddress>> ResolveSocketAddresses(const Address& address);
// Returns the 4 or 16 bytes of an IP address, or none if `text` is not one.
std::string ParseIpAddress(const std::string& text);

bool IsLoopbackAddress(const sockaddr& address);
bool IsWildcardAddress(const sockaddr& address);

}  // namespace coldpage
