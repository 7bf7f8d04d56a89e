#pragma once

// libSQL's driver for Go's database/sql does not track the autocommit state. It stops using a
// stream only after an HTTP error, or once its WebSocket is closed. If it reads no reply from a
// WebSocket, database/sql sends the statement again, unless that is part of a transaction.
// See journal/bugs/go-driver-transactions.md.

#include "server/api/pipeline.h"

namespace coldpage {

// The driver's handshake has no version field. It offers only hrana1, with Go's default User-Agent.
bool IsGoDriverHandshake(const HttpHead& head, int hrana_version);

// Refuses INSERT, UPDATE and DELETE outside a transaction on the driver's WebSocket.
Status CheckGoWriteIsNotRepeated(const Pipeline& pipeline);

// Returns whether, after an error of `pipeline`, the driver's program considers its transaction
// ended while the stream does not, or the reverse. Requires the client's baton, which DetachStream
// removes.
bool RequiresClosedStreamAfterError(const Pipeline& pipeline);

// If `response` has an error, returns it as an HTTP error. The caller must then close the stream.
std::optional<HttpResponse> ConvertErrorForGoDriver(const HttpResponse& response);

}  // namespace coldpage
