#include "util/exceptions.h"

#include "util/log.h"

namespace coldpage {

Status ReportException(const std::exception& exception) {
  Status status = MakeError(StatusCode::kInternal, "unexpected exception: {}", exception.what());
  GetLogger().error("{}", status.message());
  return status;
}

}  // namespace coldpage
