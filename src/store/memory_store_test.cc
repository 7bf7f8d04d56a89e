#include "tests/support/memory_store.h"

#include "tests/support/manual_runtime.h"
#include "tests/support/store_requests.h"

namespace coldpage {
namespace {

using namespace std::chrono_literals;

class MemoryStoreTest : public testing::Test {
 protected:
  // Returns the result after one second, or kBusy if there is none yet.
  const Result<StoreResponse>& SubmitWithFault(StoreRequest request, StoreFault fault) {
    store_.SetFaultHook([fault](const StoreRequest&) { return fault; });
    result_ = Status(StatusCode::kBusy, "");
    store_.Submit(std::move(request), [this](auto result) { result_ = std::move(result); });
    runtime_.SleepFor(1s);
    return result_;
  }

  ManualRuntime runtime_;
  MemoryStore store_{runtime_};
  Result<StoreResponse> result_ = StoreResponse{};
};

TEST_F(MemoryStoreTest, FailedWritesApplyAsTheFaultSays) {
  EXPECT_STATUS(SubmitWithFault(MakePutRequest("a", "1"), StoreFault::Fail()), kUnavailable);
  EXPECT_STATUS(SubmitWithFault(MakePutRequest("b", "1"), StoreFault::LoseReply()), kUnavailable);
  EXPECT_STATUS(SubmitWithFault(MakePutRequest("c", "1"), StoreFault::ApplyLate(9s)), kUnavailable);
  EXPECT_OK(SubmitWithFault(MakePutRequest("d", "1"), StoreFault::ApplyTwice(9s)));
  store_.DeleteObject("d");
  EXPECT_EQ(store_.ListKeys(), std::vector<std::string>({"b"}));
  runtime_.SleepFor(9s);
  EXPECT_EQ(store_.CreateClient(runtime_)->ListKeys(), std::vector<std::string>({"b", "c", "d"}));
  EXPECT_EQ(store_.GetCounters().put_count, 4);
}

TEST_F(MemoryStoreTest, HoldsAndDamagesReplies) {
  store_.PutObject("a", "old");
  EXPECT_NE(SubmitWithFault({.key = "a"}, StoreFault::DamageBody())->body.view(), "old");
  EXPECT_STATUS(SubmitWithFault({.key = "a"}, StoreFault::HoldReply()), kBusy);
  store_.PutObject("a", "new");
  store_.ReleaseHeldRequests();
  runtime_.SleepFor(1s);
  EXPECT_EQ(result_->body.view(), "old");
}

}  // namespace
}  // namespace coldpage
