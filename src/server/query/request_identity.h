#pragma once

// The identity of a request in HTTP header fields.

#include "db/engine/engine.h"
#include "db/manifest/request_records.h"
#include "net/http_connection.h"

namespace coldpage {

// For a client's request, reads the Idempotency-Key. The caller generates the id's nonce if it
// needs the id. `body` must be as the client sent it. For a forwarded request, returns the sender's
// identity, if it sent one.
Result<std::optional<RequestIdentity>> ReadRequestIdentity(const HttpHead& head,
                                                           std::string_view body, bool is_forwarded,
                                                           FetchScheduler& scheduler);
void AddIdentityField(const RequestIdentity& identity, HttpFields& fields);

// The reply to the only copy of a request whose id has expired. See RequestLookup::retry_time.
HttpResponse MakeExpiredIdResponse(uint64_t retry_time);
// If `response` is that reply and no other copy exists, replaces the id and returns true. Only the
// node that generated the id may call it.
bool RenewRefusedId(const HttpResponse& response, RequestIdentity& identity);

}  // namespace coldpage
