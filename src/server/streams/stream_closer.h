#pragma once

// An HTTP error tells a client that its stream has ended, also if the request never reached that
// stream. Some clients keep their baton, so the stream is closed before the error is sent.

#include <set>

#include "cluster/owner_locator.h"
#include "server/streams/stream_registry.h"

namespace coldpage {

// Closes a held stream on any node. Thread-safe. Every function can block.
class StreamCloser {
 public:
  StreamCloser(Engine& engine, Membership& membership, PeerTransport& transport,
               OwnerLocator& locator, StreamRegistry& streams, Duration transaction_idle_timeout)
      : engine_(engine),
        membership_(membership),
        transport_(transport),
        locator_(locator),
        streams_(streams),
        transaction_idle_timeout_(transaction_idle_timeout) {}

  // Implements HttpService::handle_refused_body. Returns whether the stream's transaction has
  // ended. The request may have no valid token, so this reads no lease and sends at most one
  // request.
  bool TryCloseRefusedStream(const std::string& baton, Duration elapsed_time);
  // If the stream has a transaction, returns only once that has ended: its node has confirmed it,
  // the node's lease has ended, or the idle timeout has passed. The client had `baton` at
  // `request_time`.
  void CloseStream(const std::string& baton, TimePoint request_time);
  // Handles a peer's request. Requires that `path` starts with kCloseStreamPathPrefix.
  HttpResponse HandleRequest(std::string_view path);

 private:
  // Sends at most one request, and none to a suspected node. Returns whether the stream has ended.
  bool TryCloseStream(const std::string& baton);
  // For a stream whose node TryCloseStream has not reached.
  void WaitForTransactionEnd(const std::string& baton, TimePoint deadline);
  bool HasTransactionEnded(const std::string& baton);
  void RecordTransactionEnd(const std::string& baton);
  // Returns whether one of `peers` has closed the stream. One that does not hold it relays.
  bool SendCloseRequests(const std::vector<Member>& peers, const std::string& baton);

  Engine& engine_;
  Membership& membership_;
  PeerTransport& transport_;
  OwnerLocator& locator_;
  StreamRegistry& streams_;
  const Duration transaction_idle_timeout_;
  Mutex mutex_;
  // Recent batons for which WaitForTransactionEnd has returned. Some clients send them again.
  std::set<std::string> ended_batons_ GUARDED_BY(mutex_);
};

}  // namespace coldpage
