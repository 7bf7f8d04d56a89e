# The fleet's change feed

## Problem

Nothing said which databases had changed. Polling 2 million manifests takes 84 minutes. The feed had to name every
saved change, also that of a process which crashes just after its manifest write or is paused just before it. The limits
were a lag of 5 s (60 s after a crash), no added round trip for a node's commit, and 5% of the bill. That is $450 a month,
or 34 PUTs a second, for 200 nodes with 350 commits and 25 wakes a second.

## Options

All amounts are calculated, at $13.14 a month for one PUT or LIST a second, and $1.05 for one GET.

| Option | Result |
|---|---|
| Append to a log after each commit, as `preload/changes` does | A crash between the two writes loses the change. |
| One object for each commit, before or beside it | $4,600. Beside it, the commit can still be saved alone. |
| Poll the manifests of the 40,000 active databases every 4 s | $10,500 |
| Each node stores its changes every 4 s | $660, before any record of open names |
| One node stores the open names of all, in a group commit | $130 to $260, but each first write then waits for one node and for one and a half PUTs |
| **Each process stores its open names itself, and nodes send their changes to a relay** | $409. No commit depends on the relay. |

The open names cost $352 of that: one PUT for each wake, since a write can follow its first read within a round trip.
A separate renewal every 20 s would have added $130, so a wake's record also renews the deadline if the last
renewal is 10 s old. It lists all names only then, because a node can have 10,000.

## A paused writer

The first idea was to report the open names of a process that has ended, as its lease shows. Commands have no lease, and a
paused process can send its manifest write after any such report, and then crash. Three ways to prevent a gap:

| Option | Result |
|---|---|
| Poll the names for good | The cost grows with every crash. |
| Take each database over | It fails the open transactions of a process that was only slow. |
| **A deadline in the record, and a barrier** | The existing barrier of time selection already refuses every write that is dated earlier. It changes no owner. |

A barrier needs a manifest. A placeholder for a missing one would let cleanup delete the objects of a database whose manifest
the store has lost. So such a name is polled, until the feed's retention ends.

## The log

Objects with consecutive numbers, each created with `If-None-Match`, need no head. But a paused collector can create a number again
after cleanup has deleted it, and then deletes records that no reader will see. A head that is written conditionally has no such case, and
holds the newest entries, so a follower reads one object.

Readers collect, instead of one elected process. That needs no election, works without nodes, shows a command's change as soon
as it has exited, and costs nothing while nobody reads. A record's key has its deadline and two flags, so a collector keeps
no state and reads only the records that have changes.

## Builds that do not report

The feed starts at the end of a finalization, when every manifest has fenced 0.3.0. A new flag in `format` makes earlier builds of
0.4.0 refuse the store. A backup writes manifests with its source's times, which no deadline covers, so it stops the destination's feed.

`backup` does not use the feed to skip databases. It also copies labels, settings, compactions and expiry, which the feed does not report.

## Checks

`models/feed.pml` has 597,701 states with one collector. With two, the search had not ended after 100 s and 1.2 GB; the simulator
has several. It checks after every write that each saved change is in the log, in a record, or open in one.
It notices the removal of the wait for a record at seed 1, and that of the barrier at seed 396.

A review after the first version found two gaps. A missing head was taken for that of a new store, so its loss would have hidden
earlier changes from `ListDatabasesChangedSince`. And a reader started the feed of an unused store, which 0.3.0 could then still create.

## Measurements

All are on two CPUs of a busy machine, with the store's `reference` profile.

Six nodes that committed 229 times in 15 s stored 15 records, all of them through the relay.

One node without preload, 60 tenants of 0.4 MB, one request at a time. Each cell has the medians of three alternating runs, in ms.

| | Before (54c71fcc) | With the feed, before the relay |
|---|---|---|
| Cold read | 109, 110, 114 | 114, 104, 106 |
| Write directly after that read | 181, 171, 156 | 165, 162, 157 |
| Cold write | 203, 205, 218 | 228, 211, 222 |
| `coldpage sql` with one write, 6 samples | 1118, 923, 948 | 941, 1068, 1075 |

