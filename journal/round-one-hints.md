# What round 1 fetches

## Problem

Two dependent rounds fit in 300 ms at p99 and three do not: three single requests, each sent three
times, have a simulated p99 of 319 ms. So everything that the plan needs has to arrive in round 1,
from keys that are known before any byte of the tenant has been read. Each key costs up to three
requests, out of a budget of 20 a wake, and round 1 ends with its slowest key.

## Options

Latency is uniform from 40 to 150 ms. The p99 of the fastest of three copies is 126 ms for one key,
131 ms for two and 134 ms for three (arithmetic, not measured).

| Option | Keys in round 1 | Why not, or why |
|---|---|---|
| Manifest, boot segment, overlay and learned pages, each under its own key | 4 | 12 requests before round 2, and two of them are 404 for a tenant that was never written. |
| Everything in the manifest | 1 | Each commit would upload 50 kB to 1.2 MB. The budget is 64 kB. |
| Manifest and one boot hint that holds the rest; round 2 waits for both | 2 | Simulated: p99 283 ms, 11.8 requests. |
| **The same, and the hint holds a copy of the Content, so round 2 starts without the manifest** | 2 | Simulated: 281 ms, 9.8 requests. The manifest only gates the answer, so it needs fewer copies. The same path serves a hint from the disk cache, which makes that wake one round. |
| One boot object that also holds the whole join index | 2 | Simulated: 648 ms at 2 GB, where it is 35 MB on one connection. |

## Decisions

- The boot hint holds the Content, its segments and the learned frames. Every flush rewrites it, so
  a boot segment above 640 KiB moves to `sections/boot`: rewriting 1.2 MB once in 60 commits would
  cost 20 kB a commit.
- Nothing in a hint is trusted. A segment must match the checksum in the validated manifest, and a
  frame's checksum is bound to its object identity and offset. Sections are cached by checksum, so a
  stale one is never found.
- Learned data is stored as whole frames. Single pages would be about four times smaller, but the
  manifest vouches for frames only.
- Pages, not frames, are recorded, for one second after a wake's first read. They are mapped to
  frames when the hint is written, so a compaction in between does not matter. A set above 2 MiB is
  a scan, and leaves the earlier set in place.
- That limit alone was wrong: the fault test found 5 MB tenants that stored twice a fresh import,
  because a scan of all their 1.8 MB had been learned. A cap of 8% of the stored bytes would lose the
  one-round repeat, since a 5 MB tenant's first query reads 5% at p90 and 15% at p99. Learned frames
  now share an allowance of 20% with replaced pages.
- A reader replaces the hint only with `If-Match`. Otherwise a slow reader could overwrite the hint
  that a flush has just written, and the next wake would take three rounds.
- A fork keeps each object's sequence and nonce, so its Content usually equals the source's and its
  hint is a `CopyObject`. Uploading it would be 200 kB for each of 2 million forks.

## Fleet-wide state

Round 1 needs the names and sizes of a large tenant's sections.

| Option | Cost | Outcome |
|---|---|---|
| No state: fetch sections after the boot hint | A third round for large tenants | Kept as the fallback. |
| No size class: request every statement's sections from all tenants | Simulated: 15.5 requests, and 302 ms at 2 GB | Rejected. |
| **8 bytes for each tenant that has external sections, in 64 shards** | 3.8 MB if a quarter of 2 million tenants are listed | Chosen. |
| Poll with LIST every 10 s | $259 a month for 200 nodes | Rejected. |
| **Poll one change marker with a conditional GET every 2 s** | $104 a month for 200 nodes | Chosen. |

Statements are keyed by a hash of their text without literals, so inlined values and `IN` lists of
any length share an entry, and no tenant's SQL is stored.

## A hint that is behind the manifest

A plan from such a hint misses the leaves that only a newer commit leads to. They were requested at
SQLite's first miss on them, after round 2 had ended. The wake now plans again when the manifest arrives.
`coldpage explain` of a join from a newly inserted row took three rounds in 3 of 12 runs before, and in
none after.
