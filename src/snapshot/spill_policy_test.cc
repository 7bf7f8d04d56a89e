#include "snapshot/spill_policy.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

class SpillPolicyTest : public testing::Test {
 protected:
  static constexpr uint64_t kIdentity = 7;
  static constexpr uint64_t kSize = 8 * kMiB;

  SpillPolicyTest() {
    ObjectRef& object = *content_.add_objects();
    object.set_identity(kIdentity);
    object.set_size(kSize);
  }

  // Returns the numbers of the batches that spill, if each fetches the object for two frames.
  std::vector<int> ListSpillingBatches(SpillPolicy policy, bool is_memory_contended) const {
    const std::vector<ObjectRange> frames = {{kIdentity, {0, kKiB}},
                                             {kIdentity, {kSize - kKiB, kKiB}}};
    const std::vector<ObjectRange> requests = {{kIdentity, {0, kSize}}};
    std::vector<int> batch_numbers;
    for (int batch_number = 1; batch_number <= 10; ++batch_number) {
      if (!policy.SelectObjects(content_, frames, requests, is_memory_contended).empty()) {
        batch_numbers.push_back(batch_number);
      }
    }
    return batch_numbers;
  }

  Content content_;
};

TEST_F(SpillPolicyTest, RandomBatchesSpillOnceAndEarlierUnderContention) {
  EXPECT_EQ(ListSpillingBatches({kMiB, kGiB}, false), std::vector{3});
  EXPECT_EQ(ListSpillingBatches({kMiB, kGiB}, true), std::vector{1});
}

TEST_F(SpillPolicyTest, SmallWasteOrSmallDiskSpillsNothing) {
  EXPECT_TRUE(ListSpillingBatches({kGiB, kGiB}, false).empty());
  EXPECT_TRUE(ListSpillingBatches({kMiB, kSize - 1}, true).empty());
}

TEST_F(SpillPolicyTest, SequentialScanSpillsNothing) {
  SpillPolicy policy(kKiB, kGiB);
  for (uint64_t offset = 0; offset < kSize; offset += 16 * kKiB) {
    const std::vector<ObjectRange> frames = {{kIdentity, {offset, 16 * kKiB}}};
    ASSERT_TRUE(policy.SelectObjects(content_, frames, frames, true).empty());
  }
}

}  // namespace
}  // namespace coldpage
