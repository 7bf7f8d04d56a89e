#pragma once

// The records of who changed, exported or was refused what. They hold no row, literal or token.
// All functions are thread-safe, and write at every log level.

#include <span>

#include "server/auth/authenticator.h"
#include "server/http/http_exchange.h"

namespace coldpage {

// Copies what a record needs, since a client can disconnect while its request runs.
struct AuditedRequest {
  AuditedRequest(HttpExchange& exchange, const Access& access);

  std::string method;
  std::string target;
  std::string_view credential;  // Its kind.
  std::string subject;
  std::string client_address;
  std::string forwarded_for;
  bool is_from_peer = false;
};

// The record of a job's request has the job's id, which it takes from `response`.
void RecordAdminAction(const AuditedRequest& request, const HttpResponse& response);
// For a request that has read rows in bulk. `event_name` is "dump", "changes" or "replica".
void RecordExport(std::string_view event_name, const AuditedRequest& request, int status_code);
// Writes a limited number of records a minute, and counts the others in the next record. The
// subject of `access` must have a verified signature.
void RecordRefusedToken(HttpExchange& exchange, const Access& access, const HttpResponse& response);

struct SchemaChanges {
  // Removes the literals of `sql`, and keeps only the first few statements.
  void AddStatement(std::string_view sql);

  std::vector<std::string> statements;
  size_t statement_count = 0;
};

// The statements of one request have run, but their transaction can still be rolled back.
void RecordSchemaChanges(const std::string& database_name, const SchemaChanges& changes,
                         bool is_admin, const std::string& subject);

}  // namespace coldpage
