#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

class CommitTest : public EngineFixture {
 protected:
  // Returns an unleased owner whose counter is 1.
  TestProcess& StartOwner() {
    TestProcess& owner = StartProcess();
    EXPECT_OK(owner.Increment());
    owner.store->ResetCounters();
    return owner;
  }
};

TEST_F(CommitTest, WarmSmallCommitIsOneRequest) {
  TestProcess& owner = StartOwner();
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  owner.store->ResetCounters();
  ASSERT_OK(CommitIncrement(*transaction));
  EXPECT_EQ(owner.store->GetCounters().request_count, 1);
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CommitTest, TakeoverCarriesTheFirstCommit) {
  StartOwner();
  runtime_.SleepFor(10s);  // A takeover that follows a recent write is published alone.
  TestProcess& node = StartNode("a");
  const uint64_t epoch = GetManifest().epoch();
  ASSERT_OK(node.Increment());
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "/manifest"), 1);
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "/manifest"), 1);
  EXPECT_EQ(GetManifest().epoch(), epoch + 1);
}

TEST_F(CommitTest, TakeoverAfterARecentWriteIsPublishedAloneUnlessTheRequestCanBeRepeated) {
  for (const bool is_repeatable : {true, false}) {
    StartOwner();
    TestProcess& node = StartNode(is_repeatable ? "a" : "b");
    WriterContext session;
    const auto transaction = GetValueOrThrow(node.Open()->BeginWrite(
        {.expects_commit = true, .is_restartable = is_repeatable}, session, 5s));
    ASSERT_OK(CommitIncrement(*transaction));
    EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "/manifest"), is_repeatable ? 1 : 2);
  }
}

TEST_F(CommitTest, LostReplyIsReportedAsSavedOnce) {
  TestProcess& owner = StartOwner();
  owner.FailManifestWrites(StoreFault::LoseReply());
  ASSERT_OK(owner.Increment());
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, LostReplyWithoutStoreAccessIsUnknownAndDeletesNothing) {
  TestProcess& owner = StartOwner();
  owner.store->SetFaultHook([is_disconnected = false](const StoreRequest& request) mutable {
    if (is_disconnected) return StoreFault::Fail();
    is_disconnected = IsManifestWrite(request);
    return is_disconnected ? StoreFault::LoseReply() : StoreFault();
  });
  EXPECT_STATUS(owner.Increment(1000), kCommitUnknown);
  EXPECT_EQ(owner.store->GetCounters().delete_count, 0);
  EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*tool_->engine, kTenant)).problems,
              testing::IsEmpty());
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CommitTest, SavedCommitIsFoundInHistoryAfterAnotherWriter) {
  TestProcess& owner = StartOwner();
  owner.FailManifestWrites({.reply_delay = 1500ms, .error = StatusCode::kUnavailable});
  const auto result = StartTask([&] { return owner.Increment(); });
  runtime_.SleepFor(200ms);
  ASSERT_OK(tool_->Increment());
  EXPECT_OK(result.WaitForValue());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, ShortHistoryGivesUnknown) {
  TestProcess& owner = StartOwner();
  options_.limits.history_epoch_count = 0;
  TestProcess& node = StartNode("a");
  owner.FailManifestWrites({.reply_delay = 1500ms, .error = StatusCode::kUnavailable});
  const auto result = StartTask([&] { return owner.Increment(); });
  runtime_.SleepFor(200ms);
  ASSERT_OK(node.Increment());
  EXPECT_STATUS(result.WaitForValue(), kCommitUnknown);
}

