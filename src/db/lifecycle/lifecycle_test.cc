#include "db/engine/exclusive_write.h"
#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

class LifecycleTest : public EngineFixture {
 protected:
  LifecycleTest() : engine_(*tool_->engine) {
    RunSqlOnFile(file_path_,
                 "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);"
                 "CREATE INDEX notes_body ON notes(body);"
                 "WITH RECURSIVE ids(id) AS (VALUES(1) UNION ALL SELECT id + 1 FROM ids LIMIT 5000)"
                 "INSERT INTO notes SELECT id, printf('%0100d', id * 7919) FROM ids");
  }

  std::string Export(const std::string& name) {
    const std::string path = directory_.GetPath("export.db");
    EXPECT_OK(ExportDatabase(*StartProcess().engine, name, path, {.should_overwrite = true}));
    return ReadTestFile(path);
  }
  std::vector<std::string> ListNames() {
    std::vector<std::string> names;
    EXPECT_OK(ListDatabases(engine_, [&](const std::string& name) {
      names.push_back(name);
      return Status();
    }));
    return names;
  }
  void FailUploads() {
    tool_->store->SetFaultHook([](const StoreRequest& request) {
      return request.key.find("/objects/") == std::string::npos
                 ? StoreFault()
                 : StoreFault::Fail(StatusCode::kPermissionDenied);
    });
  }

  Engine& engine_;
  TemporaryDirectory directory_;
  const std::string file_path_ = directory_.GetPath("input.db");
};

TEST_F(LifecycleTest, CreateAndDeleteContinueEpochs) {
  EXPECT_STATUS(CreateDatabase(engine_, kTenant), kAlreadyExists);
  EXPECT_STATUS(CreateDatabase(engine_, "../name"), kInvalidArgument);
  EXPECT_STATUS(DeleteDatabase(engine_, "missing"), kNoSuchDatabase);
  const DatabaseVersion first = GetValueOrThrow(tool_->Increment());
  ASSERT_OK(DeleteDatabase(engine_, kTenant));
  EXPECT_THAT(ListNames(), testing::IsEmpty());
  ASSERT_OK(CreateDatabase(engine_, kTenant));
  EXPECT_THAT(ListNames(), testing::ElementsAre(kTenant));
  EXPECT_EQ(GetManifest().epoch(), 4);
  EXPECT_NE(GetValueOrThrow(tool_->Open()->BeginRead({})).lineage_id, first.lineage_id);
  EXPECT_EQ(ReadCold(), 0);
}

TEST_F(LifecycleTest, ConcurrentCreatesHaveOneWinner) {
  Engine& other = *StartProcess().engine;
  ASSERT_OK(CreateDatabase(other, "probed"));
  const auto first = StartTask([&] { return CreateDatabase(other, "name"); });
  const StatusCode second_code = CreateDatabase(engine_, "name").code();
  EXPECT_THAT((std::vector{first.WaitForValue().code(), second_code}),
              testing::UnorderedElementsAre(StatusCode::kOk, StatusCode::kAlreadyExists));
}

TEST_F(LifecycleTest, ReadsDoNotFenceALongImport) {
  const TestProcess& node = StartNode("a");
  const auto database = GetValueOrThrow(engine_.OpenHandle(kTenant));
  EXPECT_OK(RunExclusiveWrite(*database, true, nullptr, [&](WriteAccess& access) -> Status {
    RETURN_IF_ERROR(PublishTakeover(*database, *access.queue));
    const auto uploads = StartLongUploads(*database, *access.queue, {});
    for (int minute_count = 0; minute_count < 12; ++minute_count) {
      runtime_.SleepFor(1min);
      RETURN_IF_ERROR(node.Read());
      RETURN_IF_ERROR(uploads->UploadObject(Bytes(std::string("pages"))));
    }
    return access.queue->Publish({.is_final = true}).status();
  }));
}

