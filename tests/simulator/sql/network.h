#pragma once

// TCP connections on virtual time. system_calls.cc redirects the product's socket calls here, so
// its HTTP code, timeouts and connection pool run unchanged.

#include <span>

#include "tests/simulator/process.h"

namespace coldpage::simulator {

// Only connections between two nodes have faults of their own. A client that loses its reply can
// conclude nothing, so it would check nothing.
class Network {
 public:
  explicit Network(SimulationState& world);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network();

  // Requires that a Network exists.
  static Network& GetInstance();
  static bool IsSimulatedDescriptor(int descriptor) { return descriptor >= kFirstDescriptor; }

  // Calls `accept` with the descriptor of each new connection. Of several processes that
  // listen on one port, the newest receives the connections.
  void Listen(uint16_t port, Process& process, std::function<void(int)> accept);
  // Ends the listening of `process`, and resets its connections.
  void ResetSockets(const Process& process);

  // These return the result of their system call, or a negated errno value.
  int OpenSocket();
  int ConnectSocket(int descriptor, uint16_t port);
  ssize_t SendBytes(int descriptor, std::string_view bytes);
  ssize_t ReceiveBytes(int descriptor, std::span<char> buffer, bool may_block);

  void SetReceiveTimeout(int descriptor, Duration timeout);
  void SetConnectTimeout(int descriptor, Duration timeout);
  // Returns the pending poll(2) events.
  int GetEvents(int descriptor);
  void ShutdownSending(int descriptor);
  void CloseSocket(int descriptor);

 private:
  static constexpr int kFirstDescriptor = 1 << 30;

  struct Segment {
    enum class Type { kData, kEnd, kReset };

    Type type = Type::kData;
    std::string bytes;
  };

  struct Endpoint {
    const Process* process = nullptr;  // Null for a client.
    Endpoint* peer = nullptr;
    std::string input;
    bool has_input_ended = false;
    bool is_reset = false;
    bool is_closed = false;
    bool loses_output = false;
    Duration last_arrival_time{0};  // Of its output.
    std::optional<Duration> receive_timeout;
    Duration connect_timeout{0};
    std::vector<Fiber*> waiters;
  };

  struct Listener {
    uint16_t port = 0;
    const Process* process = nullptr;
    std::function<void(int)> accept;
  };

  int AddEndpoint(const Process* process);
  Endpoint& GetEndpoint(int descriptor) { return endpoints_.at(descriptor - kFirstDescriptor); }
  void SendSegment(Endpoint& sender, Segment segment);
  // Returns the additional delay of the next segment that `sender` sends to another node.
  Duration InjectFault(Endpoint& sender);
  void DeliverSegment(Endpoint& receiver, const Segment& segment);

  SimulationState& environment_;
  // Probabilities for each segment.
  const double reset_rate_;
  const double loss_rate_;
  const double stall_rate_;
  std::deque<Endpoint> endpoints_;
  std::map<ProcessId, Listener, std::greater<>> listeners_;
  std::map<const Runtime*, const Process*> processes_by_runtime_;
};

}  // namespace coldpage::simulator
