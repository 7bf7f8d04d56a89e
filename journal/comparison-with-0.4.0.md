# Commit 8d3afe7d beside version 0.4.0

These are the runs behind [the benchmarks](../docs/benchmarks.md). They check that the fixes and speed changes since 0.4.0 (beabd032) made
no main scenario slower. The two commits alternated three times, 0.4.0 first, on an otherwise idle virtual machine with 32 AMD EPYC CPUs.
The seed was 61873, which no earlier run had used. There were no warm-up runs. Every run is below, and no answer was wrong.

## Method

The scenarios are those of `scripts/run_benchmarks.py`, over TLS. Scenarios on different CPUs ran at the same time.

| CPUs | Scenarios, in sequence |
|---|---|
| 0 to 12 | `third-killed`; then `wide-herd` on 0 to 5, beside `wide` and `large` on 6 to 11 |
| 13 to 18 | `peak`, `one-core-130`, commits |
| 19 to 24 | `herd` |
| 25 to 30 | `steady`, `new-fleet` |

- Both builds used the `coldpage-store` of 8d3afe7d. Each used its own `coldpage-bench`, because `--bin-dir` starts a process for each fork.
  The two differ in the fields of a sample, and in the handling of a history, which these workloads do not have.
- Each build imported the templates beforehand, and each scenario of each run got a new copy of that store, on tmpfs.
- As in [the runs of 0.4.0](final-measurements.md), `wide-herd` had 3 s of idle time instead of 15, and the tenants of `wide` had at most 600 MB.
- The commits are `coldpage-bench commits --commits 100 --warm --tls` on `--scenario sessions --tenants 300 --max-size-mb 200`.
- `large` started only if its CPUs were free by second 215, so 0.4.0 ran it once. `one-core-200` had a similar deadline, and never started.
- The virtual CPUs waited for their host: 457, 52 and 2 s in the runs of 0.4.0, and 73, 90 and 1 s in those of 8d3afe7d. That is the likely
  cause of the 868 ms in the first `one-core-130` of 0.4.0. The third pair is the least disturbed.

## What got worse

No cause was isolated.

| Measure | 8d3afe7d | 0.4.0 |
|---|---|---|
| `third-killed`: p99 of the later wakes of the killed nodes' tenants, which is about the slowest | 208, 227, 220 ms | 190, 174, 175 ms |
| The same in the first 15 s | 234, 253, 250 ms | 387, 177, 242 ms |
| `large`: requests for a wake | 166, 166, 162 | 137 |
| `large`: p99 | 280, 278, 277 ms | 273 ms |
| `wide`: requests for a wake | 52.3, 50.3, 48.7 | 46.3, 46.4, 46.9 |
| `peak`: requests for a wake | 30.0, 29.0, 29.3 | 28.4, 27.4, 27.3 |
| `steady`: requests for a wake | 34.3, 34.9, 35.2 | 33.1, 32.0, 32.9 |
| `steady`: MB for a wake | 16.3, 16.2, 16.2 | 16.0, 16.1, 16.1 |
| `steady`: CPU time for a wake | 33.2, 39.9, 33.1 ms | 43.1, 32.6, 31.4 ms |
| `new-fleet`: databases preloaded in 90 s | 437, 609, 864 | 649, 905, 738 |
| `one-core-130`: p99 of the slowest class | 339, 317, 344 ms | 1,014, 317, 322 ms |

The later wakes are slower in all three pairs, but a repetition on another such machine did not confirm that. It ran two `third-killed` at once, on 13 CPUs
each, and alternated the builds three times. Each cell has the three runs of the same trace, and then those of `schedule.py --trace-seed b`. No answer was wrong.

| p99 in ms, unless marked | 8d3afe7d | 0.4.0 |
|---|---|---|
| The later wakes | 174, 194, 180; 199, 253, 238 | 190, 195, 177; 252, 177, 221 |
| Their p90 | 166, 166, 163; 166, 167, 166 | 163, 164, 166; 166, 168, 165 |
| Wakes in the first 15 s | 213, 217, 175; 259, 183, 178 | 227, 295, 245; 254, 214, 211 |
| Writes in the first 15 s | 947, 943, 996; 1,061, 971, 918 | 966, 1,024, 1,057; 1,161, 1,018, 985 |
| Other tenants' wakes | 206, 206, 207; 215, 207, 208 | 213, 234, 224; 220, 241, 232 |
| Count of failed requests | 0, 1, 1; 2, 2, 2 | 2, 1, 0; 2, 3, 1 |
| Count of unchecked answers | 0, 12, 12; 35, 82, 18 | 22, 5, 0; 41, 50, 3 |

