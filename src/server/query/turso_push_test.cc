#include <gtest/gtest.h>

#include "server/query/push_tracker.h"
#include "server/query/pushed_change.h"

namespace coldpage {
namespace {

TEST(PushRecordsTest, DropsLeastRecentClients) {
  Manifest manifest;
  for (int64_t index = 0; index < 1000; ++index) {
    SetPushRecord(fmt::format("{:050}", index), {1, index}, manifest);
    SetPushRecord("active", {2, index}, manifest);
  }
  EXPECT_EQ(FindPushRecord(manifest, "active"), (PushPosition{2, 999}));
  EXPECT_EQ(FindPushRecord(manifest, fmt::format("{:050}", 500)), (PushPosition{1, 500}));
  EXPECT_EQ(FindPushRecord(manifest, fmt::format("{:050}", 0)), std::nullopt);
  EXPECT_LT(manifest.ByteSizeLong(), kMaxPushRecordBytes * 11 / 10);
}

TEST(PushTrackerTest, DetectsPushOfOtherNodeOnce) {
  PushTracker tracker;
  const std::vector<BoundStatement> changes = {{.sql = "a"}};
  tracker.RecordRead(1, std::nullopt);
  EXPECT_FALSE(tracker.DetectOverlap(2, {0, 1}, changes));
  EXPECT_TRUE(tracker.DetectOverlap(1, {0, 1}, changes));
  EXPECT_FALSE(tracker.DetectOverlap(1, {0, 1}, changes));
}

TEST(PushedChangeTest, ComparesAssignmentsWithKey) {
  const std::string sql = R"(UPDATE "a""B" SET "x" = ?, "k" = ? WHERE "j" = ? AND "k" = ?)";
  const BoundStatement new_key{sql, {int64_t{1}, "new", {}, "new"}};
  const auto change = ParsePushedChange(new_key);
  EXPECT_TRUE(change && change->AssignsKey() && change->HasNullKey() &&
              change->table_name == "a\"b");
  const BoundStatement old_key{sql, {{}, "new", int64_t{1}, "old"}};
  const auto identified = ParsePushedChange(old_key);
  EXPECT_TRUE(identified && !identified->AssignsKey() && !identified->HasNullKey());
  EXPECT_FALSE(ParsePushedChange({sql, {int64_t{1}}}));
  const auto column = ParsePushedChange({R"(DELETE FROM "t" WHERE "rowid" = ?)", {int64_t{1}}});
  EXPECT_TRUE(column && !column->uses_rowid);
}

}  // namespace
}  // namespace coldpage
