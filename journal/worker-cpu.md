# Keeping a worker's heartbeats ahead of its steps

**Problem.** Linux gives each runnable thread a slice of about 4 ms in turn. With n runnable steps on a core, the event loop waits up to
4n ms, and nodes time a worker out after 2.5 s. A step that blocks does not show how much it will compute afterwards.

All runs had 2,000 steps unless noted, and were single runs on a machine that others were loading.

| Option | Result |
|---|---|
| Lower priorities once a watchdog is late (the commit "Start only the handlers that a worker's processors can keep up with") | Passed the tester's case (two cores, 1 s, 20 ms), and failed three harder ones. 2,000 system calls take 5 ms, which is over one slice, so the watchdog waited a round of 6 s in the middle |
| The same in a C program on one core, with nice 19, `SCHED_IDLE`, `SCHED_BATCH` or long slices | The longest gap of a periodic thread was 3.0 to 4.3 s |
| Priorities that are lowered beforehand, in that program | 0.02 s with nice 19, and 0.03 to 0.37 s with the others |
| Priorities beforehand in the worker, with weights of 1/n or 1/n² | Failed. The loop was not waiting for a core, but asleep |
| Also 125 starts a second on each core until steps are measured | Passed one core, 2 s, 30 ms (1,500 steps). Failed one core, 12 s, 15 ms |
| Also 40 starts a second | Passed one core, 12 s, 15 ms, and two cores, 8 s, 20 ms |

The wrong guess was that priority is enough. `-Xlog:handshake` showed a deoptimization that took 7.3 s: it waits until every runnable
thread has had a slice. Code that runs for the first time causes those, and the loop's silence coincided with it. So the pile must stay small.

Not built:

- **Virtual threads beyond a few hundred on each core** bound the pile for any pattern. But a computing step keeps its carrier, which stalls other
  workflows and the application's own virtual threads, and on Java 21 a step that blocks in `synchronized` does too.
- **A window that doubles with each completion** needs minutes to reach 2,048 steps of a minute.
- **A worker timeout that grows with the steps in progress** would close the remaining case. It changes leases on both sides, and delays the
  timeouts whose tasks went to a worker that has really frozen.

## Removing the priorities

A tester then found four regressions against 0.4.0 in ordinary use (`bugs/fix-worker-01` to `04`). Three measures acted on more than the steps that
cause the pile, and one outlasted them.

| Measure | Harm | Now |
|---|---|---|
| Lower priorities | Handlers starved beside any thread of normal priority, and steps repeated | Deleted |
| Steps that compute after blocking count against the pool's limit | Five long steps stopped every handler of their workflow | 16 for each core suspend paced starts only |
| A pacer's queue limits its workflow's tasks | Timeouts did not reach an idle worker | Deleted |
| The CPU estimate lasts until the next step ends | Four starts a second on an idle core | After a second without a sample, at least 40 start on each core |

Rejected by reasoning, without a run:

- **No pacing while the cores are idle.** A backlog of steps that block for 12 s leaves them idle for 12 s, so all would start and wake up together.
- **Not counting resumed steps at all.** At 40 starts a second, steps of 250 ms slow each other so much that none ends, so none is measured.
- **Capping the estimate at 25 ms for good.** Steps of 50 ms would start at twice the rate at which they end, however long they had been measured.

Single runs at a machine load of about 100 to 150; no step repeated in any:

| Backlog of 2,000 steps | Duration | Most runnable threads | The loop's total wait for a core | Worker losses |
|---|---|---|---|---|
| Two cores, 1 s, 20 ms, with priorities | 37 s | 168 | 5.8 s | 0 |
| The same without them, first run | 33 s | 256 | 12.5 s | 1 |
| Second run | 34 s | 279 | 14.7 s | 0 |
| Third run | 32 s | 213 | 15.3 s | 0 |
| Two cores, 1 s, 150 ms, 1,500 steps | 130 s | 156 | 36.9 s | 0 |
| Two cores, 8 s, 20 ms | 44 s | 147 | 14.6 s | 0 |
| One core, 12 s, 15 ms | 58 s | 133 | 22.6 s | 0 |

The cause of the one loss was not identified. A build was using some of the nodes' cores at the time.

## Steps that wake up together

Pacing bounds the rate of starts, and needs a guess of a step's CPU time. A bound on the runnable threads would need neither. So virtual threads were tried after all, by
lowering `MAX_PLATFORM_THREADS` to 128 for each core. Single runs of a one-core worker, on a shared machine:

| Load | Platform threads | Virtual beyond 128 |
|---|---|---|
| 1,500 steps wake up at one instant, and compute for 15 ms | The worker was lost, and 1,359 steps repeated | No repeat |
| 160 blocked steps, one that computes for 12 s, and timeouts of another workflow | 0.1 s late | 10.2 s late |

The second load is far more common, so the change was not kept. Rejected by reasoning:

- **Virtual threads only for the steps of a crowded name, with more carriers.** The number of carriers is a setting of the whole JVM, from Java 24. A step that blocks in native
  code, such as a DNS lookup, keeps its carrier, and so does `synchronized` on Java 21. The CPU time of a virtual thread cannot be read.
- **A worker timeout that grows with its steps.** In the first load the worker reconnected only after 20 s, which is five rounds of time slices. A frozen worker would keep its tasks as long.
- **At most a few hundred steps on each core.** That would limit every small worker whose steps only wait.

Not tried: a node could accept a late reclaim while it has given the run to no other worker. That would cover an outage that ends for all workers at once.
