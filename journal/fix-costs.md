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
