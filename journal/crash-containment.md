# Containing a request that crashes nodes

## Decision

A node that gets a fatal signal names the request of the faulting thread to every peer and to the
store before it dies. A death with no signal handler is counted by the forwarding node, and the second
one refuses the request if it was using a CPU then.
The code is `cluster/request_quarantine` and `server/crash_reporter`.

## Problem

One FTS5 search string killed 5 of 5 nodes. A read whose connection closed was sent to the next node,
up to 8 times, and then ran on the entry node.

## Options

Only the two chosen ones were built. The others were rejected by argument.

| Option | Result |
|---|---|
| Resend a read at most once | Each retry of the client kills two more nodes, and a read fails when two nodes are killed together |
| The entry node remembers the request | A retry through another node, or directly at the placement node, starts anew |
| The handler writes a file for the next start | The other nodes die before the restart, and a disk can be empty |
| A mapped table of running requests, read after a restart | Sees SIGKILL, but after a kill of all nodes it blames every read that failed over in between |
| A monitor process | Its report races with the client's retry, and it dies with the container |
| The faulting thread waits for up to 700 ms while another thread reports | Chosen. The peers know before any connection closes, and no other request is blamed |
| The forwarder counts closed connections | Chosen for SIGKILL, and for a report that blocks on a lock of the faulting thread |

Counting can blame a harmless request. Four rules make that rare:

- A closed connection counts only if the death is verified (below). Without a probe, TCP resets alone
  refused a read in 2 of 25,000 simulated schedules.
- A request runs again only 200 ms after a death, so nodes that are killed together count once. That
  is less than the 240 ms that a paused node costs, and only such requests wait.
- A second death counts only if the node's last report said that the request was active.
- A completed run removes the record, on the node that ran it and on the one that forwarded it.

A read with one death is not run on its entry node, where no other node would see the second.

A request that a node runs for its own client is announced to the database's next two nodes after
200 ms, or before it starts if it already has a death (`cluster/direct_requests`). The node that receives
the retry counts a death if the announcing node has died. Holding a connection for each
such request instead would cost a thread on both nodes.

## Separating the cause from other requests in flight

The first version counted a second death from the start of a run to its end. But after a kill, the next
run of a request is its slowest: it waits for a cold cache, or 3.5 s for a lease. In two black-box runs,
kills and resets alone caused 623 and 81 `REQUEST_QUARANTINED` errors.

| Option | Result |
|---|---|
| Refuse for only 45 s if the request has completed before | Built and removed. A frequent `SELECT` failed on all nodes for 45 s, and a real cause killed a third node afterwards |
| Require a minimum of CPU time | Not built. It misses a request that is killed before the next heartbeat |
| Run a suspect in a child process | Not built. A write needs the parent's lease and locks, and the container's memory limit is shared |
| A request with one death reports the start and end of each wait | Chosen. Only its CPU time is exposed to a coincidence |

`util/wait_observer` sees every wait on a `Condition`. The report that a wait has ended is sent before
the thread continues: as a heartbeat for a forwarded request, and as an announcement for a direct one.
Other requests send nothing, so a first death still counts against every request in flight.

## Verifying a death

One failed probe used to prove a death, which caused fault 16 of [fault-test.md](fault-test.md): node 0
had renewed its lease 0.8 s before node 3 refused the request, and node 5 lost a reply from it in
between. A proxy that closes a live node's connections reproduced the refusal in 4 of 4 cases: direct,
forwarded, with a pause, and with a graceful exit.

| Option | Result |
|---|---|
| Count only `ECONNREFUSED` | Not built. A proxy accepts connections for a dead node, and a firewall refuses them for a live one |
| Count only a revoked lease | Not built. A pause or a store outage also ends a lease, and fault 16 had an outage |
| The accused process withdraws the refusal | Not built. Clients get errors until then, and every node must receive the withdrawal |
| Probe and read the lease every 200 ms for a lease duration (`cluster/death_verifier`) | Chosen. One reply or two renewals show that the node lives |

A probe's reply has the node's uptime, so a restart confirms the death. A node that exits revokes its
lease with an empty URL. A real second SIGKILL is therefore refused after about 3.5 s. A
first death is published at once, and withdrawn if the node lives. A lost announcement is now sent
again; before, it left a finished request active on the peer.

During the verification the request is held on the database's next nodes, or a retry would kill a third.

| Hold | Result |
|---|---|
| The observer renews a hold of 1 s | Built and removed. The request killed 6 or 7 of 8 nodes if the observer was paused for 2 s, and 3 or 4 if it was killed |
| A node verifies when a retry arrives | Not built. A later, unrelated restart of the accused node would confirm a stale hold |
| The hold names the accused node, and each recipient verifies at once | Chosen. The request kills 2 nodes in both cases |

With nine verifiers, one that has lost the store must not confirm a death, so that needs successful
lease reads. A verification without a result keeps the hold: if the accused node is paused, a copy
that used to run after 10 s now gets `UNAVAILABLE` after 7 s. The hold is also stored: without that, a
restarted node ran the retry before it received the hold. A node that starts verifies a stored hold,
and confirms the death if the hold names its own id.

## Results

`tests/cluster/test_crash_containment.py` uses four nodes, and retries through each. After SIGSEGV,
SIGABRT or SIGKILL at least two remain, and a new node with an empty disk refuses the request. A read
in flight succeeds when another request crashes its node, and when three nodes are killed at once.
A write that waits for a lock during two kills then succeeds; the first version refused it for an hour.

A reduced black-box run (4 nodes, 94 faults, seed 7) had 3,207 refusals with the first version, and has
none now. 20,000 simulated SQL schedules have none; the simulator does not model announcements.

## Peers no longer report deaths

Everything above that attributes a SIGKILL is deleted: announcements of direct requests, crash counts in
heartbeats, the wait observer, the death verifier and holds. It had 11 timers, and was still wrong. With
150 tenants on three nodes that were killed at their memory limit, nine tenants' ordinary reads were
refused for an hour: each was using a CPU at two kills. A peer cannot know why a process was killed.

Now only the crashing process reports, and a forwarder gives up after two nodes have closed a request's
connection. The cost is that a request which does cause a SIGKILL kills two nodes for each client retry.

The fingerprint was computed before stored SQL was resolved, so a crash refused every stored statement
with the same arguments. The executing node now computes it from the resolved pipeline.

## What remains

- [bugs/varied-requests-crash-nodes.md](bugs/varied-requests-crash-nodes.md) covers varied requests and exhausted memory.
