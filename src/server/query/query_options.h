#pragma once

#include "server/admission/admission_controller.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

struct QueryOptions {
  SessionOptions session;
  AdmissionOptions admission;
  uint64_t max_idle_session_bytes = 512 * kMiB;
  Duration query_timeout = std::chrono::minutes(10);
  Duration transaction_idle_timeout = std::chrono::seconds(10);
  Duration transaction_lease_time = std::chrono::seconds(1);  // See TransactionQueue.
  Duration slow_query_threshold = std::chrono::milliseconds(500);
};

}  // namespace coldpage
