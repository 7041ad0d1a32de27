# The life of a task

## Problem

In 0.1.0 a task ended with its connection or its leader's term, so a rolling restart ran each of 24
long steps three or four times. Flags on both sides stood for states, and tests against a fake node
missed that the node revoked a task before the worker could report a refused commit: one step ran
4,759 times in 10 s. Each side now has one state machine (`Assignment`, `ActiveTask`) and one class
that makes its transitions (`AssignmentTable`, `TaskManager`).

Figures are single runs on a shared machine, with three nodes and a worker on two cores with a
512 MB heap. Options without figures were not built.

## Steps across leader changes

| Option | Result |
|---|---|
| Log each assignment | Exact, but adds a commit to every task of the main job |
| A new leader holds earlier runs for a fixed 2 s, and workers reclaim (855f4d0) | About 400 of 20,400 simulator seeds broke P7. The wrong guess was one hold per fault: an election, a split and a hand-over often follow each other |
| The hold ends when the attached workers have reported (ffa4baa) | Chosen. No late timeout in 2,500 seeds |

The hold takes about a round trip where every worker is attached to every node, 0.6 s where some may
have to connect, and 2 s at most. A commit whose result was lost carries an ID that the run's record
keeps, because the history length cannot tell whose entries were applied.

The simulator then found a leader that resumed from a pause and dispatched tasks that its successor
had finished. After a pause, a leader now confirms its leadership first.

## A frozen worker

A resumed worker read old tasks from its socket before it saw the close, and began 20 steps of 20
completed runs. Counting a lease from the arrival of a frame would not help, for the same reason. It
is counted from the send time that the node returns, and the worker began none.

## Runs that kill workers

Executing suspects one at a time finished 15 of 1,000 runs in 82 s. Halving the number of concurrent
suspects at each loss would still queue runs behind long steps. Staggering their starts does not.

| 1,000 runs with a 5 s step | Result |
|---|---|
| After three kills | Done 9.0 s after the last worker attached |
| After three pauses | 8.2 s |
| Beside a run that halts its worker after 20 ms | That run was parked after 11 deaths and 31 s; the others were done after 40 s |

## Sharing a worker

Credits per workflow would multiply the messages by the number of workflows. Instead the node lets a
workflow use three times what is left. The default limit doubled to 2,048, so that one workflow still
gets more than the earlier 1,024. The same rule replaced the reserve for live runs, which depended on
a peak that never fell.

Virtual threads are not preempted, and Java 21 cannot add carriers at run time. Handlers now run on
pooled platform threads, of which at most four per core compute for one workflow. The cost is that a
`ThreadLocal` outlives its handler. At 15,000 sends/s, in three alternating runs, workers took 48, 54
and 50 µs a send in 0.1.0, and 54, 37 and 48 µs at ffa4baa, which includes other changes.

| Send to handler, 500 events, beside 20,000 runs whose steps | p50 | p99 | Maximum |
|---|---|---|---|
| Block | 6 ms | 18 ms | 50 ms |
| Compute for 5 s | 9 ms | 29 ms | 62 ms |

## Memory

Credits count bytes, the handler cache is bounded in bytes, and a workflow that has returned large
results reserves memory before a handler starts. 300 runs with three 1 MB results took 7.2 s, and 300
with 1 MB inputs 4.2 s. The first load did not kill a 0.1.0 worker either (8.7 s), so it does not
reproduce the reported failure. Steps that are all running before the first large result is seen are not
bounded.
