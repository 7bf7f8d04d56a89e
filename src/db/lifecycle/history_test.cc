#include "db/manifest/version_selector.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/skewed_runtime.h"

namespace coldpage {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// More than an inline commit holds.
constexpr uint32_t kUploadedPageCount = 400;

class HistoryTest : public EngineFixture {
 protected:
  HistoryTest() { options_.pack_limits = {.flush_log_bytes = 2000, .max_log_bytes = 20'000}; }
  ~HistoryTest() override { processes_.clear(); }  // Before `skewed_runtime_` is destroyed.

  TestProcess& StartSkewedProcess(Duration skew) {
    skewed_runtime_.SetSkew(skew);
    options_.runtime = &skewed_runtime_;
    TestProcess& process = StartProcess();
    options_.runtime = &runtime_;
    return process;
  }
  void Commit(TestProcess& process, int commit_count, uint32_t random_page_count = 1) {
    for (int index = 0; index < commit_count; ++index) {
      commits_.push_back(GetValueOrThrow(process.Increment(random_page_count)));
      commits_.back().snapshot.reset();
    }
  }
  // Reads the commits from `first_index` on in a new process, by number and by time.
  void ExpectReadable(size_t first_index = 0) {
    TestProcess& reader = StartProcess();
    for (size_t index = first_index; index < commits_.size(); ++index) {
      EXPECT_VALUE(reader.ReadAt(std::to_string(commits_[index].version)), index + 1);
      EXPECT_VALUE(reader.ReadAt(FormatWallTime(commits_[index].time)), index + 1);
      if (index == first_index) continue;
      EXPECT_VALUE(reader.ReadAt(FormatWallTime(commits_[index].time - 1ms)), index);
    }
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*reader.engine, kTenant)).problems, IsEmpty());
  }
  CleanupReport Collect() {
    return GetValueOrThrow(CollectGarbage(*tool_->engine, kTenant, false));
  }
  size_t CountObjects() { return store_.ListKeys(GetDatabasePrefix(kTenant) + "objects/").size(); }

  SkewedRuntime skewed_runtime_{runtime_};
  std::vector<DatabaseVersion> commits_;
};

TEST_F(HistoryTest, EveryCommitIsReadableAfterCleanup) {
  TestProcess& writer = StartProcess();
  for (int round = 0; round < 4; ++round) {
    Commit(writer, 70);
    Commit(writer, 1, kUploadedPageCount);
    runtime_.SleepFor(15s);
  }
  ASSERT_OK(writer.engine->Shutdown());
  runtime_.AdvanceWallTime(6 * 24h);
  const CleanupReport report = Collect();
  EXPECT_GT(report.deleted_object_count, 0);
  EXPECT_EQ(report.expired_version_count, 0);
  EXPECT_GT(GetManifest().archive(0).level(), 0);
  ExpectReadable();
  EXPECT_EQ(GetVersions().size(), commits_.size() + 1);
  EXPECT_EQ(GetValueOrThrow(InspectDatabase(*tool_->engine, kTenant)).retained_version_count,
            commits_.size());
}

TEST_F(HistoryTest, CommitsOfOneManifestWriteHaveTheirOwnVersions) {
  constexpr size_t kCommitCount = 20;
  TestProcess& node = StartNode("a");
  Commit(node, 1);
  const size_t earlier_count = node.CountRequests(StoreMethod::kPut, "/manifest");
  std::vector<Future<Result<DatabaseVersion>>> results;
  for (size_t index = 0; index < kCommitCount; ++index) {
    results.push_back(StartTask([&] { return node.Increment(); }));
    runtime_.SleepFor(std::chrono::microseconds(100));
  }
  for (const auto& result : results) {
    commits_.push_back(GetValueOrThrow(result.WaitForValue()));
    commits_.back().snapshot.reset();
  }
  EXPECT_EQ(node.CountRequests(StoreMethod::kPut, "/manifest"), earlier_count + 2);
  ExpectReadable();
}

TEST_F(HistoryTest, ConsecutiveCommitsNeverShareAMillisecond) {
  TestProcess& writer = StartProcess();
  writer.store->SetDelay(0ms);
  Commit(writer, 30);
  ExpectReadable();
}

