# Version 0.4.0 beside 0.3.0 and `baseline`

These are the runs behind [the benchmarks](../docs/benchmarks.md). Commit 9bac1adc, release 0.3.0 (82de12c) and
[`baseline`](baseline.md) alternated three times on an idle virtual machine with 32 AMD EPYC CPUs. The seed was 90417, which no
earlier run had used. Every run is below, and none was repeated. No answer was wrong.

## Method

The scenarios are those of `scripts/run_benchmarks.py`, with the `coldpage-bench` and the store of 9bac1adc for all three builds.
Scenarios on different CPUs ran at the same time. `baseline` ran only the first of each row, so it had fewer neighbors.

| CPUs | Scenarios, in sequence |
|---|---|
| 0 to 12 | `third-killed`; then `wide-herd`, `large` and `application-pages` on 0 to 5, beside `application` and `wide` on 6 to 11 |
| 13 to 18 | `peak`, `herd-preloaded` |
| 19 to 24 | `herd` |
| 25 to 30 | `steady`, `one-core-130`, `one-core-200`, `new-fleet` |

- With `--bin-dir`, each fork starts a process, which takes 0.2 s of CPU time over TLS. That made earlier runs of 0.3.0 start minutes late, or time out.
  So a temporary edit of three statements in `tools/bench/benchmark.cc` forked each build's tenants beforehand, and each run got a new copy of that store.
  The one-core scenarios of 0.3.0 still took about 25 s longer each, so its later scenarios in that row ran up to a minute later.
- `herd` had its default of 15 s of idle time. To fit the time limit, the other herds had 3 s, `baseline` ran 7 herds instead of 15, the tenants
  of `wide` had at most 600 MB, and `herd-5s` did not run.
- `--wakes` omits the history of tenants outside the trace. So in the two application scenarios, the nodes knew only the warm-up's statements.

## What the runs show

- The herd's p99 was 374 ms in the first run, and 279 and 273 ms in the others. No log explains the first.
- 0.4.0 sends more requests than 0.3.0 in every scenario but `new-fleet`. In `steady`, 2.8 of the further 6.4 are for leases, membership and fleet-wide state.
- `wide` is slower than on 0.3.0 in all three pairs, and so is the median of `one-core-130`. Neither cause was isolated.
- `baseline` moves a tenth of the bytes in `steady`, and has the better median in `peak`.
- `new-fleet` meets its target by preloading less: 409 to 789 of 1,607 databases in 90 s, where 0.3.0 nearly finishes.
- The kinds of the errors in `third-killed` were not printed. Answers are unchecked only after a write of unknown outcome.

A rehearsal of `third-killed` on 8 CPUs of a machine with a load average of about 100 overloaded `baseline`, with medians over 10 s.

## Raw output

A line has the count `n`, then p50/p99/maximum in ms. For each wake, `r` is requests, `b` those for leases, membership and fleet-wide state, `k` kB downloaded
and `c` ms of node CPU time. `L` is the load generator's lag at p99. `>2of7` counts the classes whose p99 exceeds 300 ms, and the slowest follow.
`S` is the scans' count and p50/maximum, and `P` the preloaded and placed databases. `REF`, `ERR` and `UNC` count refused, failed and unchecked requests.
`@` is the second of the run at which the scenario ended.

`third` has the count and p50/p99 of first queries before the failure (`pre`), of the killed nodes' tenants in the next 15 s (`win`) and afterwards (`aft`), of
their writes (`wr`), and of other tenants' first queries (`oth`). Its `c` is the CPUs that nodes used. `app-pages` has p50/p99 of pages.

