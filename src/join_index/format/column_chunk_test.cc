#include "join_index/format/column_chunk.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace coldpage {
namespace {

// Returns the encoded size.
size_t ExpectRoundTrip(const std::vector<Value>& values) {
  const std::string encoded = EncodeColumnChunk(values);
  const ColumnChunk chunk(encoded, values.size());
  for (size_t row = 0; row < values.size(); ++row)
    EXPECT_EQ(chunk.GetValue(row), values[row]) << "row=" << row;
  return encoded.size();
}

size_t ExpectIntegerRoundTrip(const std::function<uint64_t(uint64_t)>& generate_value) {
  std::vector<Value> values;
  for (uint64_t row = 0; row < 1000; ++row)
    values.push_back(Value::CreateInteger(static_cast<int64_t>(generate_value(row))));
  return ExpectRoundTrip(values);
}

TEST(ColumnChunkTest, IntegersTakeAboutTheirEntropy) {
  std::mt19937_64 random(1);
  uint64_t time = uint64_t{1} << 40;
  EXPECT_LT(ExpectIntegerRoundTrip([](uint64_t row) { return 5 - 3 * row; }), 10U);
  EXPECT_LT(ExpectIntegerRoundTrip([&](uint64_t) { return time + random() % 256; }), 1100U);
  EXPECT_LT(ExpectIntegerRoundTrip(
                [&](uint64_t) { return time - (random() % 2 == 0 ? 0 : random() % 65536); }),
            1300U);
  EXPECT_LT(ExpectIntegerRoundTrip([&](uint64_t) { return time -= random() % 16; }), 600U);
  EXPECT_LT(ExpectIntegerRoundTrip(
                [&](uint64_t row) { return time = row % 4 == 0 ? row : time + random() % 65536; }),
            1900U);
  EXPECT_LT(ExpectIntegerRoundTrip([&](uint64_t) { return random(); }), 8200U);
  EXPECT_LT(ExpectIntegerRoundTrip([&](uint64_t) { return random() % 2; }), 150U);
}

TEST(ColumnChunkTest, KeepsIntegersWhoseDifferencesOverflow) {
  std::mt19937_64 random(1);
  ExpectIntegerRoundTrip([&](uint64_t) { return uint64_t{INT64_MAX} + random() % 2; });
  ExpectIntegerRoundTrip([&](uint64_t) { return random() << 62; });
}

TEST(ColumnChunkTest, KeepsEveryKindOfValue) {
  const std::string longest(kMaxSummaryValueBytes, 'x');
  ExpectRoundTrip({Value::CreateNull(),
                   Value::CreateInteger(INT64_MIN),
                   Value::CreateReal(-0.25),
                   Value::CreateText(""),
                   Value::CreateText("ab"),
                   Value::CreateBlob("ab"),
                   {.type = ValueType::kText, .is_prefix = true, .bytes = "ab"},
                   {.type = ValueType::kBlob, .is_prefix = true, .bytes = longest},
                   {},
                   {.is_missing = true},
                   Value::CreateInteger(INT64_MAX)});
}

}  // namespace
}  // namespace coldpage