TEST_F(HistoryTest, ManifestAndSelectionStaySmallInALongHistory) {
  options_.limits.index_node_entry_count = 4;
  TestProcess& writer = StartProcess();
  Commit(writer, 1500);
  ASSERT_OK(writer.engine->Shutdown());
  EXPECT_GE(GetManifest().archive(0).level(), 3);
  EXPECT_LE(GetManifest().archive_size(), 16);
  TestProcess& reader = StartProcess();
  EXPECT_VALUE(reader.ReadAt(FormatWallTime(commits_[700].time)), 701);
  EXPECT_LE(reader.CountRequests(StoreMethod::kGet, "/objects/"), 25);

  const auto page =
      GetVersions({.start = FormatWallTime(commits_[700].time + 1ms), .max_count = 3});
  ASSERT_EQ(page.size(), 3);
  EXPECT_EQ(page.front().version, commits_[700].version);
  EXPECT_EQ(page.back().version, commits_[702].version);
  EXPECT_LE(tool_->CountRequests(StoreMethod::kGet, "/objects/"), 40);
}

TEST_F(HistoryTest, ExpiryKeepsTheBasesOfLaterVersions) {
  options_.limits.index_node_entry_count = 4;
  for (int day = 0; day < 12; ++day) {
    TestProcess& writer = StartProcess();
    Commit(writer, 30);
    ASSERT_OK(writer.engine->Shutdown());
    runtime_.AdvanceWallTime(24h);
  }
  Collect();
  EXPECT_GT(GetManifest().archive_start_version(), commits_[90].version);
  // The last commit of day 5 was replaced six days ago.
  ExpectReadable(179);
  EXPECT_EQ(GetVersions().front().version, commits_[179].version);
  const Status status = tool_->ReadAt(FormatWallTime(commits_[178].time)).status();
  EXPECT_STATUS(status, kNotFound);
  EXPECT_THAT(status.message(),
              HasSubstr(FormatVersion(commits_[179].version, commits_[179].time)));

  runtime_.AdvanceWallTime(8 * 24h);
  EXPECT_EQ(Collect().expired_version_count, 180);
  EXPECT_EQ(CountObjects(), GetManifest().content().objects_size());
}

TEST_F(HistoryTest, RestoreAndForkOfAnArchivedVersionLeaveAShortLog) {
  TestProcess& writer = StartProcess();
  Commit(writer, 1, kUploadedPageCount);
  Commit(writer, 60);
  const std::string selector = FormatWallTime(commits_[40].time);
  ASSERT_OK(ForkDatabase(*writer.engine, kTenant, "fork", {.version_selector = selector}));
  const RestoreReport report = GetValueOrThrow(RestoreDatabase(*writer.engine, kTenant, selector));
  EXPECT_EQ(report.source.version, commits_[40].version);
  EXPECT_EQ(report.source.time, commits_[40].time);
  runtime_.AdvanceWallTime(1h);
  Collect();
  ExpectReadable();
  runtime_.AdvanceWallTime(8 * 24h);
  Collect();
  for (const std::string name : {"tenant", "fork"}) {
    EXPECT_EQ(GetManifest(name).content().log_size(), 0);
    EXPECT_EQ(ReadCold(name), 41);
  }
}

TEST_F(HistoryTest, FutureTimeAndDeletedHistoryAreRefused) {
  Commit(StartProcess(), 20);
  EXPECT_STATUS(tool_->ReadAt(FormatWallTime(runtime_.GetWallTime() + 1h)), kNotFound);
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(CreateDatabase(*tool_->engine, kTenant));
  EXPECT_STATUS(tool_->ReadAt(FormatWallTime(commits_[2].time)), kNotFound);
  EXPECT_EQ(GetVersions().size(), 1);
}

TEST_F(HistoryTest, MissingLeafIsReportedAsDamage) {
  TestProcess& writer = StartProcess();
  Commit(writer, 30);
  const ArchiveEntry leaf = GetManifest().archive(1);
  store_.DeleteObject(GetObjectKey(kTenant, leaf.object()));
  EXPECT_STATUS(tool_->ReadAt(std::to_string(leaf.first_version())), kCorrupt);
  EXPECT_EQ(GetValueOrThrow(VerifyDatabase(*tool_->engine, kTenant)).problems.size(), 1);
}

