#include "net/multiplexed_connection.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <random>
#include <thread>

#include "util/bytes.h"
#include "util/future.h"

namespace coldpage {
namespace {

std::string ReceiveExactly(Socket& socket, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (size_t offset = 0; offset < byte_count;) {
    const Result<size_t> size = socket.Receive(std::span(bytes).subspan(offset));
    if (!size.ok() || *size == 0) return bytes.substr(0, offset);
    offset += *size;
  }
  return bytes;
}

std::string GenerateRandomBytes(std::mt19937& generator, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

std::string EncodeTestFrame(uint32_t channel_id, std::string_view bytes) {
  std::string frame;
  for (const uint32_t field : {channel_id, static_cast<uint32_t>(bytes.size())}) {
    for (int shift = 0; shift < 32; shift += 8) frame += static_cast<char>(field >> shift);
  }
  return frame.append(bytes);
}

class MultiplexedConnectionTest : public testing::Test {
 protected:
  MultiplexedConnectionTest() { EXPECT_TRUE(loops_.Start().ok()); }
  ~MultiplexedConnectionTest() override { loops_.Stop(); }

  // Returns the other end of the server's socket.
  std::shared_ptr<Socket> StartServer() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), 0);
    const auto accept = [this](std::unique_ptr<Socket> channel) {
      const MutexLock lock(mutex_);
      accepted_channels_.push_back(std::move(channel));
      channel_accepted_->NotifyAll();
    };
    std::make_shared<MultiplexedConnection>(loops_, std::make_shared<Socket>(descriptors[0]),
                                            accept)
        ->Start("");
    return std::make_shared<Socket>(descriptors[1]);
  }

  std::shared_ptr<MultiplexedConnection> StartClient() {
    auto client = std::make_shared<MultiplexedConnection>(loops_, StartServer(), nullptr);
    client->Start("");
    return client;
  }

  std::unique_ptr<Socket> AcceptChannel() {
    MutexLock lock(mutex_);
    channel_accepted_->WaitUntil(lock, kNoDeadline,
                                 [this]() REQUIRES(mutex_) { return !accepted_channels_.empty(); });
    std::unique_ptr<Socket> channel = std::move(accepted_channels_.front());
    accepted_channels_.pop_front();
    return channel;
  }

  // Returns the client's and the server's end.
  std::array<std::unique_ptr<Socket>, 2> ConnectChannel(MultiplexedConnection& client) {
    std::unique_ptr<Socket> channel = client.OpenChannel();
    EXPECT_TRUE(channel->Send("x").ok());
    std::unique_ptr<Socket> server_channel = AcceptChannel();
    EXPECT_EQ(ReceiveExactly(*server_channel, 1), "x");
    return {std::move(channel), std::move(server_channel)};
  }

  EventLoopPool loops_{2};
  Mutex mutex_;
  const std::unique_ptr<Condition> channel_accepted_ = GetSystemRuntime().CreateCondition();
  std::deque<std::unique_ptr<Socket>> accepted_channels_ GUARDED_BY(mutex_);
};

TEST_F(MultiplexedConnectionTest, ConcurrentChannelsKeepTheirBytes) {
  const auto client = StartClient();
  std::vector<std::array<std::unique_ptr<Socket>, 2>> channels(8);
  for (auto& channel : channels) channel = ConnectChannel(*client);
  std::vector<std::jthread> threads;
  threads.reserve(channels.size());
  for (size_t index = 0; index < channels.size(); ++index) {
    threads.emplace_back([&channel = channels[index], index] {
      std::mt19937 generator(index);
      for (int round = 0; round < 40; ++round) {
        const std::string request = GenerateRandomBytes(generator, generator() % (8 * kKiB) + 1);
        const std::string reply = GenerateRandomBytes(generator, size_t{1} << generator() % 20);
        ASSERT_TRUE(channel[0]->Send(request).ok());
        ASSERT_TRUE(ReceiveExactly(*channel[1], request.size()) == request);
        ASSERT_TRUE(channel[1]->Send(reply).ok());
        ASSERT_TRUE(ReceiveExactly(*channel[0], reply.size()) == reply);
      }
    });
  }
}

