#pragma once

// The URL at which a request's client reaches its database. See serverless_client.h for its use.

#include "net/http_connection.h"

namespace coldpage {

inline constexpr std::string_view kDatabaseUrlField = "Coldpage-Database-Url";
inline constexpr std::string_view kDatabasePathPrefix = "/db/";

// Returns the value of kDatabaseUrlField without trailing slashes, or an empty string. No other
// field shows that URL: a proxy can change the scheme, host, port and path without reporting it.
std::string GetDatabaseUrl(const HttpHead& head);

// Returns whether the Host field has a loopback host and the port of `node_url`, and the request
// has no X-Forwarded-For. A proxy on the node's machine can still have sent it.
bool IsDirectLocalRequest(const HttpHead& head, const std::string& node_url);

// Refuses a stated URL that a client cannot use, or that would send it to another database.
Status CheckDatabaseUrl(const HttpHead& head, std::string_view database_name);

}  // namespace coldpage
