#pragma once

#include <unordered_map>

#include "net/connection_pool.h"
#include "net/event_loop.h"
#include "net/http_transfer.h"
#include "net/route.h"

namespace coldpage {

// Runs the requests of one traffic class on connections of a pool. Its methods must be called on
// its own thread. HttpClient documents them.
class TransferLoop final : public EventLoop {
 public:
  // `pool` and `route` must outlive the loop.
  TransferLoop(ConnectionPool& pool, const Route& route, TrafficClass traffic_class,
               std::string user_agent)
      : pool_(pool),
        route_(route),
        traffic_class_(traffic_class),
        user_agent_(std::move(user_agent)) {}

  void StartRequest(uint64_t request_id, const HttpRequestBuilder& build_request,
                    HttpCallback callback);
  void CancelRequest(uint64_t request_id, uint64_t max_drain_bytes);
  // Cancels the current requests and all later ones.
  void Close();

 private:
  struct Call {
    uint64_t id = 0;
    HttpClientRequest request;
    HttpCallback callback;  // Empty while a cancelled request is drained.
    TimePoint deadline;
    ConnectionPointer connection;            // Null while the call waits for one.
    std::unique_ptr<HttpTransfer> transfer;  // On `connection`.
    uint64_t max_drain_bytes = 0;
    uint32_t events = 0;
    bool was_resent = false;
  };

  void HandleEvent(uint64_t request_id) override;
  TimePoint PrepareWait(TimePoint now) override;

  // Each of these can finish and destroy the call.
  void AcquireConnection(Call& call);
  void ReceiveConnection(uint64_t request_id, const Result<ConnectionPointer>& connection);
  void SendRequest(Call& call);
  void AdvanceCall(Call& call);
  void FailCall(Call& call, const Status& error);
  void FinishCall(Call& call, Result<HttpClientResponse> result);

  Status ReceiveResponse(Call& call);
  void ReleaseConnection(Call& call, ConnectionPool::Disposition disposition);

  ConnectionPool& pool_;
  const Route& route_;
  const TrafficClass traffic_class_;
  const std::string user_agent_;
  std::unordered_map<uint64_t, Call> calls_;
  TimePoint next_timeout_check_;
  bool is_closed_ = false;
};

}  // namespace coldpage
