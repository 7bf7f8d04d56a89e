#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace coldpage {

enum class StatusCode {
  kOk,
  kInvalidArgument,
  kNotFound,        // An object, file or version does not exist.
  kNoSuchDatabase,  // The database was never created, or was deleted.
  kAlreadyExists,
  kPreconditionFailed,  // The store refused a conditional write (412, or 404 for If-Match).
  kOutOfRange,          // The requested range starts past the end of the object (416).
  kPermissionDenied,
  kTokenRevoked,  // The client's token can be for a deleted database of the same name.
  kUnavailable,   // No definite reply: timeout, reset, 409 or 5xx. A write may still apply.
  kThrottled,     // The store replied 429 or 503. A write may still apply.
  kOverloaded,    // This process refused the work before it started.
  kCancelled,
  kBusy,            // Another transaction holds the writer lock.
  kStaleSnapshot,   // A read transaction cannot write, because a newer version exists.
  kFenced,          // Another writer owns the database. The commit was not saved.
  kCommitUnknown,   // The commit may or may not be saved.
  kPartiallySaved,  // A request saved some commits, and must not be repeated as a whole.
  // A request that may be resent tried to commit. It had no effect.
  kCommitNotAllowed,
  kQuarantined,  // The request was not run, because it has crashed nodes.
  kSnapshotExpired,
  kCursorExpired,  // A change feed cannot continue without a gap.
  kCorrupt,
  kUnsupported,
  kLimitExceeded,
  kIoError,
  kInternal,
};

// Returns the stable upper-case name of `code`, such as "SNAPSHOT_EXPIRED".
std::string_view GetStatusCodeName(StatusCode code);

// Success, or an error code with a message that names the cause.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool ok() const { return code_ == StatusCode::kOk; }
  StatusCode code() const { return code_; }
  const std::string& message() const { return message_; }

  // Returns "CODE_NAME: message".
  std::string ToString() const;
  // Returns this error with "`context`: " before its message.
  Status AddContext(std::string_view context) const;

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

template <typename... Args>
Status MakeError(StatusCode code, fmt::format_string<Args...> format, Args&&... args) {
  return Status(code, fmt::format(format, std::forward<Args>(args)...));
}

// Returns kIoError with "`operation`: " and the text of the current errno.
Status MakeErrnoError(std::string_view operation);

// A value, or the error that prevented it.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) {}
  template <typename U = T, typename = std::enable_if_t<std::is_convertible_v<U&&, T>>>
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return std::move(*value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

 private:
  Status status_;
  std::optional<T> value_;
};

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

[[noreturn]] void AbortOnFailedCheck(const char* condition, const char* file, int line);

}  // namespace coldpage

#define COLDPAGE_CONCATENATE_TOKENS(left, right) left##right
#define COLDPAGE_CONCATENATE(left, right) COLDPAGE_CONCATENATE_TOKENS(left, right)

// Returns the error of a Status or Result from the enclosing function.
#define RETURN_IF_ERROR(...)                                              \
  do {                                                                    \
    if (const auto& checked_result = (__VA_ARGS__); !checked_result.ok()) \
      return ::coldpage::GetStatus(checked_result);                       \
  } while (false)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define COLDPAGE_ASSIGN_OR_RETURN(result, target, ...) \
  auto result = (__VA_ARGS__);                         \
  if (!result.ok()) return result.status();            \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Assigns the value of a Result to `target`, or returns its error from the enclosing function.
#define ASSIGN_OR_RETURN(target, ...) \
  COLDPAGE_ASSIGN_OR_RETURN(COLDPAGE_CONCATENATE(result_, __LINE__), target, __VA_ARGS__)

// Aborts on a programmer error, in release builds too. Never use it for input or stored bytes.
#define COLDPAGE_CHECK(condition) \
  ((condition) ? void() : ::coldpage::AbortOnFailedCheck(#condition, __FILE__, __LINE__))
