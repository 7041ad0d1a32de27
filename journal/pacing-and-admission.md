# Pacing and admission

## Problem

Timeouts, backlog and purges had fixed quotas (32 a partition and turn), and admission was a fixed
4,096 commands in flight. On three 2-core VMs with 10,000 live sends/s, a storm of 100,000 waits
showed two faults:

- Expiries ran ahead of their tasks: the last timeout was recorded after 11.9 s and handled after
  16.9 s. A run that waits that long leaves the cache, so it is written and read once more.
- Every fourth turn gave the backlog every credit, so live runs waited: send-to-handler p99 was
  4.2 s while ack p99 was 0.6 s.

Admission ignored handlers. Two workers give a node 682 credits, so with equal commit latency the
node could accept six sends for each task that it finished.

## Options

| Option | Verdict |
|---|---|
| Larger fixed quotas | Not built. The nodes were out of CPU, not out of quota. |
| A fixed latency target for the quota | Not built. A slow disk or network would look like queueing for ever. |
| **A quota that follows latency above the recent minimum** | Chosen: 8 to 64 runs a partition and turn, 20 ms of queueing allowed. |
| Refuse sends whenever handlers are behind | Not built. Accepting events while workers are slow or down is the point of a mailbox. |
| **Count waiting runs only while credits wait for this node's log** | Chosen. It needs no latency threshold: more than a fifth of the assigned tasks have a commit in flight. |

The same signal slows expiries to one a turn while their tasks queue. Under overload the quota stays
at a quarter of the mean entry size, so timeouts keep a share.

## Measurements

Three 2-core VMs, two workers, 10,000 live sends/s and 100,000 waits. **Each row is one run, and the
rows differ in other commits too**, so they do not isolate each change.

| Build | All handled, s | Recorded to handled, s | Live ack p99, ms | Live handler p99, ms |
|---|---|---|---|---|
| Fixed quotas (302be35) | 16.9 | 5.0 | 606 | 4,227 |
| Pacer (e024511) | 19.9 | 0 | 1,688 | 2,261 |
| Heap touched at start, huge pages, malloc thresholds (933df19) | 16.1 | 0 | 651 | 664 |
| The same processes, second storm | 4.6 | 0 | 153 | 159 |
| Checkpoint inbox of 8fe926a, no malloc thresholds | 11.1 | 0 | 379 | 391 |
| The same processes, second storm | 7.8 | 0 | 158 | 159 |

The pacer removed the gap between recording and handling, and between ack and handler latency. **It
did not make a storm faster, and its first run had worse acks**, with 8,668 refusals.

I expected the quota to be the limit. It was the machine: in a node's first storm the compiler took
28% of the CPU samples and first-touch page faults 15%. A second storm is 1.4 to 3.5 times as fast.

A surge from 10,000 to 60,000 sends/s for 15 s, on the same machines:

| Build | Mean goodput | Largest handler backlog | Refusal p50, ms | Seconds until ack p99 < 100 ms |
|---|---|---|---|---|
| e024511 | 21,600/s | 11,873 | 48 | 11 |
| 933df19 | 23,900/s | 15,197 | 57 | 8 |
| Checkpoint inbox of 8fe926a | 22,800/s | 17,441 | 119 | 3 |

The backlog stops near 4,096 a node. The same surge was not run without the admission change. The slow
recoveries had another cause, which is in [fleet-load.md](fleet-load.md).

## What failed

- The first pacer aged its minimum by counting periods with traffic. When commits took 2 s it kept a
  stale minimum of 1 ms for minutes, and the storm test caught it. It now ages by time.
- A maximum of 128 started each storm with a burst, since an idle node sits at the maximum.

## Open

A timeout could go to its handler with no expiry command, because log time has already decided it.
That would halve a storm's commands. It needs the engine to build a task from a wait that is decided
but not recorded.
