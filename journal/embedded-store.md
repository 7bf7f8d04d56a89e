# ETags in the embedded store

## Problem

A conditional write between processes needs a version that changes atomically with the content.

## Options

None of these was benchmarked; the choice is about correctness.

- A hash of the content keeps the files plain, but each ranged read would hash the whole object.
- Inode, size and modification time cost nothing, but inodes are reused and timestamps can be
  coarse. A repeated ETag would accept a stale write and lose a commit.
- Extended attributes are missing on some file systems and dropped by many copy tools.
- Chosen: 16 random bytes before the content. One rename publishes both, readers take no lock, and a
  copy is a hard link. The cost is that the files are not the plain objects.

A writer syncs its file first and holds the directory's `flock` only to compare and rename, so a
crashed or slow writer does not block others. `ProcessesLoseNoConditionalUpdate` checks it with four
processes.