## What got better or stayed

- The ranges of p99 are lower and do not overlap in `wide`, `peak`, `herd`, `wide-herd` and `new-fleet`, and for the writes in `third-killed`.
  From the median runs, the gains are 15%, 12%, 9%, 1%, 7% and 16%. The margin between the ranges is only 1 or 2 ms in the last three.
- `peak` downloads 43% fewer bytes. A wake takes a quarter less CPU time in `peak`, `herd` and `new-fleet`.
- The p99 of `steady` and of `one-core-130` is within the range of 0.4.0, and neither build refused a request.
- The slowest class of `peak` did not improve. With this seed it exceeds 300 ms in every run of both builds.
- A commit takes the same time and the same number of PUTs. That count includes background writes, and does not separate the conditional ones.

## Raw output

A line has the count `n`, then p50/p99/maximum in ms. For each wake, `r` is requests, `k` kB downloaded and `c` ms of node CPU time. The slowest class and
its p99 follow. `S` is the slowest scan, `P` the preloaded databases, and `PUT` the PUTs for a commit on each template. `W`, `E`, `R` and `U` count wrong,
failed, refused and unchecked answers. `@` is the second of the run at which the scenario ended.

`third-killed` has p50/p99 of first queries before the failure, of the killed nodes' tenants in the next 15 s and afterwards, of their writes, and of other
tenants' first queries. It had 10,981 requests in each run, and the script's `recovery_s` was 0.

