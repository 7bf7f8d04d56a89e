#include "vfs/last_error.h"

#include <atomic>

#include "util/log.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

std::atomic<bool> logs_errors = false;

}  // namespace

int ReportError(int result_code, Status cause) {
  sqlite3_log(result_code, "coldpage: %s", cause.ToString().c_str());
  if (logs_errors && (result_code & 0xff) != SQLITE_BUSY) GetLogger().warn("{}", cause.ToString());
  GetLastError() = std::move(cause);
  return result_code;
}

Status& GetLastError() {
  thread_local Status last_error;
  return last_error;
}

void EnableErrorLogging() { logs_errors = true; }

}  // namespace coldpage
