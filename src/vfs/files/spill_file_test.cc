#include "vfs/files/spill_file.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(SpillFileTest, FailedWriteKeepsSize) {
  const auto space = std::make_shared<TemporarySpace>();
  SpillFile file(space);
  const std::string bytes(2 * SpillFile::kMaxMemoryBytes, 'a');
  ASSERT_OK(file.Write(0, bytes));

  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{.rlim_cur = bytes.size() + 100, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const Status status = file.Write(bytes.size(), bytes);
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);

  EXPECT_FALSE(status.ok());
  EXPECT_EQ(file.GetSize(), bytes.size());
  EXPECT_EQ(space->used_bytes, bytes.size());
}

TEST(SpillFileTest, StaysWithinTheSharesOfItsTenant) {
  ResourceBudget memory_bytes(kMiB, 0.5);
  ResourceBudget disk_bytes(8 * kMiB, 0.5);
  ResourceBudget open_files(2, 0.5);
  const auto create_space = [&](const std::string& tenant) {
    auto space = std::make_shared<TemporarySpace>();
    space->budgets = {&memory_bytes, &disk_bytes, &open_files};
    space->tenant = tenant;
    return space;
  };
  {
    SpillFile file(create_space("heavy"));
    ASSERT_OK(file.Resize(kMiB / 2));
    EXPECT_EQ(memory_bytes.GetUsage(), kMiB / 2);
    ASSERT_OK(file.Resize(kMiB));
    EXPECT_EQ(memory_bytes.GetUsage(), 0);
    EXPECT_STATUS(SpillFile(create_space("heavy")).Resize(kMiB), kLimitExceeded);
    ASSERT_OK(file.Resize(4 * kMiB));
    EXPECT_STATUS(file.Resize(5 * kMiB), kLimitExceeded);
    EXPECT_OK(SpillFile(create_space("other")).Resize(2 * kMiB));
  }
  EXPECT_EQ(disk_bytes.GetUsage(), 0);
  EXPECT_EQ(open_files.GetUsage(), 0);
}

}  // namespace
}  // namespace coldpage
