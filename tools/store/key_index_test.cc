#include "tools/store/key_index.h"

#include <gtest/gtest.h>

#include <random>

namespace coldpage::rig {
namespace {

TEST(KeyIndexTest, AgreesWithSortedMapUnderRandomChanges) {
  std::mt19937 generator(1);
  KeyIndex index;
  std::map<std::string, uint64_t> expected;
  for (uint64_t step = 1; step <= 60'000; ++step) {
    const size_t padding_length = generator() % 50 == 0 ? 1000 : 0;
    const std::string key = "bucket/" + std::to_string(generator() % 60) + "/objects/" +
                            std::to_string(generator() % 60) + std::string(padding_length, 'x');
    // The second half mostly erases, so that blocks become empty.
    const bool is_insert = generator() % 100 < (step < 30'000 ? 70 : 3);
    const std::optional<IndexEntry> previous =
        index.ExchangeEntry(key, is_insert ? std::optional(IndexEntry{step, 7}) : std::nullopt);
    ASSERT_EQ(previous.value_or(IndexEntry()).blob_id, expected[key]);
    ASSERT_EQ(index.FindEntry(key).value_or(IndexEntry()).blob_id, is_insert ? step : 0);
    expected[key] = step;
    if (!is_insert) expected.erase(key);
    if (step % 1000 != 0) continue;

    std::vector<std::pair<const std::string, uint64_t>> visited;
    index.VisitFrom(key, [&](std::string_view visited_key, const IndexEntry& entry) {
      visited.emplace_back(visited_key, entry.blob_id);
      return true;
    });
    ASSERT_TRUE(
        std::equal(visited.begin(), visited.end(), expected.lower_bound(key), expected.end()));
    ASSERT_EQ(index.GetKeyCount(), expected.size());
  }
}

}  // namespace
}  // namespace coldpage::rig
