# Running at 2 million tenants and 200 nodes

docs/scale.md has the figures. Each is from one run; none was repeated three times.

| Run | Build |
|---|---|
| Soak | About 8b24930 |
| Cold queries, first bill | About b9ddb9e |
| 5,000 open tenants; 1,000 nodes | 9d19dec; 2bc1c19 |
| Faults | 4179a1d |
| Adding, removing, restarting | From 4179a1d to a81ea5d |
| Second bill, wakes on one core | a81ea5d |

## Sharding the rig

200 nodes open 2,600 connections and read 370 MB a second, and one machine carried about 250 MB/s.

- A streaming proxy in front of rigs with delays was not built. Each cancelled duplicate would close
  a connection across the network, and the network's time would add to the delay.
- Chosen: the gateway is the rig itself, with its storage step sent to `instant` shards during the
  delay. It reuses the delay, fault and counter code, and keeps its connections. The price is that
  replies are buffered: a 7 MB round took 530 to 760 ms in the slow-query log.
- Keys are routed by their whole hash, which needs no knowledge of the layout. A listing then asks
  every shard, so `list` reaches only 2,400 names a second.
- 50 machines forked 2 million tenants in under 5 minutes, and their concurrent updates of the
  fleet-wide size table all succeeded.
- Checking 500,000 answers took 4 to 5 minutes on 8 half-idle cores. SQLite's memory statistics, which
  take a global lock, are now off in the benchmark. The gain was not timed.

## 1,000 nodes never recovered from an overload

800 nodes joined 200 at once, with 12 nodes on each core. After 80 s each still knew only 320 to 710
members, sent 13 to 38 store requests a second, and lost its lease repeatedly. The loop was: a lease
expires; the node announces itself to all others; those requests time out; it suspects their targets;
it probes each of them every second, and reads their leases at every refresh.

Now probes and those lease reads are limited to 32 members a round, an announcement ends after 2 s
and is not repeated for 100 ms a member, and its timeout causes no suspicion. The same start converged
in 41 s. The four limits were not measured separately. The remaining cost is one lease read for each
pair of nodes; taking the URLs from a peer would remove it, and was not built.

A killed node stays listed for up to two refreshes, 12 s. A refresh every 3 s would meet 8 s for
another $450 a month at 200 nodes. It was left, because placement skips a peer on its first failure.

## Open tenants

| Shares of the memory limit: databases, idle connections | Limit | Open | RSS MB | Of that, cache |
|---|---|---|---|---|
| 1/8, 1/5 | 2 GiB | 2,287 | 1,820 | 537 |
| 3/8, 1/16 | 3 GiB | 4,347 | 2,221 | 805 |
| 3/8, 1/16 | 3,700 MiB | 5,000 | 2,505 | 970 |

An idle connection (190 kB) keeps its database (280 kB) open, so the first budget was not enforced.

## The bill

| Build | GETs a second | Of them duplicates | PUTs a second | Upload MB/s | $ a month |
|---|---|---|---|---|---|
| First | 12,360 | 7,820 | 847 | 92 | 25,800 |
| Later hints | 11,010 | 7,000 | 675 | 25 | 22,100 |
| And no duplicates for awake tenants | 5,060 | 1,170 | 629 | 24 | 15,300 |

The wrong guess was that storage or leases would be the largest item. It was duplicate GETs for the
cache misses of tenants that were already awake. Next came boot hints: most commits of a sparse writer
were followed by 3 idle seconds, and so by a 370 kB hint that no wake read. After its first time, a
hint is now stored only shortly before eviction. The last two rows are scaled from 40 nodes each,
whose commit rates were 370 and 328 a second, against 352 in the first.

## Writes to a failed node: not fixed on the main branch

On a few nodes, one request tells the whole cluster's clients of a failure soon enough. On 200, each
node has to find out by itself, and about one write a second goes to each failed node. Nearly every
such write in the first 12 s had an unknown outcome. After a power loss, pooled connections to the
rebooted hosts still failed 5 writes more than 3 minutes later.

Commit f08b7c5 (branch `scale-probe`) sends a probe before a write, on the same connection, unless it
had a reply within 250 ms. A failed probe proves that the write did not run, so the write goes to the
next node. It passes its unit test. It was not run on a cluster, and
`test_paused_node_is_replaced_and_rejoins` still expects the unknown outcome, so it is not merged.
