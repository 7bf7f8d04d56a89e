#pragma once

// The URL at which a request's client reaches its database. See serverless_client.h for its use.

#include "net/http_connection.h"

namespace coldpage {

inline constexpr std::string_view kDatabaseUrlField = "Coldpage-Database-Url";
inline constexpr std::string_view kDatabasePathPrefix = "/db/";

// Returns the value of kDatabaseUrlField without trailing slashes, or else the URL that the Host
// field shows. The client sends its token there, so that must have TLS or a loopback host. Returns
// an empty string if it has neither, or if a proxy's fields contradict it.
std::string FindDatabaseUrl(const HttpHead& head, std::string_view database_name,
                            bool listener_uses_tls);

// Refuses a stated URL that a client cannot use, or that would send it to another database.
Status CheckDatabaseUrl(const HttpHead& head, std::string_view database_name);

}  // namespace coldpage
