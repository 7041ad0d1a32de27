# A node's fixed cost

## Problem

48 nodes on one machine used all of 24 cores at 40,000 sends/s. The target is that a send costs at most 1.5 times as much on 48 nodes
as on three, at equal load a node. **That is met in frames and simulated events, and not established in CPU time.**

## Size is not the cause

Three nodes at the same 833 sends/s each already use 0.42 cores each, or 474 µs a send, against 75 µs at 16,000 each. The simulator counts the work that depends on size.
These are means for one node and second, with 0.6 workers a node and commands that fail after their commit:

| Nodes | Idle: simulated events | Frames to peers | At 40 commands/s a node: events | Frames to peers |
|---|---|---|---|---|
| 3 | 344 | 53 | 2,068 | 233 |
| 48 | 374 | 82 | 1,962 | 275 |
| 501 | 374 | 86 | Not run | Not run |

A node has four peers instead of two, and gossips to a few more. The busiest of 501 idle nodes sent 1,086 frames a second; it was probably the clock's poller.
Twelve real idle nodes, half a minute old, used 0.05 cores and about 260 wake-ups a second each.

Real processes ran on an idle VM of 32 cores, with `--max-linger 16ms` so that they linger for 8 ms as under a peak load. Each ran once.

| Nodes and cores | Measured after | µs a send, without the compiler | Compiler, cores a node | Ack p99 |
|---|---|---|---|---|
| 3 on 6 | 42 s | 720 | 0.13 | About 17 ms |
| 3 on 6 | 85 s | 474 | 0.02 | 14 ms |
| 48 on 24 | 200 s | 486 for each offered send | 0.10 | 3 to 12 s |

**The last row is no comparison.** The cores were saturated, batches were large and sends fell behind. I had expected the compilers to finish on the spare cores. But
uncompiled code left none, and at their low priority they waited 90% of the time. 48 compilers need about 2,000 core-seconds, so this needs a machine for each node.

## What a lightly loaded node pays for

It pays for turns: each has appends, acknowledgements, a round of clocks, fsyncs, and frames to clients and workers.
Three nodes on three shared cores of a busy machine, at 833 sends/s each, changed their setting every 10 s. The figures are medians of four rounds.

| Setting | µs a send | TCP segments/s | Wake-ups/s of the node loop; I/O loop; log | Ack p50; p99, ms |
|---|---|---|---|---|
| The earlier default: a linger of 2 or 4 ms at this rate | 768 | 3,790 | 1,900; 2,670; 2,080 | 7.2; 17 |
| The I/O loop shares the node loop's poll interval | 810 | 3,930 | 1,800; 2,040; 2,300 | 8.1; 17 |
| A linger of 8 ms from 500 commands/s | 614 | 2,280 | 1,020; 1,680; 1,000 | 10.7; 19 |

The shared interval saved a quarter of that loop's wake-ups and no CPU, and was not kept. The longer linger saved a fifth of the CPU and two fifths of the packets,
and added half to the median latency. I first rejected it, since cores are idle at this load.

But on [twelve separate machines](fleet-load.md), where a packet costs about 100 µs, a node's loops used more CPU at 25,000 sends/s than at 40,000. The first is about 2,000 a node, which was
the rate from which the linger was 8 ms; that is the likely cause. The peak day on 48 nodes is just above it too. **The linger is now 4 ms from 500 commands/s and 8 ms from 1,000,**
twice as long as before in that range. The same three nodes, at 1,200 sends/s each and with little spare CPU:

| Linger | µs a send, in each round | TCP segments/s, median | Ack p50; p99, ms |
|---|---|---|---|
| 4 ms | 561; 595; 600; 581 | 2,700 | 15; 32 |
| **8 ms** | 544; 538; 513; 503 | 2,260 | 15; 30 |

Callers that wait for each answer, at 500 to 2,000 commands/s a node, wait up to 4 ms longer for each. Their throughput was not measured, nor was the gain on separate machines.

## Work that grew with the square of the size

A profile of the simulator with 501 idle nodes, and reading the periodic code, found four scans of the whole map on every node. Each now runs once for each map version.

| Scan | Runs | Share of the idle profile |
|---|---|---|
| Counting active nodes, for each led group | 20 times a second | 6.3% |
| Finding the node's suspect replicas | Each second | 3.0% |
| Finding its relays | Each second | 1.2% |
| Indexing fork tokens for disk marks | Up to 170 times a second under load | Not measured |

These remain:

- Each map version costs every node a pass over the map, and at most one write of it a second.
- One node polls all clocks, and so has a connection to every node.
- A client connects to every node that leads one of its runs.

## The warm-up on busy cores

"The warm-up failed" had appeared twice. Pausing the whole process did not reproduce it, since a node discounts its own pauses. Starving only the temporary node's
blocking thread did: its worker sent frames only in answer to the node's, and so timed out. It now pings. The two original failures left no stack trace to compare.
