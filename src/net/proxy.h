#pragma once

#include <optional>

#include "net/url.h"
#include "util/environment.h"

namespace coldpage {

// Returns the proxy for `server` from http_proxy, https_proxy, all_proxy and no_proxy, which have
// the meanings that curl gives them. Its scheme is http, https or socks5, and it has a port.
// An http:// server on a loopback address has no proxy.
Result<std::optional<Url>> SelectProxy(const Url& server, const Environment& environment);

// Returns the value of the Proxy-Authorization field. Requires that `proxy` has a user.
std::string FormatProxyAuthorization(const Url& proxy);

}  // namespace coldpage
