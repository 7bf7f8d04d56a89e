# The identity of a history

## Problem

A reader's position is a version number (row feed, `?version=`), a revision (Turso's client), or a generation and a frame number (libSQL's client). Each could mean
two states once the store continued from another state than the one that the reader had seen: after a recovery from a backup, a lost manifest, a re-creation of the
name, or a correction of times. Thirteen scripts showed that. See [the bugs](bugs/position-meant-two-states.md).

## Version numbers

| Option | Result |
|---|---|
| An identity beside the number, as in `since=41-9f3a` | Not built. Every existing reader keeps sending a number, and so does `restore --at`. |
| Expire the fleet's cursors at each recovery | Not built. One tenant's recovery makes every consumer read all tenants again, and a reader of only one row feed learns nothing. |
| A random first number | Not built. The guide tells readers to skip an entry whose version is not higher than theirs. |
| Skip to the time in microseconds, with three random digits, and record the skipped range | Chosen |

The recorded range does the refusing, so a wrong clock costs only the order: a `since` in the range, or above the current version, gets 410. Two histories share a number only
if their starts are closer than the count of their commits, in microseconds. The numbers stay below 2^53, so JavaScript reads them exactly.

The first write of a recovery is built on a changed copy of the stored manifest, so the rules of a transition need no exception. A barrier on a backup's copy counts as
that write. Otherwise a few barriers would reach the lost numbers.

## The identity of replicas

0.4.0 computed it from the origin, the creation version and a count of recoveries. That count is now an opaque offset, which each break changes by a random amount. So 0.4.0's
nodes compute the same identity from the same manifest, and existing replicas continue. A new field would have made the two releases refuse each other's replicas.

libSQL's generation has room for 1,023 tags. The manifest lists the name's last 32 identities, and a new one gets a tag that none of them has. Two recoveries from one backup do
not know of each other, and that of a lost manifest does not know the lost identity. A generation before the recovery is refused, so they collide only within one quarter of an hour, and then once in 1,023 times. Deriving the tag
from the second of the recovery would exclude that, except within one second, where it would make it certain. It was not built.

## Unreadable versions

Turso's client gets all pages, and the row feed a `reset`. libSQL's frames are numbered from the version at the start of a generation, and every node must number them alike, so a
node cannot skip a version by itself. It stores the decision with a barrier: a new identity that starts at the current version. One rule then covers lost objects and every
past version that the client would misread. Damage counts only after an import or a restore: the first version of this rule told replicas to delete their files
while they had the only copy of the lost pages. Changing the identity at each forced import would end replicas that can follow it.

## What remains

A rollback of the store by other tools, and a plain `create` of a name whose manifest was lost, leave no sign in the manifest that Coldpage reads. Numbers then repeat. Skipping
at every creation would cover the second case, but would give every database numbers of 16 digits.
