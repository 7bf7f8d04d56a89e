#include "tests/compatibility/aged_database.h"

#include <numeric>

#include "format/manifest.h"
#include "util/checksum.h"

namespace coldpage {

void AgedDatabaseTest::CreateAgedDatabase(const std::string& name, int order_count,
                                          uint64_t padding_bytes) {
  const std::string path = directory_.GetPath(name + ".db");
  RunSqlOnFile(path, fmt::format(R"(
      CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT);
      CREATE TABLE orders(id INTEGER PRIMARY KEY, customer_id REFERENCES customers, total, note,
                          token UNIQUE, parent_id REFERENCES orders);
      CREATE TABLE padding AS SELECT zeroblob({2});
      CREATE INDEX orders_by_customer ON orders(customer_id);
      WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {0})
        INSERT INTO orders SELECT i, i * 7919 % ({0} / 5), random() % 1000, '{1}', random(), random()
        FROM n;
      INSERT INTO customers SELECT id, hex(randomblob(60)) FROM orders WHERE id <= {0} / 5;)",
                                 order_count, name, padding_bytes));
  ASSERT_OK(ImportDatabase(*StartProcess(), path, name));
  AgeDatabase(name);
  ASSERT_OK(CreateSnapshotLabel(*StartProcess(), name, kLabel));
  AgeDatabase(name);

  const Bytes manifest_bytes = store_->GetObject(GetManifestKey(name)).value_or(Bytes());
  const Manifest manifest = GetValueOrThrow(DecodeManifest(manifest_bytes.view(), name));
  ASSERT_TRUE(manifest.content().has_overlay());
  ASSERT_GT(manifest.content().log_size(), 0);
}

void AgedDatabaseTest::AgeDatabase(const std::string& name) {
  ASSERT_OK(RunRequest(*StartProcess(), name, {kLargeWriteSql}));
  const std::unique_ptr<Engine> engine = StartProcess();
  ASSERT_OK(RunJoin(*engine, name));
  ASSERT_OK(RunRequest(*engine, name, {kSmallWriteSql}));
  runtime_.SleepFor(2 * ProtocolLimits().boot_hint_delay);
}

std::unique_ptr<Engine> AgedDatabaseTest::StartProcess(EngineOptions options) {
  options.runtime = &runtime_;
  options.store = store_;
  options.fetch.max_copy_count = 1;
  options.pack_limits.max_inline_commit_bytes = 4 * kKiB;
  options.transfer_concurrency = 2;
  return GetValueOrThrow(Engine::Create(std::move(options)));
}

Result<std::string> AgedDatabaseTest::RunJoin(Engine& engine, const std::string& name,
                                              const std::string& version_selector) {
  return RunRequest(engine, name, {kJoinSql}, {.version_selector = version_selector});
}

Result<uint64_t> AgedDatabaseTest::HashPages(Engine& engine, const std::string& name) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Database> database, engine.OpenDatabase(name));
  ASSIGN_OR_RETURN(const DatabaseVersion version, database->BeginRead({}));
  std::vector<PageNumber> page_numbers(version.snapshot->GetPageCount());
  std::iota(page_numbers.begin(), page_numbers.end(), 1);
  version.snapshot->FetchPages(page_numbers, {}).WaitUntil(kNoDeadline);
  uint64_t checksum = 0;
  for (const PageNumber page_number : page_numbers) {
    ASSIGN_OR_RETURN(const Bytes page, version.snapshot->ReadPage(page_number, {}));
    checksum = ComputeChecksum(page.view(), checksum);
  }
  return checksum;
}

StoredObjects AgedDatabaseTest::GetObjects(const std::string& prefix) const {
  StoredObjects objects;
  for (const std::string& key : store_->ListKeys(prefix)) {
    objects[key] = store_->GetObject(key).value_or(Bytes());
  }
  return objects;
}

void AgedDatabaseTest::ReplaceAllObjects(const StoredObjects& objects) {
  const StoredObjects current_objects = GetObjects();
  for (const auto& [key, bytes] : current_objects) {
    if (!objects.contains(key)) store_->DeleteObject(key);
  }
  for (const auto& [key, bytes] : objects) {
    const auto current = current_objects.find(key);
    if (current == current_objects.end() || current->second.view() != bytes.view()) {
      store_->PutObject(key, std::string(bytes.view()));
    }
  }
}

}  // namespace coldpage