```text
baseline, run 1
third pre273=168/321 win83=174/282 aft80=167/419 wr204=218/4162 oth329=168/278 rec0.0 c1.9 L1 ERR3 UNC79 @96
herd n188 306/520/549 r15.5 b0.2 k1524 c32.8 >7of7 range_notes=549 join5_feed=520 S22=347/1890 @130
peak n1200 170/293/639 r18.6 b0.8 k1444 c21.2 L0 >2of7 join5_feed=378 range_name=321 @128
steady n800 171/294/764 r18.3 b0.4 k1519 c19.4 L1 >3of7 point_id=606 join5_compa=389 @44
0.3.0, run 1
app-pages crm-300mb=472/1220 crm-30mb=264/372 joplin-300mb=341/497 joplin-30mb=159/185 r64 k65851 c294 @263
large n300 225/292/310 r81.1 b1.6 k38310 c71.1 L1 >1of7 join5_compa=310 @219
new-fleet n400 129/726/1205 r108.0 b20.4 k8462 c64.8 L0 >7of7 range_time=1205 P1606/1607 @298
wide n1000 139/252/277 r34.8 b2.5 k20772 c49.4 L2 >0of8 search_rank=277 @239
herd-pre n393 153/351/388 r8.2 b0.7 k1168 c17.3 >4of7 join5_compa=388 S57=154/1837 P717/717 @231
app n800 131/371/428 r46.4 b1.8 k56589 c98.0 L2 >1of2 joplin=405 @183
oc-200 n3900 262/500/712 r5.5 b0.0 k801 c4.5 L0 >7of7 join5_feed=543 @183
oc-130 n3900 215/307/393 r6.6 b0.0 k1000 c4.7 L0 >4of7 join5_feed=318 @122
wide-herd n422 366/614/651 r9.1 b0.7 k1213 c17.2 >8of8 dashboard=651 S28=346/531 @183
third pre273=130/361 win77=133/213 aft81=133/194 wr195=136/1034 oth334=133/241 rec0.0 c2.3 L1 UNC65 ERR2 @103
herd n393 264/513/560 r9.5 b0.7 k1542 c18.0 >7of7 join5_compa=556 join5_feed=513 S57=287/1950 @267
peak n1200 181/399/478 r20.7 b2.3 k4796 c20.6 L0 >4of7 join5_feed=451 join5_compa=390 @138
steady n800 131/224/303 r26.5 b1.1 k17221 c37.2 L1 >0of7 join5_compa=261 range_name=224 @51
0.4.0, run 1
app-pages crm-300mb=418/1224 crm-30mb=248/426 joplin-300mb=239/533 joplin-30mb=164/221 r83 k67001 c296 @256
large n300 210/272/315 r127.5 b4.6 k14699 c50.8 L1 >1of7 join5_compa=315 @209
new-fleet n400 122/236/341 r64.4 b26.6 k13385 c146.1 L0 >2of7 point_email=341 P409/1490 @283
wide n1000 140/267/330 r46.0 b4.2 k22334 c49.5 L2 >1of8 join5_feed=313 @238
herd-pre n393 117/208/215 r20.5 b0.9 k954 c21.4 >0of7 join5_compa=215 S57=132/1344 P717/717 @221
app n800 128/310/360 r60.4 b5.6 k55830 c96.5 L2 >1of2 joplin=318 @176
oc-200 n3900 252/438/804 r7.3 b0.1 k791 c4.5 L0 >7of7 join5_compa=491 @127
oc-130 n3900 232/304/477 r7.4 b0.2 k828 c4.9 L0 >2of7 join5_compa=329 @92
wide-herd n422 224/293/304 r27.2 b1.0 k506 c18.1 >2of8 join5_feed=304 S28=213/369 @174
third pre273=133/230 win69=134/211 aft77=134/213 wr219=127/1020 oth346=133/226 rec0.0 c2.6 L2 ERR3 UNC130 @100
herd n393 212/374/446 r18.9 b0.8 k1032 c25.3 >3of7 join5_compa=446 join5_feed=374 S57=196/1390 @266
peak n1200 188/307/380 r28.2 b5.4 k4342 c24.2 L0 >2of7 join5_feed=328 join5_compa=301 @132
steady n800 133/214/271 r32.7 b3.8 k16544 c33.3 L1 >0of7 join5_compa=230 range_name=230 @46

baseline, run 2
third pre273=165/408 win68=180/530 aft103=183/304 wr252=228/4024 oth321=171/306 rec0.0 c2.1 L1 ERR4 UNC90 @91
herd n188 305/559/564 r15.8 b0.2 k1515 c35.2 >7of7 range_notes=564 range_time=559 S22=351/1716 @131
peak n1200 175/299/642 r18.6 b0.7 k1454 c20.7 L0 >2of7 join5_compa=358 join5_feed=352 @129
steady n800 170/427/724 r18.3 b0.4 k1528 c17.9 L1 >5of7 join5_feed=494 range_name=461 @45
0.3.0, run 2
app-pages crm-300mb=527/1682 crm-30mb=279/498 joplin-300mb=354/661 joplin-30mb=170/231 r66 k66726 c383 @267
large n300 222/293/297 r82.0 b1.5 k36016 c76.7 L1 >0of7 join5_feed=297 @222
new-fleet n400 138/1123/1990 r111.8 b20.6 k9184 c76.8 L0 >7of7 join5_compa=1990 P1604/1607 @299
wide n1000 139/253/298 r34.7 b2.6 k20701 c53.5 L2 >0of8 dashboard=295 @242
herd-pre n393 145/387/411 r8.8 b0.7 k1157 c17.6 >3of7 join5_compa=411 S57=158/1855 P717/717 @233
app n800 132/380/472 r45.7 b1.8 k55819 c102.0 L3 >1of2 joplin=403 @185
oc-200 n3900 324/inf/inf r5.4 b0.0 k788 c4.9 L0 REF51 >7of7 range_time=inf @184
oc-130 n3900 219/321/610 r6.4 b0.0 k970 c5.0 L0 >5of7 join5_compa=347 @122
wide-herd n422 373/634/683 r9.1 b0.7 k1198 c19.0 >8of8 batch_recor=683 S28=349/561 @186
third pre273=131/226 win80=136/239 aft95=128/178 wr160=142/1193 oth317=133/228 rec0.0 c2.2 L1 ERR3 UNC31 @104
herd n393 267/543/928 r9.0 b0.7 k1632 c19.4 >7of7 join5_compa=674 join5_feed=594 S57=321/1897 @266
peak n1200 180/331/440 r21.2 b2.3 k4627 c20.2 L0 >3of7 join5_feed=366 range_name=337 @139
steady n800 131/208/250 r26.5 b1.1 k17244 c31.6 L1 >0of7 point_email=242 join5_compa=233 @51
0.4.0, run 2
app-pages crm-300mb=627/2158 crm-30mb=333/526 joplin-300mb=319/846 joplin-30mb=155/235 r83 k64619 c483 @257
large n300 213/278/288 r133.9 b4.6 k15002 c63.4 L1 >0of7 range_notes=288 @207
new-fleet n400 137/236/316 r69.3 b27.2 k14066 c180.0 L1 >1of7 range_time=316 P789/1607 @277
wide n1000 150/318/445 r45.5 b4.2 k21621 c75.1 L6 >4of8 join5_feed=376 @229
herd-pre n393 123/207/385 r20.2 b1.1 k970 c27.4 >0of7 range_name=238 S57=142/1416 P717/717 @230
app n800 124/290/373 r61.1 b5.5 k57137 c90.7 L2 >0of2 joplin=293 @174
oc-200 n3900 244/492/865 r7.3 b0.1 k808 c4.3 L0 >7of7 join5_compa=557 @130
oc-130 n3900 229/300/476 r7.4 b0.2 k818 c4.8 L0 >2of7 join5_compa=314 @95
wide-herd n422 218/283/314 r26.3 b0.9 k465 c16.2 >2of8 join5_accou=314 S28=197/338 @172
third pre273=130/223 win82=140/209 aft89=131/200 wr221=130/981 oth321=133/212 rec0.0 c2.7 L1 ERR3 UNC87 @98
herd n393 215/279/285 r19.5 b0.9 k1030 c30.4 >0of7 join5_compa=285 join5_feed=280 S57=210/1409 @261
peak n1200 182/287/358 r28.1 b5.4 k4318 c23.7 L0 >1of7 join5_feed=302 join5_compa=279 @130
steady n800 133/222/250 r33.0 b4.0 k16518 c34.8 L1 >0of7 join5_compa=248 join5_feed=225 @49

baseline, run 3
third pre273=169/277 win72=181/261 aft95=178/410 wr208=211/4047 oth325=168/377 rec0.0 c1.9 L1 UNC195 ERR6 @97
herd n188 290/533/565 r15.5 b0.2 k1506 c32.6 >7of7 range_notes=565 join5_feed=533 S22=339/1713 @130
peak n1200 170/300/498 r18.5 b0.7 k1436 c20.7 L0 >2of7 join5_feed=359 join5_compa=305 @129
steady n800 172/489/747 r18.8 b0.4 k1559 c19.6 L1 >6of7 join5_feed=582 range_name=539 @45
0.3.0, run 3
app-pages crm-300mb=490/1246 crm-30mb=261/402 joplin-300mb=322/696 joplin-30mb=174/223 r59 k63939 c297 @270
large n300 223/294/313 r83.1 b1.6 k36839 c72.3 L0 >1of7 join5_feed=313 @225
new-fleet n400 131/741/1145 r111.2 b20.6 k8457 c69.0 L0 >7of7 range_time=1145 P1606/1607 @298
wide n1000 138/259/321 r34.5 b2.5 k20686 c51.6 L3 >1of8 search_rank=321 @242
herd-pre n393 149/393/753 r8.1 b0.6 k1161 c18.1 >4of7 join5_compa=402 S57=156/2000 P717/717 @233
app n800 129/358/395 r46.0 b1.8 k55696 c99.1 L2 >1of2 joplin=371 @186
oc-200 n3900 248/444/695 r5.5 b0.0 k805 c4.3 L0 >7of7 join5_feed=488 @183
oc-130 n3900 222/338/818 r6.2 b0.0 k940 c5.2 L0 >6of7 join5_compa=391 @122
wide-herd n422 366/623/648 r8.9 b0.7 k1186 c18.2 >8of8 search_rank=648 S28=315/555 @189
third pre273=132/265 win73=137/234 aft96=132/226 wr177=123/1012 oth323=131/229 rec0.0 c2.1 L1 ERR3 UNC112 @105
herd n393 274/463/515 r9.2 b0.7 k1535 c18.6 >7of7 range_notes=471 join5_feed=465 S57=275/1900 @269
peak n1200 177/335/491 r20.3 b2.3 k4236 c18.8 L0 >5of7 join5_feed=414 range_notes=333 @139
steady n800 130/214/269 r26.6 b1.1 k17231 c32.0 L0 >0of7 join5_compa=265 join5_feed=238 @51
0.4.0, run 3
app-pages crm-300mb=508/1502 crm-30mb=259/492 joplin-300mb=350/826 joplin-30mb=175/239 r79 k66110 c380 @256
large n300 212/271/289 r133.3 b4.6 k14871 c63.6 L2 >0of7 join5_feed=289 @210
new-fleet n400 135/243/311 r63.8 b28.4 k12517 c177.5 L0 >1of7 range_time=311 P410/1595 @277
wide n1000 143/279/440 r45.7 b4.1 k21833 c60.9 L5 >2of8 search_rank=440 @230
herd-pre n393 123/265/280 r19.8 b0.9 k957 c26.8 >0of7 join5_compa=280 S57=135/1416 P717/717 @221
app n800 129/314/379 r59.9 b5.5 k55243 c109.4 L4 >1of2 joplin=336 @177
oc-200 n3900 290/inf/inf r6.9 b0.1 k723 c4.9 L0 REF108 >7of7 range_time=inf @127
oc-130 n3900 236/347/640 r7.4 b0.2 k812 c5.7 L0 >6of7 join5_compa=382 @92
wide-herd n422 223/285/361 r27.3 b0.9 k498 c19.6 >2of8 join5_accou=361 S28=187/287 @175
third pre273=133/224 win87=137/372 aft94=137/242 wr203=130/1415 oth311=136/243 rec0.0 c2.9 L2 UNC51 ERR2 @100
herd n393 208/273/287 r18.9 b0.9 k1024 c29.8 >0of7 join5_feed=282 join5_compa=274 S57=203/1414 @261
peak n1200 184/286/392 r28.1 b5.4 k4286 c25.5 L0 >2of7 range_notes=311 join5_feed=308 @132
steady n800 133/201/263 r33.0 b3.9 k16257 c33.2 L1 >0of7 join5_compa=260 point_email=221 @46
```

