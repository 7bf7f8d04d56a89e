#include "db/transfer/backup_history.h"

#include <gmock/gmock.h>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

// Version N is in the Nth preserved copy, and was replaced at time N.
Manifest MakeManifestWithPreservedCopies(uint64_t copy_count) {
  Manifest manifest;
  for (uint64_t version = 1; version <= copy_count; ++version) {
    RetainedVersion& retained = *manifest.add_retained();
    retained.set_version(version);
    retained.set_replaced_time(version);
    retained.mutable_manifest_copy()->set_nonce(version);
  }
  return manifest;
}

TEST(BackupHistoryTest, FailsAtLimitOfPreservedCopiesUntilOneExpires) {
  const Manifest previous = MakeManifestWithPreservedCopies(65);
  Manifest manifest;
  const Status status = InheritPreservedVersions(previous, manifest);
  EXPECT_EQ(status.code(), StatusCode::kLimitExceeded);
  EXPECT_THAT(status.message(), testing::HasSubstr("new destination"));

  manifest.Clear();
  manifest.set_expired_through_time(1);
  ASSERT_OK(InheritPreservedVersions(previous, manifest));
  ASSERT_EQ(manifest.retained_size(), 64);
  EXPECT_EQ(manifest.retained(0).version(), 2);
  EXPECT_EQ(manifest.retained(63).version(), 65);
}

}  // namespace
}  // namespace coldpage
