#include "net/address.h"

#include <arpa/inet.h>
#include <netinet/in.h>

#include <charconv>

namespace coldpage {
namespace {

constexpr std::string_view kHostCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:%";

in_addr_t GetIpv4Address(const sockaddr& address) {
  return ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr);
}

const in6_addr* GetIpv6Address(const sockaddr& address) {
  return &reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
}

}  // namespace

std::string Address::ToString() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<Address> ParseAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = text.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error == std::errc() && end == text.end() && !host.empty() &&
        host.find_first_not_of(kHostCharacters) == std::string_view::npos) {
      return Address{std::string(host), port};
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "address {:?} is not HOST:PORT", text);
}

Result<NodeUrl> ParseNodeUrl(std::string_view text) {
  const bool uses_tls = text.starts_with("https://");
  if (uses_tls || text.starts_with("http://")) {
    Result<Address> address = ParseAddress(text.substr(text.find("://") + 3));
    if (address.ok()) return NodeUrl{*std::move(address), uses_tls};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "node URL {:?} is not http://HOST:PORT or https://HOST:PORT", text);
}

Result<ResolvedAddresses> ResolveAddress(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  // Not every resolver follows RFC 6761 in this.
  const char* const host =
      address.host.ends_with(".localhost") ? "localhost" : address.host.c_str();
  const int error = getaddrinfo(host, std::to_string(address.port).c_str(), &hints, &addresses);
  if (error != 0) {
    return MakeError(StatusCode::kIoError, "resolve {}: {}", address.host, gai_strerror(error));
  }
  return ResolvedAddresses(addresses, freeaddrinfo);
}

Result<std::vector<SocketAddress>> ResolveSocketAddresses(const Address& address) {
  ASSIGN_OR_RETURN(const ResolvedAddresses entries, ResolveAddress(address));
  std::vector<SocketAddress> socket_addresses;
  for (const addrinfo* entry = entries.get(); entry != nullptr; entry = entry->ai_next) {
    const auto* const bytes = reinterpret_cast<const char*>(entry->ai_addr);
    socket_addresses.push_back({std::vector(bytes, bytes + entry->ai_addrlen)});
  }
  return socket_addresses;
}

std::string ParseIpAddress(const std::string& text) {
  std::string bytes(sizeof(in6_addr), '\0');
  if (inet_pton(AF_INET, text.c_str(), bytes.data()) == 1) return bytes.substr(0, sizeof(in_addr));
  return inet_pton(AF_INET6, text.c_str(), bytes.data()) == 1 ? bytes : "";
}

bool IsLoopbackAddress(const sockaddr& address) {
  if (address.sa_family == AF_INET) return GetIpv4Address(address) >> 24 == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(GetIpv6Address(address));
}

bool IsWildcardAddress(const sockaddr& address) {
  if (address.sa_family == AF_INET) return GetIpv4Address(address) == INADDR_ANY;
  return IN6_IS_ADDR_UNSPECIFIED(GetIpv6Address(address));
}

}  // namespace coldpage