TEST_F(CommitTest, ConflictAndThrottlingAreRetried) {
  TestProcess& owner = StartOwner();
  for (const StatusCode code : {StatusCode::kUnavailable, StatusCode::kThrottled}) {
    owner.FailManifestWrites(StoreFault::Fail(code), 3);
    ASSERT_OK(owner.Increment());
  }
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, WriteThatAppliesAfterTheTimeoutWasNotReportedAsFailed) {
  TestProcess& owner = StartOwner();
  owner.FailManifestWrites(StoreFault::ApplyLate(60s), 1000);
  EXPECT_STATUS(owner.Increment(), kCommitUnknown);
  runtime_.SleepFor(1s);
  EXPECT_STATUS(owner.Increment(), kOverloaded);
  EXPECT_EQ(ReadCold(), 1);
  runtime_.SleepFor(60s);
  EXPECT_EQ(ReadCold(), 2);
  owner.Reconnect();
  runtime_.SleepFor(5s);
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, UnansweredAttemptDelaysTheNextForFiveSecondsAtMost) {
  TestProcess& owner = StartOwner();
  int64_t commit_count = 1;
  for (Duration fault_time = 1s; fault_time < 60s; fault_time += 3s) {
    const TimePoint end_time = runtime_.GetTime() + fault_time;
    owner.store->SetFaultHook([this, end_time](const StoreRequest& request) {
      if (!IsManifestWrite(request) || runtime_.GetTime() >= end_time) return StoreFault();
      return StoreFault{.apply_delay = 10min};
    });
    StartTask([&] { return owner.Increment(); });
    runtime_.SleepFor(fault_time + 5500ms);
    ASSERT_EQ(ReadCold(), ++commit_count) << ToMilliseconds(fault_time);
  }
}

TEST_F(CommitTest, ReplyAfterTheNextAttemptEndsTheWrite) {
  TestProcess& owner = StartOwner();
  owner.FailManifestWrites({.apply_delay = 3s, .reply_delay = 4s}, 1000);
  EXPECT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CommitTest, RefusalBesideAnUnansweredAttemptDoesNotFailTheCommit) {
  TestProcess& owner = StartOwner();
  owner.store->SetFaultHook([attempt_count = 0](const StoreRequest& request) mutable {
    if (!IsManifestWrite(request)) return StoreFault();
    if (++attempt_count < 3) return StoreFault::Fail();
    return attempt_count == 3 ? StoreFault{.apply_delay = 7s}
                              : StoreFault::Fail(StatusCode::kPermissionDenied);
  });
  EXPECT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CommitTest, DefiniteErrorOfFirstAttemptFailsTheCommit) {
  TestProcess& owner = StartOwner();
  owner.FailManifestWrites(StoreFault::Fail(StatusCode::kPermissionDenied));
  EXPECT_STATUS(owner.Increment(), kPermissionDenied);
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(CommitTest, DeletedDatabaseRefusesPausedWriter) {
  TestProcess& owner = StartOwner();
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
  EXPECT_STATUS(tool_->Read(), kNoSuchDatabase);
}

TEST_F(CommitTest, MissingManifestRefusesPausedWriter) {
  TestProcess& owner = StartOwner();
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  store_.DeleteObject(GetManifestKey(kTenant));
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
  EXPECT_FALSE(store_.GetObject(GetManifestKey(kTenant)));
}

TEST_F(CommitTest, ReplacedTransactionIsRefusedAndTheNextSucceeds) {
  TestProcess& owner = StartOwner();
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  ASSERT_OK(tool_->Increment());
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, ReplacedOwnerBeginsOnTheNewestVersion) {
  TestProcess& owner = StartOwner();
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, UpgradeNeedsTheNewestPages) {
  TestProcess& owner = StartOwner();
  WriterContext session;
  const DatabaseVersion version = GetValueOrThrow(owner.Open()->BeginRead({}));
  ASSERT_OK(CompactDatabase(*owner.engine, kTenant));
  EXPECT_OK(owner.Open()->UpgradeToWrite(version, {}, session, 0s));
  ASSERT_OK(owner.Increment());
  EXPECT_STATUS(owner.Open()->UpgradeToWrite(version, {}, session, 0s), kStaleSnapshot);
}

TEST_F(CommitTest, WriterLockTimesOut) {
  TestProcess& owner = StartOwner();
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  EXPECT_STATUS(owner.BeginWrite(), kBusy);
}

TEST_F(CommitTest, BackgroundWorkNeverMakesTheOnlyConnectionBusy) {
  TestProcess& owner = StartOwner();
  auto transaction = GetValueOrThrow(owner.BeginWrite());
  ASSERT_OK(CommitIncrement(*transaction, 100));
  transaction = GetValueOrThrow(owner.BeginWrite());
  const DatabaseVersion version = transaction->GetBase();
  runtime_.SleepFor(1s);  // The flush now waits for the writer lock.
  transaction.reset();
  EXPECT_OK(owner.Open()->UpgradeToWrite(version, {}, owner.connections[kTenant].session, 0s));
}

TEST_F(CommitTest, ShutdownDoesNotWaitForAnOpenTransaction) {
  TestProcess& owner = StartOwner();
  ASSERT_OK(owner.Increment(100));
  const auto transaction = GetValueOrThrow(owner.BeginWrite());
  const TimePoint start_time = runtime_.GetTime();
  EXPECT_OK(owner.engine->Shutdown());
  EXPECT_LT(runtime_.GetTime() - start_time, 2s);
}

TEST_F(CommitTest, OneWritePerSecondLosesNothing) {
  TestProcess& node = StartNode("a");
  node.store->SetFaultHook([&, next_time = TimePoint()](const StoreRequest& request) mutable {
    if (!IsManifestWrite(request)) return StoreFault();
    if (runtime_.GetTime() < next_time) return StoreFault::Fail(StatusCode::kThrottled);
    next_time = runtime_.GetTime() + 1s;
    return StoreFault();
  });
  ASSERT_OK(RunInParallel(runtime_, 40, 8, [&](size_t) { return node.Increment().status(); }));
  EXPECT_EQ(ReadCold(), 40);
}

TEST_F(CommitTest, ConcurrentCommitsShareManifestWrites) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(RunInParallel(runtime_, 2560, 256, [&](size_t) { return node.Increment().status(); }));
  EXPECT_LE(node.CountRequests(StoreMethod::kPut, "/manifest"), 24);
  EXPECT_EQ(ReadCold(), 2560);
}

