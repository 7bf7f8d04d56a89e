#include "db/retention.h"

#include "db/version_selector.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

constexpr uint64_t kSecond = 1000;
constexpr uint64_t kDay = 86'400 * kSecond;

void AddCommit(Manifest& manifest, uint64_t now) {
  const Manifest previous = manifest;
  if (previous.state() == Manifest::LIVE) RetainReplacedVersion(previous, manifest, now);
  manifest.set_state(Manifest::LIVE);
  manifest.set_version(previous.version() + 1);
  manifest.set_state_version(manifest.version());
  manifest.set_state_time(now);
  ExpireRetainedVersions(manifest, {}, now);
}

TEST(RetentionTest, RestorePointsStayFewAndTheirGapsGrowWithAge) {
  Manifest manifest;
  uint64_t now = kDay;
  for (; now < 15 * kDay; now += 30 * kSecond) AddCommit(manifest, now);
  EXPECT_LE(manifest.retained_size(), 40);
  EXPECT_LT(manifest.ByteSizeLong(), 1500);
  EXPECT_GT(now - manifest.retained(0).time(), 4 * kDay);
  EXPECT_LE(now - manifest.retained(0).time(), 7 * kDay + 60 * kSecond);
  for (int index = 1; index < manifest.retained_size(); ++index) {
    const uint64_t gap_start_time = manifest.retained(index - 1).replaced_time();
    EXPECT_LE(manifest.retained(index).time() - gap_start_time, (now - gap_start_time) / 2);
  }
}

TEST(RetentionTest, DefaultSettingsDoNotShortenAnExtendedWindow) {
  Manifest manifest;
  AddCommit(manifest, kDay);
  AddCommit(manifest, 2 * kDay);
  ExpireRetainedVersions(manifest, {.restore_window = std::chrono::days(30)}, 2 * kDay);
  AddCommit(manifest, 20 * kDay);
  EXPECT_EQ(manifest.retained_size(), 2);
  ExpireRetainedVersions(manifest, {.can_shorten_restore_window = true}, 20 * kDay);
  EXPECT_EQ(manifest.retained_size(), 1);
  EXPECT_EQ(manifest.extended_restore_window(), 0);
}

TEST(RetentionTest, StateBeforeABurstStaysForTheWholeWindow) {
  Manifest manifest;
  AddCommit(manifest, kDay);
  AddCommit(manifest, 2 * kDay);
  for (uint64_t index = 0; index < 5000; ++index) AddCommit(manifest, 30 * kDay + index);
  AddCommit(manifest, 36 * kDay);
  EXPECT_EQ(GetValueOrThrow(FindVersion(manifest, "1970-01-20T00:00:00Z")).version(), 2);
  EXPECT_STATUS(FindVersion(manifest, "1970-01-02T12:00:00Z"), kNotFound);
}

TEST(VersionSelectorTest, ParsesRfc3339Times) {
  EXPECT_EQ(ParseTime("2001-09-09T01:46:40Z"), 1'000'000'000'000);
  EXPECT_EQ(ParseTime("2001-09-09T03:16:40.25+01:30"), 1'000'000'000'250);
  EXPECT_EQ(ParseTime("2001-09-08 20:46:40.123456-05:00"), 1'000'000'000'123);
  for (const char* text : {"2001-02-30T00:00:00Z", "2001-09-09T01:46:40", "2001-09-09", ""}) {
    EXPECT_EQ(ParseTime(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace coldpage
