#pragma once

#include "tests/simulator/random.h"
#include "tests/simulator/sql/request.h"

namespace coldpage::simulator {

Statement CreateReadStatement();
// Returns one request that executes `statement` and closes its stream.
std::vector<ClientRequest> CreateStream(Statement statement);

class RequestGenerator {
 public:
  explicit RequestGenerator(Random& random) : random_(random) {}

  // Returns the requests of a new stream.
  std::vector<ClientRequest> DrawStream();
  Statement DrawInsert();
  // Gives each write a new token. A retry gets its own, so that a saved row names its attempt.
  void AssignTokens(std::vector<ClientRequest>& requests);
  // Later keyed writes conflict with each other, and with no earlier one.
  void AdvanceKey() { ++key_; }

 private:
  // Returns one statement, or a transaction.
  std::vector<Statement> DrawUnit();
  Statement DrawDataStatement();
  Statement DrawKeyedInsert();
  Statement DrawWriteThatLooksLikeRead();
  PipelineEntry DrawEntry(std::vector<Statement> statements);

  Random& random_;
  Token last_token_ = 0;
  int64_t key_ = 1;
};

}  // namespace coldpage::simulator
