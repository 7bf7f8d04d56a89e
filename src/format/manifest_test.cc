#include "format/manifest.h"

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

Manifest MakeManifest() {
  Manifest manifest;
  manifest.set_database_name("tenant");
  manifest.set_state(Manifest::LIVE);
  manifest.set_version(7);
  manifest.set_epoch(2);
  return manifest;
}

TEST(ManifestTest, DecodesOnlyUnderItsOwnName) {
  const std::string bytes = GetValueOrThrow(EncodeManifest(MakeManifest()));
  EXPECT_EQ(GetValueOrThrow(DecodeManifest(bytes, "tenant")).version(), 7);
  EXPECT_STATUS(DecodeManifest(bytes, "other"), kCorrupt);
}

TEST(ManifestTest, RejectsEveryChangedByteAndTruncation) {
  const std::string bytes = GetValueOrThrow(EncodeManifest(MakeManifest()));
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_FALSE(DecodeManifest(damaged, "tenant").ok()) << offset;
    EXPECT_STATUS(DecodeManifest(bytes.substr(0, offset), "tenant"), kCorrupt);
  }
}

TEST(ManifestTest, RejectsCommitNumbersThatAWriterCannotContinue) {
  Manifest manifest = MakeManifest();
  manifest.mutable_content()->add_log()->set_commit_number(5);
  for (const uint64_t commit_number : {uint64_t{4}, UINT64_MAX}) {
    manifest.mutable_content()->set_commit_number(commit_number);
    EXPECT_STATUS(DecodeManifest(GetValueOrThrow(EncodeManifest(manifest)), "tenant"), kCorrupt);
  }
}

TEST(ManifestTest, RefusesANewerFormat) {
  std::string bytes = GetValueOrThrow(EncodeManifest(MakeManifest()));
  bytes[4] = kNewestManifestFormatVersion + 1;
  EXPECT_STATUS(DecodeManifest(bytes, "tenant"), kUnsupported);
}

TEST(ManifestTest, NeverEncodesWhatItCannotDecode) {
  Manifest manifest = MakeManifest();
  for (int index = 0; index <= kMaxGracePeriodCount; ++index) manifest.add_grace_periods();
  EXPECT_STATUS(EncodeManifest(manifest), kLimitExceeded);
}

}  // namespace
}  // namespace coldpage
