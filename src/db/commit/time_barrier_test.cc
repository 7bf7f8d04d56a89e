#include "db/manifest/version_selector.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class TimeBarrierTest : public EngineFixture {
 protected:
  std::string FormatCurrentTime() { return FormatWallTime(runtime_.GetWallTime()); }
};

TEST_F(TimeBarrierTest, DelayedCommitIsSavedOnceAndAfterASelectedTime) {
  uint64_t counter = 0;
  // The first commit of each writer is a takeover.
  for (TestProcess* writer : {&StartProcess(), &StartNode("a")}) {
    for (const StoreFault& fault : {StoreFault::HoldRequest(), StoreFault::ApplyLate(8s)}) {
      writer->FailManifestWrites(fault, 1000);
      const auto commit = StartTask([&] { return writer->Increment(); });
      runtime_.SleepFor(3s);
      const std::string time = FormatCurrentTime();
      EXPECT_VALUE(tool_->ReadAt(time), counter);
      writer->Reconnect();
      writer->store->ReleaseHeldRequests();
      ASSERT_OK(commit.WaitForValue());
      const std::string reply_time = FormatCurrentTime();
      runtime_.SleepFor(10s);
      EXPECT_VALUE(StartProcess().ReadAt(time), counter);
      EXPECT_VALUE(tool_->ReadAt(reply_time), ++counter);
      EXPECT_VALUE(writer->Read(), counter);
    }
  }
}

TEST_F(TimeBarrierTest, BarrierAfterALostReplyDoesNotRepeatTheCommit) {
  TestProcess& writer = StartProcess();
  writer.FailManifestWrites(StoreFault::HoldReply(), 1000);
  const auto commit = StartTask([&] { return writer.Increment(); });
  runtime_.SleepFor(3s);
  EXPECT_VALUE(tool_->ReadAt(FormatCurrentTime()), 1);
  writer.Reconnect();
  EXPECT_EQ(GetValueOrThrow(commit.WaitForValue()).version, GetManifest().state_version());
  ASSERT_OK(writer.Increment());
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(TimeBarrierTest, TimeThatIsSlightlyAheadIsAwaited) {
  const WallTime time = runtime_.GetWallTime() + 900ms;
  EXPECT_VALUE(tool_->ReadAt(FormatWallTime(time)), 0);
  EXPECT_GT(GetValueOrThrow(tool_->Increment()).time, time);
}

TEST_F(TimeBarrierTest, BusyDatabaseNeedsNoBarrier) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment());
  const auto commits = StartTask([&]() -> Status {
    for (int index = 0; index < 60; ++index) RETURN_IF_ERROR(node.Increment());
    return {};
  });
  TestProcess& reader = StartProcess();
  std::map<std::string, uint64_t> counters;
  for (int index = 0; index < 8; ++index) {
    const std::string time = FormatCurrentTime();
    counters[time] = GetValueOrThrow(reader.ReadAt(time));
  }
  ASSERT_OK(commits.WaitForValue());
  for (const auto& [time, counter] : counters) EXPECT_VALUE(reader.ReadAt(time), counter);
  EXPECT_EQ(reader.store->GetCounters().put_count, 0);
}

TEST_F(TimeBarrierTest, ReadersOfThePresentTimeDoNotStarveAWriter) {
  TestProcess& writer = StartProcess();
  const auto commit = StartTask([&] { return writer.Increment(); });
  while (!commit.IsReady()) ASSERT_OK(tool_->ReadAt(FormatCurrentTime()));
  EXPECT_OK(commit.WaitForValue());
  EXPECT_LE(writer.CountRequests(StoreMethod::kPut, "/manifest"), 2);
}

TEST_F(TimeBarrierTest, DeniedBarrierNamesTheVersionNumber) {
  tool_->FailManifestWrites(StoreFault::Fail(StatusCode::kPermissionDenied));
  const Status status = tool_->ReadAt(FormatCurrentTime()).status();
  EXPECT_STATUS(status, kPermissionDenied);
  EXPECT_THAT(status.message(), testing::HasSubstr("the number of the newest version"));
}

}  // namespace
}  // namespace coldpage
