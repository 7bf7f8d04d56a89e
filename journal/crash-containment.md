# Containing a request that crashes nodes

## Decision

A node that gets a fatal signal names the request of the faulting thread to every peer and to the
store before it dies. A death with no signal handler is counted by the forwarding node, and the second
one refuses the request. The code is `cluster/request_quarantine` and `server/crash_reporter`.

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

Counting can blame an innocent request. Four rules make that rare:

- A closed connection counts only if the node then fails a probe. Without that, TCP resets alone
  refused a read in 2 of 25,000 simulated schedules.
- A request runs again only 200 ms after a death, so nodes that are killed together count once. That
  is less than the 240 ms that a paused node costs, and only such requests wait.
- A second death counts only if the node had announced that it was starting the request. A proxy in
  front of a dead node also accepts and closes connections.
- A completed run removes the record.

A read with one death is not run on its entry node, where no other node would see the second.

A request that a node runs for its own client is announced to the database's next two nodes after
200 ms, or before it starts if it already has a death (`cluster/direct_requests`). The node that receives
the retry counts a death if the announcing node refuses connections. Holding a connection for each
such request instead would cost a thread on both nodes.

## Results

`tests/cluster/test_crash_containment.py` uses four nodes, and retries through each. After SIGSEGV,
SIGABRT or SIGKILL at least two remain, and a new node with an empty disk refuses the request. A read
in flight succeeds when another request crashes its node, and when three nodes are killed at once.

## What remains

- A SIGKILL in the first 200 to 300 ms of a direct request has no observer. Announcing every request
  first would add a round trip to each.
- Two counted deaths refuse a request for only 45 s if the reporting node has seen it complete. With an
  hour, two unrelated kills under one frequent query would block it for that long. A retry of such a
  request after 45 s can cost a third node.
- A client that varies its SQL or arguments sends a new request each time.
- A statement that an earlier request stored is identified by its arguments only.
