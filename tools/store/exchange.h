#pragma once

#include <boost/asio/thread_pool.hpp>

#include "tools/store/http_connection.h"

namespace coldpage::rig {

// Answers one request with the delay, bandwidth and faults of `state`. Work that can block runs on
// `workers`.
void StartExchange(RigState& state, boost::asio::thread_pool& workers,
                   std::shared_ptr<HttpConnection> connection, ReceivedRequest received);

}  // namespace coldpage::rig