## Figures of earlier builds

The manual had the following until these runs.

One virtual machine with AMD EPYC cores runs the nodes, the load and the
[simulated store](../tools/README.md#profiles): 40 to 150 ms a request, over TLS. Amazon S3 was not measured.
Figures are of release 0.3.0 (commit e46ca7a), except those marked ‡, which are of 0.2.0 (e655cd2), and those that name a commit.
Unless stated otherwise, settings are the defaults, all processes share 7 or 8
cores, times are in ms, and a range covers three runs. Every answer was compared with stock SQLite, and none
was wrong. The journal has the runs of [0.3.0](fix-costs.md) and
[0.2.0](mechanisms.md#runs-of-commits-ee1d0e2-and-e655cd2). Other
pages have the figures for [200 nodes](../docs/scale.md) and [faults](../docs/guarantees.md).

The commands use these [workloads](../tools/workload/README.md):

```sh
make && export PATH=$PWD/build/bin:$PATH
generate() {
  mkdir -p /tmp/templates /tmp/$1 && ln -sfn /tmp/templates /tmp/$1/templates
  python3 tools/workload/generate.py /tmp/$1 --seed 23 "${@:2}"
}
replay() { coldpage-bench replay /tmp/$1 --tls "${@:2}"; }
generate first --tenants 2000
generate large --tenants 300 --size-mb 2000 --wakes-per-minute 750
generate capacity --tenants 3900 --wakes-per-minute 7800 --max-size-mb 200
generate herd --scenario herd
generate writes --scenario sessions
```

### A tenant's first query

Tenants wake at 1,500 a minute on 8 nodes. A *cold* node holds nothing of the tenant. A
[*preloaded*](../docs/guides/preload.md) node has its planning metadata on disk, which cost 2 MB and 11 requests a tenant beforehand.
The clock runs at the client, from the scheduled time to the last row, through a random node. Costs include
background work, such as [hydration](../src/snapshot/README.md).

| `replay first` | Cold | Cold, `--node-arg=--no-hydration` | `--preloaded --wakes 1200` |
|---|---|---|---|
| p50 | 130 to 132 | 160 to 162 | 91 to 94 |
| p95 | 173 | 224 to 226 | 131 to 133 |
| p99 | 213 to 218 | 245 to 253 | 143 to 147 |
| Maximum | 269 to 288 | 277 to 297 | 159 to 172 |
| Store requests per wake | 27 | 18 | 23 |
| MB per wake, both directions | 18 | 2.6 | 17 |
| Node CPU time per wake | 33 to 34 | 14 to 15 | 32 to 34 |

| Tenant size | Cold wakes | Cold p50 | Cold p99 | Preloaded p99 |
|---|---|---|---|---|
| 5 MB | 487 | 118 to 122 | 169 to 173 | 136 to 140 |
| 12 MB | 554 | 127 to 129 | 172 to 173 | 136 to 141 |
| 30 MB | 497 | 128 to 132 | 174 | 140 to 143 |
| 80 MB | 247 | 139 to 143 | 174 to 182 | 148 to 153 |
| 200 MB | 145 | 158 to 161 | 238 to 249 | 154 to 167 |
| 600 MB | 46 | 161 to 165 | 254 to 269 | 151 to 172 |
| 2 GB | 24 | 189 to 200 | 259 to 288 | 155 to 159 |

Below 100 wakes, the p99 is the slowest wake.

#### Other conditions

| Condition | `replay` arguments | p50 | p99 | Requests |
|---|---|---|---|---|
| Only 2 GB tenants | `large --nodes 3 --warm-up 40 --settle-s 1` | 223 to 228 | 293 to 300 | 81 |
| The same, preloaded‡ | Also `--preloaded --node-arg=--cache-size=4GiB` | 130 to 137 | 202 to 218 | 97 to 101 |
| Copies of a request have one delay‡ | `first --profile correlated --nodes 4 --wakes 700 --warm-up 100` | 144 to 152 | 281 to 297 | 17 to 18 |
| The same, preloaded‡ | Also `--preloaded` | 126 to 129 | 163 to 164 | 12 |

| `replay first --wakes 800 --warm-up 100 --settle-s 2`‡ | p50 | p99 | Requests |
|---|---|---|---|
| No other option | 135 to 136 | 228 to 244 | 27 to 28 |
| `--profile realistic`: slow start and short-lived connections | 136 to 139 | 235 to 240 | 28 |
| `--profile heavy-tail`: 1% of requests take up to 1 s | 135 to 141 | 239 to 261 | 28 |
| `--node-arg=--max-copies=1`: no hedging | 148 to 153 | 294 to 307 | 19 |
| `--no-fleet-state`: no size classes or known statements | 137 to 143 | 335 to 371 | 25 to 26 |

### Applications

Recorded statements of django-crm and Joplin, on synthetic rows of about 30 and 300 MB. The recordings are
not part of this repository, and were also used for tuning. Each of 800 tenants runs one statement that takes
under 20 ms on warm SQLite (`--nodes 2 --speed 0.5 --warm-up 60 --history-speed 2 --settle-s 2`). Each of 60 loads one CRM page, with a mean
of 375 statements and one request for each (`--nodes 2 --warm-up 10 --history-speed 8`, 120 pages a minute).

| Measure‡ | Cold | Preloaded |
|---|---|---|
| A first statement, p50; p99 | 129 to 131; 331 to 352 | 93 to 95; 231 to 239 |
| Its requests; MB downloaded | 44; 54 | 39; 54 |
| A page at 30 MB, p50; p90 | 277 to 286; 384 to 402 | 253 to 307; 437 to 659 |
| A page at 300 MB, p50; p90 | 474 to 499; 709 to 780 | 486 to 581; 707 to 1,024 |

The preloaded column is from other machines, whose CPU times were up to a quarter higher.

The generated `--scenario pages`, at 120 pages a minute with `--nodes 2 --warm-up 40`:

| Page‡ | Cold | Preloaded |
|---|---|---|
| Six dependent reads at 30 MB, p50; slowest of 30 | 177 to 187; 262 to 445 | 165 to 171; 201 to 222 |
| At 200 MB | 253 to 264; 330 to 373 | 185 to 187; 244 to 377 |
| At 2 GB | 805 to 844; 979 to 980 | 601 to 609; 731 to 831 |
| A read and then a write (`--page-reads 1`), p50 of 64 | 286 to 289 | 242 to 249 |

### Load

| Load | Cores | `replay` arguments | p50 | p99 |
|---|---|---|---|---|
| 130 cold wakes a second on one core | 4 | `capacity --nodes 1 --node-cpus 1 --settle-s 1` | 203 to 214 | 302 to 336 |
| 100 a second‡ | 4 | Also `--wakes 2000 --speed 0.77` | 190 to 196 | 278 to 303 |
| A herd of 1,500 simultaneous wakes: lookups | 32 | `herd --nodes 16 --node-cpus 2` | 267 to 309 | 424 to 518 |
| Its ranges and joins | | | 349 to 519 | 514 to 754 |
| Its scans | | | 518 to 760 | 726 to 2,869 |

The herd's ranges also cover its query classes.

#### Herds with a large fleet's shares

These figures are of commit a4b8c34, of version 0.4.0, in three runs that alternated with those of 0.3.0. [`coldpage-bench herd`](../tools/README.md#herds) ran herds of 30 simultaneous wakes on 4 nodes and 6 CPUs:
`scripts/run_benchmarks.py /tmp/benchmarks herd herd-preloaded wide-herd wide-herd-preloaded --seed 6113 --idle-s 3`. Times cover about 410 wakes and exclude scans, and costs include them.
The host delayed the CPUs in one run of each build, and that run is the slowest in most rows.

| Workload | p50 | p99 | p99 of 0.3.0 | Slowest scan | Requests; MB; CPU ms for each wake |
|---|---|---|---|---|---|
| `crm`, up to 2 GB | 213 to 222 | 284, 286, 414 | 499 to 646 | 1.8 s | 21 to 24; 0.8; 22 to 28 |
| The same, preloaded | 117 to 121 | 213 to 222 | 320 to 497 | 1.6 s | 21 to 22; 0.7; 17 to 19 |
| `suite-uuid`, with over 150 tables, up to 200 MB | 221 to 230 | 274, 303, 350 | 599 to 677 | 0.3 s | 28; 0.5; 18 to 21 |
| The same, preloaded | 123 to 125 | 194 to 232 | 331 to 342 | 0.3 s | 17; 0.3; 14 to 15 |

No herd of that seed has a whole scan of a 2 GB tenant. One such scan reads 582 MB, and takes about 7 s in a herd.

#### Version 0.4.0 beside 0.3.0

These scenarios of `scripts/run_benchmarks.py` are from the same runs, except those marked §, which are of commit 8309b2a.
Six scenarios ran at once, each on 4 or 6 CPUs of its own. The one-core scenarios of 0.3.0 start later, and so ran beside fewer others.

| Scenario | p99 | p99 of 0.3.0 | Requests; CPU ms for each wake | The same in 0.3.0 |
|---|---|---|---|---|
| `steady` | 219 to 228 | 231 to 234 | 34; 34 to 38 | 27; 36 to 40 |
| `herd-1s`: a herd that arrives over 1 s | 279 to 322 | 626 to 804 | 24 to 25; 33 to 42 | 17; 21 to 24 |
| `peak`§: each node's share of 30,000 wakes a minute on 200 nodes | 300 to 318 | 337 to 369 | 24 to 25; 22 to 23 | 21; 20 to 23 |
| `application`: recorded first statements | 319 to 373 | 361 to 440 | 56 to 60; 101 to 117 | 44 to 46; 105 to 126 |
| `large`: only 2 GB tenants | 269 to 314 | 294 to 324 | 121 to 127; 58 to 67 | 77 to 84; 77 to 99 |
| `correlated`§ | 270 to 295 | 277 to 296 | 19; 28 to 41 | 19; 34 |
| `realistic`§ | 214 to 229 | 223 to 234 | 29 to 30; 33 to 35 | 27 to 28; 35 to 39 |
| `one-core-130`: 130 wakes a second on one core | 313, 316, and 988 with 0.2% failed | 305 to 381 | 8 to 9; 5.4 to 6.2 | 7; 4.8 to 5.4 |
| `one-core-200` | 3 to 21% failed | 355 and 483; 10% failed in one run | 7 to 8; 5.0 to 5.1 | 5 to 6; 4.0 to 5.1 |

### Warm lookups

These figures are of version 0.4.0, on 4 CPUs of the machine while other jobs overloaded it. Each node has one core, and each read looks up
one row by its id in a tenant of 5 MB. The time covers all nodes' CPU time, including their background work, and every answer is checked.

```sh
generate warm --tenants 500 --size-mb 5
coldpage-bench warm-reads /tmp/warm --class point_id --node-cpus 1 --client-threads 2 --duration-s 3 OPTIONS
```

| Case | Options | Runs | µs of CPU time for a lookup |
|---|---|---|---|
| At the owner: 16 tenants, 64 connections | `--queries 20` | 3 | 22 to 26 |
| Forwarded | `--queries 20 --nodes 2 --forwarded` | 3 | 42 to 52 |
| Mostly idle: 400 connections, 2,000 reads a second | `--queries 20 --clients 400 --read-rate 2000` | 3 | 106 to 121 |
| Zipf traffic over 2,000 tenants | `--queries 4 --tenants 2000 --zipf` | 2 | 53 to 63 |

### Commits and stored size

A commit takes 96 to 98 ms at p50 and 150 to 152 ms at p99: `coldpage-bench commits /tmp/writes --tls --commits 100 --warm`.
The other figures are of commit ee1d0e2, with `--commits 200`, and the rig's `stored_bytes` after `coldpage import`.
A commit takes 1.1 PUTs with background work. Over the workload's sizes, the store holds 0.63 times the bytes of the files.

| Tenant size | 5 MB | 12 MB | 30 MB | 80 MB | 200 MB | 600 MB | 2 GB |
|---|---|---|---|---|---|---|---|
| kB uploaded per commit | 53 | 63 | 116 | 212 | 213 | 219 | 30 |
| Stored bytes per byte of the file | 0.81 | 0.82 | 0.85 | 0.85 | 0.61 | 0.50 | 0.44 |

### The extension in a new process

From the open to the last row, on commit ee1d0e2: `tools/vfs_bench/cold_open.py WORKLOAD --count 30 --jobs 2 --vfs ...`.

| Tenant size | 5 MB | 30 MB | 200 MB | 600 MB | 2 GB |
|---|---|---|---|---|---|
| p50 | 191 to 212 | 218 to 226 | 247 to 270 | 297 to 338 | 336 to 382 |
| Slowest of 30 | 270 to 298 | 267 to 285 | 327 to 353 | 507 to 558 | 486 to 563 |

### Cutover

Measured before ee1d0e2, on 8 cores under the reference profile. Imports now also check indexes, which takes longer.

| Command | Result |
|---|---|
| `import FILE NAME --update` of 100 MB after 100 scattered row changes, 10 runs | 0.56 to 0.72 s and 1.5 MB uploaded; up to 0.88 s while a node owns the database, or with an index repair |
| `import DIRECTORY --update` of 1,000 cached files of 5 MB | 238 to 241 MB/s if they are new; 1.7 s if they are unchanged |

### Comparison

These figures are of 0.2.0, and ratios are within one run. Above 1, that release is faster.

| Design, on the same cold queries | p50 | p99 | Ratio at p50 | Ratio at p99 |
|---|---|---|---|---|
| Parallel download of the compressed file | 157 to 158 | 1,570 to 1,768 | 1.2 | 5.9 to 7.8 |
| One page per request | 2,627 to 2,776 | 18,083 to 19,276 | 20 to 21 | 70 to 86 |
| Litestream VFS 0.5.17 with its defaults, against the extension | 3,903 to 4,031 | 17,257 to 18,787 | 17 to 18 | 39 to 45 |

`replay first --wakes 600 --baselines 300` runs the first two inside the client. The download takes 41 requests
and 31 MB on average. Up to 80 MB, its p99 is about Coldpage's; its overall p99 is that of 2 GB files. Litestream's
row is from `cold_open.py --count 30 --jobs 8` on 5, 30 and 200 MB.

| Ratio to an earlier build | a23bdae | fd1fa6e | [`baseline`](baseline.md) |
|---|---|---|---|
| Cold first query, p50 | 1.3 | 1.3 | 1.3 |
| Cold first query, p99 | 1.3 to 3.4 | 1.1 to 1.2 | 1.5 to 1.6 |
| Applications' first statement, p99 (ee1d0e2) | 1.0 | 6.9 to 7.4 | 7.1 to 7.3 |
| Cold CRM page at 30 MB; 300 MB, p50 | 4.3 to 4.7; 3.1 to 3.3 | Not run | Not run |
| 130 wakes a second on one core, p99 (ee1d0e2) | 1.2 to 2.5 | 1.3 to 1.8 | 2.9 or more |
| Lookups in a herd, p99 (ee1d0e2) | 1.7 to 3.1 | 1.8 to 2.2 | 6.6 to 8.4 |
| A commit, p50 and p99 (ee1d0e2) | 1.0 | 1.0 | Not run |
| Warm lookups a second | 0.55 to 0.97 | 0.63 to 0.86 | 1.2 |

In that comparison, warm lookups are slower than in a23bdae, which also moves a seventh of the bytes for a wake, uploads 30 to 58 kB
per commit, and stores 0.44 times the files. Its cold p99 varies with the load of the host; in its best runs the
ratio is 1.1 to 1.2.

### Other measurements

The journal has the conditions and results for [full-text search](application-tail.md),
[overload and isolation](admission-control.md), [cache sizes](index-preload.md),
and [import and export](bulk-paths.md).
