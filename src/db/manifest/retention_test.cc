#include "db/manifest/retention.h"

#include "db/manifest/version_selector.h"
#include "tests/support/assertions.h"

namespace coldpage {
namespace {

constexpr uint64_t kSecond = 1000;
constexpr uint64_t kDay = 86'400 * kSecond;

void AddCommit(Manifest& manifest, uint64_t now) {
  const Manifest previous = manifest;
  RetainedVersion change;
  change.set_time(now);
  RecordChanges(previous, {&change, 1}, manifest);
  manifest.set_state(Manifest::LIVE);
  ExpireRetainedVersions(manifest, {}, now);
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
