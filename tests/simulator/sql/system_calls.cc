// The linker's --wrap option redirects the program's calls to these. CMakeLists.txt lists them.

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include "tests/simulator/sql/network.h"

namespace coldpage::simulator {
namespace {

ssize_t ConvertToErrno(ssize_t result) {
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" {

int __real_close(int descriptor);
int __real_clock_gettime(clockid_t clock, timespec* time);

int __wrap_socket(int /*domain*/, int /*type*/, int /*protocol*/) {
  return Network::GetInstance().OpenSocket();
}

int __wrap_connect(int descriptor, const sockaddr_in* address, socklen_t /*address_size*/) {
  return ConvertToErrno(Network::GetInstance().ConnectSocket(descriptor, ntohs(address->sin_port)));
}

int __wrap_setsockopt(int descriptor, int level, int option, const timeval* value,
                      socklen_t /*value_size*/) {
  if (level != SOL_SOCKET || (option != SO_RCVTIMEO && option != SO_SNDTIMEO)) return 0;
  const Duration timeout = value->tv_sec * 1s + value->tv_usec * 1us;
  if (option == SO_RCVTIMEO) {
    Network::GetInstance().SetReceiveTimeout(descriptor, timeout);
  } else {
    Network::GetInstance().SetConnectTimeout(descriptor, timeout);  // A send never blocks.
  }
  return 0;
}

ssize_t __wrap_send(int descriptor, const char* bytes, size_t size, int /*flags*/) {
  return ConvertToErrno(Network::GetInstance().SendBytes(descriptor, {bytes, size}));
}

ssize_t __wrap_recv(int descriptor, char* buffer, size_t size, int flags) {
  return ConvertToErrno(
      Network::GetInstance().ReceiveBytes(descriptor, {buffer, size}, (flags & MSG_DONTWAIT) == 0));
}

int __wrap_poll(pollfd* request, nfds_t request_count, int timeout_ms) {
  COLDPAGE_CHECK(request_count == 1 && timeout_ms == 0);
  request->revents = Network::GetInstance().GetEvents(request->fd) & (request->events | POLLERR);
  return request->revents != 0 ? 1 : 0;
}

int __wrap_shutdown(int descriptor, int /*direction*/) {
  Network::GetInstance().ShutdownSending(descriptor);
  return 0;
}

int __wrap_close(int descriptor) {
  if (!Network::IsSimulatedDescriptor(descriptor)) return __real_close(descriptor);
  Network::GetInstance().CloseSocket(descriptor);
  return 0;
}

// Computation takes no virtual time.
int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  if (clock != CLOCK_THREAD_CPUTIME_ID) return __real_clock_gettime(clock, time);
  *time = {};
  return 0;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace coldpage::simulator
