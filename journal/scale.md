# Running at 2 million tenants and 200 nodes

docs/scale.md has the figures of the third series, below. It had those of this first one until 599f396, of which
only the herd and some membership changes were run three times.

| Run | Build |
|---|---|
| Soak | About 8b24930 |
| Cold queries, first bill | About b9ddb9e |
| 5,000 open tenants | 9d19dec |
| Adding, removing, restarting | From 4179a1d to a81ea5d |
| Second bill, wakes on one core | a81ea5d |
| First faults; first 1,000 nodes | 4179a1d; 2bc1c19 |
| Faults, active tenants' latency, cleanup, `gc --all` | 0f789a9, which has the forwarding of contending writes that was removed later |
| 1,000 nodes | f9a2e75 |
| Herd | 4af6d88 |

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
- With 8 shards, which carry about 2 GB/s, the herd had p50 576 ms, p99 1,808 ms and a maximum of
  3,360 ms. With 24 shards and f9a2e75, p50 was 305 to 352 ms and p99 988 to 1,120 ms, but the
  slowest scan took 10 to 14 s. Build, trace, shard count and background traffic all differ between
  the two.
- Checking 500,000 answers took 4 to 5 minutes on 8 half-idle cores. SQLite's memory statistics,
  which take a global lock, are now off in the benchmark. The gain was not timed.

## 1,000 nodes never recovered from an overload

800 nodes joined 200 at once, with 12 nodes on each core. After 80 s each still knew only 320 to 710
members, sent 13 to 38 store requests a second, and lost its lease repeatedly. The loop was: a lease
expires; the node announces itself to all others; those requests time out; it suspects their
targets; it probes each of them every second, and reads their leases at every refresh.

Now probes and those lease reads are limited to 32 members a round, an announcement ends after 2 s
and is not repeated for 100 ms a member, and its timeout causes no suspicion. The same start
converged in 41 s. The four limits were not measured separately.

## The member directory

Each node still read each lease once, and a killed node stayed listed for two refreshes, 12.2 s.

| Option | Verdict |
|---|---|
| List every 3 s | Another $450 a month at 200 nodes, and no help for a mass start. |
| A joining node takes the URLs from a peer | Helps only the joining side. |
| Each node probes its successor, and broadcasts a failure | Brings back the requests from each node to each under overload. |
| Gossip with a random peer | About 7 rounds, each on a new connection. |
| Random nodes list, 4 times a second in all, and publish one object that all poll every 1.5 s | Built. It needs no leader, and a GET costs a twelfth of a LIST. |

One listing now decides, from modification times on the store's clock. A kill takes 4.9 to 6.0 s. A
node sends 2.15 requests a second instead of 1.63, and the item costs $2,820 instead of $3,080. Idle
CPU was 6.8 to 9.6 ms a second, against 4.7 to 5.2 on other machines before; the cause was not
sought.

The first start of 800 failed. Their announcements delayed the store's replies past 4 s, and about
120 nodes exited on that timeout. Now a node repeats its first listing, and does not announce itself
if it sees more than 32 unknown leases. With both changes all started, in 8.5 s from the launch,
which misses 8 s. Leases still expired on 8 of the 20 machines, on some again 20 s later. The rig
closes idle connections after 20 s, and 40 nodes on a machine then reopen 64 each; that cause is a
guess.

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
cache misses of tenants that were already awake. Next came boot hints: most commits of a sparse
writer were followed by 3 idle seconds, and so by a 370 kB hint that no wake read. After its first
time, a hint is now stored only shortly before eviction. The last two rows are scaled from 40 nodes
each, whose commit rates were 370 and 328 a second, against 352 in the first.

Most misses are first reads of a frame, so a larger disk cache gains little. With 200 tenants on one
node for 6 simulated hours, the GETs for each request were 3.04 in the first 15 minutes, 1.68 in the
rest of that hour, and 1.27 in the last hour. With 8 GiB instead of 1 GiB they were 2.95, 1.59 and
0.83. Fetching a small active tenant whole was not built: tenants up to 30 MB cause half of those
GETs, about $900 a month, and would take most of the default disk cache. In a steady state the
largest item is therefore the commits, which are already one PUT each.

