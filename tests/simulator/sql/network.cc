#include "tests/simulator/sql/network.h"

#include <poll.h>

namespace coldpage::simulator {
namespace {

constexpr Duration kMaxLatency = 500us;

Network* network_instance = nullptr;

double DrawSegmentFaultRate(Random& random) { return random.DrawOneOf({0.0, 0.0, 0.004, 0.03}); }

bool IsPartitioned(const Process* first, const Process* second) {
  return first != nullptr && second != nullptr &&
         !(first->CanReachPeers() && second->CanReachPeers());
}

}  // namespace

Network::Network(SimulationState& world)
    : environment_(world),
      reset_rate_(DrawSegmentFaultRate(world.random)),
      loss_rate_(DrawSegmentFaultRate(world.random)),
      stall_rate_(DrawSegmentFaultRate(world.random)) {
  network_instance = this;
}

Network::~Network() { network_instance = nullptr; }

Network& Network::GetInstance() {
  COLDPAGE_CHECK(network_instance != nullptr);
  return *network_instance;
}

void Network::Listen(uint16_t port, Process& process, std::function<void(int)> accept) {
  listeners_[process.GetId()] = {port, &process, std::move(accept)};
  processes_by_runtime_[&process.GetRuntime()] = &process;
}

void Network::ResetSockets(const Process& process) {
  listeners_.erase(process.GetId());
  for (Endpoint& endpoint : endpoints_) {
    if (endpoint.process != &process || endpoint.is_closed) continue;
    SendSegment(endpoint, {Segment::Type::kReset});
    DeliverSegment(endpoint, {Segment::Type::kReset});
  }
}

int Network::AddEndpoint(const Process* process) {
  endpoints_.push_back({.process = process});
  return kFirstDescriptor + static_cast<int>(endpoints_.size() - 1);
}

int Network::OpenSocket() { return AddEndpoint(processes_by_runtime_[&GetSystemRuntime()]); }

int Network::ConnectSocket(int descriptor, uint16_t port) {
  Endpoint& client = GetEndpoint(descriptor);
  const auto entry =
      std::ranges::find(listeners_, port, [](const auto& pair) { return pair.second.port; });
  if (entry == listeners_.end() || entry->second.process->IsCrashed()) return -ECONNREFUSED;
  const Listener listener = entry->second;
  if (IsPartitioned(client.process, listener.process)) {
    GetSystemRuntime().SleepFor(client.connect_timeout);
    return -EINPROGRESS;
  }
  const int server_descriptor = AddEndpoint(listener.process);
  client.peer = &GetEndpoint(server_descriptor);
  client.peer->peer = &client;
  listener.accept(server_descriptor);
  return 0;
}

ssize_t Network::SendBytes(int descriptor, std::string_view bytes) {
  Endpoint& sender = GetEndpoint(descriptor);
  if (sender.is_reset) return -EPIPE;
  SendSegment(sender, {Segment::Type::kData, std::string(bytes)});
  return std::ssize(bytes);
}

ssize_t Network::ReceiveBytes(int descriptor, std::span<char> buffer, bool may_block) {
  Endpoint& receiver = GetEndpoint(descriptor);
  if (may_block && (GetEvents(descriptor) & POLLIN) == 0) {
    environment_.scheduler.SuspendFiber(receiver.waiters, receiver.receive_timeout);
  }
  if (receiver.input.empty()) {
    if (receiver.is_reset) return -ECONNRESET;
    return receiver.has_input_ended ? 0 : -EAGAIN;
  }
  const size_t size = receiver.input.copy(buffer.data(), buffer.size());
  receiver.input.erase(0, size);
  return static_cast<ssize_t>(size);
}

void Network::SetReceiveTimeout(int descriptor, Duration timeout) {
  GetEndpoint(descriptor).receive_timeout = timeout > 0s ? std::optional(timeout) : std::nullopt;
}

void Network::SetConnectTimeout(int descriptor, Duration timeout) {
  GetEndpoint(descriptor).connect_timeout = timeout;
}

int Network::GetEvents(int descriptor) {
  const Endpoint& endpoint = GetEndpoint(descriptor);
  if (endpoint.is_reset) return POLLOUT | POLLIN | POLLRDHUP | POLLERR;
  if (endpoint.has_input_ended) return POLLOUT | POLLIN | POLLRDHUP;
  return endpoint.input.empty() ? POLLOUT : POLLOUT | POLLIN;
}

void Network::ShutdownSending(int descriptor) {
  SendSegment(GetEndpoint(descriptor), {Segment::Type::kEnd});
}

void Network::CloseSocket(int descriptor) {
  Endpoint& endpoint = GetEndpoint(descriptor);
  endpoint.is_closed = true;
  SendSegment(endpoint, {endpoint.input.empty() ? Segment::Type::kEnd : Segment::Type::kReset});
}

void Network::SendSegment(Endpoint& sender, Segment segment) {
  if (sender.peer == nullptr || sender.is_reset) return;
  Duration delay = environment_.random.DrawUniform(kMaxLatency);
  if (sender.process != nullptr && sender.process->IsCrashed()) {
    segment = {Segment::Type::kReset};
  } else if (sender.process != nullptr && sender.peer->process != nullptr) {
    environment_.recorder.LogEvent(
        "  p{} sends to p{}: {:.80}", sender.process->GetId(), sender.peer->process->GetId(),
        std::string_view(segment.bytes).substr(0, segment.bytes.find('\r')));
    sender.loses_output |=
        environment_.has_isolated_fault && IsPartitioned(sender.process, sender.peer->process);
    if (environment_.has_faults && !sender.loses_output) delay += InjectFault(sender);
  }
  if (sender.loses_output) return;
  const Duration now = environment_.scheduler.GetTime();
  sender.last_arrival_time = std::max(sender.last_arrival_time, now + delay);
  environment_.scheduler.StartTimer(
      sender.last_arrival_time - now,
      [this, &sender, segment = std::move(segment)] { DeliverSegment(*sender.peer, segment); });
}

Duration Network::InjectFault(Endpoint& sender) {
  Random& random = environment_.random;
  const auto record_fault = [this](std::string_view name) {
    environment_.recorder.CountEvent(name);
    environment_.recorder.LogEvent("    {}", name);
  };
  const bool is_partitioned = IsPartitioned(sender.process, sender.peer->process);
  if (random.DrawChance(is_partitioned ? 0.5 : stall_rate_)) {
    record_fault("fault: peer connection stalls");
    return random.DrawLogUniform(50ms, environment_.config.max_fault_duration);
  }
  if (is_partitioned || random.DrawChance(loss_rate_)) {
    record_fault("fault: peer connection loses one direction");
    sender.loses_output = true;
  } else if (random.DrawChance(reset_rate_)) {
    // If the sender is reset, its segment still arrives.
    record_fault("fault: peer connection is reset");
    DeliverSegment(random.DrawChance(0.5) ? sender : *sender.peer, {Segment::Type::kReset});
  }
  return 0s;
}

void Network::DeliverSegment(Endpoint& receiver, const Segment& segment) {
  if (receiver.is_reset) {
    // TCP answers data for a connection that no longer exists with a reset.
    if (segment.type == Segment::Type::kData && !environment_.has_faults &&
        !IsPartitioned(receiver.process, receiver.peer->process)) {
      DeliverSegment(*receiver.peer, {Segment::Type::kReset});
    }
    return;
  }
  if (receiver.is_closed && segment.type == Segment::Type::kData) {
    return SendSegment(receiver, {Segment::Type::kReset});
  }
  receiver.input += segment.bytes;
  receiver.has_input_ended |= segment.type == Segment::Type::kEnd;
  receiver.is_reset = segment.type == Segment::Type::kReset;
  environment_.scheduler.WakeFibers(receiver.waiters);
}

}  // namespace coldpage::simulator
