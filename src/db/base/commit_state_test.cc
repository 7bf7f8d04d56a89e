#include "db/base/commit_state.h"

#include <gtest/gtest.h>

namespace coldpage {
namespace {

TEST(CommitStateTest, RefusalAlsoRefusesLaterQueuedCommits) {
  CommitState state;
  const uint64_t first_number = state.RecordQueuedCommit();
  state.RecordQueuedCommit();
  EXPECT_TRUE(state.MayHaveCommitted());
  state.RecordOutcome(first_number, {StatusCode::kFenced, "refused"});
  EXPECT_FALSE(state.MayAnyAttemptHaveCommitted());
}

TEST(CommitStateTest, UnknownOutcomeOutlastsItsAttempt) {
  CommitState state;
  state.RecordOutcome(state.RecordQueuedCommit(), {StatusCode::kCommitUnknown, "timeout"});
  EXPECT_TRUE(state.MayHaveCommitted());
  EXPECT_FALSE(state.HasSavedCommit());
  state.BeginAttempt();
  state.BeginAttempt();
  EXPECT_FALSE(state.MayHaveCommitted());
  EXPECT_TRUE(state.MayAnyAttemptHaveCommitted());
}

}  // namespace
}  // namespace coldpage
