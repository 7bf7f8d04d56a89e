#include "util/status.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace coldpage {

std::string_view GetStatusCodeName(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return "OK";
    case StatusCode::kInvalidArgument:
      return "INVALID_ARGUMENT";
    case StatusCode::kNotFound:
      return "NOT_FOUND";
    case StatusCode::kNoSuchDatabase:
      return "NO_SUCH_DATABASE";
    case StatusCode::kAlreadyExists:
      return "ALREADY_EXISTS";
    case StatusCode::kPreconditionFailed:
      return "PRECONDITION_FAILED";
    case StatusCode::kOutOfRange:
      return "OUT_OF_RANGE";
    case StatusCode::kPermissionDenied:
      return "PERMISSION_DENIED";
    case StatusCode::kTokenRevoked:
      return "UNAUTHORIZED";
    case StatusCode::kUnavailable:
      return "UNAVAILABLE";
    case StatusCode::kThrottled:
      return "STORE_THROTTLED";
    case StatusCode::kOverloaded:
      return "OVERLOADED";
    case StatusCode::kCancelled:
      return "CANCELLED";
    case StatusCode::kBusy:
      return "BUSY";
    case StatusCode::kStaleSnapshot:
      return "STALE_SNAPSHOT";
    case StatusCode::kFenced:
      return "FENCED";
    case StatusCode::kCommitUnknown:
      return "COMMIT_OUTCOME_UNKNOWN";
    case StatusCode::kPartiallySaved:
      return "PARTIALLY_SAVED";
    case StatusCode::kCommitNotAllowed:
      return "COMMIT_NOT_ALLOWED";
    case StatusCode::kQuarantined:
      return "REQUEST_QUARANTINED";
    case StatusCode::kSnapshotExpired:
      return "SNAPSHOT_EXPIRED";
    case StatusCode::kCursorExpired:
      return "CURSOR_EXPIRED";
    case StatusCode::kCorrupt:
      return "CORRUPT_OBJECT";
    case StatusCode::kUnsupported:
      return "UNSUPPORTED";
    case StatusCode::kLimitExceeded:
      return "LIMIT_EXCEEDED";
    case StatusCode::kIoError:
      return "IO_ERROR";
    case StatusCode::kInternal:
      break;
  }
  return "INTERNAL";
}

std::string Status::ToString() const {
  return ok() ? "OK" : fmt::format("{}: {}", GetStatusCodeName(code_), message_);
}

Status Status::AddContext(std::string_view context) const {
  return ok() ? *this : MakeError(code_, "{}: {}", context, message_);
}

Status MakeErrnoError(std::string_view operation) {
  return MakeError(StatusCode::kIoError, "{}: {}", operation,
                   std::generic_category().message(errno));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace coldpage
