# How fast a new worker reaches its backlog

## Problem

`mailrun verify faults` stops all workers for 30 s. P7 then gives new workers 5 s from their launch to
run the handlers of all overdue timeouts, about 15,000 runs at `--scale 0.5`. With three nodes, two
workers and the recorder on 8 cores, they took 5.05 to 7.6 s ([runs L10 to L12](fault-tests.md)).

A timeline of handler executions showed nothing at all for the first 1.75 to 3.25 s. The worker's main
thread was loading classes: 31% for Jackson, 25% for the command-line parser, 12% for Netty. The
backlog then took about 3 s, during which the workers' compilers used 1.5 cores, and each node's event
loop waited for a core longer than it ran.

## Options

`verify faults --scale 0.5 --storm-period 10s --faults stop-all-workers` on 8 cores of an idle AMD EPYC
machine. Two tests ran side by side on separate cores, and old and new code alternated.

| Variant | Longest handler delay beyond the outage, s | Decision p99 outside the fault, ms | Passed |
|---|---|---|---|
| bf0ca62 | 3.0; 2.0; 4.5; 3.5; 2.5; 2.6 | 21; 31; 79; 306; 19; 20 | 4 of 6 |
| An AOT cache for workers (54ca3d8) | 2.6; 2.5; 2.8 | 48; 43; 66 | 3 of 3 |
| The same, with two compiler threads (5b49897) | 2.4; 2.2; 2.0 | 25; 29; 23 | 3 of 3 |

An idle machine hides most of the gain. On one whose other 24 cores were overloaded, the old code took
5.0 s, and the cache alone 2.9 and 6.0 s. With both changes it took 4.0 and 3.4 s, under a profiler.

From launch to the completion of one waiting run, five alternating starts on two cores:

| Variant | ms |
|---|---|
| No cache | 1,374; 1,324; 1,484; 1,323; 1,483 |
| The two commands of [the manual](../docs/guide/workers.md#start-up-time) | 642; 761; 689; 673; 754 |
| `mailrun worker`, with its launcher | 764; 877; 775; 918; 853 |

**Loading Jackson on a second thread** beside Netty gained nothing that showed: medians of 1,438 ms
before and 1,458 ms after, in six alternating starts on four cores of the overloaded machine. It was not kept.

## Decision

The training run of the nodes' cache also records its worker, and the launcher gives workers that cache
and two compiler threads. The training load is the benchmark's, so the cache holds none of the fault
runner's classes. The fault runner's workers had run with the JVM options of the recorder. They now have
those of `mailrun worker`. No limit, timing, workload or seed changed.

The whole test, with all 17 faults, then passed four times of four. The handlers ran 4.0 s after the launch
at f899e28, 2.5 s at 9cde89e, 2.0 s at 63e72d3 and 3.3 s at 83b6980, on a machine whose other load varied.

A user's worker is the user's JVM, so the SDK cannot set these options. The manual gives them.
