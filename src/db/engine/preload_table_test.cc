#include "db/engine/preload_table.h"

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr uint64_t kTestRequiredBytes = 8 * kKiB;
constexpr uint64_t kTestCompleteBytes = 32 * kKiB;

class PreloadTableTest : public testing::Test {
 protected:
  PreloadTableTest() { table_.SetMembers(std::vector<std::string>{"node"}); }

  // A database with a higher index was used later.
  void AddDatabases(size_t start_index, size_t end_index) {
    for (size_t index = start_index; index < end_index; ++index) {
      table_.MarkStale(std::to_string(index), index + 1);
    }
  }

  // Runs one job of each plan until none remains, and returns their number.
  size_t RunJobs(uint64_t used_section_checksum = 0) {
    for (size_t job_count = 0;; ++job_count) {
      PreloadPlan plan = table_.MakePlan(store_, {}, used_section_checksum);
      store_.EraseDatabases(plan.evicted_ids);
      if (plan.jobs.empty()) return job_count;
      PreloadJob& job = plan.jobs.front();
      const bool is_complete = job.kind == PreloadJob::Kind::kLoadComplete;
      job.summary = {job.summary.use_time, kTestRequiredBytes, kTestCompleteBytes,
                     used_section_checksum, is_complete};
      PreloadStore::Writer writer(store_, ComputeChecksum(job.database_name));
      const std::string bytes((is_complete ? kTestCompleteBytes : kTestRequiredBytes) - kKiB, 'x');
      table_.FinishJob(job, writer.Commit({job.database_name, job.summary}, bytes));
    }
  }

  uint64_t GetFileBytes(size_t index) const {
    return store_.GetFileBytes(ComputeChecksum(std::to_string(index)));
  }

  TemporaryDirectory directory_;
  PreloadStore store_{directory_.GetPath("preload")};
  PreloadTable table_{"node", kMiB};
};

TEST_F(PreloadTableTest, UnusedSectionsAreEvictedBeforeAnyDatabase) {
  AddDatabases(0, 10);
  RunJobs();
  EXPECT_EQ(store_.GetUsedBytes(), 10 * kTestCompleteBytes);

  AddDatabases(10, 40);
  RunJobs();
  EXPECT_LE(store_.GetUsedBytes(), kMiB / 2);
  EXPECT_EQ(GetFileBytes(0), kTestRequiredBytes);
  EXPECT_EQ(GetFileBytes(39), kTestCompleteBytes);

  AddDatabases(40, 120);
  RunJobs();
  EXPECT_EQ(store_.GetUsedBytes(), 95 * kTestRequiredBytes);
  EXPECT_EQ(GetFileBytes(24), 0);
  EXPECT_EQ(GetFileBytes(25), kTestRequiredBytes);
}

TEST_F(PreloadTableTest, LoadsBeforeAllAreRankedAndWastesFewLoads) {
  constexpr size_t kDatabaseCount = 5000;
  for (size_t index = 0; index < kDatabaseCount; ++index) table_.AddName(std::to_string(index));
  size_t ranked_count = 0;
  size_t load_count = 0;
  for (;;) {
    PreloadPlan plan = table_.MakePlan(store_, {}, 0);
    store_.EraseDatabases(plan.evicted_ids);
    if (plan.jobs.empty()) break;
    for (PreloadJob& job : plan.jobs) {
      job.summary.use_time = std::stoull(job.database_name) + 1;
      if (job.kind == PreloadJob::Kind::kReadUseTime) {
        ++ranked_count;
        table_.FinishJob(job, {});
        continue;
      }
      if (load_count++ == 0) {
        EXPECT_LE(ranked_count, 256);
      }
      job.summary.required_bytes = job.summary.complete_bytes = kTestRequiredBytes;
      if (store_.GetUsedBytes() + kTestRequiredBytes > table_.GetRequiredLimit()) {
        table_.FinishJob(job, {StatusCode::kLimitExceeded, "the cache is full"});
        break;
      }
      PreloadStore::Writer writer(store_, ComputeChecksum(job.database_name));
      const std::string bytes(kTestRequiredBytes - kKiB, 'x');
      table_.FinishJob(job, writer.Commit({job.database_name, job.summary}, bytes));
    }
  }
  EXPECT_EQ(store_.GetUsedBytes(), 95 * kTestRequiredBytes);
  for (size_t index = kDatabaseCount - 95; index < kDatabaseCount; ++index) {
    EXPECT_EQ(GetFileBytes(index), kTestRequiredBytes) << index;
  }
  EXPECT_LE(load_count, 135);
}

TEST_F(PreloadTableTest, WakeUpdatesOnlyItsOwnFile) {
  AddDatabases(0, 40);
  RunJobs();
  for (const size_t index : {0, 39, 20}) {
    const std::string name = std::to_string(index);
    const uint64_t file_bytes = GetFileBytes(index);
    table_.MarkOpened(name, 100 + index);
    EXPECT_TRUE(table_.MakePlan(store_, {ComputeChecksum(name)}, 0).jobs.empty());
    EXPECT_EQ(RunJobs(), 1);
    EXPECT_EQ(GetFileBytes(index), file_bytes);
  }
}

TEST_F(PreloadTableTest, NewlyUsedSectionUpdatesOnlyIncompleteFiles) {
  AddDatabases(0, 40);
  EXPECT_EQ(RunJobs(), 40 + 7);
  EXPECT_EQ(RunJobs(/*used_section_checksum=*/1), 40 - 7);
  EXPECT_EQ(RunJobs(/*used_section_checksum=*/1), 0);
}

}  // namespace
}  // namespace coldpage