TEST_F(LifecycleTest, RefusedCompactionBacksOff) {
  ASSERT_OK(tool_->Increment());
  FailUploads();
  for (int index = 0; index < 200; ++index) {
    EXPECT_STATUS(CompactDatabase(engine_, kTenant), kPermissionDenied);
  }
  EXPECT_LT(tool_->CountRequests(StoreMethod::kPut, "/objects/"), 40);
  tool_->Reconnect();
  runtime_.SleepFor(1min);
  EXPECT_OK(CompactDatabase(engine_, kTenant));
}

TEST_F(LifecycleTest, ImportForkAndExportKeepTheBytes) {
  ASSERT_OK(ImportDatabase(engine_, file_path_, "source"));
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, "source"), kAlreadyExists);
  ASSERT_OK(ForkDatabase(engine_, "source", "fork"));
  EXPECT_STATUS(ForkDatabase(engine_, "source", "fork"), kAlreadyExists);
  EXPECT_STATUS(ForkDatabase(engine_, "missing", "other"), kNoSuchDatabase);
  ASSERT_OK(DeleteDatabase(engine_, "source"));
  ASSERT_OK(CollectGarbage(engine_, "source", false));
  runtime_.AdvanceWallTime(1h);
  EXPECT_EQ(GetValueOrThrow(CollectGarbage(engine_, "fork", false)).deleted_object_count, 0);
  EXPECT_TRUE(Export("fork") == ReadTestFile(file_path_));
  EXPECT_EQ(GetValueOrThrow(InspectDatabase(engine_, "fork")).owner, "none");
}

TEST_F(LifecycleTest, ForkTakesFiveRoundsAndUploadsOnlyManifests) {
  ASSERT_OK(ImportDatabase(engine_, file_path_, "source"));
  ASSERT_OK(ForkDatabase(engine_, "source", "first"));
  tool_->store->ResetCounters();
  const TimePoint start_time = runtime_.GetTime();
  ASSERT_OK(ForkDatabase(engine_, "source", "second", {.stores_size_class = false}));
  EXPECT_LE(runtime_.GetTime() - start_time, 5 * kStoreDelay);
  // One record of the change feed opens the name, and one can report the first fork.
  const size_t record_count = tool_->CountRequests(StoreMethod::kPut, kFeedRecordPrefix);
  EXPECT_LE(record_count, 2);
  EXPECT_EQ(tool_->store->GetCounters().put_count - record_count, 4);
  EXPECT_EQ(tool_->CountRequests(StoreMethod::kPut, "catalog/"), 1);
  EXPECT_EQ(tool_->CountRequests(StoreMethod::kPut, "cleanup/"), 1);
  EXPECT_TRUE(store_.GetObject(GetBootHintKey("second")));
}

TEST_F(LifecycleTest, InvalidFileStoresNothing) {
  WriteTestFile(file_path_, std::string(4096, 'x'));
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, "name"), kInvalidArgument);
  EXPECT_THAT(store_.ListKeys(GetDatabasePrefix("name")), testing::IsEmpty());
}

TEST_F(LifecycleTest, FailedImportLeavesNoDatabaseAndCanBeRepeated) {
  FailUploads();
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, "name"), kPermissionDenied);
  EXPECT_THAT(ListNames(), testing::ElementsAre(kTenant));
  tool_->Reconnect();
  ASSERT_OK(ImportDatabase(*StartProcess().engine, file_path_, "name"));
}

TEST_F(LifecycleTest, NodesCollectTheUploadsOfACrashedImport) {
  options_.retention.cleanup_interval = 5s;
  TestProcess& importer = StartProcess();
  const auto crash = [&] {
    importer.Disconnect();
    return Status(StatusCode::kIoError, "crash");
  };
  EXPECT_STATUS(ImportDatabase(*importer.engine, file_path_, "name", {.verify_file = crash}),
                kIoError);
  ASSERT_GT(store_.ListKeys(GetDatabasePrefix("name")).size(), 1);
  StartNode("a");
  runtime_.AdvanceWallTime(1h);
  runtime_.SleepFor(10s);
  EXPECT_THAT(store_.ListKeys(GetDatabasePrefix("name")),
              testing::ElementsAre(GetManifestKey("name")));
}

