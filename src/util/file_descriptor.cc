#include "util/file_descriptor.h"

#include <fcntl.h>

namespace coldpage {

void ReserveStandardDescriptors() {
  int descriptor = 0;
  while (descriptor >= 0 && descriptor <= STDERR_FILENO) descriptor = open("/", O_PATH | O_CLOEXEC);
  if (descriptor >= 0) close(descriptor);
}

FileDescriptor::FileDescriptor(int descriptor) : descriptor_(descriptor) {
  if (descriptor < 0 || descriptor > STDERR_FILENO) return;
  descriptor_ = fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  close(descriptor);
}

}  // namespace coldpage
