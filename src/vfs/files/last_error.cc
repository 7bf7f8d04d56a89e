#include "vfs/files/last_error.h"

#include <atomic>

#include "util/log.h"
#include "util/sqlite_api.h"
#include "util/thread_instance.h"

namespace coldpage {
namespace {

std::atomic<bool> logs_errors = false;

}  // namespace

int ReportError(int result_code, Status cause) {
  sqlite3_log(result_code, "coldpage: %s", cause.ToString().c_str());
  const bool is_contention =
      (result_code & 0xff) == SQLITE_BUSY && cause.code() != StatusCode::kFenced;
  if (logs_errors && !is_contention) GetLogger().warn("{}", cause.ToString());
  GetLastError() = std::move(cause);
  return result_code;
}

Status& GetLastError() {
  struct LastError {
    Status status;
  };
  return GetThreadInstance<LastError>().status;
}

void EnableErrorLogging() { logs_errors = true; }

}  // namespace coldpage
