# Keeping the join index exact after commits

## Problem

In the prefetch simulation, one write raised p99 from 283 to 387 ms, because it made the summary of
the leaf that every feed query starts at stale. A commit sees only page images. It does not know
their trees, their collations or which columns have sections.

## Options

| Option | Cost |
|---|---|
| Mark changed leaves unknown (simulation) | p99 387 ms after 1 write; 337 ms after 100 with whole-tree fallback |
| Send the changed leaves in round 1 (simulation) | p99 285 ms, but 0.18 MB more a wake after 100 writes and 0.47 MB after 1,000 |
| Rebuild sections at each commit | 6.3 MB of uploads at 600 MB |
| **Runs of unchanged cells plus literal cells** | 143 to 157 bytes a commit, and 77 to 108 after composing 2,000 |

The measured rows use the reference write transaction on the 30 and 600 MB templates. A patch takes
64 µs at the median and under 0.3 ms at p99. Composing 2,000 takes about 20 ms, and adding 300 to a
composed patch 3 to 5 ms. Reading the feed join through both takes 0.6 and 1.1 ms.

A reader builds one sorted array of the leaves that the patches mention, and decodes a leaf's history
only when asked for it. Composition is the same resolution, applied to every leaf.

## What failed

The randomized test that compares summaries with real leaves exposed the first two.

- **Grouping pages by parent.** Runs may refer only to pages under the same changed interior page,
  which keeps equal cells of two trees apart. That was not enough: with two identical indexes, one
  freed a page that the other allocated in the same commit, which merged their groups. The old and
  the new image of a page are now separate members.
- **Following overflow chains within the commit.** A rewritten cell can keep overflow pages that the
  commit does not contain. SQLite does this for every update that keeps a row's size. Such a literal
  now names the old cell as the source of its chain. With `secure_delete` off, a merge also moves
  rows out of a leaf that it frees and never writes; 50 of 96 random runs lost a chain that way. The
  old interior pages name that leaf.
- **No sections for resident trees.** After such a tree grows, its runs refer to cells that no section
  has. Resident trees of several leaves now get their essential sections, within 24 KiB. A tree of one
  leaf needs none, because a root that splits is described with literals only.

Table runs are rowid ranges and not cell numbers, so that table sections need no leaf map and the
sparse overflow section can resolve a run by itself.
