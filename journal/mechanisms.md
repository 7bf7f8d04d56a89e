# What each mechanism gains, and the runs behind the benchmarks

## Problem

The `baseline` commit already has the join index, the boot hint and hedging, so the ratio to it says
little about any of them. Each is therefore switched off alone, with everything else at its default.

## Each mechanism alone

`tools/cold_suite/cold_suite.py` on 3,000 wakes of `steady`, seed 2, 8 nodes, commit 4950925, on an idle
virtual machine with 32 AMD EPYC cores. Five or six variants ran at once, each with its own store.

| Mechanism | Switch | p50 / p99 ms without it | With it | Cost |
|---|---|---|---|---|
| Plan-driven prefetch | `--prefetch off`, 1,000 wakes | 899 / 9,722 | 168 / 251 | None: 19 requests against 89 |
| Join index | `--no-join-index` | 201 / 396 | 167 / 252 | Stored bytes; a wake downloads half as much |
| Fleet-wide state | `--no-fleet-state` | 172 / 341 | 167 / 252 | Polling |
| Hedging | `--max-copies 1` | 229 / 307 | 167 / 252 | 10.4 requests a wake |
| Hedging, `heavy-tail` | The same | 229 / 952 | 165 / 264 | 11 requests a wake |
| Learning, for a repeated query | `--no-learning` | 168 / 253 | 89 / 146 | One PUT of 327 kB at the first wake |
| Disk cache, for a repeated query | Dropped, no learning | 168 / 253 | 76 / 143 | Local disk |

- In the demo, the feed join on 30 MB takes 177 ms in 2 rounds, against 7,263 ms in 78 rounds with one
  page for each request.
- With the disk cache warm and a different query, p50 is 105 ms and p99 251 ms. 12% of those wakes take
  two rounds, all on tenants of 80 MB or more; up to 30 MB the p99 is 150 ms.
- Fleet-wide state matters only from 80 MB, where the join index sections are separate objects.
- A download of the whole file matches the latency up to 200 MB, at 17 to 19 times the bytes.

## Runs of commit 4950925

No run had a wrong answer, an error or a refusal. Requests and kB are the rig's totals for each wake.
The first five rows were the first work of a new machine, and paid for untouched memory.

| Variant | p50 | p99 | Max | CPU p99 | Requests | kB down | kB up | New connections | Node CPU ms |
|---|---|---|---|---|---|---|---|---|---|
| `default`, first run | 168 | 262 | 377 | 20.2 | 18.7 | 920 | 327 | 6.3 | 18.8 |
| `budget-14`, first run | 176 | 259 | 335 | 19.8 | 17.4 | 917 | 327 | 5.8 | 18.6 |
| `budget-10`, first run | 188 | 267 | 337 | 19.7 | 14.7 | 900 | 327 | 4.8 | 18.0 |
| `copies-2`, first run | 186 | 285 | 326 | 20.5 | 14.4 | 904 | 327 | 4.7 | 18.0 |
| `copies-1`, first run | 228 | 311 | 330 | 18.2 | 8.1 | 892 | 327 | 2.9 | 16.4 |
| `default` | 167 | 252 | 294 | 11.0 | 18.5 | 909 | 327 | 6.2 | 13.1 |
| `budget-14` | 174 | 255 | 313 | 11.1 | 17.5 | 907 | 327 | 5.9 | 12.9 |
| `budget-10` | 186 | 265 | 313 | 10.7 | 14.6 | 899 | 327 | 4.8 | 12.2 |
| `copies-2` | 185 | 279 | 306 | 10.9 | 14.4 | 902 | 327 | 4.6 | 12.2 |
| `copies-1` | 229 | 307 | 317 | 10.6 | 8.1 | 892 | 327 | 2.9 | 10.9 |
| `correlated` | 213 | 307 | 331 | 14.2 | 8.3 | 890 | 327 | 3.3 | 12.7 |
| `floats` | 169 | 257 | 331 | 14.4 | 18.5 | 911 | 327 | 6.3 | 15.1 |
| `heavy-tail` | 165 | 264 | 343 | 14.7 | 19.3 | 912 | 327 | 6.6 | 15.3 |
| `no-fleet-state` | 172 | 341 | 464 | 21.8 | 18.6 | 1,034 | 327 | 6.3 | 16.3 |
| `no-join-index` | 201 | 396 | 514 | 26.1 | 17.5 | 1,830 | 328 | 5.2 | 22.2 |
| `no-learning` | 166 | 256 | 289 | 14.9 | 17.7 | 910 | 0 | 6.3 | 13.7 |
| `disk-cache` | 76 | 143 | 150 | 8.5 | 3.5 | 2 | 0 | 1.4 | 6.3 |
| `repeat` | 89 | 146 | 234 | 6.7 | 7.4 | 440 | 0 | 3.5 | 7.3 |
| `repeat`, no learning | 168 | 253 | 292 | 10.1 | 17.4 | 909 | 0 | 6.3 | 11.6 |
| The same, `heavy-tail`, one copy | 229 | 952 | 1,677 | 9.5 | 7.1 | 892 | 0 | 3.0 | 9.6 |
| `tls`, after 33 idle seconds | 169 | 326 | 733 | 10.7 | 18.7 | 1,886 | 327 | 2.0 | 25.4 |
| `default`, 1,000 wakes | 168 | 251 | 276 | 10.8 | 18.8 | 933 | 330 | 6.6 | 12.3 |
| `no-prefetch`, 1,000 wakes | 899 | 9,722 | 27,913 | 25.8 | 89.0 | 554 | 258 | 5.4 | 34.4 |
| 2 GB only, 1,000 wakes | 225 | 317 | 322 | 15.8 | 68.7 | 6,447 | 195 | 14.8 | 35.1 |

Both baselines, on 300 of the first 1,000 wakes, as p50 / p99 ms:

| Tenants | Queries | One page per request | Whole download | Its MB | Coldpage, all 1,000 wakes |
|---|---|---|---|---|---|
| 5 MB | 71 | 1,644 / 22,954 | 137 / 168 | 1.8 | 154 / 234 |
| 12 MB | 78 | 2,032 / 8,186 | 155 / 172 | 4.3 | 156 / 255 |
| 30 MB | 74 | 2,109 / 22,986 | 157 / 166 | 10.9 | 171 / 244 |
| 80 MB | 44 | 1,944 / 17,803 | 165 / 170 | 29.5 | 189 / 254 |
| 200 MB | 22 | 1,385 / 18,870 | 168 / 183 | 73.3 | 195 / 276 |
| 600 MB | 10 | 1,839 / 16,031 | 286 / 297 | 220 | 200 / 248 |
| 2 GB | 1 | 18,448 | 761 | 738 | 218 / 273 |

| Herd, p50 / p99 ms | Lookups | Others | Scans |
|---|---|---|---|
| 5,000 MB/s | 246 / 366 | 394 / 600 | 766 / 2,096 |
| Without scans | 247 / 356 | 385 / 626 | |
| 1,000 MB/s | 284 / 669 | 590 / 954 | 866 / 2,319 |
| Without scans | 284 / 656 | 574 / 883 | |

Warm reads reached 11,229 a second per core. On a shared machine, with seed 1: 10,000 commits took
98 / 152 ms, with 1.10 PUTs and 39.8 kB each at 5 MB and 1.12 PUTs and 59.2 kB at 2 GB. An import of
2 GB took 7.07, 6.90 and 7.48 s, and an export 4.88, 4.70 and 4.62 s.
