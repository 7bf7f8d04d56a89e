# Zones, and nodes that leave

## Problem

After a scale-down, every purge exited with 6 for a day, even that of a database that was created later. Nothing showed the
nodes' zones, and the bill omitted the traffic between them.

## Purges

| Option | Verdict |
|---|---|
| Trust a node that exited normally, since it erases when it starts | Its disk keeps the bytes if it never starts again, and the purge would report success. Not built. |
| Always erase the cache at exit | A rolling restart would repeat the preload, which takes about ten minutes for each node. |
| Record the databases on the disk at exit | The first default. In a fleet of N nodes, each node that left still failed about one purge in N for a day. It now applies to a kept cache. |
| Encrypt the cache, and let a purge delete the key | It would keep the cache and let purges succeed, but puts a decryption into every wake. Not built. |
| Erase on SIGTERM, and keep on SIGINT or with `--keep-cache-on-exit` | Chosen. The default costs time, and never leaves bytes. An exit with 3,000 preload files in tmpfs took 0.11 s. |

The restart signal is SIGINT because 0.3.0 drains on it too, so the first `systemctl restart` with the new unit file is graceful.
The caches ignore a failed unlink, so a node with a read-only cache directory recorded an empty disk. It now records nothing.

The process scans its cache directory after the node is destroyed, so no late write escapes the record. `nodes retire` stores an
empty record. A record names the lease's incarnation, so a node that returns, of any release, invalidates it by acquiring its lease.
The zone is in the same object and not in the lease: a node of 0.3.0 that revokes a lease drops the fields that it does not know.

## Routing

Routing ignores the zone. These were decided by reasoning, and none was built.

| Use | Why not |
|---|---|
| A successor in another zone | A successor has no preload file, wherever it is. After the loss of a zone, a request skips its suspected members, and the rendezvous hash spreads their tenants evenly. All nodes must also compute one order, and 0.3.0 knows no zones |
| A successor in the same zone | The entry node is random, so the traffic between zones would not change, and the loss of a zone would take both |
| Reads on a node of the entry node's zone | A read elsewhere than on the owner fetches the manifest, for $0.40 a million and a round trip. The forwarding of a mean request between zones costs $0.25 a million |
| A hot tenant's expensive reads in the entry node's zone | They are bound by CPU time. A third of the candidates would save a few bytes, and need three caches warmed |

## Traffic

Three nodes replayed `--scenario active --tenants 1500 --duration-s 40 --max-size-mb 30`, 943 requests, without TLS. By `ss -ti`, the clients'
connections carried 11.2 MB, and those between nodes 7.8 MB in 5,206 packets, probes included. Two thirds of the requests were
forwarded in expectation, so each took about 12.3 kB, of which 0.9 kB were the request. One run.
