#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <functional>

#include "tools/store/rig_state.h"

namespace coldpage::rig {

// The rig's timers use the steady clock.
inline TimePoint GetSteadyTime() { return std::chrono::steady_clock::now(); }

inline constexpr std::chrono::milliseconds kBlackholePollInterval(50);

// One HTTP/1.1 connection. Used only on the thread of its executor.
class HttpConnection {
 public:
  virtual ~HttpConnection() = default;

  virtual boost::asio::any_io_executor GetExecutor() = 0;
  // False once the client has closed the connection, which cancels its request.
  virtual bool IsOpen() const = 0;
  // Calls `on_written` after `bytes` were written, and never if the connection fails. `bytes` must
  // stay valid while `on_written` exists.
  virtual void WriteBytes(std::string_view bytes, Task on_written) = 0;
  // Returns the number of bytes that WriteBytes has been given.
  virtual uint64_t GetWrittenBytes() const = 0;
  // Ends the current request, and reads the next.
  virtual void FinishRequest() = 0;
  virtual void Close() = 0;
};

struct ReceivedRequest {
  Request request;
  RequestAccount account;
  TimePoint accept_time;   // Of the connection.
  TimePoint arrival_time;  // Of the headers.
  bool keeps_alive = true;
};

using RequestHandler = std::function<void(std::shared_ptr<HttpConnection>, ReceivedRequest)>;

// Reads and counts the requests of `socket`, one at a time. `tls_context` is optional. It, `state`
// and `handle_request` must outlive the socket's executor.
void ServeConnection(boost::asio::ip::tcp::socket socket, boost::asio::ssl::context* tls_context,
                     RigState& state, const RequestHandler& handle_request);

}  // namespace coldpage::rig
