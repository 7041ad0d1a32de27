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
| The hold ends when the attached workers have reported (ffa4baa) | No late timeout in 2,500 seeds, but about one `steps` seed in 10,000 repeated a step |
| The log lists the workers that may hold a task, and the hold ends when those have reported | Chosen. It costs one entry before a worker's first task of a workflow in a partition |

The third option inferred that no worker was missing: the cluster was small, and none had attached for
1.25 s. In seed 130591 at 5a8f1bb, a node returned from a power loss and led 1.7 s later, while one
worker's connection to it still hung. The other workers reported, and the hold ended within 5 ms. Two
changes that made workers reconnect sooner could not help, because no reconnection takes 5 ms.

The hold now takes a round trip if every listed worker is attached, and 2 s at most. A listed worker
that is missing may be dead, or hold nothing and have no reason to attach, so waiting the full 2 s for
it would bring back the failures of the second option. It gets 0.6 s, or the rest of the node's first
2.5 s, which does not add up over successive leaders.

A commit whose result was lost carries an ID that the run's record
keeps, because the history length cannot tell whose entries were applied.

The simulator then found a leader that resumed from a pause and dispatched tasks that its successor
had finished. After a pause, a leader now confirms its leadership first.

Of the first 33,000 `steps` seeds with that list, 18 failed, for three reasons that were older than it:

| Failure | Cause | Change |
|---|---|---|
| A partition got no task for two minutes (12 seeds, of which 2 were traced) | A task that waited for its build's log entry kept its credit when the term ended | The end of the term returns it |
| A step repeated (5 seeds) | A worker resumed from a pause, read a revoked task from its socket, and reclaimed it from a new leader ahead of the worker that was executing the step | A task without unrecorded work is released instead of reclaimed |
| A step repeated without any fault (1 seed) | A split starts a new leadership in the same term. It answered a commit of the previous one with `TASK_LOST`, in the same frame as the notice of the change | It answers `NOT_LEADER` |

Comparing the tokens of competing claims would also settle the second, but the leader would have to
delay every grant until the end of the hold.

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

In one of 40,000 `steps` seeds, an innocent run was parked. Failed attempts and leader changes kept
resetting the count of the run that killed the workers, so the other was the only suspect at five deaths,
which came 26 to 970 ms after its starts. Requiring that no other task executes would never find the
cause on a busy worker. A loss now counts only if the worker survived within a factor of two of the
previous one. That makes the mistake rarer, but cannot exclude it; a parked run is retried after 10 s.

With one of two workers killed every second, runs with slow steps collected 7 to 11 losses. Their start intervals held
up 1,500 other suspects, and P7 failed in four runs of four, by up to 55 s. With four workers it held. A suspect with
up to four losses now starts after 250 ms in any case (6718112). Three runs of four then passed, and one had
timeouts 6.7 s late. I suspect runs with five or more losses, which still wait. Releasing them when the first suspect
commits was not tried. Two more runs, without AOT caches, failed by up to 17 s.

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
reproduce the reported failure.

Steps of 3 s do, because all are running before the first result is seen. Nothing after a step's return
can help: the user's object exists by then. A hard limit on steps of unknown result size would run 32
ten-minute steps and nothing else, so `StepPacer` starts as many again each second. Doubling each second
was not built, since each wave also ends at once.

| One node, a new worker with 512 MB, one run on a busy machine | 7311692 | ea95f00 | 338be11 |
|---|---|---|---|
| 300 runs, three steps of 3 s with results of 1 MiB | Dead after 13 s | Dead after 10 s | Done in 83 s, 32 at a time |
| 1,000 runs, one step of 5 s with a short string | | 13.0 s | 19.2 s |

So a new worker can lose one step duration for each step name, unless the result is `void` or a
primitive. Steps that were paced but end at one instant, and a step whose results were small and are all
large from then on, are bounded only by `maxConcurrentTasks`.

Unread events had the same fault, because they arrive with the answer to a commit and take no credit:
150 of 1 MB killed a worker with 128 MB. A task now reserves them, or drops them and reads them later.
Counting them in the workflow's estimate would let one large event slow all its runs.

## Ten minutes on real processes

The first such test was a program outside the repository. It is now
[part of `mailrun verify`](../docs/internals/fault-runner.md#steps-during-planned-changes), so every fault run judges
repeats. Kills and pauses of workers are in the trace, by process ID, and not in the fault log: a time
window would excuse every repeat once a worker dies each second.

| 43ef9d8, one virtual machine of 8 cores, one run each | Planned changes | With 579 worker kills |
|---|---|---|
| Node restarts, deploys, rebalances | 12, 3, 4 | 9, 3, 4 |
| Runs | 36,564 | 34,709 |
| Steps | 270,913 | 257,145 |
| Repeats after a failed attempt | 5,042 | 6,381 |
| Repeats after the kill of their worker | 0 | 29,753 |
| Other repeats | 0 | 0 |
| Pipelined sends, all in order | 271,000 | 257,200 |

Both variants passed again at 64806c4, with 251,137 and 255,353 steps. There, three kills took 6.6 to 11.5 s,
and the neighbour's p99 was 7 ms beside blocked steps and 40 ms beside computing ones.

The `steps` scenario first ended with a slow step. A kill before the last commit repeated it, and the
checker counted that as 4.5 s of its 5 s for a completion, so a short step now follows.

With the default workload and time limits, the new worker faults gave one violation in 115,249 runs at
f4b02ae. While a worker's JVM started every second, a timeout whose deadline fell on the millisecond of
a storm was written with that storm, after 1,129 ms against a limit of 1 s.

| The same machine at f4b02ae, a worker on two cores | Result |
|---|---|
| 1,000 runs after three kills, from the worker's launch: an integer result, 512 MB heap | 7.8 s |
| A record result, which is paced: 512 MB heap in two trials; the default heap | 12.1 and 12.0 s; 7.9 s |
| Send to handler p99, beside 20,000 runs that block; that compute | 7 ms; 20 ms |
