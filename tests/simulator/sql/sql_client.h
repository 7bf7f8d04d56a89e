#pragma once

#include "net/http_connection.h"
#include "tests/simulator/simulation_state.h"
#include "tests/simulator/sql/table_model.h"

namespace coldpage::simulator {

// Sends requests to random hosts, and records them. Any number of fibers can use it.
class SqlClient {
 public:
  SqlClient(SimulationState& world, TableModel& table) : environment_(world), table_(table) {}

  // Sends `requests` on a new stream, until one closes it or has an unknown outcome. Blocks.
  const StreamRecord& RunStream(std::span<const ClientRequest> requests);
  // Sends `request` as a new stream with `idempotency_key`, and sets its reply. Blocks.
  void SendKeyedRequest(ClientRequest& request, const std::string& idempotency_key);
  void ExcludeHost(size_t host_index) { excluded_host_index_ = host_index; }

  const std::deque<StreamRecord>& GetStreams() const { return streams_; }

 private:
  // Returns the next baton, or an empty string.
  std::string SendRequest(ClientRequest& request, const std::string& baton,
                          const HttpFields& fields = {});
  // Also reports an error code that no injected fault explains.
  void CountResults(const ClientRequest& request);

  SimulationState& environment_;
  TableModel& table_;
  std::deque<StreamRecord> streams_;
  size_t request_count_ = 0;
  size_t excluded_host_index_ = SIZE_MAX;
};

}  // namespace coldpage::simulator
