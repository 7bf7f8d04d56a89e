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
  EXPECT_EQ(ListSpillingBatches({kMiB, kGiB}, false), std::vector{2});
  EXPECT_EQ(ListSpillingBatches({kMiB, kGiB}, true), std::vector{1});
}

TEST_F(SpillPolicyTest, ObjectsOfOneTableSpillOneAfterAnother) {
  Content content;
  std::vector<ObjectRange> frames;
  std::vector<ObjectRange> requests;
  for (uint64_t identity = 1; identity <= 4; ++identity) {
    ObjectRef& object = *content.add_objects();
    object.set_identity(identity);
    object.set_size(kSize);
    frames.push_back({identity, {0, kKiB}});
    requests.push_back({identity, {0, kSize / 4 + kKiB}});
  }
  SpillPolicy policy(kMiB, kGiB);
  for (const size_t expected_count : {0, 1, 1, 2}) {
    EXPECT_EQ(policy.SelectObjects(content, frames, requests, false).size(), expected_count);
  }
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
