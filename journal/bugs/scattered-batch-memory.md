# A compaction took a small node to 1.4 times its memory limit

Found by a model that measured a large `DELETE`.

**Symptom.** Four `DELETE`s of 1% of a `WITHOUT ROWID` table of 500 MB, each on a new node with 256 MiB, peaked at 174 to 205 MiB. The compaction
that followed, beside a scan, peaked at 286, 312, 358 and 328 MiB.

**Cause**, from jemalloc's heap profile. `ReadPages` limits a batch to 8 MiB of pages, but holds their whole frames. The join index reads a
level of interior pages, which are scattered among the leaves. One batch held 55 MB, and the prefetch of the next about as much.

**Fix.** A batch is halved until its frames take at most 16 MiB. The first three runs then peaked at 220, 240 and 288 MiB.

**Cost.** A read of scattered pages takes a round for each 8 to 16 MiB of frames. Queries do not read their pages this way.

**Test.** `test_compaction_after_large_delete`.
