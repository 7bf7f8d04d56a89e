#include "db/manifest/manifest_transition.h"

#include "db/engine/exclusive_write.h"
#include "tests/support/engine_fixture.h"

namespace coldpage {
namespace {

using ManifestTransitionTest = EngineFixture;

TEST_F(ManifestTransitionTest, EachViolatedRuleIsNamed) {
  ASSERT_OK(tool_->Increment(10));
  ASSERT_OK(CompactDatabase(*tool_->engine, kTenant));
  const Manifest previous = GetManifest();
  ASSERT_OK(tool_->Increment());
  ASSERT_OK(ValidateTransition(previous, GetManifest()));
  const std::vector<std::pair<std::string, void (*)(Manifest&)>> violations = {
      {"only a live database", [](Manifest& next) { next.set_state(Manifest::DELETED); }},
      {"starts a lineage", [](Manifest& next) { next.set_lineage_id(99); }},
      {"one writer", [](Manifest& next) { next.mutable_owner()->set_id(2); }},
      {"a takeover records", [](Manifest& next) { next.set_epoch(next.epoch() + 1); }},
      {"one version", [](Manifest& next) { next.set_version(next.version() + 1); }},
      {"one version", [](Manifest& next) { next.mutable_content()->set_commit_number(0); }},
      {"never decrease", [](Manifest& next) { next.set_sealed_sequence(0); }},
      {"consecutive commits", [](Manifest& next) { next.mutable_content()->add_log(); }},
      {"has its object", [](Manifest& next) { next.mutable_content()->clear_objects(); }},
      {"its log or its copy", [](Manifest& next) { next.mutable_content()->clear_log(); }},
      {"its log or its copy", [](Manifest& next) { next.set_archive_start_version(2); }},
      {"unsealed upload",
       [](Manifest& next) { next.mutable_archive(0)->mutable_object()->set_nonce(1); }},
  };
  for (const auto& [rule, violate] : violations) {
    Manifest next = GetManifest();
    violate(next);
    EXPECT_THAT(ValidateTransition(previous, next).message(), testing::HasSubstr(rule));
  }
}

TEST_F(ManifestTransitionTest, InvalidManifestFailsOnlyItsWrite) {
  ASSERT_OK(tool_->Increment());
  const uint64_t version = GetManifest().version();
  const auto database = GetValueOrThrow(tool_->engine->OpenHandle(kTenant));
  const auto drop_pages = [](WriteAccess& access) {
    return access.queue->Publish({.edit = [](Manifest& next) { next.clear_content(); }}).status();
  };
  EXPECT_STATUS(RunExclusiveWrite(*database, false, nullptr, drop_pages), kInternal);
  EXPECT_EQ(GetManifest().version(), version);
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(ReadCold(), 2);
}

}  // namespace
}  // namespace coldpage