```text
0.4.0, run 1
commits n500 98/152/154 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @250
new-fleet n400 127/255/539 r65.8 k14479 c151.6 join5_company=539 P649 W0 E0 R0 U0 @217
third-killed before=148/258 window=142/387 after=131/190 writes=135/1239 others=134/245 W0 E0 R0 U0 @116
one-core-130 n3900 305/868/1424 r7.6 k769 c6.9 join5_company=1014 W0 E0 R0 U0 @232
wide-herd n411 224/277/290 r27.4 k463 c19.4 join5_feed=290 S301 W0 E0 R0 U0 @226
wide n1000 144/275/368 r46.3 k21447 c61.0 join5_feed=339 W0 E0 R0 U0 @223
peak n1200 186/291/464 r28.4 k4426 c29.9 join5_company=411 W0 E0 R0 U0 @151
herd n396 217/315/375 r21.7 k935 c29.6 join5_company=328 S1332 W0 E0 R0 U0 @267
steady n800 140/242/273 r33.1 k15982 c43.1 join5_company=264 W0 E0 R0 U0 @65
8d3afe7d, run 1
commits n500 96/152/152 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @245
large n300 210/280/314 r166.4 k15264 c76.1 join5_company=314 W0 E0 R0 U0 @279
new-fleet n400 126/236/464 r63.9 k11547 c117.0 join5_feed=440 P437 W0 E0 R0 U0 @213
third-killed before=134/223 window=139/234 after=130/208 writes=125/928 others=132/205 W0 E1 R0 U12 @114
one-core-130 n3900 234/311/417 r7.9 k823 c5.3 join5_company=339 W0 E0 R0 U0 @227
wide-herd n411 217/273/296 r26.6 k408 c15.1 dashboard=296 S250 W0 E0 R0 U0 @218
wide n1000 138/235/283 r52.3 k20466 c53.1 search_ranked=253 W0 E0 R0 U0 @210
peak n1200 162/258/451 r30.0 k2469 c22.4 join5_company=387 W0 E0 R0 U0 @155
herd n396 215/280/307 r20.5 k922 c22.2 join5_company=293 S1391 W0 E0 R0 U0 @271
steady n800 133/213/260 r34.3 k16260 c33.2 join5_feed=241 W0 E0 R0 U0 @54

0.4.0, run 2
commits n500 94/150/152 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @242
new-fleet n400 120/237/291 r70.2 k16049 c156.3 point_email=291 P905 W0 E0 R0 U0 @217
third-killed before=134/213 window=131/177 after=125/174 writes=117/1105 others=131/196 W0 E1 R0 U5 @119
one-core-130 n3900 231/302/381 r8.0 k846 c5.0 join5_company=317 W0 E0 R0 U0 @225
wide-herd n411 218/282/323 r27.1 k451 c16.3 join5_feed=323 S258 W0 E0 R0 U0 @220
wide n1000 140/277/332 r46.4 k21683 c51.3 join5_feed=317 W0 E0 R0 U0 @217
peak n1200 186/295/431 r27.4 k4579 c25.5 join5_feed=313 W0 E0 R0 U0 @154
herd n396 216/315/320 r21.1 k928 c26.2 join5_company=320 S1303 W0 E0 R0 U0 @275
steady n800 134/219/258 r32.0 k16075 c32.6 range_notes=232 W0 E0 R0 U0 @56
8d3afe7d, run 2
commits n500 98/151/153 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @239
large n300 209/278/290 r165.7 k15592 c53.6 join5_company=290 W0 E0 R0 U0 @263
new-fleet n400 129/227/288 r64.5 k12069 c103.3 join5_company=288 P609 W0 E0 R0 U0 @223
third-killed before=128/214 window=134/253 after=130/227 writes=122/922 others=126/189 W0 E0 R0 U0 @118
one-core-130 n3900 226/301/407 r8.2 k884 c5.0 join5_company=317 W0 E0 R0 U0 @221
wide-herd n411 218/270/283 r25.9 k388 c14.3 join5_feed=283 S247 W0 E0 R0 U0 @212
wide n1000 140/229/266 r50.3 k20228 c49.0 search_ranked=251 W0 E0 R0 U0 @204
peak n1200 163/270/421 r29.0 k2539 c19.1 join5_company=361 W0 E0 R0 U0 @153
herd n396 217/288/305 r21.0 k943 c20.1 join5_feed=301 S1412 W0 E0 R0 U0 @267
steady n800 135/220/249 r34.9 k16190 c39.9 range_name=239 W0 E0 R0 U0 @56

0.4.0, run 3
commits n500 98/151/153 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @236
large n300 210/273/301 r137.4 k14986 c51.4 join5_company=301 W0 E0 R0 U0 @260
new-fleet n400 126/246/288 r66.8 k14676 c149.4 range_notes=266 P738 W0 E0 R0 U0 @211
third-killed before=133/222 window=130/242 after=134/175 writes=123/984 others=131/203 W0 E1 R0 U17 @112
one-core-130 n3900 230/310/446 r7.8 k845 c5.1 join5_company=322 W0 E0 R0 U0 @218
wide-herd n411 220/277/290 r27.1 k442 c17.1 list_view=290 S292 W0 E0 R0 U0 @208
wide n1000 141/270/327 r46.9 k21673 c52.1 join5_feed=319 W0 E0 R0 U0 @200
peak n1200 184/299/402 r27.3 k4094 c22.7 join5_company=363 W0 E0 R0 U0 @150
herd n396 216/304/366 r20.9 k948 c26.4 join5_company=324 S1281 W0 E0 R0 U0 @274
steady n800 131/211/261 r32.9 k16080 c31.4 join5_company=221 W0 E0 R0 U0 @52
8d3afe7d, run 3
commits n500 100/152/153 PUT 1.22,1.14,1.11,1.16,1.11 W0 E0 R0 U0 @237
large n300 208/277/326 r162.3 k15302 c53.8 join5_company=326 W0 E0 R0 U0 @255
new-fleet n400 121/230/249 r69.0 k13693 c108.5 join5_feed=242 P864 W0 E0 R0 U0 @214
third-killed before=133/208 window=125/250 after=130/220 writes=129/982 others=133/182 W0 E0 R0 U0 @110
one-core-130 n3900 231/307/432 r7.7 k833 c4.9 join5_company=344 W0 E0 R0 U0 @218
wide-herd n411 220/275/307 r26.4 k390 c15.0 join5_feed=307 S239 W0 E0 R0 U0 @207
wide n1000 140/239/266 r48.7 k18312 c48.9 join5_feed=252 W0 E0 R0 U0 @197
peak n1200 160/260/449 r29.3 k2509 c19.0 join5_company=360 W0 E0 R0 U0 @149
herd n396 214/291/315 r20.7 k925 c20.3 join5_company=315 S1276 W0 E0 R0 U0 @266
steady n800 135/215/245 r35.2 k16211 c33.1 join5_company=238 W0 E0 R0 U0 @53
```
