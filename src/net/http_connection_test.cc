#include "net/http_connection.h"

#include <sys/socket.h>

#include <array>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

// Returns a connection that receives `input` and then the end of the stream.
std::unique_ptr<HttpConnection> ConnectToInput(std::string_view input) {
  std::array<int, 2> descriptors{};
  COLDPAGE_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) == 0);
  COLDPAGE_CHECK(Socket(descriptors[0]).Send(input).ok());
  return std::make_unique<HttpConnection>(std::make_unique<Socket>(descriptors[1]));
}

Result<std::string> ReadRequestBody(HttpConnection& connection, uint64_t max_bytes = kMiB) {
  RETURN_IF_ERROR(connection.ReadRequestHead());
  std::string body;
  RETURN_IF_ERROR(connection.ReadBody(max_bytes, [&](std::string_view bytes) {
    body += bytes;
    return Status();
  }));
  return body;
}

TEST(HttpConnectionTest, ReadsPipelinedRequestsWithEitherFraming) {
  const std::string large_body(20'000, 'x');
  const auto connection = ConnectToInput(
      "POST /a HTTP/1.1\r\nContent-Length: 20000\r\n\r\n" + large_body +
      "POST /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\n"
      "GET /c HTTP/1.0\r\nx-name: value\r\n\r\n");
  EXPECT_EQ(GetValueOrThrow(ReadRequestBody(*connection)), large_body);
  EXPECT_EQ(GetValueOrThrow(ReadRequestBody(*connection)), "abc");
  const HttpHead* head = GetValueOrThrow(connection->ReadRequestHead());
  EXPECT_EQ(head->target, "/c");
  EXPECT_EQ(head->FindField("X-Name"), "value");
  EXPECT_FALSE(head->is_keep_alive);
}

TEST(HttpConnectionTest, ReadsInterimResponses) {
  const auto connection =
      ConnectToInput("HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
  EXPECT_EQ(GetValueOrThrow(connection->ReadResponseHead())->status_code, 102);
  EXPECT_EQ(GetValueOrThrow(connection->ReadResponseHead())->status_code, 200);
}

TEST(HttpConnectionTest, RefusesBadMessages) {
  const auto read = [](const std::string& fields_and_body) {
    return ReadRequestBody(*ConnectToInput("POST / HTTP/1.1\r\n" + fields_and_body), 4);
  };
  EXPECT_STATUS(read("Content-Length: 3\r\n\r\nab"), kIoError);
  EXPECT_STATUS(read("Content-Length: 5\r\n\r\n"), kLimitExceeded);
  EXPECT_STATUS(read("Transfer-Encoding: chunked\r\n\r\n5\r\nabcde\r\n0\r\n\r\n"), kLimitExceeded);
  EXPECT_STATUS(read("Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n"), kInvalidArgument);
  EXPECT_STATUS(read("Name: " + std::string(kMaxHttpHeadBytes, 'x') + "\r\n\r\n"), kLimitExceeded);
}

TEST(AddressTest, ParsesOnlyHostAndPort) {
  EXPECT_EQ(GetValueOrThrow(ParseAddress("[::1]:80")).host, "::1");
  EXPECT_EQ(GetValueOrThrow(ParseNodeUrl("https://[::1]:80")).address.ToString(), "[::1]:80");
  for (const char* url : {"host:80", "http://host", "http://host:65536", "http://host:80/path",
                          "http://:80", "http://a\r\nb:80"}) {
    EXPECT_STATUS(ParseNodeUrl(url), kInvalidArgument) << url;
  }
}

}  // namespace
}  // namespace coldpage
