#include "server/streams/transaction_queue.h"

#include <gtest/gtest.h>

#include "tests/support/virtual_time_runtime.h"

namespace coldpage {
namespace {

class TransactionQueueTest : public testing::Test {
 protected:
  static constexpr Duration kPermitTime = std::chrono::seconds(1);

  TransactionQueueTest() {
    const Pipeline query{.requests = {{.type = RequestType::kExecute, .statement_count = 1}},
                         .statements = {{.sql = "SELECT * FROM items"}},
                         .settings = {StatementSettings()}};
    queue_.BeginRequest(
        "tenant", query, /*is_in_transaction=*/true, [] { return false; }, permit_);
  }

  // Delays up to `max_request_count` requests by kPermitTime each. Returns after how many of them
  // the permit was unexpired.
  int DelayRequests(int max_request_count) {
    for (int request_count = 0; request_count < max_request_count; ++request_count) {
      queue_.ExtendPermit(*permit_, kPermitTime);
      runtime_.SleepFor(kPermitTime);
      if (queue_.ListDatabaseNames().empty()) return request_count;
    }
    return max_request_count;
  }

  VirtualTimeRuntime runtime_;
  TransactionQueue queue_{runtime_, kPermitTime};
  TransactionQueue::PermitPointer permit_;
};

TEST_F(TransactionQueueTest, DelayedReaderKeepsItsPermitForTheMaxWaitTime) {
  EXPECT_EQ(DelayRequests(100) + 1, queue_.GetMaxWaitTime() / kPermitTime);
}

TEST_F(TransactionQueueTest, DelayedWriterKeepsItsPermit) {
  for (int write_count = 0; write_count < 4; ++write_count) {
    EXPECT_EQ(DelayRequests(8), 8);
    queue_.RenewWriterPermit(*permit_);
  }
}

}  // namespace
}  // namespace coldpage
