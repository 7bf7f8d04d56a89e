#include "server/api_error.h"

#include "cluster/peer_protocol.h"
#include "server/json_writer.h"

namespace coldpage {
namespace {

int GetHttpStatusCode(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
    case StatusCode::kUnsupported:
      return 400;
    case StatusCode::kNotFound:
    case StatusCode::kNoSuchDatabase:
      return 404;
    case StatusCode::kAlreadyExists:
    case StatusCode::kBusy:
    case StatusCode::kFenced:
      return 409;
    case StatusCode::kCommitNotAllowed:
      return kCommitNotAllowedStatusCode;
    case StatusCode::kSnapshotExpired:
      return 410;
    case StatusCode::kLimitExceeded:
      return 413;
    case StatusCode::kOverloaded:
    case StatusCode::kThrottled:
    case StatusCode::kUnavailable:
      return 503;
    default:  // Includes kCommitUnknown, because proxies commonly repeat 502, 503 and 504.
      return 500;
  }
}

}  // namespace

ApiError ToApiError(const Status& status) {
  return {GetStatusCodeName(status.code()), status.message()};
}

void AppendApiError(std::string& output, const ApiError& error) {
  output += R"({"message":)";
  AppendJsonString(output, error.message);
  output.append(R"(,"code":")").append(error.code).append(R"("})");
}

HttpResponse MakeErrorResponse(int status_code, const ApiError& error) {
  HttpResponse response{.status_code = status_code};
  if (status_code == 401) response.fields.Add("WWW-Authenticate", "Bearer");
  if (status_code == 503) response.fields.Add("Retry-After", "1");
  AppendApiError(response.body, error);
  // sqld puts the message of an HTTP error in "error", and libSQL's Go client reads only that.
  response.body.back() = ',';
  AppendJsonString(response.body += R"("error":)", error.message);
  response.body += '}';
  return response;
}

HttpResponse MakeErrorResponse(const Status& status) {
  return MakeErrorResponse(GetHttpStatusCode(status.code()), ToApiError(status));
}

}  // namespace coldpage
