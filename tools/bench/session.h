#pragma once

#include "tools/bench/workload.h"

namespace coldpage::bench {

// A trace request that is ready to be sent.
struct Query {
  const TraceRequest* request = nullptr;
  std::string template_name;
  bool is_write = false;
  std::string body;
};

struct Call {
  const Query* query = nullptr;
  std::optional<double> at_ms;  // Nullopt for closed loop: as soon as the previous call ends.
  // A read can go to another fork of the same template. Null for the session's database.
  const std::string* database_name = nullptr;
  std::optional<size_t> node_index;  // In LoadOptions::node_urls. Nullopt for a random node.
};

enum class Verdict {
  kCorrect,
  kUnchecked,  // It followed a write of unknown outcome to the same database.
  kRefused,
  kError,
  kWrong,
};

struct Outcome {
  const Query* query = nullptr;
  double start_ms = 0;     // The scheduled time, since the start of the run.
  double latency_ms = 0;   // From `start_ms` to the last byte of the reply.
  double send_lag_ms = 0;  // By which the load generator itself was late.
  int http_status = 0;     // Zero without a reply.
  std::string body;        // Or the transport error.
  std::string server_timing;
  std::string entry_node;  // The HOST:PORT to which the request was sent.

  // Set by CheckAnswers, which also releases `body`.
  Verdict verdict = Verdict::kUnchecked;
  std::string problem;
  bool has_succeeded = false;  // False also for an SQL error that is the correct answer.
};

// One client, which has at most one request in flight.
struct Session {
  std::string database_name;
  std::vector<Call> calls;
  std::vector<Outcome> outcomes;
};

}  // namespace coldpage::bench