TEST_F(CommitTest, QueuedWritersOfAColdDatabaseDoNotFetchOneByOne) {
  constexpr size_t kWriterCount = 32;
  constexpr uint32_t kPageStride = 256;
  ASSERT_OK(tool_->Increment(kWriterCount * kPageStride));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Read());
  ASSERT_OK(RunInParallel(runtime_, kWriterCount, kWriterCount, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(const auto transaction, node.BeginWrite());
    RETURN_IF_ERROR(transaction->GetBase().snapshot->ReadPage((index + 1) * kPageStride, {}));
    return CommitIncrement(*transaction).status();
  }));
  EXPECT_LT(node.CountRequests(StoreMethod::kGet, "/objects/"), kWriterCount / 2);
  EXPECT_EQ(ReadCold(), kWriterCount + 1);
}

TEST_F(CommitTest, RefusedManifestFailsEverythingBuiltOnIt) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Open()->BeginRead({.expects_commit = true}));
  ASSERT_OK(tool_->Increment());
  runtime_.SleepFor(10s);  // A takeover that follows a recent write is published alone.
  node.FailManifestWrites({.apply_delay = 1s});
  const auto first = StartTask([&] { return node.Increment(); });
  runtime_.SleepFor(200ms);
  const auto second = StartTask([&] { return node.Increment(); });
  runtime_.SleepFor(200ms);
  const auto third = GetValueOrThrow(node.BeginWrite());
  EXPECT_VALUE(ReadCounter(*third->GetBase().snapshot), 3);
  EXPECT_VALUE(node.Read(), 1);
  ASSERT_OK(tool_->Increment());
  EXPECT_STATUS(first.WaitForValue(), kFenced);
  EXPECT_STATUS(second.WaitForValue(), kFenced);
  EXPECT_STATUS(third->WaitUntilBaseIsPublished(), kFenced);
  EXPECT_STATUS(CommitIncrement(*third), kFenced);
  ASSERT_OK(node.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, FlushesStayWithinTheRequestBudget) {
  TestProcess& owner = StartOwner();
  const TimePoint start_time = runtime_.GetTime();
  for (int index = 0; index < 400; ++index) ASSERT_OK(owner.Increment(1));
  const size_t record_count = owner.CountRequests(StoreMethod::kPut, kFeedRecordPrefix);
  EXPECT_LE(record_count, (runtime_.GetTime() - start_time) / 1s + 1);
  EXPECT_GE(owner.engine->GetStats().flush_count, 4);
  EXPECT_EQ(owner.CountRequests(StoreMethod::kPut, "/manifest"), 400);
  EXPECT_LE(owner.store->GetCounters().put_count - record_count, 440);
  EXPECT_LE(owner.store->GetCounters().put_bytes, 400 * 32 * kKiB);
  EXPECT_EQ(ReadCold(), 401);
}

