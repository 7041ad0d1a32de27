# Time limits are missed while JVMs are cold on a busy machine

Found by fault tests, in [independent runs](../fault-tests.md) and in those [for K17](k17-timeouts-after-worker-outage.md). Promises: P7, WAIT-8.

Status: open

## How it showed

Workers without an ahead-of-time cache took 5.5 s for their backlog, a node without one delayed decisions by 1.4 s, and storms
of 24,000 and 50,000 missed their limits. Those runs were not repeated after the fix of K17, whose cause they may share.

`verify faults --faults stop-all-workers` with three nodes, two workers and the load on 8 cores:

| Build | Decision p99 outside the fault, ms (limit 100) | Longest send in the fault, s (limit 2) |
|---|---|---|
| f43d351e | 293, 178, 74 | 1.2, 1.0, 2.9 |
| With the second part of the fix of K17, on a busier machine | 587, 387, 879 | 3.9, 0.5, 0.4 |

The last run also had sends of over 2 s and a decision of 1.8 s outside the fault. The rows did not alternate, so they do not
show whether that change costs anything.

At e9bd1542, while the other cores were busy, 5 of 8 runs passed. Their decision p99 was 67, 110, 57, 49, 250, 54, 41 and 350 ms,
and their longest send in the fault 0.5, 2.3, 0.5, 0.4, 0.8, 0.9, 0.3 and 3.6 s.

At 8bf1b795, 0 of 3 passed beside busy cores (185, 330 and 203 ms), and 2 of 3 on an idle Intel Xeon machine (87, 61 and 147 ms).

## Cause

A lack of CPU while the JVMs compile: the same test passes on 32 cores, and at half the load on 8. In one sampled run,
compiler threads took about half of the CPU time of the first 25 s. A lower priority for the C2 threads gave no clear gain: 2 of 3 runs passed,
alternating with the last three above.

By `/proc/PID/task/TID/schedstat`, in each of the first six seconds of load the three nodes' event loops together ran for 0.3 to 1.0 s and waited
1.4 to 2.1 s for a core. The compiler threads of all six JVMs took 2 to 4 cores.

## Failed attempts

Priorities were changed from outside, in three alternating runs each of `--faults kill-workers --scale 0.3 --storm-period 10s` on 4 cores.

| Priorities | Decision p99, ms |
|---|---|
| Unchanged: the nodes' C2 threads have the nice value 12 | 102, 190, 84 |
| `SCHED_IDLE` for the C2 threads of nodes and workers | 176, 42, 39 |
| The nice value -10 for the event loop and the log writer | 130, 50, 63 |

Neither held the limit in every run. The first would leave a busy machine without compiled code, and the second needs a privilege, so neither was built.

## Test

`SlowNodeStormTest.timeoutsAreOnTimeBeforeTheNodesHaveCompiledTheirCode` is expected to fail. Each task of six simulated nodes takes a fixed time, and
40 readers poll a storm of 2,000. The test uses 600 µs. That number is an assumption, and a second test shows that the storm passes at 40 µs.

| Each task, µs | 40 | 400 | 600 | 1,200 |
|---|---|---|---|---|
| Longest decision, ms (limit 100) | 16 | 105 | 258 | 28,221 |

It replaces a test of real nodes under `-Xint`, whose p99 was 439 ms with storms of 1,000. That test was wrong: its load was an open loop above the nodes'
capacity, so its duration depended on the machine. On two cores the cluster took 96 s to become healthy, and the runner exhausted its heap after 212 s.
On a slower build machine it hit the test's timeout, which counted as the expected failure, and its nodes outlived the killed runner.

An earlier attempt in the simulator did not show the bug. After an outage of 30 s, a new worker got 15,000 overdue runs, while it and all three
nodes were paused after every 3 ms of running, as by a busy kernel scheduler:

| Each pause, ms | None | 0 to 10 | 0 to 30 | 0 to 60 |
|---|---|---|---|---|
| Time until the last handler, ms (limit 5,000) | 274 | 863 | 987 | 996 |

So in this one seed, the protocols did not amplify short stalls into a missed limit.
