# The baseline commit

The tag `baseline` is commit 2788854f92cbb8de05407756651d58868b80efe3, the first on which
`make demo` answers a cold five-table join and survives a node kill. Later versions are measured
against it.

It already has the join index, the boot hint and hedging, because the studies had shown that nothing
less meets 300 ms, and the parts were written in parallel. The ratio to it therefore understates
what those mechanisms gain; `mechanisms.md` has each one's own gain.

`coldpage-bench replay WORKLOAD --wakes 1500` on the `steady` scenario, seed 1, 8 nodes, reference
profile. One run, on 32 cores shared with compilers (load average about 30).

| Tenants | Wakes | p50 ms | p99 ms | Requests | MB, both directions | CPU p99 ms |
|---|---|---|---|---|---|---|
| All | 1,500 | 170 | 254 | 17.1 | 1.06 | 14.8 |
| 5 MB | 369 | 153 | 244 | 10.8 | 0.50 | 7.0 |
| 12 MB | 421 | 165 | 234 | 12.8 | 0.80 | 7.3 |
| 30 MB | 357 | 176 | 254 | 15.6 | 1.40 | 13.7 |
| 80 MB | 215 | 193 | 256 | 27.8 | 1.07 | 16.7 |
| 200 MB | 97 | 211 | 273 | 28.4 | 1.97 | 13.4 |
| 600 MB | 36 | 214 | 277 | 47.1 | 3.41 | 18.6 |
| 2 GB | 5 | 246 | 271 | 57.2 | 4.96 | 27.8 |

No answer was wrong, and no wake took over 281 ms. With background traffic there were 17.7 requests
a wake, 1.3 of them PUTs.
