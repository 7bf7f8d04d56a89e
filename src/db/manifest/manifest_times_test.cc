#include "db/manifest/manifest_times.h"

#include "db/manifest/version_selector.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/skewed_runtime.h"

namespace coldpage {
namespace {

class DelayedWriteTest : public EngineFixture {
 protected:
  // Every attempt fails until the first one has applied.
  void DelayManifestWrite(TestProcess& process, Duration delay) {
    process.FailManifestWrites(StoreFault::ApplyLate(delay), 1000);
    runtime_.StartTimer(delay + 1s, [&process] { process.Reconnect(); });
  }
};

TEST_F(DelayedWriteTest, RetentionCountsFromTheSave) {
  options_.retention = {.restore_window = 10s, .reader_grace_period = 4s};
  uint64_t counter = 0;
  for (const bool has_same_writer : {true, false}) {
    TestProcess& writer = StartProcess();
    const std::string replaced = std::to_string(GetValueOrThrow(writer.Increment()).version);
    DelayManifestWrite(writer, 15s);
    ASSERT_OK(writer.Increment());
    TestProcess& successor = has_same_writer ? writer : StartProcess();
    ASSERT_OK(CompactDatabase(*successor.engine, kTenant));
    runtime_.SleepFor(5s);
    ASSERT_OK(successor.Increment());
    EXPECT_VALUE(tool_->ReadAt(replaced), counter + 1);
    runtime_.SleepFor(5s);
    ASSERT_OK(successor.Increment());
    EXPECT_STATUS(tool_->ReadAt(replaced), kNotFound);
    counter += 4;
  }
}

TEST_F(DelayedWriteTest, DeleteRevokesTheTokensThatWereIssuedBeforeItsSave) {
  DelayManifestWrite(*tool_, 15s);
  const uint64_t start_time = ReadClocks(tool_->engine->GetScheduler()).local_time;
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(CreateDatabase(*StartProcess().engine, kTenant));
  EXPECT_GE(GetManifest().deletion_time(), start_time + 15'000);
}

TEST(ManifestTimesTest, KeysOfAClockThatWasAheadExpire) {
  constexpr uint64_t kNow = 1'000'000;
  RequestRecords records{Manifest()};
  const RequestIdentity identity{.id = {UINT64_MAX, 2}, .key = IdempotencyKey{1, 1}};
  ASSERT_OK(records.RecordCommit({.id = {kNow, 1}, .key = identity.key}, {0, 1},
                                 365 * RequestRecords::kMaxKeyRetention));
  records.LimitKeyTimes(kNow);
  records.RemoveExpiredRecords(kNow + RequestRecords::kMaxKeyRetention);
  EXPECT_EQ(records.LookUpRequest(identity, false).kind, RequestLookup::Kind::kCommitted);
  records.RemoveExpiredRecords(kNow + 2 * RequestRecords::kMaxKeyRetention);
  EXPECT_EQ(records.LookUpRequest(identity, false).kind, RequestLookup::Kind::kAbsent);
}

TEST(ManifestTimesTest, MergedDelayedWritesExpireNothingEarly) {
  constexpr uint64_t kInterval = 60'000;
  constexpr uint64_t kDelay = 50'000;
  Manifest manifest;
  manifest.set_state(Manifest::LIVE);
  for (uint64_t index = 1; index <= 10'000; ++index) {
    manifest.set_write_time(index * kInterval);
    RecordSaveTime(manifest, manifest.write_time() + kDelay);
  }
  EXPECT_EQ(manifest.delayed_writes_size(), 32);
  const uint64_t now = manifest.write_time() + kDelay;
  for (uint64_t period = kInterval; period < now / 2; period *= 2) {
    EXPECT_LT(GetExpiryCutoff(manifest, period + 1, now), now - period - kDelay);
    EXPECT_GT(GetExpiryCutoff(manifest, period + 1, now), now - 2 * period - kDelay);
  }
}

// Shifts the times that a store reports.
class SkewedStore final : public ObjectStore {
 public:
  explicit SkewedStore(std::shared_ptr<MemoryStore> store) : store_(std::move(store)) {
    store_->SetDelay(kStoreDelay);
  }
  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    return store_->Submit(std::move(request),
                          [this, callback = std::move(callback)](Result<StoreResponse> response) {
                            if (response.ok() && response->store_time)
                              response->store_time->time += date_skew_;
                            callback(std::move(response));
                          });
  }
  void Cancel(StoreRequestId request_id) override { store_->Cancel(request_id); }
  void SetDateSkew(Duration skew) { date_skew_ = skew; }

 private:
  std::shared_ptr<MemoryStore> store_;
  Duration date_skew_{0};
};

enum class WrongClock { kLocal, kProxy, kStore };

class WrongClockTest : public EngineFixture,
                       public testing::WithParamInterface<std::tuple<WrongClock, int>> {
 protected:
  WrongClockTest() {
    EngineOptions options = options_;
    options.runtime = &local_runtime_;
    options.store = proxy_;
    writer_.engine = GetValueOrThrow(Engine::Create(options));
  }
  void SetSkew(Duration skew) {
    const WrongClock clock = std::get<WrongClock>(GetParam());
    if (clock == WrongClock::kLocal) local_runtime_.SetSkew(skew);
    if (clock == WrongClock::kProxy) proxy_->SetDateSkew(skew);
    if (clock == WrongClock::kStore) store_runtime_.SetSkew(skew);
    ASSERT_OK(writer_.Read());
  }
  void CommitAndCollect(bool has_exact_time) {
    const WallTime start_time = runtime_.GetWallTime();
    const DatabaseVersion commit = GetValueOrThrow(writer_.Increment());
    versions_.push_back(commit.version);
    EXPECT_LT(runtime_.GetWallTime(), start_time + 3s);
    if (has_exact_time) {
      EXPECT_GT(commit.time, start_time - 1ms);
      EXPECT_LT(commit.time, runtime_.GetWallTime() + 2 * kStoreDelay);
    }
    ASSERT_OK(CompactDatabase(*writer_.engine, kTenant));
    ASSERT_OK(CollectGarbage(*writer_.engine, kTenant, false));
  }

  SkewedRuntime local_runtime_{runtime_};
  SkewedRuntime store_runtime_{runtime_};
  std::shared_ptr<SkewedStore> proxy_ =
      std::make_shared<SkewedStore>(store_.CreateClient(store_runtime_));
  TestProcess writer_;
  std::vector<uint64_t> versions_;
};

TEST_P(WrongClockTest, HistoryLastsForTheRestoreWindow) {
  CommitAndCollect(true);
  runtime_.AdvanceWallTime(30 * 24h);
  SetSkew(std::get<int>(GetParam()) * 24h);
  for (int index = 0; index < 3; ++index) {
    CommitAndCollect(std::get<WrongClock>(GetParam()) != WrongClock::kStore);
  }
  SetSkew(0s);
  CommitAndCollect(true);
  const std::string time = FormatWallTime(runtime_.GetWallTime());
  runtime_.AdvanceWallTime(7 * 24h - 1min);
  CommitAndCollect(true);
  for (size_t index = 0; index < versions_.size(); ++index) {
    EXPECT_VALUE(tool_->ReadAt(std::to_string(versions_[index])), index + 1);
  }
  EXPECT_VALUE(tool_->ReadAt(time), 5);

  runtime_.AdvanceWallTime(400 * 24h);
  ASSERT_OK(CollectGarbage(*tool_->engine, kTenant, false));
  EXPECT_EQ(GetVersions().size(), 1);
}

INSTANTIATE_TEST_SUITE_P(SkewInDays, WrongClockTest,
                         testing::Combine(testing::Values(WrongClock::kLocal, WrongClock::kProxy,
                                                          WrongClock::kStore),
                                          testing::Values(-365, -8, -1, 1, 8, 365)));

}  // namespace
}  // namespace coldpage
