# A worker's CPU for a send

## Problem

A worker took 47 to 64 µs for a `long` send, against a target of 25. **The target is missed:** two changes took a fifth to a
third off.

All figures come from a machine with a load of 30 to 90 on 32 vCPUs, with one node and one worker on two cores each. One build took 39 to 68 µs in
different runs, so only the shares of a profile and runs that share their cores at the same time compare.

## Profile

`bench --workload long --rate 12000`, with async-profiler and `-XX:+DebugNonSafepoints`. Without that flag, the largest avoidable
cost appeared in `SerializerCache`, which has nothing to do with it.

| Part | Before, % | After, % |
|---|---|---|
| The loop: sockets, frames and scheduling | 25 | 27 |
| Decoding the event, 1 KB of JSON | 13 | 17 |
| **Encoding the step's result, a `Long`** | **9** | **2** |
| Encoding the loop's state, and checking its round trip | 8 | 11 |
| **Decoding that state for the handler** | **3** | **0** |
| Decoding the previous state, and its history block | 9 | 10 |
| Parking and waking handler threads | 5 | 5 |
| The checks for values that 0.3.0 decodes differently | 0.4 | 0.4 |

## Changes

| Change | Own gain |
|---|---|
| **A shared pool for Jackson's buffers** (92859f39). Its default is a `ThreadLocal`, and the worker clears those after each task so that runs share nothing. Every task thus allocated 15 KB in order to write 16 digits | 7% of the samples. Allocation fell from 40 to 24 KB a send |
| **The handler gets the copy that the round trip has decoded** (2938128e), under the current codec rules only | 3% of the samples |

Side by side at 5,000 sends/s, in one run, workers took 65 µs before both and 44 after. The profiles' own runs had 58 and 48. That is more than the
samples explain, probably since less allocation also spares the caches and the page faults of a growing heap.

## Not kept

I expected the recent checks of values to be the regression since 0.2.0. They cost nothing that matters.

| Idea | Result |
|---|---|
| Transparent huge pages for `mailrun worker` | 73 against 67 µs, side by side |
| A young generation of 128 MB. G1 grew the heap to 7.7 GB for 40 MB of live data, and page faults took up to 17% meanwhile | 90 against 68 µs side by side, but its node was as much slower. The faults end once the heap is touched, and an application has its own flags anyway |
| Waking fewer handler threads | Not built. At most 5%, and steps that block in a socket would start more slowly |

## What remains

No part exceeds a sixth. Jackson takes 30% and protobuf 15%, both with cold caches: each task touches other data and much code once. Reaching 25 µs would
need a task without a replay, that is, a cached handler for every active run, or commits encoded without protobuf's builders.
