// Keeps the fuzz targets effective in every build: each accepts its seeds, and survives mutations.

#include <gtest/gtest.h>

#include <random>

#include "tests/fuzz/fuzz_target.h"
#include "util/log.h"

namespace coldpage::fuzz {
namespace {

constexpr int kMutationCount = 20;

TEST(FuzzTargetTest, AcceptsSeedsAndSurvivesMutations) {
  GetLogger().set_level(spdlog::level::off);
  for (const FuzzTarget& target : ListFuzzTargets()) {
    SCOPED_TRACE(target.name);
    const Inputs seeds = target.create_seeds();
    ASSERT_FALSE(seeds.empty());
    for (size_t index = 0; index < seeds.size(); ++index) {
      EXPECT_TRUE(target.run(seeds[index])) << "seed " << index;
    }
    std::mt19937_64 generator(1);
    for (int count = 0; count < kMutationCount; ++count) {
      std::string input = seeds[count % seeds.size()];
      const size_t offset = generator() % input.size();
      input[offset] = static_cast<char>(generator());
      if (count % 10 == 0) input.resize(offset);
      target.run(input);
    }
  }
}

}  // namespace
}  // namespace coldpage::fuzz
