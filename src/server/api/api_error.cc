#include "server/api/api_error.h"

#include <atomic>

#include "cluster/peer_protocol.h"
#include "server/api/json_writer.h"
#include "util/log.h"

namespace coldpage {
namespace {

int GetHttpStatusCode(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
    case StatusCode::kUnsupported:
      return 400;
    case StatusCode::kTokenRevoked:
      return 401;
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
    case StatusCode::kCursorExpired:
      return 410;
    case StatusCode::kLimitExceeded:
      return 413;
    case StatusCode::kQuarantined:
      return 422;
    case StatusCode::kOverloaded:
    case StatusCode::kThrottled:
    case StatusCode::kUnavailable:
      return 503;
    default:  // Includes kCommitUnknown, because proxies commonly repeat 502, 503 and 504.
      return 500;
  }
}

ApiError ToDetailedError(const Status& status) {
  return {GetStatusCodeName(status.code()), status.message(), status.code()};
}

// Logs at most one error a second, since an outage fails every request.
void LogErrorDetails(const Status& status) {
  static std::atomic<TimePoint> next_log_time = TimePoint::min();
  const TimePoint now = GetSystemRuntime().GetTime();
  TimePoint due_time = next_log_time;
  if (now >= due_time &&
      next_log_time.compare_exchange_strong(due_time, now + std::chrono::seconds(1))) {
    GetLogger().warn("a query failed: {}", status.ToString());
  }
}

}  // namespace

bool IsRetryableByClient(StatusCode code) {
  switch (code) {
    case StatusCode::kBusy:
    case StatusCode::kStaleSnapshot:
    case StatusCode::kFenced:
    case StatusCode::kCommitNotAllowed:
    case StatusCode::kSnapshotExpired:
    case StatusCode::kOverloaded:
    case StatusCode::kThrottled:
    case StatusCode::kUnavailable:
      return true;
    default:
      return false;
  }
}

ApiError ToApiError(const Status& status) {
  ApiError error = ToDetailedError(status);
  // Every URL, object key and path has a slash. Errors of the client's input can quote any text.
  const size_t location_offset = error.message.find('/');
  if (location_offset == std::string::npos ||
      std::string_view(error.message).substr(0, location_offset).ends_with(" docs") ||
      status.code() == StatusCode::kInvalidArgument)
    return error;
  LogErrorDetails(status);
  const size_t clause_offset = error.message.rfind(": ", location_offset);
  error.message.resize(clause_offset == std::string::npos ? 0 : clause_offset + 2);
  error.message += "a storage or network operation failed; the node's log has the details";
  return error;
}

ApiError ToStatementError(const Status& status) {
  if (status.code() == StatusCode::kBusy || status.code() == StatusCode::kStaleSnapshot) {
    return {"SQLITE_BUSY", ToApiError(status).message, StatusCode::kBusy};
  }
  return ToApiError(status);
}

void AppendApiError(std::string& output, const ApiError& error) {
  output += R"({"message":)";
  AppendJsonString(output, error.message);
  if (const std::optional<SavedPosition>& saved = error.saved_position) {
    output += fmt::format(R"(,"saved":{{"request_index":{},"statement_count":{})",
                          saved->request_index, saved->statement_count);
    if (saved->error_count != 0) output += fmt::format(R"(,"error_count":{})", saved->error_count);
    output += '}';
  }
  output.append(R"(,"code":")").append(error.code).append(R"("})");
}

int GetStatementHttpStatus(std::string_view code) {
  for (int number = 1; number <= static_cast<int>(StatusCode::kInternal); ++number) {
    const auto status_code = static_cast<StatusCode>(number);
    if (code == ToStatementError({status_code, ""}).code) return GetHttpStatusCode(status_code);
  }
  return GetHttpStatusCode(StatusCode::kInvalidArgument);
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

// An earlier request with the same baton may have committed, so the message claims no rollback.
ApiError MakeStreamExpiredError(std::string_view reason) {
  return {"STREAM_EXPIRED",
          fmt::format("the stream cannot be continued, and this request did not run: {}", reason)};
}

HttpResponse MakeStreamExpiredResponse(std::string_view reason) {
  return MakeErrorResponse(400, MakeStreamExpiredError(reason));
}

bool IsStreamExpiredResponse(const HttpResponse& response) {
  return response.status_code == 400 && FindErrorCode(response) == "STREAM_EXPIRED";
}

std::string_view FindErrorCode(const HttpResponse& response) {
  // Inside a JSON string, the quotation marks would be escaped.
  constexpr std::string_view kCodePrefix = R"("code":")";
  const size_t offset = response.body.find(kCodePrefix);
  if (offset == std::string::npos) return {};
  const std::string_view code = std::string_view(response.body).substr(offset + kCodePrefix.size());
  return code.substr(0, code.find('"'));
}

HttpResponse MakeQueryErrorResponse(const Status& status) {
  return MakeErrorResponse(GetHttpStatusCode(status.code()), ToStatementError(status));
}

HttpResponse MakeErrorResponse(const Status& status) {
  return MakeErrorResponse(GetHttpStatusCode(status.code()), ToDetailedError(status));
}

}  // namespace coldpage
