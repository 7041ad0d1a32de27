# Cold nodes under untrained traffic

## Problem

After a restart of all three two-core nodes, 0.4.0 needed 12 to 27 s until ack p99 was under 1 s under mixes of 4,000 to 7,000 sends/s, and refused 23 to 38% at first.
The target is 3 s and no refusal. The suspected cause was the optimizing compiler (C2), whose low priority would keep it from finishing on a saturated node.

**That is not the cause on two cores. Sends waited behind thousands of commits, admission took their queue for an overload, and the retries of refused sends kept it one.**

## Method

A model wrote two mixes as a plain SDK program, which is not in the repository. Both are open loop, with 15% duplicates, a burst of twice the rate in every sixth second, floods of
repeated sends, hot runs, ten-step chains with a failing step, children and a killed worker. A refused send is repeated after about a second. Handlers return a digest of their
events, and an eighth of the finished runs are checked; no answer was wrong. Load begins when the restarted nodes are ready.

`orders` was used for all tuning, with its data in memory. `rentals` has ordinary loops, timeouts, labels, parallel steps and sends between runs, and ran on a disk. Its rate was chosen with
one run of 0.4.0, and it met the new code only at the end. The same model wrote the training's new load, which uses the same features in other shapes.

**All figures are from a shared machine** of 32 Intel cores, whose speed varied by a third. Unless noted, each is one run.

## Where the time goes

Percent of a core on each node, before the changes, with `orders` at 11,000 sends/s:

| Second of load | Loop | Loop waits for a core | First compiler (C1) | C2 | Store | Ack p50, p99, ms |
|---|---|---|---|---|---|---|
| 0 | 61 | 32 | 65 | 29 | 6 | 267, 875 |
| 1 | 78 | 19 | 36 | 49 | 17 | 117, 446 |
| 3, a burst | 73 | 23 | 7 | 74 | 17 | 180, 1,084 |
| 10 | 77 | 18 | 4 | 88 | 12 | 41, 107 |
| 23 | 66 | 18 | 5 | 86 | 9 | 7, 20 |

- C1 compiles 8,500 methods in the first 6 s of the process, and is never idle meanwhile. The first two seconds of load run partly in the interpreter.
- C2 gets 65 to 85% of a core even in an overload, and needs about 30 s of it. On a saturated node of **one** core it does get only 4%.
- A cold node carries about 12,000 of these sends a second, and a warm one about 18,000. With C1 alone, handlers got through 10,500 events a second, against 11,400 with C2 in the first 24 s.
- **Costs of 860 to 1,750 µs a send are mostly C2 and idle capacity.** The loop fills its time with smaller turns, and C2 takes the other core, so the figure is about six cores divided by the
  rate: 994, 828 and 530 µs at 5,000, 7,000 and 11,000 sends/s. Warm and saturated, the mix costs about 190 µs besides the compilers. No method has over 4.3% of the loop; encoding and decoding records have about 20%.

In a run that collapsed, each node had 2,000 to 3,800 tasks assigned. A send then took 0.5 s, so over 1,024 were queued. After a second, admission fell to that
limit and refused the rest, although the queue was no longer growing.

## Changes

| Change | Commit | Own effect on `orders` at 12,000 sends/s |
|---|---|---|
| The longer the queue, the sooner it is an overload: 1 s when full, 5 s at a third | ea789099 and its parents | Refused 0, 48 and 10%, against 51% in one run. Too little by itself |
| **A saturated loop starts no task while 512 commits are queued** | 81079d5a | Its prototype: ack p99 under 1 s from the first second and no refusal, against 13 s and 10% in the next run. Handlers had caught up after 13 to 14 s in both |
| The training also runs children, retries, keys, labels, parallel steps and `continueAsNew` | ea789099 | At 7,000 sends/s, on two nodes of one cluster: 214 traps instead of 339, and 31 s of C2 instead of 32. The training takes 53 s on eight cores instead of 48 |
| `-XX:Tier2BackedgeNotifyFreqLog=20` | The parent of ea789099 | On the third node: 1.3 s of on-stack replacement instead of 6.4, and 28 s of C2 |

