# Restore points, the reader grace period and cleanup markers

## Problem

History and cleanup share a budget of 0.2 PUTs a commit with flush and compaction, and their lists
are uploaded with every commit. Most tenants write a few times and go idle. The figures below are
calculated, unless they name a test or run.

## Restore points

| Option | Cost | Result |
|---|---|---|
| A manifest copy for each commit | 1 more PUT a commit | Over budget. |
| A copy every few minutes | 2 more PUTs (the copy, and the write that lists it) for each wake that writes | Triples the cost of the common tenant, and misses the version just before a mistake. |
| A restore point is a prefix of the log, and a flush stores one copy for all that it folds | 1 PUT a flush, about 35 bytes a point | Chosen. With everything included, a run of 3,000 commits took 1.07 PUTs each. |

A point is dropped when the gap that this leaves is less than half its age. The gap includes the
point's own lifetime, so the state before a burst of commits stays for the whole window. Age counts
from replacement: counted from creation, the first write to a tenant that was idle for a week would
lose the only version worth restoring. With a commit every 30 s, at most 40 points remain
(`retention_test.cc`).

## Grace period

A hot tenant flushes twice a second, and each flush drops objects. Retaining each predecessor for 10
minutes needs 1,200 entries. Instead, one entry protects its copy's objects and every upload that
the copy has not sealed, which includes everything that a later version can reference. It lasts 15
minutes and covers the rewrites of the first 5, so there are at most three. A restore revives older
objects, so the rewrite after it always adds an entry. The rule only makes cleanup delete less, and
needs no change to `cleanup.pml`.

## Finding garbage

| Option | Cost | Result |
|---|---|---|
| Read every manifest daily | 2 million GETs and LISTs a day | Rejected. |
| The owner remembers | Lost on eviction or a crash | Rejected. |
| A marker key by due time | 1 PUT for each 20 minutes in which a tenant flushes, and 1 LIST for each node every 5 minutes | Chosen. |

Commits that stay in the log leave no garbage and write no marker. Neither do a successful import
or fork: a marker before each would add 2 million PUTs and cleanups to a migration. The price is that
only `gc` finds an import that crashed.

After 10,000 single-row updates within 11 s, the 5 MB and 30 MB CRM tenants stored 11.3 and 4.7
times the bytes of a fresh import, since nothing had left the grace period. After one cleanup with
both retention periods at zero, both stored 1.00 times as much.

## Fork

A fork takes four rounds: both manifests, the `CREATING` manifest, all copies and hints, and the
final manifest. Reading the two manifests one after the other made it five. Copies keep their
sequence and nonce, so the fork of an import has the same `Content`, and its boot hint is a
`CopyObject` too. It uploads only its two manifests.
