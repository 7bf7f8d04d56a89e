#pragma once

#include "tools/store/rig_state.h"

namespace coldpage::rig {

inline bool IsControlRequest(const Request& request) { return request.bucket == "_rig"; }

// Answers a request under /_rig/. Such requests are not delayed, counted or authenticated.
Response ExecuteControlRequest(RigState& state, const Request& request);

}  // namespace coldpage::rig