`gc --all` used 360 MB after 12,000 tenants and grew by 6 kB a tenant, because it kept their handles
and segments. It now drops them after each page of the listing, and stays at 92 MB.

A cleanup after the grace period costs 1 LIST, 2 PUTs and 4 GETs, and one after the restore window 1
LIST, 1 PUT and 2 GETs. The CLI rounded its markers up to the nodes' default interval of 5 minutes,
whatever its grace period. That is the likely cause of one fault test run in which a tenant stored
4.06 times a fresh import after two compactions by the CLI. The rounding is now at most the grace
period.

## Writes to a failed node

On a few nodes, one request tells the whole cluster's clients of a failure soon enough. On 200, each
node has to find out by itself, and about one write a second goes to each failed node. Nearly every
such write in the first 12 s had an unknown outcome. After a power loss, pooled connections to the
rebooted hosts still failed 5 writes more than 3 minutes later.

- A separate probe before a write, on the same connection, unless that had a reply within 250 ms,
  was built and only unit-tested. It leaves those 250 ms open, and needs a time for each connection.
- Chosen: `Expect: 100-continue` on every forwarded request that can commit. The server already
  supported it. It costs one round trip between nodes, and a peer that does not answer within 480 ms
  never receives the body. A request whose pooled connection is reset is sent on another.

| Failed writes | Before | After |
|---|---|---|
| Destroy 1 node; destroy 20 | 8; 191 | 0; 4 |
| Pause 20 | 296 | 7 |
| Power loss on 20 | 257 | 11 |
| Cut 20 off from their peers | 428 | 269 |

The member directory was in the same build. It can explain little of that, since no write that was
sent after the kills, pauses and power losses failed.

A node that is cut off from its peers could be asked for a release through the store, as a lease
holder without a URL is. That was not built: the poll costs $210 a month, and frees one database a
second on each node. The cold maximum of those tenants is the 240 ms timeout plus a cold query. The
earlier 776 ms was a maximum of under 100 wakes too; the gain to a p99 of 574 ms is from more
samples.

## A node without the store

Such a node sent heartbeats until its lease expired, so a cold read took up to 3,011 ms. Only then
did another node start to watch the lease, so a write took 7.5 s.

- Asking two peers to watch an overdue lease was written and never built. It does nothing for reads.
- Chosen: the scheduler reports silence once three small requests have had no reply for 1.5 times
  its p99 latency. From 240 ms on, heartbeats say so. The entry node then runs a read itself, and
  starts the watch. From 1 s on, the node refuses forwarded writes. One slow request moves nothing.

Cold p99 is 366 ms. On three otherwise idle nodes on one machine, with a new write every 250 ms, the
first succeeded after 4.5 to 5.7 s in 12 runs. On nodes that were 8 s old it took 5.4 to 6.3 s in 6
runs, probably because a node without a latency estimate waits for 1 s. After a pause it took 4.4 to
4.5 s, and after a kill 3.9 to 4.4 s.

## A hot tenant under overlapping faults

A probe client went 40 to 60 s without a successful write. The guess was that nodes which disagree
about the placement take the database from each other. So a new write on a node that was not the
placement node in its own view was forwarded, instead of requesting a release (0f789a9 has it). Over
251 faults, p50, p90 and the maximum were 7.0, 19.0 and 41.8 s before, and 7.5, 20.9 and 40.6 s
after. It was removed. In five of the longest cases, other clients of that tenant committed at most
about 8 s apart. The probe's own attempts took up to 19 s each, while a new fault began every
second.

# The second series: hydration, preload and the polled lease

The 200 nodes ran d0aa590. The rig, the load and the imports were e202a54, and the rehearsal on 32 nodes fd52a04.

## A rig for 5,000 MB/s

| Problem | Tried or considered | Chosen |
|---|---|---|
| Buffered replies | | A gateway forwards a body as it arrives. Its gain was not timed alone. |
| A new fleet reads 2.9 TB, and a machine carries 250 MB/s | 40 or more shards | Gateways hold the 1.4 GB of bodies that forks share. A shard still answers each request. |
| One limit for 100 gateways | None is too easy: a starting fleet fills the link for 7 minutes. 50 MB/s each is too hard: a single wake needs more. | Gateways exchange their transfer counts every 10 ms. That took 2 cores of the coordinator. |
| No way to tell the rig's delay from the product's | | The rig counts its late replies, and nodes.py samples steal time. |