TEST_F(CommitTest, SparseCommitsStoreTheBootHintOnceAndAgainBeforeEviction) {
  TestProcess& owner = StartOwner();
  ASSERT_OK(owner.Increment(1));
  runtime_.SleepFor(10s);
  const size_t initial_count = owner.CountRequests(StoreMethod::kPut, "/boot");
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(owner.Increment(1));
    runtime_.SleepFor(10s);
  }
  EXPECT_EQ(owner.CountRequests(StoreMethod::kPut, "/boot"), initial_count);
  runtime_.SleepFor(options_.limits.idle_timeout);
  EXPECT_EQ(owner.CountRequests(StoreMethod::kPut, "/boot"), initial_count + 1);
}

TEST_F(CommitTest, FullLogRefusesWritersWhileFlushesFail) {
  options_.pack_limits = {.flush_log_bytes = 2 * kKiB, .max_log_bytes = 4 * kKiB};
  TestProcess& owner = StartOwner();
  owner.store->SetFaultHook([](const StoreRequest& request) {
    return request.key == GetManifestKey(kTenant) ? StoreFault()
                                                  : StoreFault::Fail(StatusCode::kPermissionDenied);
  });
  ASSERT_OK(owner.Increment(10));
  EXPECT_STATUS(owner.Increment(), kOverloaded);
  owner.Reconnect();
  ASSERT_OK(owner.Increment());
  EXPECT_EQ(ReadCold(), 3);
}

TEST_F(CommitTest, WriterThatFindsTheLogFullIsNotStarvedByOthers) {
  options_.pack_limits = {.flush_log_bytes = 2 * kKiB, .max_log_bytes = 8 * kKiB};
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment());
  const auto count_writes = [&] { return node.CountRequests(StoreMethod::kPut, "/manifest"); };
  size_t max_write_count = 0;  // During one commit.
  ASSERT_OK(RunInParallel(runtime_, 8, 8, [&](size_t index) -> Status {
    for (int commit_count = 0; commit_count < 60; ++commit_count) {
      runtime_.SleepFor(static_cast<int>(index) * 7ms);
      const size_t earlier_count = count_writes();
      RETURN_IF_ERROR(node.Increment(1));
      max_write_count = std::max(max_write_count, count_writes() - earlier_count);
    }
    return {};
  }));
  EXPECT_LE(max_write_count, 20);
}

TEST_F(CommitTest, ShortLivedProcessesKeepTheLogSmall) {
  for (int index = 0; index < 12; ++index) {
    TestProcess& process = StartProcess();
    ASSERT_OK(process.Increment(20));
    ASSERT_OK(process.engine->Shutdown());
    EXPECT_LT(GetManifest().content().ByteSizeLong(), options_.pack_limits.flush_log_bytes + kKiB);
  }
  EXPECT_EQ(ReadCold(), 12);
}

// Forwards requests without their conditions.
class UnconditionalStore final : public ObjectStore {
 public:
  explicit UnconditionalStore(ObjectStore& store) : store_(store) {}
  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    request.if_match.clear();
    request.if_none_match.clear();
    return store_.Submit(std::move(request), std::move(callback));
  }
  void Cancel(StoreRequestId request_id) override { store_.Cancel(request_id); }

 private:
  ObjectStore& store_;
};

TEST_F(CommitTest, StoreThatIgnoresConditionsIsNeverWritten) {
  options_.store = std::make_shared<UnconditionalStore>(store_);
  TestProcess process{.engine = GetValueOrThrow(Engine::Create(options_))};
  EXPECT_STATUS(process.Increment(), kUnsupported);
  EXPECT_EQ(GetManifest().version(), 1);
  options_.lease = {.node_id = "a"};
  EXPECT_STATUS(Engine::Create(options_), kUnsupported);
}

}  // namespace
}  // namespace coldpage
