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

// Writes exactly one record for a request: before the first byte of a streamed response, or else
// from RecordResponse, or else with status 500 when an exception destroys it. Not thread-safe.
class RequestAudit {
 public:
  // `event_name` is "admin action" or "dump". `exchange` must outlive the object.
  RequestAudit(std::string_view event_name, HttpExchange& exchange, const Access& access);
  RequestAudit(const RequestAudit&) = delete;
  RequestAudit& operator=(const RequestAudit&) = delete;
  ~RequestAudit();

  // The record of a job's request has the job's id, which it takes from `response`.
  void RecordResponse(const HttpResponse& response);
  // For a request that has the record of a refused token instead.
  void DiscardRecord() { is_pending_ = false; }

 private:
  const std::string_view event_name_;
  HttpExchange& exchange_;
  const AuditedRequest request_;
  bool is_pending_ = true;
};

// For a request that is about to read rows in bulk. `event_name` is "changes" or "replica".
void RecordExport(std::string_view event_name, const AuditedRequest& request, int status_code);
// Writes a limited number of records a minute, and counts the others in the next record. The
// subject of `access` must have a verified signature.
void RecordRefusedToken(HttpExchange& exchange, const Access& access, const HttpResponse& response);

// Collects the schema changes of one request. Its destructor writes their record, so the outcome of
// the request does not matter, and their transaction can still be rolled back. Not thread-safe.
class SchemaChangeAudit {
 public:
  // Both strings must outlive the object.
  SchemaChangeAudit(const std::string& database_name, bool is_admin, const std::string& subject)
      : database_name_(database_name), is_admin_(is_admin), subject_(subject) {}
  SchemaChangeAudit(const SchemaChangeAudit&) = delete;
  SchemaChangeAudit& operator=(const SchemaChangeAudit&) = delete;
  ~SchemaChangeAudit();

  // Removes the literals of `sql`, and keeps only the first few statements.
  void AddStatement(std::string_view sql);

 private:
  const std::string& database_name_;
  const bool is_admin_;
  const std::string& subject_;
  std::vector<std::string> statements_;
  size_t statement_count_ = 0;
};

}  // namespace coldpage