In the rehearsal, one machine of 16 had 22 of the 25 wakes above 420 ms, and the most steal time.

These mistakes spoiled runs:

- Nodes restarted with the address of a gateway without delays.
- A cache directory on a file system of 8 GB. The node lowered its cache size, and reported `complete`
  with 1,200 of 9,800 databases.
- All writes failed after 20 minutes of the rehearsal, while reads worked. The two shards' memory file
  systems were probably full; they were gone before that could be checked. A later store did fill up.
- Loading the gateways' replicas while 100 machines forked tenants made the forks time out. Do one
  after the other. The first forks also took 3 minutes, since one gateway copied every replica to every shard.
- `populate` forked in order of size, so nodes preloaded the 2 GB tenants first. It now shuffles.

## The bill

Requests were counted by key pattern on 3 nodes with 200 active tenants and 7.5 visits a minute each, and
scaled to 200 nodes. Each tenant had 0 to 100 earlier commits, because a fresh fork does not flush for
hours. The caches had 6,500 MiB and no idle tenants. One run each, counted over 6 to 8 minutes:

| A second | 78f52f1 | a9cf273, with the flush at 64 KiB, and disk writes after 60 s of use |
|---|---|---|
| Commits; flushes | 323; 9.1 | 335; 5.4 |
| PUTs of objects and hints | 29.6 | 16.6 |
| PUTs of cleanup markers | 7.1 | 4.0 |
| Wakes without a takeover, of active tenants that were closed | 9.3 | 3.2 |
| Active tenants' GETs of objects | 919 | 481 |

| Finding | Change | Gain a month |
|---|---|---|
| Visits of 2 s were written to the disk cache, and evicted the active tenants | Only after 60 s of use | $460, measured above |
| A sparse writer's flush is 4 PUTs | At 96 KiB if the log spans a minute | $350, calculated from 35 commits for each 32 KiB |
| Each such flush caused a cleanup that found nothing | One marker at the expiry of its versions | About $400, calculated |
| 8% of the least active tenants' pauses exceed 5 minutes | Close after 15 | Under $50 |
| Three polls every 2 s | Fleet-wide state every 40 s, and the change log every 8 s | $180. If the state changes often, up to $1,250 of listings |
| Preload files lost and regained their unused sections without end: 1,600 GETs a second, on 5 nodes with 16 GiB and 10,000 tenants each | A fixed order, no double count of active files, and a margin | About $1,500: the 200 nodes sent 130 to 300, while up to four were still loading |

The wrong guess was that a fleet without idle tenants would show every item. The last one, which was the
largest, needs a cache whose required files almost reach its half.

The first attempt (fd52a04) flushed every log at 64 KiB. A sustained writer at 2 GB then uploaded 106 kB a
commit instead of 98, with 1.07 PUTs instead of 1.12, at store delays of 2 to 4 ms. That rate adds about 20 kB
of request records to both. Such a writer now flushes at 32 KiB again. A sparse one uploads about 50 kB a commit.
A longer log did not slow cold wakes: p99 was 250, 250 and 244 ms with 23 commits in it, and 241, 248 and 246
with 47. A full log of 96 KiB was not timed.

The steady flush rate of the final rule was not measured. `coldpage-bench prepare` drops the caches, which
flushes every log above 32 KiB, so the aged tenants flushed only 0.5 times a second. In that run (e202a54,
6,500 MiB) active tenants sent 1,077 GETs a second, twice as many as above. The cause was not found.

Not built: a takeover only at the second request ($330, and a round for each login), fewer duplicates ($250),
and a slower poll of `deletions` ($100, and deleted data stays longer in caches).

## Preload on a shared link

With 25 MB/s for each of 32 nodes, nodes were busy for a quarter to half of the time. Each busy state cancelled
the manifest reads that rank the databases, so the first file was loaded after 210 s. Those reads now continue,
and the 200 nodes had 1,300 files each after 143 s, of which 53 s had active traffic.