TEST_F(MultiplexedConnectionTest, CloseCancelsOnlyItsChannel) {
  const auto client = StartClient();
  auto [cancelled, cancelled_server] = ConnectChannel(*client);
  const auto [other, other_server] = ConnectChannel(*client);
  ASSERT_TRUE(cancelled_server->Send(std::string(kMiB, 'a')).ok());  // It stays unread.
  EXPECT_FALSE(cancelled_server->HasEvents(POLLRDHUP));
  cancelled.reset();
  EXPECT_EQ(ReceiveExactly(*cancelled_server, 1), "");
  EXPECT_TRUE(cancelled_server->HasEvents(POLLRDHUP));
  EXPECT_EQ(cancelled_server->Send("b").code(), StatusCode::kIoError);
  EXPECT_FALSE(other_server->HasEvents(POLLRDHUP));
  ASSERT_TRUE(other_server->Send("c").ok());
  EXPECT_EQ(ReceiveExactly(*other, 1), "c");
}

TEST_F(MultiplexedConnectionTest, TimeoutEndsNewUseButNoRunningRequest) {
  const auto client = StartClient();
  const auto [silent, silent_server] = ConnectChannel(*client);
  const auto [other, other_server] = ConnectChannel(*client);
  const Future<TimePoint> resume_time(GetSystemRuntime());
  const TimePoint deadline = GetSystemRuntime().GetTime() + std::chrono::milliseconds(5);
  ASSERT_TRUE(silent->StartWatch(
      loops_, EPOLLIN, [=] { resume_time.SetValue(GetSystemRuntime().GetTime()); }, deadline));
  EXPECT_GE(resume_time.WaitForValue(), deadline);
  silent->SetReceiveTimeout(Duration(1));
  std::array<char, 1> buffer{};
  EXPECT_EQ(silent->Receive(buffer).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(client->OpenChannel(), nullptr);
  EXPECT_TRUE(other->HasEvents(POLLRDHUP));
  ASSERT_TRUE(other_server->Send("a").ok());
  EXPECT_EQ(ReceiveExactly(*other, 1), "a");
}

TEST_F(MultiplexedConnectionTest, ChannelWithStalledPeerQueuesBoundedOutput) {
  const std::shared_ptr<Socket> peer = StartServer();
  ASSERT_TRUE(peer->Send(EncodeTestFrame(1, "a")).ok());
  const std::unique_ptr<Socket> large = AcceptChannel();
  ASSERT_TRUE(peer->Send(EncodeTestFrame(2, "b")).ok());
  const std::unique_ptr<Socket> small = AcceptChannel();
  large->SetBlocking(false);
  small->SetBlocking(false);
  EXPECT_EQ(large->Send(std::string(16 * kMiB, 'c')).code(), StatusCode::kUnavailable);
  EXPECT_FALSE(large->HasEvents(POLLOUT));
  EXPECT_TRUE(small->Send("d").ok());

  const Future<bool> has_event(GetSystemRuntime());
  ASSERT_TRUE(large->StartWatch(
      loops_, EPOLLOUT, [=] { has_event.SetValue(true); }, kNoDeadline));
  peer->Shutdown(SHUT_RDWR);
  has_event.WaitForValue();
  EXPECT_EQ(large->Send("e").code(), StatusCode::kIoError);
}

TEST_F(MultiplexedConnectionTest, FramesArriveInPiecesAndEndAtMalformedInput) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 generator(seed);
    const std::shared_ptr<Socket> peer = StartServer();
    std::string frames;
    std::string expected;
    for (uint32_t count = generator() % 5 + 1; count > 0; --count) {
      const std::string bytes = GenerateRandomBytes(generator, generator() % 40 + 1);
      // The server ignores an id below the last one that names no channel.
      frames += EncodeTestFrame(7, bytes) + EncodeTestFrame(generator() % 7, bytes);
      expected += bytes;
    }
    frames += GenerateRandomBytes(generator, generator() % 30);
    for (std::string_view rest = frames; !rest.empty();) {
      const std::string_view piece = rest.substr(0, generator() % 12 + 1);
      rest.remove_prefix(piece.size());
      std::ignore = peer->Send(piece);
    }
    peer->Shutdown(SHUT_WR);
    EXPECT_EQ(ReceiveExactly(*AcceptChannel(), expected.size() + 1), expected) << seed;
  }
}

}  // namespace
}  // namespace coldpage
