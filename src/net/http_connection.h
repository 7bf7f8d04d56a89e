#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "net/socket.h"
#include "util/bytes.h"

namespace coldpage {

inline constexpr uint32_t kMaxHttpHeadBytes = 16 * kKiB;
inline constexpr Duration kHttpHeadTimeout = std::chrono::seconds(30);

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Returns the first value of the header, or an empty string. Ignores the case of `name`.
std::string_view FindHeader(const HttpHeaders& headers, std::string_view name);
// Returns kLimitExceeded if `byte_count` exceeds `max_bytes`.
Status CheckBodySize(uint64_t byte_count, uint64_t max_bytes);

// The start line and the header fields of a received message.
struct HttpHead {
  std::string method;   // Requests only.
  std::string target;   // Requests only.
  int status_code = 0;  // Responses only.
  bool is_keep_alive = false;
  bool is_http_1_0 = false;  // Requests only.
  std::optional<uint64_t> content_length;
  HttpHeaders fields;

  std::string_view FindField(std::string_view name) const { return FindHeader(fields, name); }
};

// Header fields to send, already serialized.
class HttpFields {
 public:
  // Requires that `value` holds no line break.
  void Add(std::string_view name, std::string_view value);
  const std::string& GetText() const { return text_; }

 private:
  std::string text_;
};

struct HttpResponse {
  int status_code = 200;
  std::string content_type = "application/json";
  HttpFields fields;
  std::string body;
};

using BodyConsumer = std::function<Status(std::string_view)>;

// HTTP/1.1 messages on a socket, for either side. A malformed message is kInvalidArgument, and one
// that is too large is kLimitExceeded. After a timeout of the socket, which is kUnavailable, a read
// or FlushOutput can be called again to continue. Not thread-safe.
class HttpConnection {
 public:
  explicit HttpConnection(std::unique_ptr<Socket> socket);
  ~HttpConnection();

  Socket& GetSocket() { return *socket_; }

  // Blocks until at least one byte of the next message has arrived.
  Status WaitForMessage();
  // For a client's non-blocking connection between requests. Reads TLS session tickets. Returns
  // false if the server has closed the connection or sent other input; it is then unusable.
  bool CheckIdleState();
  bool HasBufferedInput() const;
  // Frees the unused capacity of the buffers.
  void ShrinkBuffers();
  uint64_t EstimateMemoryBytes() const;

  // The result is valid until the next head is read.
  Result<const HttpHead*> ReadRequestHead();
  Result<const HttpHead*> ReadResponseHead();
  // After an error of those, this has the parts that were parsed.
  const HttpHead& GetLastHead() const;
  // Returns whether parsing has failed. Only ReceiveUnparsed can then read the rest of the message.
  bool IsMalformed() const { return is_malformed_; }
  // Passes the body of the current message to `consume`, in pieces.
  Status ReadBody(uint64_t max_bytes, const BodyConsumer& consume);
  bool IsBodyRead() const;
  // Returns whether ReadBody needs no further input. Requires that it has not started.
  bool IsBodyBuffered() const;
  // Moves the fields out of the last head.
  HttpHeaders TakeFields();
  // Receives at least one byte without parsing it, for a caller that knows the size of the body.
  Result<size_t> ReceiveUnparsed(std::span<char> buffer);

  Status WriteRequest(std::string_view method, std::string_view target, const HttpFields& fields,
                      std::string_view body);
  // FlushOutput sends the request. `body` must stay unchanged until that has succeeded.
  void QueueRequest(std::string_view method, std::string_view target, const HttpFields& fields,
                    std::string_view body);
  // Writes the head of a request whose body the caller sends on the socket.
  Status WriteRequestHead(std::string_view method, std::string_view target,
                          const HttpFields& fields, size_t body_size);
  Status WriteResponse(const HttpResponse& response, bool is_keep_alive);
  // The two steps of WriteResponse. `response` must stay unchanged until FlushOutput has succeeded.
  void QueueResponse(const HttpResponse& response, bool is_keep_alive);
  Status FlushOutput();
  // Writes a 1xx response.
  Status WriteInterimResponse(int status_code, const HttpFields& fields = {});
  // Writes the head of `response`. WriteChunk sends the body, and an empty chunk ends it.
  // For an HTTP/1.0 request, the close ends the body. No client must take an aborted body for a
  // whole one, which imposes two rules:
  //  1. Python's `readline` takes a close between two chunks for the end of the body. So until the
  //     empty chunk, a close is a reset, also if the process dies. Under TLS it ignores that too,
  //     so a chunk's line end is sent with the next chunk.
  //  2. An HTTP/1.1 reply never has "Connection: close", with which Node.js's `fetch` takes any
  //     disconnect for the end of the body. So the caller should keep the connection afterwards.
  Status WriteChunkedResponseHead(const HttpResponse& response);
  Status WriteChunk(std::string_view bytes);
  // Sends that line end now. Some clients return no byte of a chunk before it.
  Status FinishChunk();

 private:
  class Parser;

  Result<const HttpHead*> ReadHead(bool is_request);
  Status ReceiveMore();
  // Parses buffered bytes, and receives more if they do not suffice.
  Status AdvanceParser();
  // These queue, or send, `output_` and then `body`.
  void QueueOutput(std::string_view body);
  Status SendOutput(std::string_view body);
  void FormatRequestHead(std::string_view method, std::string_view target, const HttpFields& fields,
                         size_t body_size);
  void FormatResponseHead(const HttpResponse& response, bool is_keep_alive);

  const std::unique_ptr<Socket> socket_;
  const std::unique_ptr<Parser> parser_;
  std::vector<char> input_;
  size_t input_start_ = 0;  // The bytes from here to `input_end_` are received and not parsed.
  size_t input_end_ = 0;
  std::string output_;
  std::string_view unsent_output_;
  std::string_view unsent_body_;
  bool is_reading_head_ = false;
  bool has_input_ended_ = false;
  bool has_unfinished_chunk_ = false;
  bool is_malformed_ = false;
};

}  // namespace coldpage
