#include "format/shared_content.h"

#include <gtest/gtest.h>

#include "tests/support/failing_allocator.h"

namespace coldpage {
namespace {

TEST(SharedContentTest, FailedAllocationKeepsRecordsOfBase) {
  Content content;
  content.add_log()->set_page_diffs(std::string(100, 'a'));
  const SharedContent base(content);
  int failure_count = 0;
  for (bool has_failed = true; has_failed;) {
    Content commit = content;
    allocation_countdown = failure_count + 1;
    try {
      const SharedContent extended(base, std::move(commit));
      has_failed = false;
    } catch (const std::bad_alloc&) {
      ++failure_count;
    }
    allocation_countdown = 0;
    ASSERT_EQ(base.GetContent().SerializeAsString(), content.SerializeAsString());
  }
  EXPECT_GT(failure_count, 1);
}

}  // namespace
}  // namespace coldpage
