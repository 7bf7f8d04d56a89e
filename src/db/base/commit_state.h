#pragma once

#include <algorithm>
#include <cstdint>

#include "util/status.h"

namespace coldpage {

// Answers whether a client's request has saved anything, or may have. The commit path records each
// commit here when it is queued, so the answer also holds after an exception. Not thread-safe.
//
// A request can have several attempts, on this node or on others. The commits of one attempt are
// numbered from zero, and resolved in that order:
//
//   queued -> saved     All earlier ones are saved or unknown.
//   queued -> refused   So are all later ones that are queued. The next commit reuses its number.
//   queued -> unknown   It counts as queued for good.
class CommitState {
 public:
  void BeginAttempt() {
    const bool may_have_committed = MayAnyAttemptHaveCommitted();
    *this = {};
    may_other_attempt_have_committed_ = may_have_committed;
  }
  // For an attempt on another node that is allowed to commit.
  void RecordForwardedAttempt() { may_other_attempt_have_committed_ = true; }

  // Returns the commit's number.
  uint64_t RecordQueuedCommit() { return unrefused_count_++; }
  void RecordOutcome(uint64_t commit_number, const Status& outcome) {
    COLDPAGE_CHECK(commit_number >= saved_end_number_);
    is_last_outcome_saved_ = outcome.ok();
    if (outcome.ok()) {
      COLDPAGE_CHECK(commit_number < unrefused_count_);
      saved_end_number_ = commit_number + 1;
    } else if (outcome.code() != StatusCode::kCommitUnknown) {
      unrefused_count_ = std::min(unrefused_count_, commit_number);
    }
  }

  // These three describe the current attempt.
  bool MayHaveCommitted() const { return unrefused_count_ > 0; }
  bool HasSavedCommit() const { return saved_end_number_ > 0; }
  bool IsLastCommitSaved() const { return is_last_outcome_saved_; }  // False if there is none.

  bool MayAnyAttemptHaveCommitted() const {
    return may_other_attempt_have_committed_ || MayHaveCommitted();
  }

 private:
  uint64_t unrefused_count_ = 0;
  uint64_t saved_end_number_ = 0;  // One above the number of the last saved commit.
  bool is_last_outcome_saved_ = false;
  bool may_other_attempt_have_committed_ = false;
};

}  // namespace coldpage
