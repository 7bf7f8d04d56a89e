#pragma once

#include "net/connection_pool.h"
#include "net/event_loop.h"
#include "net/route.h"

namespace coldpage {

// Can block.
using AddressResolver = std::function<Result<std::vector<SocketAddress>>(const Address&)>;

// Opens the connections that a pool needs. A TLS handshake takes milliseconds of CPU time, so it
// runs on this thread, where it delays no transfer.
class Connector final : public EventLoop {
 public:
  // `route` must outlive the connector. The one that `maintains_pool` must be the first to be
  // woken.
  Connector(std::shared_ptr<ConnectionPool> pool, Route& route, AddressResolver resolve_address,
            bool maintains_pool)
      : pool_(std::move(pool)),
        route_(route),
        resolve_address_(std::move(resolve_address)),
        maintains_pool_(maintains_pool) {}

  // Blocks until no handshake runs. Requires that the pool is closed.
  void CancelAttempts();

 private:
  struct Attempt {
    PoolAddress* address = nullptr;
    TimePoint deadline;
    SetupSteps steps;
    std::unique_ptr<HttpConnection> http;
    uint32_t events = 0;
  };

  void HandleEvent(uint64_t attempt_id) override;
  TimePoint PrepareWait(TimePoint now) override;
  void StartLookup();
  void StartAttempt(PoolAddress& address, TimePoint now);
  void FinishAttempt(uint64_t attempt_id, const Status& status);

  const std::shared_ptr<ConnectionPool> pool_;
  Route& route_;
  const AddressResolver resolve_address_;
  const bool maintains_pool_;
  std::map<uint64_t, Attempt> attempts_;  // The oldest is first.
  uint64_t last_attempt_id_ = 0;
};

}  // namespace coldpage
