// Which operations write and keep the section bundle, and how a reader gets all sections.

#include "snapshot/section_bundle.h"

#include "tests/support/engine_fixture.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

class SectionBundleTest : public EngineFixture {
 protected:
  // The keys do not compress, so their section is too large to be embedded.
  SectionBundleTest() {
    RunSqlOnFile(directory_.GetPath("file"), R"(
      CREATE TABLE links(id INTEGER PRIMARY KEY, next_id REFERENCES links, body);
      WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 200000)
      INSERT INTO links SELECT n, n * n * n % 199967 + 1, zeroblob(20) FROM series)");
    ImportFile(*tool_);
  }

  void ImportFile(TestProcess& process) {
    EXPECT_OK(ImportDatabase(*process.engine, directory_.GetPath("file"), kTenant,
                             {.should_overwrite = true}));
  }

  // Returns the rounds that a new process needs for the manifest and all sections.
  int64_t CountRoundsUntilSectionsArrive() {
    const TestProcess& process = StartProcess();
    process.store->SetDelayFunction([this](const StoreRequest& request) {
      return kStoreDelay + (request.key == bundle_key_ ? 10ms : 0ms);
    });
    const TimePoint start_time = runtime_.GetTime();
    const auto database = process.Open();
    const auto snapshot = GetValueOrThrow(database->BeginRead({.get_cold_start_hint = [] {
                            return ColdStartHint{.reads_section_bundle = true};
                          }})).snapshot;
    const std::vector<SectionInfo> sections = ListBundledSections(*snapshot);
    EXPECT_FALSE(sections.empty());
    EXPECT_OK(snapshot->FetchSections(sections, {}).WaitForValue());
    return (runtime_.GetTime() - start_time) / kStoreDelay;
  }

  static void MissInSecondTransaction(Snapshot& snapshot) {
    snapshot.StartHydration(true);
    const PageNumber page_number = snapshot.GetPageCount() / 2;
    snapshot.FetchPages({&page_number, 1}, {});
    snapshot.StartHydration(false);
  }

  const TemporaryDirectory directory_;
  const std::string bundle_key_ = GetSectionKey(kTenant, kBundleSectionName);
};

TEST_F(SectionBundleTest, SavesARoundUnlessItIsDamaged) {
  EXPECT_EQ(CountRoundsUntilSectionsArrive(), 1);
  const std::string bundle(store_.GetObject(bundle_key_).value_or(Bytes()).view());
  for (const std::string& damaged_bundle : {bundle.substr(0, 1000), "x" + bundle, std::string()}) {
    store_.PutObject(bundle_key_, damaged_bundle);
    EXPECT_EQ(CountRoundsUntilSectionsArrive(), 2);
  }
}

TEST_F(SectionBundleTest, WithoutItOnlyUsedSectionsOfALargeDatabaseAreHydrated) {
  const auto is_section_hydrated = [&](bool is_used) {
    const TestProcess& process = StartProcess();
    const auto snapshot = GetValueOrThrow(process.Open()->BeginRead({})).snapshot;
    const SizeClass size_class = GetSizeClass(*snapshot);
    const SectionUse use{size_class.external_sections.at(0)};
    if (is_used) {
      process.engine->GetFleetState().RecordStatement("SELECT next_id FROM links",
                                                      size_class.database_bytes, {&use, 1});
    }
    MissInSecondTransaction(*snapshot);
    runtime_.SleepFor(2 * kStoreDelay);
    return snapshot->FetchSections(ListSectionObjects(use.section), {}).IsReady();
  };
  const uint64_t memory_bytes = options_.cache.memory_bytes;
  const uint64_t object_bytes = GetObjectBytes(GetManifest().content());
  options_.cache.memory_bytes = object_bytes * 7 / 5;
  EXPECT_FALSE(is_section_hydrated(false));
  EXPECT_TRUE(is_section_hydrated(true));
  options_.cache.memory_bytes = memory_bytes;
  EXPECT_FALSE(is_section_hydrated(true));
}

TEST_F(SectionBundleTest, PreloadedNodeHydratesUsedSectionsFromItsFile) {
  options_.cache.memory_bytes = GetObjectBytes(GetManifest().content()) * 7 / 5;
  options_.cache.disk_bytes = 8 * options_.cache.memory_bytes;
  options_.cache.disk_directory = directory_.GetPath("cache");
  const TestProcess& node =
      StartProcess(LeaseOptions{.node_id = "node", .url = "node://1", .list_member_ids = [] {
                                  return std::vector<std::string>{"node"};
                                }});
  const SizeClass size_class =
      GetSizeClass(*GetValueOrThrow(tool_->Open()->BeginRead({})).snapshot);
  const SectionUse use{size_class.external_sections.at(0)};
  node.engine->GetFleetState().RecordStatement("SELECT next_id FROM links",
                                               size_class.database_bytes, {&use, 1});
  ASSERT_OK(node.engine->PurgeDeletedDatabases([](const std::string&) {}));
  runtime_.SleepFor(1min);
  node.store->ResetCounters();
  const auto snapshot = GetValueOrThrow(node.Open()->BeginRead({})).snapshot;
  const uint64_t start_bytes = node.engine->GetCache().GetStats().memory_bytes;
  MissInSecondTransaction(*snapshot);
  runtime_.SleepFor(kStoreDelay / 2);
  EXPECT_GE(node.engine->GetCache().GetStats().memory_bytes, start_bytes + use.section.size);
  EXPECT_EQ(node.CountRequests(StoreMethod::kGet, "sections/"), 0);
  ASSERT_OK(node.engine->Shutdown());
}

TEST_F(SectionBundleTest, NodeWritesItAtImportAndCompaction) {
  TestProcess& node = StartNode("node");
  store_.PutObject(bundle_key_, "stale");
  ImportFile(node);
  EXPECT_EQ(CountRoundsUntilSectionsArrive(), 1);
  store_.PutObject(bundle_key_, "stale");
  ASSERT_OK(CompactDatabase(*node.engine, kTenant));
  ASSERT_OK(node.engine->Shutdown());
  runtime_.SleepFor(2 * options_.retention.reader_grace_period);
  ASSERT_OK(CollectGarbage(*tool_->engine, kTenant, false).status());
  EXPECT_EQ(CountRoundsUntilSectionsArrive(), 1);
}

}  // namespace
}  // namespace coldpage