TEST_F(LifecycleTest, NoUploadPrecedesItsCleanupMarker) {
  ASSERT_OK(ImportDatabase(engine_, file_path_, "source"));
  tool_->store->SetFaultHook([](const StoreRequest& request) {
    return request.key.starts_with("cleanup/") ? StoreFault::Fail(StatusCode::kPermissionDenied)
                                               : StoreFault();
  });
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, "name"), kPermissionDenied);
  EXPECT_STATUS(ForkDatabase(engine_, "source", "name"), kPermissionDenied);
  EXPECT_THAT(store_.ListKeys(GetDatabasePrefix("name")),
              testing::ElementsAre(GetManifestKey("name")));
}

TEST_F(LifecycleTest, SuccessfulImportLeavesNoCleanupMarker) {
  ASSERT_OK(ImportDatabase(engine_, file_path_, "name"));
  ASSERT_OK(engine_.Shutdown());
  EXPECT_THAT(store_.ListKeys("cleanup/"), testing::IsEmpty());
}

TEST_F(LifecycleTest, RepeatedImportSchedulesTheCleanupOfTheEarlierAttempt) {
  FailUploads();
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, "name"), kPermissionDenied);
  for (const std::string& key : store_.ListKeys("cleanup/")) store_.DeleteObject(key);
  ASSERT_OK(ImportDatabase(*StartProcess().engine, file_path_, "name"));
  EXPECT_EQ(store_.ListKeys("cleanup/").size(), 1);
}

TEST_F(LifecycleTest, ForcedImportNeverLosesTheExistingDatabase) {
  const uint64_t version = GetValueOrThrow(StartNode("a").Increment()).version;
  FailUploads();
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, kTenant, {.should_overwrite = true}),
                kPermissionDenied);
  EXPECT_EQ(ReadCold(), 1);
  tool_->Reconnect();
  ASSERT_OK(ImportDatabase(engine_, file_path_, kTenant, {.should_overwrite = true}));
  EXPECT_TRUE(Export(kTenant) == ReadTestFile(file_path_));
  EXPECT_VALUE(StartProcess().ReadAt(std::to_string(version)), 1);
}