Holding tasks back costs a run nothing that it could lose: its event is stored, and has beaten its deadline. A refused event may miss it. **The price is the handlers' latency.** They take all
of the delay while the load exceeds the capacity: up to 11 s in the runs below, and 12 s with `orders` at one and a half times the capacity. After 20 s of holding, or sooner with a long queue of
sends, the node is overloaded and [admits sends only as fast as their handlers run](overload.md#handlers-in-a-lasting-overload).

The limit applies only while the loop is 75% busy, because a slow disk or network also queues commits, and holding tasks would only lower its throughput. My first complete version refused 45 and 51%, where the prototype
refused none. It released all held tasks at once whenever the queue dipped, or the loop fell below 85%. Tasks that have just started now count as queued commits.

## Result

`rentals` at 7,000 sends/s for 30 s, in alternating runs. The new build is 81079d5a, with other work of this release.

| | 0.4.0 | New |
|---|---|---|
| Seconds until every second's ack p99 is under 1 s | 18; 16 | **4; 4** |
| Sends refused at least once | 17.7%; 11.8% | **None** |
| Worst ack p99 of a second, with repetitions, s | 9.9; 13.3 | 1.0; 1.7 |
| Worst p99 of a second from acceptance to handler, s | 8.4; 10.1 | 7.5; 11.2 |
| Server µs a send, with the compilers | 833; 832 | 838; 829 |
| Runs whose result was not ready for the check, of about 4,300 | 0; 1 | 0; 60 |

An earlier run of 0.4.0 had 12 s and 5%. **The target of 3 s is missed by a second:** the first burst is in the fourth.

### A lasting overload

`long` on three nodes of one core, after 22 s at 4,000 sends/s, was offered 22,000 for 30 s. The figures are for each 5 s.

| | Acknowledged a second, in thousands | Timed events that wait for their handler |
|---|---|---|
| Before (c153bd4e) | 17.7, 17.9, 17.1, 15.8, 17.4, 15.6 | 69, 122, 123, 160, 154, 116 |
| New | 21.3, 21.5, 20.3, 15.1, 14.5, 15.3 | 40, 177, 559, 716, 493, 247 |

The first 15 s borrow from the handlers, and the rest pays that back. The sustained rate of these nodes was not measured, nor was 0.3.0. On nodes of two cores, the workers and the generator lacked
the cores for a valid run. Nodes of one core that got 14,000 sends/s from their start stayed uncompiled, and acknowledged 6,300 a second after 30 s.

Storms and overloads needed [three corrections](performance-0.5.0.md#holding-tasks-back-broke-storms-and-overload) of that limit.

## Not kept

None of these needed code, so there is no commit. Each is one run of the whole cluster at 17,000 sends/s, unless noted.

| Idea | Events handled a second | Result |
|---|---|---|
| As it was | 11,400 | |
| C2, the store and flushes are confined to one core, and the loop has no job thread | 11,400 | The loop waits 5% instead of 25%, and C2 loses what it gains |
| No on-stack replacement, few loop optimizations, and `-XX:MaxInlineLevel=3` | 9,900 | Worse |
| C2 in the class `SCHED_IDLE`, at 15,000 sends/s | 10,300 against 10,100 | The job thread takes the time, and C2 gets half as much |
| No uncommon traps, on one node of three | | No visible difference |

Giving each node of a saturated cluster other options shows little, because each waits for its followers. It does work for counting the compiler's time.

## What stands in the way

- The first two seconds depend on C1's queue, and both cores are busy from the launch on. JDK 25 cannot store compiled code.
- A saturated node of one core still takes minutes to be compiled.
- A run whose handler needs a commit for each event gets one event for each round trip. In an overload of 30 s, the busiest `long` runs fell 25 s behind, before and after these changes.
