#pragma once

#include "cluster/http_connection.h"

namespace coldpage {

// Hrana's Error structure, which every endpoint uses. docs/http-api.md lists the codes.
struct ApiError {
  std::string_view code;  // Refers to a string literal.
  std::string message;
};

ApiError ToApiError(const Status& status);
void AppendApiError(std::string& output, const ApiError& error);

HttpResponse MakeErrorResponse(int status_code, const ApiError& error);
// Chooses the HTTP status from the code of `status`.
HttpResponse MakeErrorResponse(const Status& status);

}  // namespace coldpage
