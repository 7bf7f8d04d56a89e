# Copies for steady wakes with over 150 tables

## Problem

Such wakes had a p99 of 267 to 318 ms, with a target of 250. The slow-query log of each fetch showed three causes:

- Round 1 of format 4 reads six objects. Three copies of them used the whole request budget of 18, and the surcharge then took the copies of the widest rounds.
- A ranked search started its second round 20 to 70 ms after its first had ended. It read a page before its boot part had arrived, and so waited for all parts in
  flight. On an idle node, those include the bundle that hydration reads after the manifest.
- A late second round got at most three copies. Two rounds of three copies alone have a p99 of about 250 ms.

## Measurements

One run each of 1,000 wakes of `suite-uuid`, from 5 MB to 2 GB.

| Change, added to those above | p50 | p99 | Requests |
|---|---|---|---|
| 0.4.0 | 146 | 303 | 47.9 |
| A budget of 32 | 138 | 253 | 53.6 |
| A page waits only for the first part that arrives | 139 | 244 | 53.7 |
| One copy of that bundle | 137 | 236 | 50.5 |
| Up to six copies of a late round | 140 | 229 | 51.6 |
