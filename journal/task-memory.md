# Bounding the memory of tasks on a node

**Problem.** An assignment pinned its run's record, about 16 KB in the tester's case, and workers decide how many assignments there are.
600 workers grant 1.2 million credits.

| Option | Why not |
|---|---|
| Unpin every run when its task is sent | `run-cache` has 2 MiB, so most commits would read and decode their run again |
| Stop dispatching when the records fill a budget | 128 MiB hold 8,000 such tasks, which is four workers |
| Charge each record its size at the assignment | Events that arrive during a step grow a record twentyfold |
| **Keep pins up to a budget of real bytes, and evict the tasks that have executed longest** | |

Ending an assignment needs the run too. Making each transition asynchronous would have added states, so a worker's action on an evicted task is
deferred as a whole, in order, as if the network had delayed it. The state machine is unchanged.

**Outcomes.** The record has only the total size of its unread events. A size for each name would change the format, and omitting a large outcome
from the answer would still let one log entry read 512 MB on every replica. So the leader reads the events before it proposes the commit.

## Measured

Three nodes with default settings and two cores each, 1.23 million runs, 2,000 sends of 2 KB a second, and 600 workers with 2,048 credits each.
The workers were `WorkerCore` instances in one JVM, whose executor delayed each handler by 60 s. One run, on a machine that others were loading.

| Phase | Tasks on a node | Ack p99 of the worst second | Longest send |
|---|---|---|---|
| 25,000 tasks a second start on each node | 0 to 410,000 | 0.2 to 0.8 s | 0.8 s |
| All are in progress | 375,000 to 410,000, in 280 MiB | 15 to 55 ms, and up to 0.3 s in two of ten periods of 4 s | 0.3 s |
| They commit | 400,000 to 300,000 | 0.2 to 1.3 s | 1.3 s |

No node exited. Young collections took 0.3 to 0.5 s while the tasks started, and 12,055 tasks were reassigned then, for a reason that was not
found. The workers' JVM stalled for 3.2 s halfway through the commits, which ended the measurement.

A first run had a send of 7.5 s when hundreds of workers were lost together. Each loss visited all assignments, so they are now indexed by worker.
That run also killed a node, and no node ran out of heap.

## Not bounded in bytes

The records that commands and timeouts pin until they are applied are bounded only by their number. A record is loaded while its command is being
replicated, so its size is unknown at admission, and followers load whatever an entry names. Thousands of concurrent commands for distinct runs that
each have hundreds of long keys could fill a heap. That is from reading.
