#pragma once

#include <gmock/gmock.h>

#include <map>

#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "tests/compatibility/sql_runner.h"
#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"
#include "tests/support/test_files.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {

using StoredObjects = std::map<std::string, Bytes>;

// Databases in a MemoryStore on virtual time, where retries take no time and a hang is an abort.
class AgedDatabaseTest : public testing::Test {
 protected:
  static constexpr const char* kName = "tenant";
  static constexpr const char* kLabel = "labelled";
  static constexpr const char* kJoinSql =
      "SELECT o.id, o.total, c.name FROM orders o JOIN customers c ON c.id = o.customer_id "
      "WHERE o.customer_id IN (7, 150)";
  static constexpr const char* kSmallWriteSql =
      "UPDATE orders SET total = total + 1 WHERE customer_id = 7";
  static constexpr const char* kLargeWriteSql =
      "UPDATE orders SET total = total + 1, note = randomblob(200) WHERE id < 20 OR customer_id = "
      "7";

  // Makes random() and randomblob() repeatable.
  AgedDatabaseTest() { sqlite3_test_control(SQLITE_TESTCTRL_PRNG_SEED, 1, nullptr); }

  // Creates a database with a boot segment, an overlay, a log, a labelled version in a manifest
  // copy, and a boot hint with learned frames. Only a large file has external sections, so
  // `padding_bytes` of zeros can be added.
  void CreateAgedDatabase(const std::string& name, int order_count, uint64_t padding_bytes = 0);
  // Commits until the database has a new overlay and a log.
  void AgeDatabase(const std::string& name);

  // Returns a process with empty memory caches.
  std::unique_ptr<Engine> StartProcess(EngineOptions options = {});
  static Result<std::string> RunJoin(Engine& engine, const std::string& name = kName,
                                     const std::string& version_selector = "");
  // Returns a checksum of all pages.
  static Result<uint64_t> HashPages(Engine& engine, const std::string& name = kName);

  StoredObjects GetObjects(const std::string& prefix = "") const;
  void ReplaceAllObjects(const StoredObjects& objects);

  const TemporaryDirectory directory_;
  VirtualTimeRuntime runtime_;
  const std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>(runtime_);
};

}  // namespace coldpage
