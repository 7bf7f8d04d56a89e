# History, the reader grace period and cleanup markers

## Decision

Every commit of the restore window is kept: the manifest copy that each flush already stored becomes
a leaf of an archive, and only some leaves keep their pages. Times come from the local clock while
the store's replies confirm it. Every process that writes also collects garbage.

## Problem

History and cleanup share a budget of 0.2 PUTs a commit with flush and compaction, and their lists
are uploaded with every commit. Most tenants write a few times and go idle. The figures below are
calculated, unless they name a test or run.

## Restore points of format 1

| Option | Cost | Result |
|---|---|---|
| A manifest copy for each commit | 1 more PUT a commit | Over budget. |
| A copy every few minutes | 2 more PUTs (the copy, and the write that lists it) for each wake that writes | Triples the cost of the common tenant, and misses the version just before a mistake. |
| A restore point is a prefix of the log, and a flush stores one copy for all that it folds | 1 PUT a flush, about 35 bytes a point | Still used. With everything included, a run of 3,000 commits took 1.07 PUTs each. |

Format 1 then dropped a point when the gap that this left was less than half its age, so at most 40
remained. That was wrong: a time in a gap selected the version before the gap, with no error. After
30 inserts, 15 idle seconds, a DELETE and 90 commits, the idle time selected the empty version 1.
Age still counts from replacement: counted from creation, the first write to a tenant that was idle
for a week would lose the only version worth restoring.

## Exact history

Stored bytes after 50,000 one-row commits to a 5.8 MB database, and a cleanup past the grace period.
One run each.

| Option | Stored | Result |
|---|---|---|
| Format 1 | 39.6 MB; 47.5 MB in another run | Kept about 15 versions. |
| Every flush keeps its pages | 228 MB | The size before that cleanup. Rejected. |
| Logs over sparse bases | 47.4 MB | Over the target of 47 MB. The guess was 350 bytes of log a commit, and it is about twice that. |
| The same, with each leaf compressed | 42.6 MB | Chosen. |
| Merging the leaves of a base into one object | Not built | Would shorten cleanup's listing for a tenant that flushes twice a second all week (1.2 million leaves). |

`coldpage-bench commits --commits 10000 --warm --delay-ms 20 50`, one run each: 1.10 PUTs and 39.3 kB
a commit at 5 MB, and 1.12 and 58.8 kB at 2 GB, where format 1 took 1.11 and 58.3 kB.

| Question | Rejected | Chosen |
|---|---|---|
| Finding a leaf | A list in the manifest grows by 50 bytes a flush. A link from each leaf to the previous one needs sequential reads. | Index nodes of 16 entries: one more PUT for 15 flushes. |
| Expiry inside an index node | Rewriting the node | One watermark, which only cleanup raises. `archive.pml` has its races with a flush. |
| Commits of one manifest write | One shared version hides all but the last. Times forced 1 ms apart run ahead of the clock above 1,000 commits a second. | A number each, and the time of queueing, spread by 1 ms as far as the write's start allows. |
| Restoring a long log | Compacting it first: a busy owner takes the database back after 1.5 s. | Read before taking over, publish the log, and compact afterwards. |

## Clocks

| Option | Result |
|---|---|
| Never date a commit before its predecessor | Keeps the order. A clock 60 s behind still moves a DELETE into the idle time before it, and one 8 days ahead dates every later commit. |
| Always the store's `Date` | Whole seconds, and S3 rounds up: a log in botocore's pull request 199 has 02:24:59 in a reply that arrived at 02:24:58.728. Correct clocks would get worse. |
| The local clock unless `Date` contradicts it | Chosen. A wrong clock polls until `Date` changes, which narrows a second to two round trips. With clocks 60 s behind and 8 days ahead, the CLI's estimate was 222 and 127 ms late on the `reference` profile, and 7 and 6 ms on the embedded store. |

The simulator found three seeds in which a fast monotonic clock carried the bounds seconds ahead. The
next commit took its predecessor's time for a wrong one and went back, so times were out of order.

| Attempt | Result |
|---|---|
| An estimate needs a reply from the last 1.5 s | The drifting estimate caught up with a wrong wall clock, and appeared to confirm it. |
| So does a clock that the last reply contradicted | A request that had waited in a partition got a reply too wide to correct the bounds, which still counted as recent. |
| Bounds advance by the lesser interval of the two local clocks, and are discarded if those differ by 0.1 s | Chosen. It replaces both rules. A slow reply also confirms no clock, and adds at most 4 s to an estimate. That limit dated a commit 2.8 s early after a pause of 7 s, in one of 469,438 schedules, so a calibration now repeats a slow request. |

