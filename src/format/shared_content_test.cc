#include "format/shared_content.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

thread_local int allocation_countdown = 0;  // The allocation that makes it zero fails.

}  // namespace

// The linker's --wrap option redirects operator new(size_t).
void* AllocateWithDefaultOperator(size_t size) asm("__real__Znwm");
[[gnu::used]] void* AllocateWithCountdown(size_t size) asm("__wrap__Znwm");

void* AllocateWithCountdown(size_t size) {
  if (allocation_countdown > 0 && --allocation_countdown == 0) throw std::bad_alloc();
  return AllocateWithDefaultOperator(size);
}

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
