#include "net/proxy.h"

#include <sstream>

#include "net/base64.h"
#include "util/text.h"

namespace coldpage {
namespace {

// `network` is an IP address, with an optional prefix length as in 10.0.0.0/8.
bool IsInNetwork(std::string_view address_bytes, const std::string& network) {
  const size_t slash = network.find('/');
  const std::string network_bytes = ParseIpAddress(network.substr(0, slash));
  const size_t max_bit_count = 8 * address_bytes.size();
  const size_t bit_count = slash == std::string::npos
                               ? max_bit_count
                               : ParseUnsigned(network.substr(slash + 1)).value_or(SIZE_MAX);
  if (network_bytes.size() != address_bytes.size() || bit_count > max_bit_count) return false;
  for (size_t bit = 0; bit < bit_count; ++bit) {
    if (((address_bytes[bit / 8] ^ network_bytes[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

bool IsInDomain(std::string_view host, std::string_view domain) {
  if (host.ends_with('.')) host.remove_suffix(1);
  if (domain.ends_with('.')) domain.remove_suffix(1);
  if (domain.starts_with('.')) domain.remove_prefix(1);
  return host == domain || host.ends_with(fmt::format(".{}", domain));
}

bool IsExcludedFromProxy(const std::string& host, std::string no_proxy) {
  if (no_proxy == "*") return true;
  const std::string address_bytes = ParseIpAddress(host);
  std::ranges::replace(no_proxy, ',', ' ');
  std::istringstream entries(ConvertToLowerCase(no_proxy));
  for (std::string entry; entries >> entry;) {
    if (address_bytes.empty() ? IsInDomain(host, entry) : IsInNetwork(address_bytes, entry)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<std::optional<Url>> SelectProxy(const Url& server, const Environment& environment) {
  // Such a request can carry a secret without TLS, because it stays on this machine.
  if (!server.UsesTls() && server.IsConfidential()) return std::optional<Url>();
  // HTTP_PROXY is ignored, because a CGI server sets it from a request's header.
  std::string text = server.UsesTls()
                         ? GetFirstVariable(environment, {"https_proxy", "HTTPS_PROXY"})
                         : environment("http_proxy");
  if (text.empty()) text = GetFirstVariable(environment, {"all_proxy", "ALL_PROXY"});
  if (text.empty() ||
      IsExcludedFromProxy(server.address.host,
                          GetFirstVariable(environment, {"no_proxy", "NO_PROXY"}))) {
    return std::optional<Url>();
  }
  const std::string variables = fmt::format("{}_proxy or all_proxy", server.scheme);
  Result<Url> proxy = ParseUrl(text);
  if (!proxy.ok()) return proxy.status().AddContext(variables);
  if (proxy->scheme == "socks5h") proxy->scheme = "socks5";
  if (proxy->scheme != "http" && proxy->scheme != "https" && proxy->scheme != "socks5") {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has the scheme {:?}, expected http, https, socks5 or socks5h", variables,
                     proxy->scheme);
  }
  if (proxy->address.port == 0) proxy->address.port = proxy->UsesTls() ? 443 : 1080;
  return std::optional(*std::move(proxy));
}

std::string FormatProxyAuthorization(const Url& proxy) {
  return "Basic " + EncodeBase64(fmt::format("{}:{}", proxy.user, proxy.password));
}

}  // namespace coldpage
