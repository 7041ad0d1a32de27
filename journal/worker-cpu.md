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
| **Also 40 starts a second** | Passed one core, 12 s, 15 ms, and two cores, 8 s, 20 ms |

The wrong guess was that priority is enough. `-Xlog:handshake` showed a deoptimization that took 7.3 s: it waits until every runnable
thread has had a slice. Code that runs for the first time causes those, and the loop's silence coincided with it. So the pile must stay small, and
the priority only covers piles that pacing cannot prevent.

Not built:

- **Virtual threads beyond a few hundred on each core** bound the pile for any pattern. But a computing step keeps its carrier, which stalls other
  workflows and the application's own virtual threads, and on Java 21 a step that blocks in `synchronized` does too.
- **A window that doubles with each completion** needs minutes to reach 2,048 steps of a minute.
- **A worker timeout that grows with the steps in progress** would close the remaining case. It changes leases on both sides, and delays the
  timeouts whose tasks went to a worker that has really frozen.

A thread cannot raise its priority again without privileges, so a thread whose priority is too low for the load ends when it is idle. The loop
submits jobs without waiting for the pool's lock, whose holder may have a low priority.
