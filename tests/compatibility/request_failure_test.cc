// Fails each store request of each operation in turn. A transient fault is not visible, and after
// any other the database is wholly old or wholly new, as the operation reported.

#include "tests/compatibility/aged_database.h"

namespace coldpage {
namespace {

struct FaultKind {
  const char* name;
  StoreFault fault;
  bool is_transient = true;
  bool fails_later_requests = false;
};

std::vector<FaultKind> ListFaultKinds() {
  return {{"unavailable", StoreFault::Fail()},
          {"lost reply", StoreFault::LoseReply()},
          {"late write", StoreFault::ApplyLate(std::chrono::milliseconds(500))},
          {"damaged reply", StoreFault::DamageBody(1234)},
          {"denied", StoreFault::Fail(StatusCode::kPermissionDenied), false},
          {"lost reply, then outage", StoreFault::LoseReply(), false, true}};
}

class RequestFailureTest : public AgedDatabaseTest {
 protected:
  using Operation = std::function<Status(Engine&)>;

  RequestFailureTest() { CreateAgedDatabase(kName, 3000); }

  // `changed_name` is the database that `operation` creates or changes.
  void SweepRequests(const Operation& operation, const std::string& changed_name = kName) {
    const StoredObjects initial_objects = GetObjects();
    const std::string old_state = DescribeState(changed_name);
    store_->ResetCounters();
    ASSERT_OK(operation(*StartProcess()));
    const std::vector<LoggedRequest> requests = store_->GetRequestLog();
    const std::string new_state = DescribeState(changed_name);
    ASSERT_FALSE(requests.empty());

    for (size_t index = 0; index < requests.size(); ++index) {
      for (const FaultKind& kind : ListFaultKinds()) {
        SCOPED_TRACE(fmt::format("{}: request {}, {} {}", kind.name, index,
                                 GetMethodName(requests[index].method), requests[index].key));
        ReplaceAllObjects(initial_objects);
        const Status status = RunWithFault(operation, index, kind);
        const std::string state = DescribeState(changed_name);
        EXPECT_TRUE(status.ok() || !kind.is_transient) << status.ToString();
        if (status.code() == StatusCode::kCommitUnknown) {
          EXPECT_THAT(state, testing::AnyOf(old_state, new_state));
        } else {
          EXPECT_EQ(state, status.ok() ? new_state : old_state) << status.ToString();
        }
        if (state != new_state) {
          EXPECT_OK(operation(*StartProcess()));
        }
        if (HasFailure()) return;
      }
    }
  }

 private:
  Status RunWithFault(const Operation& operation, size_t failing_index, const FaultKind& kind) {
    store_->SetFaultHook([=, next_index = size_t{0}](const StoreRequest&) mutable {
      const size_t index = next_index++;
      if (index > failing_index && kind.fails_later_requests) return StoreFault::Fail();
      return index == failing_index ? kind.fault : StoreFault();
    });
    Status status = operation(*StartProcess());
    store_->SetFaultHook(nullptr);
    runtime_.SleepFor(std::chrono::seconds(1));
    return status;
  }

  // Also checks that every retained version is intact.
  std::string DescribeState(const std::string& name) {
    const std::unique_ptr<Engine> engine = StartProcess();
    const Result<std::string> rows = RunJoin(*engine, name);
    if (!rows.ok()) return std::string(GetStatusCodeName(rows.status().code()));
    EXPECT_THAT(GetValueOrThrow(VerifyDatabase(*engine, name)).problems, testing::IsEmpty());
    return *rows;
  }
};

template <typename T>
Status ExpectValueIfOk(const Result<T>& result, const T& expected) {
  EXPECT_EQ(result.ok() ? *result : expected, expected);
  return result.status();
}

TEST_F(RequestFailureTest, ColdQuery) {
  for (const std::string selector : {"", kLabel}) {
    const std::string expected = GetValueOrThrow(RunJoin(*StartProcess(), kName, selector));
    SweepRequests([&](Engine& engine) {
      return ExpectValueIfOk(RunJoin(engine, kName, selector), expected);
    });
  }
}

TEST_F(RequestFailureTest, SmallCommit) {
  SweepRequests(
      [](Engine& engine) { return RunRequest(engine, kName, {kSmallWriteSql}).status(); });
}

TEST_F(RequestFailureTest, LargeCommitAndFlush) {
  SweepRequests(
      [](Engine& engine) { return RunRequest(engine, kName, {kLargeWriteSql}).status(); });
}

TEST_F(RequestFailureTest, Compaction) {
  SweepRequests([](Engine& engine) { return CompactDatabase(engine, kName); });
}

TEST_F(RequestFailureTest, ErasingCompaction) {
  SweepRequests(
      [](Engine& engine) { return CompactDatabase(engine, kName, /*erases_garbage=*/true); });
}

TEST_F(RequestFailureTest, Import) {
  for (const std::string name : {"created", kName}) {
    SweepRequests(
        [&](Engine& engine) {
          return ImportDatabase(engine, directory_.GetPath("tenant.db"), name,
                                {.should_overwrite = name == kName});
        },
        name);
  }
}

TEST_F(RequestFailureTest, Export) {
  const std::string path = directory_.GetPath("export.db");
  ASSERT_OK(ExportDatabase(*StartProcess(), kName, path));
  const std::string expected = ReadTestFile(path);
  SweepRequests([&](Engine& engine) {
    std::filesystem::remove(path);
    Status status = ExportDatabase(engine, kName, path);
    EXPECT_TRUE(status.ok() ? ReadTestFile(path) == expected : !std::filesystem::exists(path));
    return status;
  });
}

TEST_F(RequestFailureTest, Fork) {
  SweepRequests([](Engine& engine) { return ForkDatabase(engine, kName, "fork"); }, "fork");
}

TEST_F(RequestFailureTest, Restore) {
  SweepRequests([](Engine& engine) { return RestoreDatabase(engine, kName, kLabel).status(); });
}

TEST_F(RequestFailureTest, Delete) {
  SweepRequests([](Engine& engine) { return DeleteDatabase(engine, kName, {.is_forced = true}); });
}

TEST_F(RequestFailureTest, Cleanup) {
  ASSERT_OK(CompactDatabase(*StartProcess(), kName));
  const size_t initial_key_count = store_->ListKeys(GetDatabasePrefix(kName)).size();
  SweepRequests([&](Engine& engine) {
    // The sweep stores the manifest again before each run, and retention counts from that save.
    runtime_.AdvanceWallTime(2 * RetentionOptions().restore_window);
    return CollectGarbage(engine, kName, false).status();
  });
  EXPECT_LT(store_->ListKeys(GetDatabasePrefix(kName)).size(), initial_key_count);
}

TEST_F(RequestFailureTest, VerifyReportsNoProblemThatTheStoreDoesNotHave) {
  SweepRequests([](Engine& engine) {
    const Result<VerifyReport> report = VerifyDatabase(engine, kName);
    EXPECT_THAT(report.ok() ? report->problems : std::vector<std::string>(), testing::IsEmpty());
    return report.status();
  });
}

}  // namespace
}  // namespace coldpage
