#pragma once

// Keeps a reader's position from meaning two states. A history breaks if the store continues from
// another state than the one that readers have seen. No I/O. See journal/history-identity.md.
//
// Invariants:
//  1. A recovery skips every version number that the lost history can have used, and the skipped
//     numbers select nothing.
//  2. Each break changes the identity. Only an undelete returns to an earlier one.
//  3. A new identity has another tag than the last kMaxEndedIdentityCount of its name.

#include "format/manifest.pb.h"

namespace coldpage {

// The frames of libSQL's replicas are numbered within intervals of this length.
inline constexpr uint64_t kReplicaIntervalMilliseconds = uint64_t{15} * 60 * 1000;
// Their positions have room for the identity modulo this number, which is its tag.
inline constexpr uint32_t kIdentityTagCount = (1U << 10) - 1;

// Returns a value that tells the histories of one name apart, and those of different names.
uint64_t ComputeHistoryIdentity(const Manifest& manifest);

// Returns whether `version` is a number that a recovery has skipped.
bool IsLostVersion(const Manifest& manifest, uint64_t version);

// Returns false if no restore, import or undelete has replaced the pages since `version`.
bool MayBeReplacedSince(const Manifest& manifest, uint64_t version);

// Makes a backup's copy, or an ABSENT manifest, the base of the first write of a recovery.
// `time` is in Unix milliseconds.
void StartRecovery(Manifest& manifest, uint64_t time, uint64_t random_value);

// Call it after CorrectTimes has changed `next`, a copy of `base`. Starts a new history if commits
// can now be dated in an interval that `base` had closed.
void RecordTimeCorrection(const Manifest& base, Manifest& next);

// Starts a new history whose replicas need no version before the current one.
void RestartReplicaHistory(Manifest& manifest);

// Enforces invariant 3. It must be the last change of the identity of `next`. It also erases the
// positions of pushes once no deleted database of the name is retained, as after a purge.
void RecordHistoryIdentity(const Manifest& base, Manifest& next);

}  // namespace coldpage
