# Duplicates on a machine that lacks CPU time

## Problem

On 200 nodes, the slowest 1% of a herd were on five or six machines whose hypervisor stole 40 to 66% of their CPU time. A node saw only a full link, for which it
sends the most requests and closes the connections of duplicates.

## Decision

While the link is full, the CPUs count as the bottleneck once the queries' threads have waited in the run queue for three times their run time. With four nodes and
two gateways on one CPU, a herd's p99 was 606, 572 and 543 ms, against 592, 1,001 and 1,524 for 0.4.0.
