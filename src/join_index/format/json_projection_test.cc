#include "join_index/format/json_projection.h"

#include <gtest/gtest.h>

#include "join_index/format/column_chunk.h"
#include "join_index/format/key_prefix.h"

namespace coldpage {
namespace {

std::string ProjectMembersNamedKey(std::string_view document) {
  return ProjectJson(Value::CreateText(document), [](std::string_view name, const Value& value) {
    return name == "key" ? std::optional(TruncateValue(value, 4)) : std::nullopt;
  });
}

TEST(JsonProjectionTest, KeepsSelectedMembersWithTheirEnclosingObjects) {
  EXPECT_EQ(ProjectMembersNamedKey(R"({"a": "}\"", "b": [{"key": 1}, []], "c": {"d": null},
      "e": {"f": 1.5, "key": -7}, "key": "abcdefgh"})"),
            "{\"e\":{\"key\":-7},\"key\":\"abcd\x7f\"}");
}

TEST(JsonProjectionTest, OmitsValuesThatAreTruncatedOrAreNotKeys) {
  for (const char* document : {"", "{", "[1]", R"({"key")", R"({"key":12)", R"({"key":"ab)",
                               R"({"key":"a\)", R"({"key":"a\n"})", R"({"key":1e3})"}) {
    EXPECT_EQ(ProjectMembersNamedKey(document), "") << document;
  }
  EXPECT_EQ(ProjectMembersNamedKey(R"({"key":12,"a":"b)"), R"({"key":12})");
}

TEST(JsonProjectionTest, BoundsDepthAndSize) {
  std::string deep_document;
  std::string wide_document = "{";
  for (int index = 0; index < 100'000; ++index) {
    deep_document += R"({"a":)";
    wide_document += R"("key":1,)";
  }
  EXPECT_EQ(ProjectMembersNamedKey(deep_document + R"({"key":1})"), "");
  EXPECT_LE(ProjectMembersNamedKey(wide_document).size(), kMaxSummaryValueBytes);
}

}  // namespace
}  // namespace coldpage
