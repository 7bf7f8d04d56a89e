#pragma once

// What the quarantines of requests and of databases share.

#include "cluster/membership.h"
#include "fetch/fetch_scheduler.h"

namespace coldpage {

FetchOptions MakeQuarantineFetchOptions();

// Sends `body` to `path` of every peer, while `store_tasks` run. Blocks.
void BroadcastCrashReport(Runtime& runtime, PeerTransport& transport, const Membership& membership,
                          std::string_view path, std::string_view body,
                          const std::vector<Task>& store_tasks);

}  // namespace coldpage