These tenants wake in one round, so a cold write waits for the slower of that round and its record: about 12 ms more.

`tools/feed_test` ran with 4 nodes and 60 tenants. Every copy equalled its export.

| Seed | Faults | Lag without faults: median, maximum | Copies current after all nodes were killed |
|---|---|---|---|
| 1, before the relay | 8 | 1.4 s, 2.7 s | 11.6 s |
| 2 | 16 | 2.0 s, 3.2 s | 11.4 s |
| 3 | 8 | 1.5 s, 3.0 s | 37.0 s |

The largest lag with faults was 37.3 s in the third run. The first two runs also counted repeated entries, and so reported 43 and 93 s.
The 93 s belonged to a delete that had been reported before, and whose name was recovered again.

## After a review

**Concurrent wakes.** A process had one record in flight, so a write that woke its database could wait for that one, and then for its own. Such a
wake now starts a record of its one name at once, up to eight at a time. That record has a higher sequence than the one in flight, and its deadline, so neither
replaces the other. The model does not have these records; the simulator does. The table has means of three alternating runs in ms, for one node without preload and tenants of two pages.

| | Before the feed | One record in flight | Concurrent records |
|---|---|---|---|
| 40 cold writes, one at a time | 170, 166, 177 | 201, 210, 209 | 208, 212, 198 |
| 120 cold writes, 20 a second | 179, 174, 175 | 247, 236, 244 | 200, 201, 200 |
| 400 cold reads within a second | 83, 81, 80 | 79, 80, 81 | 80, 81, 82 |

Those 400 reads stored 4 to 6 records. The remaining 30 ms are the difference between a hedged read and a PUT. Sending that PUT twice would halve them, by calculation,
but exceed the 5% of the bill if more than an eighth of the wakes were writes.

**Many open names.** After the crash of a node with 10,000 open names, one reader's request recovered them all, and returned no entry for 17 s. The last name came 59 s after the crash.
A request now recovers for 1.5 s, with twice the concurrency, and stores the other names in a record that is due at once. The slowest request took 3.4 s, and the last name came after 53 s. These are single runs.
A node that had created those names in 7 s, on a store without latency, left so many records that one request still took 21 s.

**A creation with an outdated format.** A program without a lease read the format only every 5 minutes, so it could create a database that a finalization had neither
fenced nor reported. In a store that is not finalized, a creation now reads the format before and after its write. That costs it two round trips.

**Many commands at once.** Every command that exited while more than 128 records were overdue collected all of them. With 342 records, 16 concurrent forks sent
4,395 feed requests, against 48 before the records were overdue. A command now first replaces `changes/claim`, if that is a minute old, and only the winner collects: 615 requests. Readers and nodes
ignore the claim, so the lag does not depend on it. A random choice of collector would need the number of commands, which none of them knows.

## Calculated cost

A node's commit takes no further round trip. The node stores its [record](../src/db/README.md#the-fleets-feed) during the wake's first round, so only a write
that wakes its database can wait for the end of that request: up to 30 ms on average, for the smallest tenants.
A node that is under load stores one record for many wakes that only read.
A command stores one when it starts to write, and one when it exits.

These amounts are calculated from the rates and prices of [the monthly bill](../docs/scale.md#monthly-bill), for 200 nodes.

| $ a month | 2 million tenants | 6 million tenants |
|---|---|---|
| A record for each wake, and renewals | 352 (26.8 PUTs a second) | 987 (75.1) |
| The relay's records, collection and the log | 30 | 39 |
| One reader that polls each second: a GET, a LIST and a PUT | 27 | 27 |
| Total | 409 | 1,053 |
| The bill without the feed | 9,000 | 24,600 |
| Increase | 4.5% | 4.3% |

Each further such reader adds at most $27. A node without open databases sends no request, except that one
node of the fleet collects every 20 s.