The link is divided unevenly: after 291 s, nodes had 504 to 6,016 files. The two nodes of one slow machine had not
finished after 21 minutes. One of them gained about one file a second on a free link. A cancelled job starts
again, so the likely cause is that large databases never fit between two busy states, and then occupy all 16
jobs. A unit test reproduces a job that never ends. Since 8331efc, a job that was cancelled twice is not
cancelled again. That was not run on the fleet.

## What decides the tail on 200 nodes

The order was: preload, the preloaded runs, 12 faults 30 s apart, the cold runs with the preload stopped, and three
destructions. The three runs of a row are consecutive, on the same machines.

| p99 ms of the three runs together | All machines | Placed on the 60 to 66 with under 2% steal time |
|---|---|---|
| Cold: 1,500; 15,000 a minute | 246; 271 | 237; 260 |
| Preloaded: 1,500; 15,000 a minute | 185; 189 | 184; 180 |
| A herd at once: cold; preloaded | 599; 469 | 598; 463 |

- Noisy machines explain up to 11 ms of the steady tails, and nothing of the herd's.
- Preloaded wakes took one round in 99.9% of the cases. Up to 30 MB their p99 is 151 to 160 ms, so larger
  tenants make the tail.
- A herd at once slows even 5 MB tenants to 439 ms when preloaded, and the same herd within 1 s passes. 1,500 wakes of
  about 0.7 MB need 210 ms of the link, and the scans add to that. So the link is the likely limit. It was not
  separated from the CPU time of the nodes and gateways, which share 3 cores.
- A failed node's tenants are not preloaded elsewhere, and their new nodes start to preload 200,000 tenants at once.
  From 5 s after a fault their p99 was still 268 to 434 ms, so detection is not the only cause. Delaying the preload
  of inherited tenants is the next thing to try.
- For the visits alone, the p99 of the failed nodes' writes was 1.2 to 3.8 s. A visit's requests queue behind its
  slow write. The table below includes the active tenants' writes.

Not repeated on this build: power loss, adding and removing 50 nodes, the rolling restart, density and the soak.

## Figures of the second series

