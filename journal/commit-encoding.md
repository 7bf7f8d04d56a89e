# Commit encoding

## Problem

A small commit is one conditional write of the manifest, and every manifest carries the whole log.
The size of a record therefore sets both the upload per commit and the interval between flushes.

## Options

The reference write transaction (insert a note, update a deal), which dirties about 8 pages. Bytes
for each commit, median / mean / p99, at zstd level 3.

| Encoding | 5 MB | 2 GB |
|---|---|---|
| Whole pages | 11,997 / 12,335 / 18,819 | 14,211 / 14,831 / 24,951 |
| XOR with the old image | 1,209 / 1,426 / 5,256 | 1,333 / 1,814 / 8,952 |
| **Old image as zstd prefix** | 616 / 893 / 6,052 | 697 / 1,114 / 7,812 |

The first two rows cover 1,000 commits and the last 10,000. The join index patch adds about 160 bytes.
XOR loses because an insert shifts the cell pointer array, which a prefix match follows. The p99 is
page splits: a new sibling has no old image of its own.

- A preliminary study measured a median of 494 bytes with all old images as prefix. One frame for each
  page costs more, but a page can then be read with only its own base.
- Level 7 saved 3% of the bytes, and raised a commit from 208 to 308 µs. It stays at 3.

## Rules

- A diff carries a checksum of its result, so a wrong base is an error and never a wrong page.
- A page whose old image is not resident is stored whole. A commit fetches nothing for its diffs.
- An interior page, or any page of a schema change, is stored whole if its base is in a frame. A cold
  query on an aged database then still plans from round 1.
- A page whose base is in a frame is also stored whole if that costs at most a quarter more than its
  diff. A repeated `ANALYZE` otherwise left statistics as a diff against a page from the freelist.
- A view keeps each page that it has materialized, and the next view starts from that image. A chain
  of diffs is applied once, and a commit costs one diff for each of its pages. `AppendCommit` and
  loading the next snapshot take 0.2 to 0.3 ms together.

## Large commits

Above 128 KiB encoded, pages are uploaded in groups with their own segment. `VACUUM` is one of those,
followed by a compaction. Packing it directly as a new base would save one upload of the file, but a
concurrent flush could then become obsolete, and a commit could drop objects. Keeping every commit an
append makes a rebase infallible, and makes every prefix of the log a valid version.
