# Commit df4b738f beside version 0.4.0

The fixes since 9e902af9 added work to each query, and none had been timed. Cold first queries and the latency of commits are no slower than in
0.4.0 (beabd032). **A warm lookup takes more CPU time, and the cause was not isolated.** No request failed, and no answer was wrong.

## Method

The builds alternated three times, 0.4.0 first, on an otherwise idle virtual machine with 32 AMD EPYC CPUs, without warm-up runs. Both were
built by `make`, and used the `coldpage-store` of df4b738f and their own `coldpage-bench`. The virtual CPUs waited for their host for 21, 8 and 0 s
in the runs of 0.4.0, and for 1, 3 and 6 s in the others. These ran at the same time, with the commands of [the benchmarks](../docs/benchmarks.md):

| CPUs | Scenario |
|---|---|
| 0 to 5; 6 to 11 | `steady`; `herd`, with 5 s of idle time instead of 15. Seed 61873. Each run got a copy, on tmpfs, of a store that had served 300 wakes |
| 12 to 15 | Commits |
| 16 to 19; 20 to 25 | Warm lookups at the owner; forwarded. `--clients 16` and `64` alternated five times, with `--duration-s 5` and no database token |
| 26 to 29 | Write transactions through the extension |

## Cold first queries and commits

| Measure, in ms unless marked | df4b738f | 0.4.0 |
|---|---|---|
| `steady`, 800 wakes: p50 | 129, 131, 134 | 133, 136, 133 |
| p99 | 217, 217, 217 | 208, 218, 213 |
| p99 of the slowest class | 232, 220, 232 | 227, 237, 235 |
| Requests for a wake | 33.9, 34.6, 34.4 | 33.8, 32.2, 33.5 |
| MB for a wake | 15.3, 16.2, 16.3 | 16.1, 16.1, 16.1 |
| Node CPU time for a wake | 34.0, 33.9, 34.8 | 35.7, 35.0, 31.9 |
| `herd`, 396 wakes: p50 | 213, 214, 215 | 219, 216, 212 |
| p99 | 279, 281, 297 | 309, 287, 288 |
| p99 of the slowest class | 284, 308, 298 | 381, 305, 295 |
| Slowest scan | 1,349, 1,319, 1,304 | 1,389, 1,379, 1,354 |
| Requests for a wake | 20.7, 20.2, 21.3 | 22.7, 21.0, 21.6 |
| kB for a wake | 917, 919, 934 | 962, 928, 935 |
| Node CPU time for a wake | 26.8, 23.9, 26.7 | 29.2, 28.1, 25.6 |
| 500 commits: p50 | 98, 102, 102 | 98, 100, 101 |
| p99 | 152, 151, 151 | 151, 151, 151 |
| Requests that a commit waits for | 1.00 in each run | 1.00 in each run |
| PUTs for a commit with background writes, by template | 1.11 to 1.22 | 1.11 to 1.22 |
| Node CPU time for a commit | 4.2, 3.8, 3.6 | 3.5, 3.7, 3.3 |

The additional request in `steady` [predates these fixes](comparison-with-0.4.0.md). The median CPU time of a commit is 8% higher, with overlapping ranges.

## Warm lookups

The figures are µs of all nodes' CPU time for a lookup, with one core for each node. Semicolons separate the runs.

| Case, connections | df4b738f | 0.4.0 | Medians of all | Change |
|---|---|---|---|---|
| Owner, 16 | 62 63 54 67 64; 74 66 61 61 66; 64 57 69 74 79 | 68 69 57 52 59; 66 71 69 50 55; 52 61 56 50 57 | 64.3, 57.2 | +12% |
| Owner, 64 | 65 50 51 60 54; 59 58 67 63 63; 61 52 65 62 75 | 58 58 45 47 48; 65 51 46 46 48; 51 53 47 47 45 | 60.8, 47.6 | +28% |
| Forwarded, 16 | 122 113 110 122 120; 129 122 111 121 131; 115 115 130 127 136 | 120 114 110 104 111; 119 128 135 97 101; 99 110 107 100 110 | 121.6, 110.1 | +10% |
| Forwarded, 64 | 110 77 93 107 103; 104 94 111 109 98; 99 79 116 116 117 | 101 103 73 82 84; 104 86 73 70 82; 71 84 76 73 69 | 103.9, 81.8 | +27% |

