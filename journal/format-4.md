# Format 4: a boot segment in parts by table

## Problem

Round 1 read the whole boot segment: the page map, the interior pages and the embedded join index of every tree. On the generated
`suite` application, of over 150 tables, that was 240 kB to 1.14 MB for tenants of up to 200 MB, and a statement uses a few tables.
A herd is limited by the bytes on its shared link, and 300 ms allows about 250 kB for each wake.

Round 1 has no byte of the database when it chooses its keys. So whatever it reads must have a name that follows from the
statement and from the fleet-wide state, which has 8 bytes for a tenant.

## Options

| Option | Result |
|---|---|
| One object for each table | Rejected. An import of 150 to 2,000 tables makes as many PUTs, and a statement's names would have to be stored as text |
| One object with slots of a fixed size, read by range | Rejected. Tables differ in size by four orders of magnitude, so slots are mostly padding or too small |
| A directory of ranges in the head | Rejected. The ranges are known only after round 1 |
| Tables grouped by their use together, or by a common prefix of their names | Rejected. The grouping would differ between tenants and over time, and round 1 would have to know it |
| A map from each page to its part | Rejected. In a file that grew through interleaved writes, it is as large as the page map that it splits |
| **64 or 256 parts by a hash of the table's name** | Chosen |

## Design

- A part is an ordinary segment, so it needed no new decoder, only a list of references at the end of the head.
- The parts are in the immutable object. The keys under `sections/` are copies, and count only if their checksum is that in the head.
  A stale or lost copy therefore costs one round, and never an answer.
- There is no map from pages to parts. A lookup that finds no page while a part is missing is an error of its own, and the reader
  then loads all parts. The planner loads the parts of the tables that the bytecode opens first, so that only an unplanned read does that.
- The fleet records a statement's buckets as it records its sections. The part count and the hydration copy's stripe count share the byte
  that held the size of a large boot segment, so a tenant still takes one entry.
- A node without load reads all parts from the start of the section bundle, beside the hydration copy. A later statement then needs no round.
- The join index embeds only what is smaller than a request's cost in a herd, and splits a section from 64 KiB instead of 1.25 MiB.
  That made the rule unnecessary that dropped optional sections to embed the rest, and it is deleted.

## Keeping the hints right

An independent test found no wrong answer, and these extra reads. The counts are for `suite` at 80 MB, on a node without hydration.

| Case | 0.3.0 | First version | Now | Change |
|---|---|---|---|---|
| Import by a new process | | Often no parts | Parts | It read the store's format before the probe had ended |
| Idle work after a wake | No read | All parts | No read | The size class lists the sections of the installed parts only |
| Join after `RENAME TABLE` | 2 rounds | 3 rounds, 2.9 MB | 2 rounds, 0.7 MB | A commit that gives a root page to another table name needs a compaction |
| New table on a dropped one's pages | 1 round | 2 rounds, 1.9 MB | 1 round, 70 kB | A schema change stores a reused page whole, not as a diff against another part |
| First wake after a restore | 2 rounds | 3, or 4 with hydration | 2 rounds | Restore and undelete store the parts' hints. A stale bundle falls back to the object |
| Each later statement on another table | 1 round | 2 rounds | 2 rounds once, then 1 | Without load, the first missing part fetches all |
| Large commit | | All parts | No other part | The layout of a delta skips the tables whose parts are missing |

The rule for renames first applied to every root page. A job that replaced a one-row table 30 times (create, drop, rename) then caused 29
compactions of a wide 5 MB database, and left 72 MB in the store, against 20 kB on 0.3.0. The rule now skips the root pages that were written since the
last compaction. Renaming a table that a compaction has packed still causes one, each time.

These still take one round more than on 0.3.0: a renamed table whose root pages were all written since the last compaction, while it has
older pages, a wake from a disk cache that lacks the part,
the first wake of a fork of an old version, and under load or without hydration a later statement on other tables.

The fleet's first statement on a view also took one more round, because its text names no table. The statement table now has the name hashes
of each view's tables and of each full-text table's content, from the schema of any plan. Round 1 follows them through nested views.
A view that a migration adds is known from the next plan on any migrated tenant. Copying a table's part under the name of each view was rejected, because it stores the part again.

## What the format leaves room for

**Incremental compaction.** Each reference in the part list has its own object identity. A compaction can therefore keep the parts whose
tables did not change, in the object that has them, and write only the head and the others. Readers already follow such references, and
[incremental-compaction.md](incremental-compaction.md) describes the writer.

**Encryption.** A part is checked as a whole, against a checksum in the head, as the head is against the manifest. So it can be encrypted as one block
with the key of the object that its reference names, and its copy under `sections/` can be the same ciphertext. The names of the copies
reveal a hash of 8 bits for each table.

The overlay is not split. It is limited to 256 to 512 KiB, and every wake of a written tenant reads it.

## Results

| Tenants up to 200 MB of `suite` | Before | After |
|---|---|---|
| Bytes that every wake reads, without the manifest | 240 kB to 1.14 MB | 58 to 65 kB |

The tenants of the reference schema stay unsplit, at 88 to 192 kB, since a join reads most of their tables.

The first version by itself, alternating with 0.3.0 on an idle machine, three runs each, over TLS and with new seeds. Each case had 6 CPUs, and the herds
followed 3 s of idle time. No answer was wrong. That version's imports often wrote no parts (see above), so the wide herd can understate the gain.

| Case | 0.3.0 | Format 4 |
|---|---|---|
| Reference herd, p99 of 291 wakes, ms | 451, 458, 464 | 445, 384, 395 |
| `suite-uuid` herd, p99 of 298 wakes | 653, 619, 632 | 517, 524, 544 |
| Its kB for each wake | 1,283, 1,173, 1,216 | 949, 953, 977 |
| Steady wakes on 4 nodes, p99 | 231, 242, 240 | 242, 250, 250 |
| 130 wakes a second on one core, p99 | 305, 308, 315 | 337, 324, 314 |
| A CRM page at 30 MB, median | 224, 208, 207 | 221, 214, 210 |
| At 300 MB | 413, 414, 415 | 412, 412, 404 |

So the smaller sections cost a steady wake 2.5 requests and about 10 ms at p99.

Not built: the 38 schema pages of `suite` take 48 kB because each is compressed alone, and would take 22 kB as one zstd frame.
The three thresholds of the join index were chosen without a sweep.

## Failures

- With sections split from 64 KiB, a table's section got 16 parts, whose copied margins exceeded the limit of 25% for the key of its clustered index.
  It fell back to its rowid, and a query by time then requested all 16. The writer now tries 8 and 4 parts with the same key first.
