#pragma once

#include <array>

#include "server/auth/token_grant.h"
#include "server/http/http_exchange.h"

namespace coldpage {

inline constexpr std::array<std::string_view, 6> kAdminScopes = {"read",  "export", "create",
                                                                 "write", "delete", "operate"};

// Returns kPermissionDenied unless `grant` allows the request, which is no database token's request
// below /db/. The request's query parameters must be those that its endpoint takes.
Status CheckEndpointPermission(const TokenGrant& grant, const HttpExchange& exchange);

}  // namespace coldpage
