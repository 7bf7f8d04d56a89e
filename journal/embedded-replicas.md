# Embedded replicas

## Problem

Turso's client sends an opaque revision, so a node can answer with the difference of two versions. libSQL's client instead has a generation and a frame
number, each of 32 bits. It needs consecutive frame numbers, and visits every generation, with a request and a checkpoint for each. Any node must
give a frame the same number, with no state but the history, of which the start expires.

## Options for a generation

None but the last was built.

| A generation is | Failure |
|---|---|
| One version | Two requests and a checkpoint for each commit. A replica that is 1,000 commits behind needs minutes on a node that must read the manifest. |
| Everything since the replica's first download | The WAL never shrinks, and the frames cannot be counted once that version has expired, however current the replica is. |
| A block of version numbers | An idle database's block starts at an expired version, so neither a new replica nor a current one can continue. |
| A quarter of an hour | Chosen. The version at its start is retained for a whole restore window, also in an idle database. |

A generation must be closed before a client leaves it, or a commit in flight could still be dated in it. The barrier that settles a time does that, at most once in a generation.
Ten bits of the number identify the database. Without them, a replica of a deleted database would mix its pages with those of a new one of that name.

A replica's schema cookie is a hash of its schema, because a forced import can keep the cookie and change the schema.

Partial replicas need a Roaring bitmap decoder and an experimental client option, so they are refused.
