# Predicting sections

## Decision

Imports and compactions record in the fleet-wide state which sections are external at each tenant size,
with hashes of their table and column names. Round 1 requests only those. Small sections can therefore
stay embedded in a large index, and an unknown statement gets the sections of the columns that it names.

## The embedding threshold

An index was embedded whole or almost not at all. Now essential sections of up to 96 KiB stay embedded,
smallest first, within the same 384 KiB. The reference mix on 17 sizes, 1,500 wakes over TLS, one run
each. The later build also hedges by cost, which changes the requests of the first row by a tenth.

| Tenant | Requests before | Requests after |
|---|---|---|
| 27 MB | 15.1 | 13.8 |
| 31 MB | 20.6 | 12.9 |
| 38 MB | 26.0 | 14.6 |
| 55 MB | 29.2 | 17.0 |
| 110 MB | 27.1 | 20.1 |
| All, with background work | 18.3 | 15.1 |

The cost is a larger boot hint, which learning uploads: 376 kB a wake in place of 264 kB.

## Unknown statements

They used to get the sections of known statements on similar tables. That gave nothing on a new fleet,
and 12 MB of unused sections to a lookup by rowid. The first `coldpage explain` of each reference class
after an import of 2 GB:

| Prediction | Classes in two rounds | Lookup by rowid, MB | Feed join, MB |
|---|---|---|---|
| Similar statements | 1 of 7 | 13.3 | 16.6 |
| Named columns, whole sections | 5 of 7 | 1.6 | 16.8 |
| **Named columns, and the part of a compared value** | 7 of 7 | 1.5 | 7.2 |

In the second row, the cost model refused the largest section, which was the one that mattered.

Of 314 recorded requests of a CRM and a notes application on 230 MB tenants, 9 took more than two rounds
on a fleet that had seen no statement, and 7 after 200 earlier wakes. The means were 20.3 and 18.6
requests. Their `IN` lists already shared a fingerprint, so it is unchanged.

## The statement table

- Statements without a table are not recorded. Generated savepoint names would evict all others.
- It has 16 shards, so a new statement makes each node read at most 192 KiB, not the whole table.
- The statements that storage format 1 recorded are not converted, but its join columns are. After an
  upgrade, the first wake of each statement and of each tenant size can take a third round.
