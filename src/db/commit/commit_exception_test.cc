#include "tests/support/engine_fixture.h"
#include "tests/support/skewed_runtime.h"

namespace coldpage {
namespace {

// Each flag makes the next call of one method throw.
struct ThrowingRuntime final : SkewedRuntime {
  using SkewedRuntime::SkewedRuntime;

  WallTime GetWallTime() override {
    if (std::exchange(should_throw_on_wall_time, false)) throw std::bad_alloc();
    return SkewedRuntime::GetWallTime();
  }
  uint64_t GenerateRandom() override {
    if (std::exchange(should_throw_on_random, false)) throw std::bad_alloc();
    return SkewedRuntime::GenerateRandom();
  }
  std::unique_ptr<Condition> CreateCondition() override {
    should_throw_on_time = std::exchange(should_throw_on_time_after_condition, false);
    return SkewedRuntime::CreateCondition();
  }
  TimePoint GetTime() override {
    if (std::exchange(should_throw_on_time, false)) throw std::bad_alloc();
    return SkewedRuntime::GetTime();
  }
  void Spawn(Task task) override {
    if (std::exchange(should_throw_on_spawn, false)) throw std::bad_alloc();
    SkewedRuntime::Spawn(std::move(task));
  }

  bool should_throw_on_time = false;
  bool should_throw_on_time_after_condition = false;
  bool should_throw_on_spawn = false;
  bool should_throw_on_wall_time = false;
  bool should_throw_on_random = false;
};

class CommitExceptionTest : public EngineFixture {
 protected:
  CommitExceptionTest() {
    options_.runtime = &throwing_runtime_;
    node_ = &StartNode("a");
    options_.runtime = &runtime_;
    EXPECT_OK(node_->Increment());
  }
  ~CommitExceptionTest() override { processes_.clear(); }  // They use `throwing_runtime_`.

  void ExpectRecovery(uint64_t expected_counter) {
    EXPECT_VALUE(node_->Read(), expected_counter);
    EXPECT_OK(node_->Increment());
    EXPECT_EQ(ReadCold(), expected_counter + 1);
  }

  ThrowingRuntime throwing_runtime_{runtime_};
  TestProcess* node_ = nullptr;
};

TEST_F(CommitExceptionTest, ExceptionBeforeTheWriteSavesNothing) {
  auto transaction = GetValueOrThrow(node_->BeginWrite());
  throwing_runtime_.should_throw_on_wall_time = true;
  EXPECT_STATUS(CommitIncrement(*transaction), kInternal);
  transaction.reset();
  ExpectRecovery(1);
}

TEST_F(CommitExceptionTest, PartlyQueuedChangeClosesQueue) {
  const auto database = GetValueOrThrow(node_->engine->OpenHandle(kTenant));
  const std::shared_ptr<CommitQueue> queue = database->GetOwnership().GetQueue();
  // Enqueue creates the group's outcome, changes the head, and then reads the clock.
  throwing_runtime_.should_throw_on_time_after_condition = true;
  EXPECT_THROW(queue->Enqueue({.state_id = 1}), std::bad_alloc);
  EXPECT_FALSE(queue->IsOpen());
  ExpectRecovery(1);
}

TEST_F(CommitExceptionTest, FailedStartOfPublisherSavesNothing) {
  auto transaction = GetValueOrThrow(node_->BeginWrite());
  throwing_runtime_.should_throw_on_spawn = true;
  EXPECT_STATUS(CommitIncrement(*transaction), kInternal);
  transaction.reset();
  ExpectRecovery(1);
}

TEST_F(CommitExceptionTest, FailedStartOfProbeIsRetried) {
  EngineContext& context = node_->engine->GetContext();
  StoreProbe probe(context.scheduler, context.store_format, context.revoker, context.tasks);
  throwing_runtime_.should_throw_on_spawn = true;
  EXPECT_THROW(probe.Start(), std::bad_alloc);
  EXPECT_TRUE(probe.Start().WaitUntil(runtime_.GetTime() + std::chrono::minutes(1)));
}

TEST_F(CommitExceptionTest, ExceptionAfterTheSendIsUnknown) {
  node_->store->SetFaultHook([this](const StoreRequest& request) {
    if (!IsManifestWrite(request)) return StoreFault();
    throwing_runtime_.should_throw_on_random = true;  // The retry draws its jitter.
    return StoreFault::LoseReply();
  });
  const Status status = node_->Increment().status();
  EXPECT_STATUS(status, kCommitUnknown);
  EXPECT_THAT(status.message(), testing::HasSubstr("bad_alloc"));
  node_->store->SetFaultHook(nullptr);
  ExpectRecovery(2);
}

}  // namespace
}  // namespace coldpage
