# Storms, and the cost of closing a run

## Problem

0.4.0 took 48 to 63 s for a storm of a million timeouts beside 20,000 `short` sends a second, where 0.3.0 took 24 to 26 s.
A `short` send cost 122 to 137 µs against 101 to 106.

## Where the time went

Shares of one node's CPU samples at d1846202, with three nodes of two cores on a shared machine with a load average of 40.

| Part | `short` at 20,000/s | With a storm, saturated |
|---|---|---|
| Loop: archiving the closing run | 4.2% | 2.8% |
| Loop: the rest | 47% | 35% |
| zstd of single rows, on the leader | 6.9% | 3.9% |
| Staging rows | 2.4% | 2.7% |
| Sealing | 3.4% | 3.6% |
| Merging | 3.4% | 6.2% |
| Record log and RocksDB | 11% | 19% |
| Compilers; collector | 7.7%; 1.3% | 11%; 4.8% |

## Pacing

| Option | Verdict |
|---|---|
| Thresholds of 4 ms for entries and 100 ms for checkpoints, with fixed steps | Replaced. A seal or one slow fsync outweighed three good periods, although the store was mostly idle |
| Tokens for each idle microsecond of the loop | Not built. An item costs its time 25 ms later, so a gain that fills the loop oscillates |
| A window of items in flight | Not built. A slow disk cuts its rate, as [before](scheduler.md#options) |
| **The rate changes in proportion to 1 less the highest load of the loop, the store and the log** | Chosen (b001becc). It has one set point for both threads, and the log's tolerance follows its own latency |

Four guesses in the first version were wrong:

- **The loop's CPU time is its load.** On two busy cores it ran for 75% of the time and waited for a core for 15 to 18%, so that load never reached 1.
  The wait now counts, from the kernel's `schedstat` (3c3dba60).
- **A frozen baseline is safe.** A disk stall just before a storm left it at 88 ms, and the live p50 then was 81 ms. A sample now counts only up to a load of 2,
  and the baseline may always fall.
- **Utilization is enough for the store.** It ends at 1, so a stalled store halved the rate only once a second. `StormTest` caught that. A checkpoint's age counts too.
- **A busy loop is a full loop.** Without a linger it was 90% busy at 6,000 to 12,000 tokens a second, while entries took 1.4 ms. It counts as full only once they take 8 ms (2dfb3e39).

The set point, with 3c3dba60 on an idle machine, 20,000 sends a second and a storm of a million. Each row is one run, and the rate is the range of one node's
means over 3 s. **The load ended 23 s after the deadline, before any of these storms had, so they give no duration.** A million in 15 s needs 44,000 tokens a second.

| Set point; the log's tolerance | Tokens a second | Live ack p50, p99, ms |
|---|---|---|
| 85%, on a disturbed host | 9,000 to 14,000 | 24, 183 |
| **90%** | 24,000 to 37,000 | 22, 61 |
| 90%, with `MaxTenuringThreshold=1` | 16,000 to 27,000 | 22, 60 |
| 90%; halved | 12,000 to 16,000 | 21, 87 |
| 95% | 22,000 to 29,000 | 31, 117 |
| 95%; doubled | 36,000 to 54,000 | 52, 167 |

The first three runs, which are rows 1, 5 and 6, also had a p99 of 350 to 500 ms in the storm's second second. I did not find out why.
`short` cost 114 to 126 µs a send in the five undisturbed runs, 18 to 26 s after the load began, with 6 to 13 µs of compilation. Store and flush threads took 24 to 26 µs.

Scheduling classes were switched every 3 s of one storm on the shared machine. None raised the rate beyond the noise, so only the flush thread's nice value changed.

| | The loop waits for a core |
|---|---|
| Nice values only | 12 to 18% |
| Slices of 0.2 ms for the loop, the log and the reads | 13 to 15% |
| `SCHED_IDLE` for flushes and the optimizing compiler | 10 to 11% |
| Both, and `SCHED_IDLE` for the store. Checkpoints then limit the storm | 5 to 9% |

**It is not shown that a storm is as fast as in 0.3.0.** These are the only complete storms of the last builds: 400,000 beside 12,000 sends a second,
one run each, on the shared machine. Only 0.3.0 had its AOT cache, and it met the lowest load.

| Build | Load average | All recorded; all handled, s | Live ack p50, p99, ms |
|---|---|---|---|
| 0.3.0 | 35 to 73 | 18.9; 18.9 | 19, 54 |
| 2dfb3e39, whose linger ignores both commands of a timeout | 73 to 116 | 22.4; 26.5 | 31, 91 |
| 19c3ac30, whose linger ignores the expiry | 35 to 53 | 24.2; 26.9 | 30, 78 |

In both later builds, tasks fell behind their expiries, which costs each such run another write and read. The workers shared their cores, and I did not find the cause.

## Slow nodes

Three cold nodes each had about a quarter of a core, beside a process of higher priority, with 600 sends a second and a storm of 15,000. Their live ack p99 was
0.1 to 0.8 s even before the storm. All rows have the [window for tasks](task-window.md). Each is one run on a shared machine, and the two of a pair ran side by side.

| Pair | Build | Live ack p50; p99, ms | Sample decided, s | All recorded; all handled, s |
|---|---|---|---|---|
| 1 | Neither change | 1,171; 6,816 | 9.9 | 2.6; 15.8 |
| 1 | A lower rate for a busy loop | 750; 7,242 | 4.5 | 9.0; 16.8 |
| 2 | Both changes | 729; 1,532 | 1.3 | 11.8; 12.5 |
| 2 | Both, and a linger that ignores the commits of paced tasks | 995; 2,081 | 1.6 | 14.7; 15.9 |
| 3 | Two rounds of entries for leaders | 461; 1,065 | 0.8 | 2.7; 5.8 |
| 3 | **Both changes** | 408; 844 | 0.8 | 7.2; 7.4 |

**The main cause was not the pacing.** Without the second change, the p99 rose by about 0.6 s in each second, even once the storm took only 300 tokens a second. A log of each
period showed turns of 80 ms that proposed up to four entries and applied one, because the time for applying was 4 ms. That backlog outlasts its cause.
A leader now applies two entries in a turn, within 100 ms. One would only stop the backlog from growing.

The lower rate gains little here, because the storm's expiries end after 2.7 s anyway. It bounds the queue for larger storms: about 400 tokens are in the log, which
took these nodes 300 to 400 ms. A smaller bound would lower the live latency in proportion. It would also slow the backlog after an outage on cold nodes, which has only 5 s.

**Goodput in an overload may have fallen.** Three nodes of two cores had a surge of `long` from 15,000 to 45,000 sends a second, with both builds side by side. The VM waited
114 to 306 s for its host in each run, and a third run timed out. The builds also differ in admission and in the cost of commands, and I did not isolate the cause.

| | ef7a4d81 | 09dc18cb |
|---|---|---|
| Acknowledged a second in the surge | 23,100; 23,500 | 20,300; 19,700 |
| 5 to 10 s after it: ack p99, ms | 2,294; 651 | 573; 272 |
| Refused in that time | 26,200; 0 | 0; 0 |

Two guesses were wrong:

- **A limit on the tokens of one turn regulates itself.** The queue was in the log, and turns stayed short. With six such nodes the p99 went only from 7.6 to 5.7 s.
- **A storm's commits shorten the linger, and its packets take the CPU.** The linger does fall, but keeping it was slower, as in the fourth row. Loopback packets are cheap, so that may differ on machines that tunnel them.

## The cost of archiving

I did not postpone archiving or merging. A closed run that waits as a mutable record is written once more, and a postponed merge costs the same later.
No format and no row changed. The samples are relative to the loop's in the same profile of `short`, on the shared machine.

| Change | Before | After |
|---|---|---|
| zstd level -1 below 4 KiB | 13.5% | 5.3% |
| Staged rows stay in their block, behind one sorted index | 2.7% | About 2% |
| Seals and merges copy from block to block, without a second search for each slot | 13.3% | 7.6% |
| Store and flush threads in all | 58% | 46% |

Three builds of the record instead of six, and no second purge for a run without items, were not measured alone. Nor was the reuse of SHA-256's state.

| Rows of the benchmark, µs and bytes | Level 1 | Level -1 | Level -3 |
|---|---|---|---|
| A run of 830 bytes | 12.5; 549 | **4.7; 550** | 4.6; 597 |
| A history of 2,331 bytes | 14.4; 1,516 | **7.2; 1,516** | 5.2; 1,599 |
| A block of runs, 16.5 KB | **38.9; 3,045** | 24.7; 3,252 | 23.1; 3,554 |

Small rows with much random text, such as UUIDs, lose more without a Huffman table: [4.5 KB of a `long` run](archive.md#size) would grow by 17%.
A decompression also created its context, which took 4 to 5 µs of the 6 for a run's row. Each thread now keeps one.

**Steady state.** In a benchmark of a minute, a row is merged about once. A store that holds its whole retention merges it about four times, since each merge
multiplies a file's size by eight. That adds an estimated 5 to 8 µs to a `short` send, which no run here measured.

## What stands in the way

**Both targets are missed: 15 s with a p99 of 50 ms, and 70 µs.** The loop is the limit of a storm. Live sends take 0.45 of its core, and it waits for a core for 0.15.
That leaves 0.3 for timeouts, which take it about 25 µs each: two commands and a task, with no part above a sixth. 15 s would need 14 µs.
All threads together spend an estimated 65 µs on a timeout, so the idle cores allow about 18 s, not 9.

Young collections of 10 to 25 ms come about every 0.6 s of a storm, and set its p99. A description of an archived run still reads two files.
