#include "vfs/spill_file.h"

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

}  // namespace
}  // namespace coldpage
