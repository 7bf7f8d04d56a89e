#include "net/connector.h"

#include <sys/epoll.h>

#include "util/thread_pool.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kConnectTimeout(5);

}  // namespace

void Connector::CancelAttempts() {
  RunTask([this] {
    while (!attempts_.empty())
      FinishAttempt(attempts_.begin()->first, {StatusCode::kCancelled, ""});
  });
}

// Attempts start one at a time, between the events of earlier ones. While handshakes saturate the
// thread, waiting requests therefore take released connections, and fewer are opened.
TimePoint Connector::PrepareWait(TimePoint now) {
  while (!attempts_.empty() && attempts_.begin()->second.deadline <= now) {
    FinishAttempt(attempts_.begin()->first,
                  MakeError(StatusCode::kIoError, "timeout after {} s", kConnectTimeout.count()));
  }
  if (pool_->BeginLookup()) StartLookup();
  if (PoolAddress* const address = pool_->BeginConnect()) {
    StartAttempt(*address, now);
    return now;
  }
  return std::min(maintains_pool_ ? pool_->RunMaintenance() : kNoDeadline,
                  attempts_.empty() ? kNoDeadline : attempts_.begin()->second.deadline);
}

// A lookup cannot be cancelled, so its thread can outlive the connector. An IP address needs none.
void Connector::StartLookup() {
  const bool has_started = ParseIpAddress(route_.GetFirstHop().host).empty() &&
                           StartDetachedThread([pool = pool_, resolve_address = resolve_address_,
                                                address = route_.GetFirstHop()] {
                             pool->FinishLookup(resolve_address(address));
                           });
  if (!has_started) pool_->FinishLookup(resolve_address_(route_.GetFirstHop()));
}

void Connector::StartAttempt(PoolAddress& address, TimePoint now) {
  const uint64_t attempt_id = ++last_attempt_id_;
  Attempt& attempt =
      attempts_[attempt_id] = {&address, now + kConnectTimeout, route_.CreateSetupSteps()};
  Result<std::unique_ptr<Socket>> socket = Socket::StartConnect(address.socket_address);
  if (!socket.ok()) return FinishAttempt(attempt_id, socket.status());
  SetEvents((*socket)->GetDescriptor(), attempt_id, attempt.events, EPOLLOUT);
  attempt.http = std::make_unique<HttpConnection>(*std::move(socket));
  attempt.steps.emplace_front(
      [](HttpConnection& http) { return http.GetSocket().FinishConnect(); });
}

void Connector::HandleEvent(uint64_t attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  Status status;
  while (status.ok() && !attempt.steps.empty()) {
    status = attempt.steps.front()(*attempt.http);
    if (status.ok()) attempt.steps.pop_front();
  }
  if (status.code() != StatusCode::kUnavailable) return FinishAttempt(attempt_id, status);
  const Socket& socket = attempt.http->GetSocket();
  SetEvents(socket.GetDescriptor(), attempt_id, attempt.events,
            socket.HasUnsentTlsOutput() ? EPOLLOUT : EPOLLIN);
}

void Connector::FinishAttempt(uint64_t attempt_id, const Status& status) {
  Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  if (attempt.http) SetEvents(attempt.http->GetSocket().GetDescriptor(), 0, attempt.events, 0);
  if (status.ok()) return pool_->FinishConnect(*attempt.address, std::move(attempt.http));
  const Address& address = route_.GetFirstHop();
  pool_->FinishConnect(*attempt.address,
                       status.AddContext(fmt::format("{} port {}", address.host, address.port)));
}

}  // namespace coldpage