The second of allowance for S3's rounding first applied to every store, and hid a clock 1.1 s behind
(2.1 s in a command) on those that truncate. It now depends on `Server: AmazonS3`. Further logs agree
with the rounding, such as boto3's issue 2550, with 11:58:53 received at 11:58:52.138.

| Further narrowing | Result |
|---|---|
| `Last-Modified` | Whole seconds too, and not after `Date`, so it adds nothing. |
| Lease renewals | Exactly a second apart, they all had one phase. They are now 2% early, and cover the second in 50 renewals, for 2% more lease writes. |
| Polling until `Date` changes in every command | Not built: it would add half a second on average to each command that writes. |

### One wrong clock

Trusting `Date` alone was wrong: one write through a proxy that was 8 days ahead expired all history.

| Option | Result |
|---|---|
| Expire by the earlier of the two clocks | Chosen, but not enough: a commit that was dated 8 days back expires its predecessor as soon as the clock is right again. The writer therefore records the later clock as a save time. |
| `Last-Modified` as a third clock | Chosen for differences above 2 s, at 3 requests for each calibration. Without it, commits behind the proxy keep their history but get wrong times. |
| Never lower a stored time | A delete that was dated ahead refused new tokens until then. A time that is ahead of both clocks is now replaced. |

A token's future `iat` outlived a delete. A leeway would let a token that worked before the delete work
after it, and none would refuse fresh tokens of an issuer that rounds up. So the request waits, for up
to 5 s. A token that is dated after the delete never works on the old database, and from its `iat` on
cannot be told from one that was issued then.

## Settled times and delayed writes

A commit is dated before its manifest write, which can apply at any later time. One time selected two
versions, and a version expired at the moment when it was replaced (fault 19 of fault-test.md). Only
the chosen options were built.

| Option for selection | Result |
|---|---|
| Wait until the time is a few seconds old | No duration bounds a write that applies late. |
| Date each attempt again | The first attempt can still apply. |
| Date a late write by `Last-Modified` | Needs no write permission. But each recent time waits about 3 s, and stability depends on the store's clock. |
| The reader takes the database over | A read would fence an extension's connection until it is reopened, and stop a node's writes for 1.5 s. |
| A barrier that keeps the version number | Released builds ignore a manifest whose version is not higher, so their writer would keep a stale ETag. |
| A barrier with the next version number | Chosen. One PUT for an unsettled time, and none on a database that commits at least once a second. A writer that has not seen it needs a GET and a second PUT. |

| Option for expiry | Result |
|---|---|
| Count from the next write | Doubles the retention of a tenant that goes idle. |
| A save time in each version | A leaf is stored before the save time of its last write is known, and grace periods need it too. |
| The largest delay so far | One outage would extend every later grace period. |
| A list of delays above 2 s, and a margin of 3 s | Chosen. It is empty without faults. |

## Upgrade

Four nodes of format 1 were replaced one at a time while 32 tenants wrote and read through all of
them: in place (22,524 requests), and by adding new nodes first (30,278). No request failed, and no
row was lost or repeated. Writing format 1 until the last old node is gone was therefore not built.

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

Commits that stay in the log leave no garbage and write no marker. An import or fork at first wrote
one only after a second, so only `gc` found the uploads of an earlier crash. It now writes the marker
in the round of its takeover, and deletes it in the background. A fork still takes 4 rounds, and a
migration of 2 million tenants takes 2 million more PUTs and DELETEs, but no more cleanups.

At first only nodes read the markers, so the extension or the CLI alone never deleted anything. Now
a process that has written reads them too. It leaves other owners' databases alone until their markers
are two intervals overdue, because a cleanup fences an unleased owner. 300 overwrites of a 50 kB blob
through the extension stored 20.9 MB; 15.3 MB, which is their history, after a write 27 minutes
later; and 52 kB after a write 9 days later.

After 10,000 single-row updates within 11 s, the 5 MB and 30 MB CRM tenants stored 11.3 and 4.7
times the bytes of a fresh import, since nothing had left the grace period. After one cleanup with
both retention periods at zero, both stored 1.00 times as much.

## Fork

A fork takes four rounds: both manifests, the `CREATING` manifest, all copies and hints, and the
final manifest. Reading the two manifests one after the other made it five. Copies keep their
sequence and nonce, so the fork of an import has the same `Content`, and its boot hint is a
`CopyObject` too. It uploads only its two manifests.

## Memory of cleanup and replay

A week at the maximum commit rate leaves 1.2 million objects. Cleanup kept their listing and a
`std::set` of their ids. It now keeps 2,000 listed objects, lists a longer prefix twice, and reserves
48 bytes for each object for a sorted array of ids. Replays reserve 36 MiB, and release the excess
once the chain is read. Both use a pool of their own: an export holds its replayed log while it waits
for bulk memory, which would deadlock in one pool.
