# The cost of the fixes since 68d8f78

Commits 68d8f78 and e1611c4 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores,
with the simulated store over TLS. The workloads have seed 23 and tenants of up to 200 MB, so the figures are not those of
[the benchmarks](../docs/benchmarks.md). No answer was wrong, and no request failed.

| Measure | Arguments of `coldpage-bench` | 68d8f78 | e1611c4 |
|---|---|---|---|
| Cold p50, ms | `replay first --wakes 800 --warm-up 100 --settle-s 2` | 130, 131, 132 | 128, 130, 128 |
| Cold p99, ms | | 190, 204, 200 | 201, 201, 195 |
| Slowest wake, ms | | 212, 233, 223 | 245, 262, 239 |
| Commit p50, ms | `commits writes --commits 100 --warm` | 100, 103, 96 | 99, 100, 94 |
| Commit p99, ms | | 152, 150, 152 | 151, 152, 151 |
| Warm reads a second and core | `warm-reads first --node-cpus 2 --class point_id,point_email --duration-s 4` | 11,960, 11,750, 10,940 | 11,080, 10,440, 10,750 |

Cold queries and commits are unchanged up to p99. The slowest wake is 22 ms slower at the median, and warm reads are 9%
slower. Neither cause was isolated. Each `bug-NAME.md` states the cost of its own fix, most of them from the code.

## Commit e340ee7

The same kind of machine ran the commands of [the benchmarks](../docs/benchmarks.md), with their whole workloads. The first four
replays ran at the same time on 8 cores each, then the next three measures, and then the herd. No answer was wrong, and no request failed.

| Measure | 68d8f78 | e340ee7 |
|---|---|---|
| Cold p99, ms | 227, 219, 225 | 219, 218, 218 |
| Preloaded p99 | 150, 146, 147 | 144, 140, 145 |
| p99 without hydration | 252, 244, 247 | 250, 245, 250 |
| p99 of 2 GB tenants | 301, 301, 294 | 296, 305, 299 |
| p99 at 130 wakes a second and core | 318, 308, 323 | 316, 302, 313 |
| Commit p50 | 101, 97, 99 | 96, 99, 95 |
| Commit p99 | 152, 151, 151 | 151, 151, 151 |
| Warm reads a second and core | 10,924, 11,666, 10,166 | 9,280, 12,038, 11,804 |
| Herd p99 | 885, 748, 803 | 911, 789, 753 |
| Its slowest scan | 3,083, 2,859, 2,777 | 3,199, 2,829, 2,985 |

No measure is worse beyond the spread of the runs. The herd is slower for both commits than in the earlier runs of e655cd2.
These measures omit the costs for commands, imports and a process's first write.

The first four replays also ran for bb44531: cold p99 217, 227, 219 against 318, 224, 224 for 68d8f78, and 512, 302, 303 against
547, 305, 303 for 2 GB tenants. The host was busy during the first pair.

## Commit 5fdaf59

Three of those commands ran at the same time, on separate cores. The replays had no wrong answer and no failed request.

| Measure | 68d8f78 | 5fdaf59 |
|---|---|---|
| Cold p99, ms | 218, 217, 218 | 229, 214, 217 |
| Slowest of 2,000 wakes, ms | 271, 281, 286 | 285, 290, 309 |
| Commits a second of one client, 80 MB tenant | 9.9, 9.7, 10.3 | 10.5, 9.8, 9.8 |
| Warm reads a second and core | 10,614, 9,210, 11,247 | 10,135, 11,016, 10,102 |
| Peak memory of that node, MB | 171, 161, 163 | 195, 189, 175 |

## Commit 4a8fc41

The same three commands ran at the same time. The replays and commits had no wrong answer and no failed request.

| Measure | 68d8f78 | 4a8fc41 |
|---|---|---|
| Cold p99, ms | 214, 218, 219 | 217, 222, 221 |
| Commit p50, ms | 98, 100, 99 | 95, 96, 96 |
| Commit p99, ms | 150, 151, 151 | 151, 151, 151 |
| Node CPU for 1,000 warm reads, ms | 85, 103, 107 | 99, 104, 121 |
| Peak memory of that node, MB | 175, 169, 178 | 168, 184, 152 |

## Commit e46ca7a

The commands and their arrangement are those of e340ee7. No answer was wrong, and no request failed. The host was busy during the first run of 68d8f78.

| Measure | 68d8f78 | e46ca7a |
|---|---|---|
| Cold p99, ms | 221, 220, 216 | 218, 214, 213 |
| Preloaded p99 | 145, 145, 147 | 145, 147, 143 |
| p99 without hydration | 253, 248, 253 | 253, 247, 245 |
| p99 of 2 GB tenants | 309, 299, 298 | 299, 293, 300 |
| p99 at 130 wakes a second and core | 324, 306, 305 | 320, 336, 302 |
| Commit p50 | 100, 101, 96 | 96, 96, 98 |
| Commit p99 | 151, 151, 151 | 150, 152, 152 |
| Warm reads a second and core | 10,011, 10,572, 10,585 | 12,434, 10,196, 10,072 |
| Herd p99 | 812, 762, 726 | 757, 789, 797 |
| Its slowest scan | 2,750, 2,913, 2,825 | 2,869, 2,756, 2,704 |
| Seconds for all commands, with their imports | 204, 192, 194 | 204, 208, 205 |
