#include "format/page_map.h"

#include <random>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

// Interleaves four appended trees with `scattered_percent` of pages at random positions.
std::vector<PageMapEntry> GenerateEntries(uint32_t present_percent, uint32_t scattered_percent) {
  constexpr uint32_t kPageCount = 20'000;
  std::mt19937 random(present_percent);
  std::array<uint32_t, 4> next_positions = {0, kPageCount, 2 * kPageCount, 3 * kPageCount};
  std::vector<PageMapEntry> entries;
  for (PageNumber page_number = 1; page_number <= kPageCount; ++page_number) {
    if (random() % 100 >= present_percent) continue;
    entries.push_back({page_number, random() % 100 < scattered_percent
                                        ? 4 * kPageCount + page_number * 7919 % kPageCount
                                        : next_positions[random() % 4]++});
  }
  return entries;
}

TEST(PageMapTest, FindsExactlyTheEntries) {
  for (const uint32_t present_percent : {0, 1, 12, 50, 99, 100}) {
    std::vector<PageMapEntry> entries = GenerateEntries(present_percent, 20);
    entries.push_back({UINT32_MAX, UINT32_MAX});
    const std::string encoded = EncodePageMap(entries);
    const PageMap map = GetValueOrThrow(PageMap::Parse(encoded));
    std::vector<PageNumber> page_numbers;
    for (const auto& [page_number, position] : entries) {
      ASSERT_EQ(GetValueOrThrow(map.FindPosition(page_number)), position);
      if (page_numbers.empty() || page_numbers.back() != page_number - 1) {
        ASSERT_EQ(GetValueOrThrow(map.FindPosition(page_number - 1)), std::nullopt);
      }
      page_numbers.push_back(page_number);
    }
    EXPECT_EQ(GetValueOrThrow(map.ListPages()), page_numbers);
  }
}

TEST(PageMapTest, ListPagesRejectsAnUnorderedList) {
  const std::vector<PageMapEntry> entries = {{'a', 0}, {'b', 7}};
  std::string encoded = EncodePageMap(entries);
  encoded.replace(encoded.find("ab"), 2, "ba");
  EXPECT_EQ(GetValueOrThrow(PageMap::Parse(encoded)).ListPages().status().code(),
            StatusCode::kCorrupt);
}

TEST(PageMapTest, AppendedTreesCostLessThanFourBitsAPage) {
  const std::vector<PageMapEntry> entries = GenerateEntries(100, 0);
  EXPECT_LT(EncodePageMap(entries).size(), entries.size() / 2);
}

}  // namespace
}  // namespace coldpage
