#pragma once

#include "tests/simulator/sql/request_generator.h"
#include "tests/simulator/sql/sql_client.h"

namespace coldpage::simulator {

// Sends overlapping attempts of one write under one idempotency key. The write fails or is ignored
// whenever the table's row count is even, so its attempts can have different results.
class KeyedWriter {
 public:
  KeyedWriter(SimulationState& world, SqlClient& client, RequestGenerator& generator)
      : environment_(world), client_(client), generator_(generator) {}

  // Does not block.
  void StartWrite();
  // Reports a write that is saved despite a final reply without a change, or is confirmed and not
  // saved.
  void CheckReplies(std::span<const Row> saved_rows) const;

 private:
  SimulationState& environment_;
  SqlClient& client_;
  RequestGenerator& generator_;
  std::deque<ClientRequest> attempts_;
};

}  // namespace coldpage::simulator