TEST_F(HistoryTest, WrongOrJumpingClockMisplacesNoCommit) {
  Commit(*tool_, 3);
  TestProcess& writer = StartSkewedProcess(-60s);
  for (const Duration skew : std::vector<Duration>{-60s, 8 * 24h, 0s, -365 * 24h, 5s}) {
    runtime_.SleepFor(12'345ms);
    skewed_runtime_.SetSkew(skew);
    for (int index = 0; index < 2; ++index) {
      const WallTime start_time = runtime_.GetWallTime();
      Commit(writer, 1);
      EXPECT_GT(commits_.back().time, start_time - 1ms);
      EXPECT_LE(commits_.back().time, runtime_.GetWallTime() + kStoreDelay + 20ms);
    }
  }
  ExpectReadable();
}

TEST_F(HistoryTest, IdleNodeDetectsASubsecondLag) {
  skewed_runtime_.SetSkew(-200ms);
  options_.runtime = &skewed_runtime_;
  for (int index = 0; index < 10; ++index) {
    TestProcess& node = StartNode(fmt::format("node-{}", index));
    runtime_.SleepFor(60'130ms);
    const WallTime start_time = runtime_.GetWallTime();
    Commit(node, 1);
    EXPECT_GT(commits_.back().time, start_time - 1ms);
  }
}

TEST_F(HistoryTest, CorrectClockNeedsNoRequestAfterFirstCommit) {
  TestProcess& writer = StartProcess();
  Commit(writer, 1);
  writer.store->ResetCounters();
  Commit(writer, 20);
  EXPECT_EQ(writer.CountRequests(StoreMethod::kList, "probes/"), 0);
}

TEST_F(HistoryTest, CleanupWithAWrongClockDeletesNothing) {
  Commit(StartProcess(), 30);
  const CleanupReport report =
      GetValueOrThrow(CollectGarbage(*StartSkewedProcess(8 * 24h).engine, kTenant, false));
  EXPECT_EQ(report.deleted_object_count + report.expired_version_count, 0);
  ExpectReadable();
}

TEST_F(HistoryTest, ProgramWithoutNodesCollectsItsGarbageAndKeepsWriting) {
  is_short_lived_ = false;
  TestProcess& program = StartProcess();
  Commit(program, 1, kUploadedPageCount);
  Commit(program, 60);
  runtime_.SleepFor(35min);
  EXPECT_GT(program.engine->GetStats().deleted_object_count, 0);
  EXPECT_EQ(GetValueOrThrow(CollectGarbage(*tool_->engine, kTenant, true)).deleted_object_count, 0);
  Commit(program, 1);
  ExpectReadable();
}

TEST_F(HistoryTest, CommandThatWritesCollectsOverdueGarbageOfOtherDatabases) {
  Commit(*tool_, 1, kUploadedPageCount);
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(tool_->engine->Shutdown());
  runtime_.AdvanceWallTime(options_.retention.restore_window + 1h);
  TestProcess& reader = StartProcess();
  EXPECT_STATUS(reader.Read(), kNoSuchDatabase);
  ASSERT_OK(reader.engine->Shutdown());
  EXPECT_GT(CountObjects(), 0);
  TestProcess& writer = StartProcess();
  ASSERT_OK(CreateDatabase(*writer.engine, "other"));
  ASSERT_OK(writer.engine->Shutdown());
  EXPECT_EQ(CountObjects(), 0);
}

TEST_F(HistoryTest, UploadsOfACrashedCommitAreCollected) {
  TestProcess& writer = StartProcess();
  // No request after the first upload reaches the store.
  writer.store->SetFaultHook([has_crashed = false](const StoreRequest& request) mutable {
    if (has_crashed) return StoreFault::Fail(StatusCode::kPermissionDenied);
    has_crashed = request.key.find("/objects/") != std::string::npos;
    return StoreFault();
  });
  EXPECT_STATUS(writer.Increment(kUploadedPageCount), kPermissionDenied);
  ASSERT_GT(CountObjects(), 0);
  ASSERT_OK(tool_->engine->Shutdown());
  runtime_.AdvanceWallTime(26min);
  options_.retention.cleanup_interval = 5s;
  StartNode("a");
  runtime_.SleepFor(10s);
  EXPECT_EQ(CountObjects(), 0);
}

}  // namespace
}  // namespace coldpage
