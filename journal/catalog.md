# Listing millions of databases

## Problem

With 100,000 databases, `list` took 48 s and 101,000 requests, and `backup --shard 1/1000` took 24 s, because it listed every
name. A node with 33,000 databases preloaded none for 230 s. The names were listed page by page, and only a manifest tells a
live database from a deleted or unfinished one. On the store below, the earlier code listed 40,053 names in 20 s.

## Ranges

A range is a prefix of 1 to 4 hexadecimal digits. The first page shows the density of the hashes, and so the number of digits.
`start-after` would allow equal ranges of any size, but stores differ in how it treats common prefixes, and Azure lacks it.
MinIO supports only the delimiter `/`. Ranges of one page would avoid the confirming reads of truncated pages, but a
million names then need 4,096 ranges and as many listings of markers.

## Which names are live

| Option | Verdict |
|---|---|
| List all keys, and judge the manifest's size | A database has 14 objects in the scale run and thousands with history, so that is at least 14 times the pages. A tombstone with undoable deletes is larger than the manifest of an empty database. Not built. |
| A sharded catalog object with each name's state | Every create and delete would contend for a few keys, and a crash between the two writes omits a database or shows a deleted one. Not built. |
| A marker for each live name | A late PUT after the delete shows a deleted database, and the listing doubles. Not built. |
| A marker before each manifest that is not live | Chosen. It only selects the manifests to read, so no state of the markers omits a database. |

There are two markers, so that none needs a version: `deleted` stays for good, as the tombstone does, and a late `DELETE` of
`creating` is harmless. Markers are listed after the names. In the other order, an import that starts in between would be shown.
The simulator checks that each manifest that is not live has a marker.

The first keys were `catalog/<prefix>/deleted`. Six tests then counted a marker as an object of its database, and a file system
needed a directory for each. Markers in the store's root would have saved their listings, but 0.3.0 repeats each page with an
unknown key until two replies agree, which an import of many files could prevent.

The price is one more round in an import, fork or delete: a fork takes five instead of four. Writing the marker beside the first
manifest read would hide it, but cost a PUT and a DELETE for each file that a repeated directory import skips. It would also move the write out of
`WriteManifest`, the one function through which every command publishes. No query or commit takes that round. Not built.

Release 0.3.0 writes no markers, so they count only after a finalization has fenced it and added the missing ones. They are written in format 3 too:
a command that read the format before the finalization can delete a database after it. Earlier releases never list `catalog/`.

## Shards

0.3.0 uses the hash modulo N, which is unrelated to the leading digits. Shard 1/2 by that rule and 2/2 as a range omit a quarter
of the databases, and both exit with 0.

| Option | Verdict |
|---|---|
| Ranges once the store has format 4 | A job whose shards run on different days can span the finalization. Not built. |
| In format 3, process the union of both definitions | `usage --all` would report databases twice, and the finalization has the same gap. Not built. |
| A second option for ranges | Safe, but `--shard` would stay slow everywhere. Not built. |
| A flag that only a new store gets | Chosen. It is written with the format, and 0.3.0 refuses that store. An upgraded store pays the parallel listing of all names for each shard, 3 s a million. |

An export by ranges and an import by the modulo, or the reverse, copied 4 of 12 databases and exited with 0. Both commands now always use the modulo.

The flags were first a trailing field, which earlier builds of format 4 ignored. A backup whose shards mixed such a build with a later
one had 7 of 12 databases, and its deletes stayed in listings. The flags are now part of the format number, which those builds refuse.
One that already runs does not read the number again, so stop it before a finalization.

## Preload

The ranked databases are a random sample, so their most recently used ones get the sample's share of the cache at once. In the unit
test, 5,000 databases compete for 95 files: the first load follows 256 rankings, and at most 135 loads end with the right 95.
The scan of names pauses after a second, so that the jobs start before it ends. With 3 s, the first file came after 12 s.

## Measurements

`coldpage-bench populate` made 1,005,000 forks of a small database. [The last section](#figures-for-a-million-databases) has the
times. The floor of `list` is 1,005 pages. It makes 2,112 LISTs, because it confirms each truncated page, and lists the markers of 256 ranges.
It uses 1.7 s of CPU time. MinIO 2025.01 returned the same names and shards as expected for 2,500 databases, four of them deleted and one undeleted.

## Figures for a million databases

These figures are of 1,005,001 databases in the [test store](test-rig.md) with the `reference` profile, without TLS. The
command and the store shared three cores of a busy machine.

| Operation | Time | Store requests |
|---|---|---|
| `list`, with 92 MB of memory | 3.1 to 3.2 s | 2,113 |
| `GET /admin/databases?prefix=P`, or `sql --all --match P` with ten matches | 2.8 s, 3.3 s | About the same |
| `backup --shard 1/1000`, the first copy of its databases | 13 s | 14 for each database |
| `gc --all --dry-run`, with 32 jobs (the default) or 256 | 107 or 710 databases a second | 3 for each database |
| A new node's first preload file | Within 8 s | |
