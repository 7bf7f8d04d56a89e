#pragma once

#include "db/manifest/request_records.h"
#include "net/http_connection.h"

namespace coldpage {

// Hrana's Error structure, which every endpoint uses. docs/reference/http-api.md lists the codes.
struct ApiError {
  std::string_view code;  // Refers to a string literal.
  std::string message;
  // The default stands for errors that the request itself causes, such as those of its SQL.
  StatusCode status_code = StatusCode::kInvalidArgument;
  std::optional<SavedPosition> saved_position;

  Status ToStatus() const { return {status_code, message}; }
};

// Returns whether clients repeat a request after `code`. If so, nothing of it may be saved.
bool IsRetryableByClient(StatusCode code);

// For a tenant: logs and omits the details that name a bucket, object, file or node URL.
ApiError ToApiError(const Status& status);
// As ToApiError, but a lock conflict has SQLite's code, which drivers recognize.
ApiError ToStatementError(const Status& status);
void AppendApiError(std::string& output, const ApiError& error);

// Returns the HTTP status for the code of a statement's error.
int GetStatementHttpStatus(std::string_view code);
HttpResponse MakeErrorResponse(int status_code, const ApiError& error);
ApiError MakeStreamExpiredError(std::string_view reason);
HttpResponse MakeStreamExpiredResponse(std::string_view reason);
bool IsStreamExpiredResponse(const HttpResponse& response);
// Returns the error code in the body of `response`, or an empty string.
std::string_view FindErrorCode(const HttpResponse& response);
// These choose the HTTP status from the StatusCode.
HttpResponse MakeQueryErrorResponse(const Status& status);  // See ToStatementError.
HttpResponse MakeErrorResponse(const Status& status);       // Keeps every detail.

}  // namespace coldpage
