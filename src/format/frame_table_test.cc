#include "format/frame_table.h"

#include <random>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

TEST(FrameTableTest, FindsEveryEntryWithGapsAndRepeatedFrames) {
  std::mt19937 random(1);
  for (unsigned length_bit_width = 0; length_bit_width < 24; ++length_bit_width) {
    std::vector<FrameLocation> entries;
    std::vector<uint32_t> repeat_counts;
    FrameLocation frame{.object_identity = 1};
    for (int count = 0; count < 1000; ++count) {
      frame.object_identity += random() % 300 == 0 ? 1 : 0;
      frame.offset += frame.length + (random() % 200 == 0 ? 9 : 0);
      frame.length = 20 + random() % (1U << length_bit_width);
      const uint32_t repeat_count = random() % 150 == 0 ? 1 + random() % kMaxFramePageCount : 1;
      entries.insert(entries.end(), repeat_count, frame);
      repeat_counts.insert(repeat_counts.end(), repeat_count, repeat_count);
    }
    const std::string encoded = EncodeFrameTable(entries);
    const FrameTable table = GetValueOrThrow(FrameTable::Parse(encoded));
    for (size_t index = 0; index < entries.size(); ++index) {
      const FrameTable::Entry entry = GetValueOrThrow(table.GetEntry(index));
      ASSERT_EQ(entry.frame, entries[index]);
      // A frame with more entries spans two extents.
      ASSERT_TRUE(repeat_counts[index] > 64 || entry.repeat_count == repeat_counts[index]);
    }
    EXPECT_STATUS(table.GetEntry(entries.size()), kCorrupt);
  }
}

}  // namespace
}  // namespace coldpage