The figures are of commit `d0aa590`, from one fleet that ran for 36 minutes. The store is the
[sharded rig](../tools/README.md#shards) with the `reference` profile over TLS: 40 to 150 ms a request, and 5,000 MB/s
for the whole fleet.

| Role | Virtual machines (AMD EPYC) | Each runs |
|---|---|---|
| Nodes | 100 with 3 cores | 2 nodes (`--threads 2 --cache-size 14GiB`), and a gateway that holds the bodies that forks share |
| Shards | 15 with 3 cores, and a bandwidth coordinator | A share of 2.06 million forks of the seven templates: 28 million objects, 85 TB |
| Load | 3 with 8 cores | `coldpage-bench`, through a random node |

40,000 tenants are active throughout. With 1,500 visits a minute, that is 1,800 requests and 350 commits a second.

The machines are noisy. Their speeds differ by up to a factor of 2, their network is tunnelled, and the hypervisor
withheld 2 to 14% of the CPU time from over a third of them. The rig sustained 4,960 MB/s for four minutes. During
the wake runs, 2% of its replies were over 10 ms late and 0.3% over 50 ms. No machine is excluded below.

Of 3.87 million requests, **no answer was wrong and no read failed**. 39 writes failed, each within a second of
a fault of its node. The 3,916 later answers of those tenants were not compared. The
[promise checker](../docs/guarantees.md) ran its own clients meanwhile: 576,754 operations, 254,651 commits, no violation.

### First queries

Times are in ms, for three runs. Bold misses the target. At 1,500 a minute, a run has 1,500 visits. At 15,000,
it has 7,500 single requests. A herd is 1,500 wakes, and its figures omit its scans, which took up to 12 s.

| Wakes | Cold p50 | Cold p99 | Target | [Preloaded](../docs/guides/preload.md) p50 | Preloaded p99 | Target |
|---|---|---|---|---|---|---|
| 1,500 a minute | 140 | 246, 235, **258** | 250 | 103 | **191**, 176, **185** | 180 |
| 15,000 a minute | 148 | 270, 270, 272 | 275 | 103 | **188**, 180, **200** | 180 |
| A herd at once | 355 | **601, 608, 587** | 450 | 175 | **473, 494, 449** | 300 |
| A herd within 1 s | 221 | 362, 416, 420 | 450 | 119 | 270, 260, 213 | 300 |
| A herd within 5 s | 149 | 256, 294, 292 | 450 | 103 | 182, 186, 171 | 300 |

| p99 of the three runs together | 5 MB | 12 | 30 | 80 | 200 | 600 | 2,000 |
|---|---|---|---|---|---|---|---|
| Cold, 1,500 a minute (target 300) | 196 | 197 | 198 | 254 | **301** | 261 | **389** |
| Cold, 15,000 a minute (target 300) | 233 | 238 | 247 | 274 | **317** | **326** | **494** |
| Preloaded, 15,000 a minute | 155 | 157 | 160 | 202 | 253 | 228 | 270 |

The last column has 40, 158 and 136 wakes. In the cold runs a 201st node, with 0.5% of the tenants, kept its preload.
On the preloaded fleet, active tenants' reads took 8 ms at p50 and 108 ms at p99, and their writes 107 and 176 ms.

### 20 nodes fail

The traffic has 6,000 visits a minute, and enters through 140 nodes that never fail. Each figure covers the 15 s
from the fault: about 150 wakes and 800 writes of the failed nodes' tenants.

| Fault | Their first query, p99 ms (target 300) | Other tenants' | Their writes, p99 s (target 1.5) | Slowest write, s |
|---|---|---|---|---|
| Paused | **346, 339, 350** | 201 to 213 | 1.47, 1.31, 1.31 | 4.0 |
| Cut off from peers and store | **413, 333, 333** | 210 to 220 | 1.42, 1.49, 1.34 | 3.5 |
| Cut off from peers | **415, 366, 436** | 198 to 254 | **1.56, 1.51, 1.51** | 3.7 |
| Cut off from the store, once | **544** | 201 | 1.31 | 1.5 |
| Destroyed, on a cold fleet of 201, 181 and 161 | **301, 467, 400** | 274 to 315 | 1.35, 1.36, 1.44 | 3.9 |

Those tenants wake cold on another node, at 165 to 222 ms at p50. A partition took up to 3 s to apply, and a
destruction up to 5 s, so those windows begin with some healthy time.

A herd within 1 s of a pause had a p99 of 422 ms, and of a partition 454 ms, in one run each. For the failed nodes'
tenants it was 592 and 566 ms.

### Preload of new nodes

| Start with empty caches, under traffic | Time | Store traffic | Cost |
|---|---|---|---|
| The fleet | 632 s for the median node, and 912 s for 198 nodes. The two nodes of the slowest machine had not finished after 21 minutes | 12 million GETs and 1.8 TB, plus 6.5 million and 1.1 TB for the active tenants | $7.40 |
| One more node, during the faults | 551 s for 10,171 tenants | 124,000 requests and 31 GB, its hydration and the repetitions after each fault included | About $0.05 |

A new fleet fills the store's bandwidth for most of that time. Its 40,000 active tenants, which woke within two
minutes, took 245 ms at p50 and 478 ms at p99.

### 1,000 nodes

Both fleets ran for 90 s without tenants or clients, with 20 nodes on each machine.

| For each idle node | 200 nodes | 1,000 nodes |
|---|---|---|
| Store requests a second | 4.92 | 4.91 |
| Their cost a month | $5.47 | $5.33 |
| CPU, ms a second | 8 | 15 |
| Resident memory, MB | 38 | 44 |
| Descriptors, at most | 514 | 2,090 |

CPU time and descriptors grow with the fleet; a node keeps a connection to each peer. Both fleets started at once, and
agreed on their members within 18 s.

### Monthly bill

S3 Standard costs $0.023 a GiB, $0.005 for 1,000 PUTs or LISTs, and $0.0004 for 1,000 GETs. The rates are those
of all gateways in the three preloaded runs at 1,500 visits a minute, for 730 hours. They omit the promise checker
and the unfinished preload of idle tenants. Tenants average 65 MB. The active tenants' rates are an assumption.

| Item | Amount | $ a month |
|---|---|---|
| Commits | 350 PUTs a second | 4,600 |
| Storage | 82 TB, or 0.63 times the files | 1,770 |
| Wakes | 640 GETs and 25 PUTs a second | 1,000 |
| Leases and membership | 850 GETs, 2.2 PUTs and 2.1 LISTs a second | 950 |
| Polls of `deletions`, `fleet/` and `preload/` | 180 GETs and 6 LISTs a second | 280 |
| Flushes, hints and cleanup | Calculated: 3.3 flushes a second. Fresh forks flush less often | 270 |
| Cache misses of active tenants | 0.06 GETs a request after 30 minutes, with the preload stopped; 0.12 after 16 | 90 to 180 |
| Total | | 8,960 to 9,050 |

The [change feed](../docs/guides/change-feeds.md#cost) came after these runs, and adds a calculated $409.

Every measured wake needed a takeover, which is $330 of the total. A later wake on the same running node needs none.
The bill assumes a cache that holds the preload files and the active tenants: [16 GiB a node](../docs/guides/preload.md#disk-space).
With less, misses can cost thousands of dollars a month.

Traffic between availability zones is extra: about $800 a month with three zones. A request that enters at a random node is forwarded to
another zone in two thirds of the cases. On three local nodes, a forwarded request of the active tenants took 12.3 kB with its reply, by the
kernel's socket counters, or about 12.7 kB with packet headers. At 1,800 requests a second that is 40 TB a month, and AWS charges $0.01 a GB on
each side. The amount is proportional to your results' sizes, and doubles if clients also reach a node of a random zone. Traffic to S3 in the same region is free.

Compute is extra. The 200 nodes together used 17 cores, and 23 at 15,000 wakes a minute, the promise checker's
load included. Each had 0.8 GB resident. So a node needs its 2 GiB of memory and 16 GiB of disk, and CPUs mainly for bursts.
These runs did not [keep 256 connections open](../docs/reference/stores.md#idle-nodes) on idle nodes. That adds no request, and at most 5% of a core
for each node: 10 cores, or $265 a month at an assumed $26.50 a core.

# The third series: a herd, and the loss of a zone

## Questions

Runs on one machine with 32 cores left two questions open.

1. Does the scaled herd hold on 200 nodes? With the fleet's shares, 4 nodes have a p99 of 284 to 286 ms, but 1,500 wakes on 16 nodes
   of one machine take 620 to 682 ms. In the second series, the fleet took 600 ms cold and 470 ms preloaded, while the scaled herd of 0.3.0 took 459 ms.
2. Does failure detection hold when 67 of 200 nodes fail at once? One machine fits 45 nodes, which discover a failure four times sooner. The criteria: no
   healthy node loses its lease; in the first 15 s, the first queries of the lost nodes' tenants have a p99 of 400 ms and those of the others 300 ms;
   writes resume in 2 s; and no answer is wrong.

Both are about the node count, so the fleet needs 200 nodes. It keeps the second series' 1.5 cores for each node and its share of a gateway.

## Method

The build was c9de40b5. The run took 311 core-hours, and the fleet with active tenants ran for 27 minutes. It differed from the second series:

- The store had 153,108 tenants, all used by a trace. The preload of 2 million takes 15 minutes. So the preload after a failure had a thirteenth of its real size.
- Most of those tenants woke within 15 minutes, so a node had up to 836 open databases.
- The promise checker did not run. The benchmark compared the answers with stock SQLite.
- Each shard fetched its replicas from the others before the forks, in 36 s for all.

The order was: preload, the active tenants' start, the preloaded runs, one pause, the cold runs, six faults 90 s apart, and six new fleets for the comparison
with 0.3.0. The three runs of a row are consecutive. A run of the peak lasts only 20 s. The same nodes failed each time, so their successors had more and more of the
active tenants open: they loaded 315 databases a second in the first fault, 221 in the second and 113 in the last. The later faults are therefore easier.

## The herd

The scaled herd predicts the fleet's median within 40 ms, but not its p99. Its runs have four nodes, so no run has one slow machine among a hundred.

| New fleet | p50; p95; p99 ms | Store requests | Of them over 50 ms late | Wakes over 400 ms | On machines |
|---|---|---|---|---|---|
| 0.3.0 | 289; 412; 448 | 23,794 | 105 | 110 | 66 |
| c9de40b5 | 240; 338; 485 | 42,955 | 701 | 32 | 9 |
| 0.3.0 | 298; 448; 492 | 23,269 | 68 | 197 | 82 |
| c9de40b5 | 253; 763; 902 | 49,933 | 3,916 | 261 | 92 |
| 0.3.0 | 292; 429; 483 | 22,446 | 121 | 145 | 74 |
| c9de40b5 | 242; 349; 511 | 43,347 | 753 | 36 | 8 |

The counts cover the 5 to 10 s around the herd. A wake that is no scan reads 0.4 MB in 22 to 26 requests, against 0.8 MB in 8 for 0.3.0. So the link no longer
makes the tail, and late replies do. In two runs, three machines had two thirds of the slow wakes or more, and their gateways were late. In the third, 62 gateways were late at
once, which suggests a stalled shard; the shards were not sampled. A gateway shares three cores with its nodes, so the rig's share and the nodes' were not separated.
The builds had the same rig, so the comparison stands: the median is better, and the p99 is worse in all three pairs. A run with fewer requests for each wake is the next thing to try.

The bandwidth coordinator used 98 to 99% of its three cores. Its effect on the shared limit was not measured; the fleet read 4,750 MB/s while its tenants woke.

## The loss of a zone

| Fault | Suspicions: median; last, s | Revocations: median; last, s | MB/s read in 15 s | Of that, hydration | Failed writes |
|---|---|---|---|---|---|
| Pause, preloaded | 0.31; 0.58 | 1.12; 2.23 | 3,711 | 2,379 | 14 |
| Pause | 0.29; 0.56 | 1.18; 2.42 | 3,486 | 2,413 | 19 |
| Partition | 0.71; 7.66 | 1.68; 2.32 | 3,696 | 2,811 | 7 |
| Pause | 0.30; 0.83 | 1.24; 1.68 | 3,454 | 2,600 | 14 |
| Partition | 0.82; 6.93 | 1.79; 3.43 | 3,503 | 2,725 | 16 |
| Pause | 0.30; 0.61 | 1.16; 1.61 | 3,208 | 2,480 | 18 |
| Partition | 0.76; 6.87 | 1.67; 2.82 | 3,041 | 2,393 | 13 |

A partition's times count from its command, which took 1 to 2 s to reach all machines. Its last suspicions are unexplained. After each pause, all 133 nodes suspected all 67.

- Detection holds. Each failed node lost its lease seven times, and no other node ever did.
- One stalled machine makes most of the fleet suspect it, through the gossip. That happened many times, also in the first cold herd, and revoked no lease.
- The latency does not hold, and detection is not the only cause. Without the first 3 s, the lost nodes' tenants still had a p99 of 277 to 412 ms. The
  others' median rose from 140 ms to as much as 190 ms. The surviving nodes read 1,000 MB/s before a fault, and 3,000 to 3,700 after it, mostly to hydrate the
  inherited active tenants. Up to 45% of their samples showed saturation. The preload of inherited tenants was 199 MB/s. No run had `--no-hydration`, so this cause is likely, not proven.
- The rig's replies were over 50 ms late in 1.2 to 2.0% of the cases during the faults. Before the faults, the cold p99 was already 247 to 312 ms.
- A write that a failed node had accepted gets its reply after about 3.7 s, probably through the 2 s of `kLongInactivityTimeout`. Its tenant's next requests queue behind it.

Not tried: a limit on hydration while many members are suspected. Not run: a kill, a cut from the store alone, and a herd during a fault.

## The bill of the third series

`bill.py` counted the preloaded runs. The active tenants' GETs of objects fell from 672 a second after 4 minutes to 170 after 10, and to 81 after 16. The bill takes the second.
Closing a database after a preloaded visit sent almost no PUT. A cold wake also stores its learned pages, which the bill omits. The feed's calculated $409 and $1,053 were
$371 and $1,012 without a reader. Fresh forks flushed 1.2 times a second, so the calculated 3.3 stay.

Encrypted forks share no bytes in the rig, so the fleet was plain. On two preloaded nodes with 200 visits, in three alternating pairs, encryption added 2.8, 3.5 and 2.7 requests
to a visit, and no more than 0.05 PUTs.