The builds were about equal in the first two repetitions of each run, and only 0.4.0 became faster afterwards. So a second machine ran only the
lookups, with both builds at the same time, for 3 s each. The builds exchanged their CPUs after each of six runs.

| Case, connections | df4b738f | 0.4.0 | Medians of all | Change |
|---|---|---|---|---|
| Owner, 16 | 55 53 53; 83 54 60; 60 60 60; 55 56 57; 59 58 64; 55 59 56 | 55 53 50; 56 69 60; 50 52 48; 58 51 54; 48 52 58; 52 57 49 | 57.4, 52.6 | +9% |
| Owner, 64 | 54 51 47; 53 55 60; 58 52 50; 50 58 48; 50 51 56; 50 50 50 | 57 45 47; 49 59 58; 47 47 47; 43 52 43; 48 49 49; 55 53 49 | 51.2, 48.8 | +5% |
| Forwarded, 16 | 105 103 102; 138 130 132; 108 129 116; 111 113 97; 108 103 121; 134 110 107 | 92 99 98; 126 135 109; 90 109 112; 99 99 103; 93 93 96; 123 101 117 | 110.4, 100.0 | +10% |
| Forwarded, 64 | 97 84 87; 84 83 92; 89 87 73; 97 96 77; 80 84 94; 102 89 81 | 82 78 83; 90 77 92; 80 79 79; 71 94 75; 76 75 87; 83 90 80 | 87.1, 80.2 | +9% |

The second series is the better estimate, because the builds shared its noise. Both machines took about twice the time that the benchmarks state for 0.4.0.

The search for a cause ran on a busy machine, where df4b738f was not a unity build and 0.4.0 was:

- Callgrind counts 101,300 instructions for a lookup at the owner, and 102,200 in 0.4.0. That is the difference between runs of 25 and 5 s,
  divided by the difference of their lookups. Apart from code that moved between functions, no function stands out. `pthread_mutex_lock` grew by 7%.
- `strace -c` shows no new system call for a lookup at the owner. Forwarded lookups were not profiled.
- One pair under `perf` took 24.7 µs, and 26.6 in 0.4.0. Five further pairs with 64 connections took 29, 28, 30, 35 and 24 µs at the owner,
  against 27, 27, 24, 23 and 27. Forwarded, they took 46, 47, 65, 69 and 75 µs, against 50, 52, 53, 52 and 44.

Cache misses or the layout of the code would fit equal instruction counts, but were not measured. `GetJsonStringSize` takes 8,900 instructions of a lookup.
`AppendRow` took as many in 0.4.0, so that is no regression, but it is a candidate for regaining the time.

## Write transactions through the extension

Python's `sqlite3` ran `BEGIN IMMEDIATE`, one or 200 single-row inserts of 50 bytes, and `COMMIT`, on a new database in an embedded store on tmpfs.
It timed 1,000 transactions after 50 others, three times in each run. Idle statements are prepared and cached, which lengthens the list that the extension scans.
The figures are µs of the process's CPU time for a transaction.

| `lease`, inserts, idle statements | df4b738f | 0.4.0 |
|---|---|---|
| `off`, 1, 0 | 751 805 780; 821 771 789; 794 776 786 | 801 820 814; 720 766 749; 783 805 672 |
| `on`, 1, 0 | 686 722 599; 652 660 611; 666 659 598 | 697 694 676; 646 671 679; 570 562 515 |
| `on`, 1, 500 | 767 737 773; 728 737 823; 720 731 761 | 636 690 644; 709 699 676; 556 663 596 |
| `on`, 200, 0 | 3129 2941 3143; 3136 2964 3098; 2854 2888 2899 | 3156 2977 2860; 3071 3280 3175; 2491 2939 2952 |
| `on`, 200, 500 | 3288 3464 2901; 3053 3034 2916; 3020 3119 2904 | 3391 3507 3225; 3339 3071 2938; 2728 2861 2696 |

With one insert and 500 idle statements, a transaction takes 74 µs more at the median, and the ranges do not overlap. That fits a scan of the list, but was not
profiled. It is under 0.1% of a commit to the simulated store. The elapsed times are equal: 1.1 ms with one insert, and 1.8 to 2.1 ms with 200, against 1.6 to 2.2 ms in 0.4.0.
