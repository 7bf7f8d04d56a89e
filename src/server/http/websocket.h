#pragma once

// The two sides of a WebSocket inside a node: the transport, and the protocol on top of it. Both
// run on the socket's Strand, and must not block.

#include "net/socket.h"
#include "server/admission/memory_budget.h"

namespace coldpage {

enum class CloseCode : uint16_t {
  kGoingAway = 1001,
  kProtocolError = 1002,
  kUnsupportedData = 1003,
  kPolicyViolation = 1008,
  kTryAgainLater = 1013,
};

using ResumableTask = std::function<std::optional<InputWait>()>;

class WebSocket {
 public:
  virtual ~WebSocket() = default;

  // Queues a text message. `memory_owner`, which accounts for it, is kept until it is sent.
  virtual void SendMessage(std::string message, std::shared_ptr<void> memory_owner) = 0;
  // While this is false, too many bytes are queued, and the handler should start no request.
  virtual bool CanSend() const = 0;
  // Delivers no further message, and closes once the handler's pending requests are answered.
  virtual void Close(CloseCode code, std::string_view reason) = 0;
  // Ends the limits on the time and the message size of an unauthenticated client. Call it once.
  virtual void SetTenant(const std::string& tenant) = 0;
  // Requires SetTenant. The account outlives the handler.
  virtual MemoryAccount& GetAccount() = 0;
  // Runs `work` outside the strand as a running request of the tenant, and then `completion` on the
  // strand. `work` may block. It runs again after each wait that it returns. After kOverloaded,
  // neither runs.
  virtual Status StartTask(ResumableTask work, Task completion, bool holds_writer_lock) = 0;
  // Thread-safe.
  virtual bool IsDisconnected() const = 0;
};

class WebSocketHandler {
 public:
  virtual ~WebSocketHandler() = default;

  virtual void HandleMessage(std::string message) = 0;
  // Called whenever input ends inside a message or a TLS record. `byte_count` bytes of messages
  // have arrived since the last call.
  virtual void HandlePartialMessage(size_t byte_count) = 0;
  // Called periodically while the client is receiving a backlog of messages, of which the oldest
  // was queued at `queue_time`. Unless `is_reading`, its requests can be unread in the socket.
  virtual void HandleSendProgress(TimePoint queue_time, bool is_reading) = 0;
  virtual void HandleMessageSent() = 0;
  // The handler is destroyed after this call and the completion of its last task.
  virtual void HandleDisconnect() = 0;
  // Discards the rows of `database_name` that wait for a fetch.
  virtual void HandlePurge(const std::string& database_name) = 0;
  // Called periodically. Closes the socket if its requests can only fail.
  virtual void CloseIfUnusable() = 0;
  // While this is false the socket is not read, so TCP's flow control stops the client.
  virtual bool CanReceive() const = 0;
  virtual bool HasPendingRequests() const = 0;
  // Returns whether the client would lose something, such as a transaction, by reconnecting.
  virtual bool HasState() const = 0;
};

}  // namespace coldpage