TEST_F(LifecycleTest, ImportOfAFileThatFailsVerificationKeepsTheDatabase) {
  ASSERT_OK(tool_->Increment());
  const auto verify_file = [] { return Status(StatusCode::kIoError, "damaged"); };
  EXPECT_STATUS(ImportDatabase(engine_, file_path_, kTenant,
                               {.should_overwrite = true, .verify_file = verify_file}),
                kIoError);
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(LifecycleTest, ImportDiscardsAFlushThatStartedDuringIt) {
  ASSERT_OK(tool_->Increment());
  options_.pack_limits.flush_log_bytes = 1;
  const TestProcess& importer = StartProcess();
  importer.store->SetFaultHook([](const StoreRequest& request) {
    return StoreFault{.reply_delay = request.key.find("/objects/") == std::string::npos ? 0s : 5s};
  });
  const auto imported = StartTask([&] {
    return ImportDatabase(*importer.engine, file_path_, kTenant, {.should_overwrite = true});
  });
  runtime_.SleepFor(3s);
  EXPECT_OK(importer.Open()->FinishBackgroundWork());
  EXPECT_OK(imported.WaitForValue());
  EXPECT_TRUE(Export(kTenant) == ReadTestFile(file_path_));
}

TEST_F(LifecycleTest, NamesWithInvalidUtf8AreRefused) {
  EXPECT_STATUS(CreateDatabase(engine_, "a\xe1"), kInvalidArgument);
  EXPECT_STATUS(CreateSnapshotLabel(engine_, kTenant, "\xf0"), kInvalidArgument);
  EXPECT_STATUS(tool_->ReadAt("\xe1"), kInvalidArgument);
}

TEST_F(LifecycleTest, PastVersionsAreReadableBeforeAndAfterCompaction) {
  for (int index = 0; index < 4; ++index) ASSERT_OK(tool_->Increment(index));
  for (int pass = 0; pass < 2; ++pass) {
    const auto versions = GetVersions();
    ASSERT_EQ(versions.size(), 5);
    EXPECT_TRUE(versions.back().is_current);
    TestProcess& reader = StartProcess();
    for (size_t index = 0; index < versions.size(); ++index) {
      EXPECT_VALUE(reader.ReadAt(std::to_string(versions[index].version)), index);
    }
    ASSERT_OK(CompactDatabase(engine_, kTenant));
  }
  ASSERT_OK(ForkDatabase(engine_, kTenant, "fork", {.version_selector = "3"}));
  EXPECT_EQ(ReadCold("fork"), 2);
  EXPECT_STATUS(tool_->ReadAt("999"), kNotFound);
  EXPECT_STATUS(tool_->ReadAt("not a selector"), kInvalidArgument);
}

TEST_F(LifecycleTest, RestoreFencesWritersAndCanBeUndone) {
  TestProcess& writer = StartProcess();
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(CreateSnapshotLabel(engine_, kTenant, "first"));
  EXPECT_STATUS(CreateSnapshotLabel(engine_, kTenant, "first"), kAlreadyExists);
  EXPECT_STATUS(CreateSnapshotLabel(engine_, kTenant, "12"), kInvalidArgument);
  const uint64_t version = GetValueOrThrow(writer.Increment()).version;
  const auto transaction = GetValueOrThrow(writer.BeginWrite());
  ASSERT_OK(RestoreDatabase(engine_, kTenant, "first"));
  EXPECT_STATUS(CommitIncrement(*transaction), kFenced);
  EXPECT_EQ(ReadCold(), 1);
  ASSERT_OK(RestoreDatabase(engine_, kTenant, std::to_string(version)));
  ASSERT_OK(StartProcess().Increment());
  ASSERT_OK(CompactDatabase(engine_, kTenant));
  EXPECT_EQ(ReadCold(), 3);
  EXPECT_VALUE(StartProcess().ReadAt("first"), 1);
}

TEST_F(LifecycleTest, RestoreDiscardsARunningCompaction) {
  TestProcess& node = StartNode("a");
  ASSERT_OK(node.Increment());
  ASSERT_OK(CreateSnapshotLabel(*node.engine, kTenant, "first"));
  ASSERT_OK(node.Increment());
  node.store->SetFaultHook([](const StoreRequest& request) {
    return StoreFault{.reply_delay = request.key.find("/objects/") != std::string::npos ? 5s : 0s};
  });
  const auto compaction = StartTask([&] { return CompactDatabase(*node.engine, kTenant); });
  runtime_.SleepFor(1s);
  node.Reconnect();
  ASSERT_OK(RestoreDatabase(*node.engine, kTenant, "first"));
  ASSERT_OK(compaction.WaitForValue());
  EXPECT_EQ(ReadCold(), 1);
  EXPECT_VALUE(node.Read(), 1);
}

TEST_F(LifecycleTest, VerifyReportsADamagedObjectOfARetainedVersion) {
  ASSERT_OK(tool_->Increment(400));
  const std::string key = GetObjectKey(kTenant, GetManifest().content().objects(0).name());
  ASSERT_OK(tool_->Increment(400));
  ASSERT_OK(CompactDatabase(engine_, kTenant));
  EXPECT_THAT(GetValueOrThrow(VerifyDatabase(engine_, kTenant)).problems, testing::IsEmpty());
  store_.PutObject(key, "damaged");
  EXPECT_FALSE(GetValueOrThrow(VerifyDatabase(engine_, kTenant)).problems.empty());
}

}  // namespace
}  // namespace coldpage
