# Duplicates on a machine that lacks CPU time

## Problem

On 200 nodes, the slowest 1% of a herd were on five or six machines whose hypervisor stole 40 to 66% of their CPU time. Their nodes' threads waited in the run queue
for 6 to 10 times their run time, against 1.8 on the mean machine. Such a node saw only a full link, for which it sends the most requests, and closes the connections
of large duplicates. That cost 3.4 to 4.2 handshakes for each wake.

## Decision

A thread reads `/proc/thread-self/schedstat` when it starts a round. While the link is full, the CPUs count as the bottleneck once the recent samples have waited for
five times their run time. That state already sends few requests, cancels no duplicate and postpones handshakes. Without a full link the signal has no effect, so a
busy host alone never ends hydration.

## Options

Two emulated machines each ran two nodes and a gateway, for 12 herds with 317 wakes besides scans. A *starved* pair shares one CPU, and a *tight* pair has one each.
The host's load average was 40 to 120, and a p99 is the fourth slowest wake. No answer was wrong.

| Variant | Starved p99 | Its requests; handshakes | Tight p99 |
|---|---|---|---|
| No rule | 848, 1,315, 1,116 | 26; 3.9 | 295 |
| `--max-copies=1` | 414, 426 | 13; 0.7 | |
| One copy from a ratio of 3 | 662, 597 | 19; 3.5 | |
| The CPUs as the bottleneck from a ratio of 3 | 482, 487 | 17; 0.3 | 295 |
| The same from 4 | 526, 598 | 20; 0.7 | 288 |
| From 3, with samples of any age | 495, 436 | 11; 0.2 | |
| 0.4.0 | 592, 1,001, 1,524 | 26; 3.8 | 330, 318, 359 |
| From 3, with samples only on a full link | 606, 572, 543 | 19; 0.8 | 317, 302, 327 |
| No rule, after optional TLS work left the bursts | 714, 545, 654 | 27; 3.7 | 300, 299, 309 |
| That build, from 3 | 603, 461, 528 | 17; 0.8 | 322, 305, 359 |
| **That build, from 5** | 527†, 549, 487 | 19; 1.2 | 392†, 309, 295 |

† Another benchmark ran on the same CPUs by mistake.

With three CPUs for each machine, a ratio of 3 gave 261 ms against 275 in one pair of runs, with the same requests.

- A ratio of 3 was the first choice, and cost tight machines 40 ms.
- Fewer copies alone gain little, because the replacement of closed connections continues.
- Samples of any age also catch round 1, but only because they remember the benchmark's previous herd. A first herd has no such history, so round 1 keeps its copies.
- The lateness of a timer is a weak signal, since the scheduler favours a thread that mostly sleeps. On recorded herds, it would have dropped about half of a starved
  machine's later duplicates, and 15 to 40% of a tight one's.
