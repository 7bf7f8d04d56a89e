#include "pack/rewrite_policy.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

// Returns whether a group of 1,000-byte frames is kept after 5% of its pages were replaced.
bool IsGroupKept(uint32_t page_count) {
  Content content;
  content.set_page_size(4096);
  ObjectRef& object = *content.add_objects();
  object.set_page_count(page_count);
  object.set_size(uint64_t{page_count} * 1000);
  const std::vector<uint32_t> live_page_counts = {page_count * 95 / 100};
  return ChooseObjectsToKeep(content, live_page_counts, {}).front();
}

TEST(RewritePolicyTest, SmallDatabaseCountsReplacedPagesAsIncompressible) {
  EXPECT_FALSE(IsGroupKept(1000));
  EXPECT_TRUE(IsGroupKept(10'000));
}

}  // namespace
}  // namespace coldpage
