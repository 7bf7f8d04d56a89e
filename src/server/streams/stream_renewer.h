#pragma once

#include "cluster/membership.h"
#include "server/streams/stream_registry.h"
#include "util/on_demand_task.h"

namespace coldpage {

// Restarts the idle timeout of a held stream, on any node, while the body of its next request
// arrives. Thread-safe.
class StreamRenewer {
 public:
  StreamRenewer(Membership& membership, PeerTransport& transport, StreamRegistry& streams)
      : membership_(membership), transport_(transport), streams_(streams) {}

  // Implements HttpService::handle_partial_body.
  void RecordPartialBody(std::string baton);
  // Starts to renew the streams whose bodies have progressed. Call it several times a second.
  void StartRenewals();

 private:
  void RenewStreams();

  Membership& membership_;
  PeerTransport& transport_;
  StreamRegistry& streams_;
  Mutex mutex_;
  std::set<std::string> batons_ GUARDED_BY(mutex_);
  OnDemandTask renewal_task_;
};

}  // namespace coldpage
