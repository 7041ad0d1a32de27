# One scheduler for due work

## Problem

Two pacers, a storm queue, overrides for new leaders and credit reserves governed background work
([pacing-and-admission.md](pacing-and-admission.md)). They recognized a storm only by 2,500 equal
deadlines in a partition. With 90,000 deadlines spread over 40 ms, an unrelated timeout was 1.7 s late.
All outbox destinations shared 256 slots, so a partition without a majority delayed a child on a healthy
one by 20 s.

## Options

| Question | Option | Verdict |
|---|---|---|
| Budget | A window of items in flight | Not built. A slow disk would cut the rate with an idle CPU, which broke P7 before. |
| | A quota per turn | Not kept. Its meaning changes with the linger and the number of partitions. |
| | **One token bucket per node** | Chosen (af39dd1). |
| Order of timeouts | Round robin over deadlines | Not built. A spread of 1 s has 1,000 of them. |
| | Oldest and newest in turn | Kept within a workflow. Alone, it left the p99 of unrelated timeouts at 2.5 s, and the maximum at 4.6 s. |
| | **That, and round robin over workflows** | Chosen (9fde15f): 66 and 161 ms. |
| A timer's workflow | Read the run during the scan | Not built. On a cold disk the scan would take as long as the storm. |
| | A prefix of the key | Not built. It needs a scan for each workflow. |
| | **A hash of one byte as the entry's value** | Chosen, and [later widened](bugs/k19-timeout-behind-a-storm.md). A flag in the record keeps the bytes of version 1 unchanged. |

A queue has two cursors. One reads every entry shortly before it is due, and evicts the middle of the
largest group when the buffer is full. The other reads the evicted entries again when there is room.

An outbox run reveals its destination only when it is loaded, and then moves to that partition's group.
A client also no longer treats a leader's `UNAVAILABLE` as a missing leader (e61f936): deliveries that a
backup blocked had suspended the route for every forwarded send.

## Measurements

Three nodes of two cores on one VM, two workers on a second and the generator on a third. **These are short
single runs without purges**, and the builds differ in other commits too.

```sh
mailrun bench --runs 100000 --steady-state --rate 20000 --warmup 25s --duration 102s \
  --storm-runs 100000 --storm-at 5s,17s,29s,41s --storm-spread 0s,40ms,1s,60s --unrelated-timeouts 4000
```

| Spread, with the constants of 9c4248a | Latest handler after its deadline, s | Live ack p99, ms |
|---|---|---|
| None | 5.5 | 51 |
| 40 ms | 6.9 | 64 |
| 1 s | 4.7 | 51 |
| 1 minute | 0.15 | 30 |

Unrelated timeouts closed their runs within 66 ms at p99, and 161 ms at most. No answer was wrong, and no send
was refused during a storm. **The target of 50 ms for live acks is missed in three of the four storms.** The four
seconds before the first storm had 52 ms. In another run, young collections took 7 to 18 ms, every 1.5 s.

| Queue delay allowed; growth and shrink factors | Storms with spreads up to 1 s, s | Live ack p99, ms |
|---|---|---|
| 8 ms; 1.08 and 0.8 | 5.5; 4.3; 4.0 | 108; 75; 70 |
| 8 ms; 1.04 and 0.88 | 3.6; 2.5 | 67; 53 |
| **5 ms; 1.04 and 0.88** | 5.4; 6.3 | 49; 44 |
| 3 ms; 1.04 and 0.88 | 6.7; 5.8 | 72; 47 |

The last three rows alternated within one run. In the first, the rate oscillated between 5,000 and 35,000
while the node had idle CPU. The old pacers (493aecc) had a p99 of 65 to 178 ms in most seconds of the
first row's workload. That run was stopped before its check, so it has no other figures.

The changed product files went from 4,604 lines and 65 numeric constants to 4,603 and 46, plus five weights.

## What failed

- **Scans started as soon as one entry entered the lookahead.** With spread deadlines, every turn then
  scanned, with one seek per entry. A scan now starts when half of the lookahead is left (68cc062).
- **Retention scans evicted what they had just read.** They look 6 s ahead, which overflows the buffer at
  40,000 sends/s. The scan threads took 0.44 cores, against 0.06 before. The storm runs had no purges and
  missed it. Those scans now wait for room (fd0ef88): 30,000 purges in the test harness took 709 scans
  before, and take fewer than 60. At 32,000 sends/s with a retention of 20 s, on other VMs, the scan threads
  then took 0.04 cores, and a send 95 µs, with an ack p99 of 104 ms.

## Live latency in a storm

The scheduler's own methods were about 3% of the loop in a storm. The tail came from young collections, which
took 10 to 20 ms about twice a second, against 5 ms every 1.7 s without a storm. A cheaper timeout does not
lower it, because the budget then admits more. Each row is one run with three storms of 100,000 beside 20,000
sends/s, with the record log and without the AOT cache.

| Change | Storms, s | Live ack p99, ms |
|---|---|---|
| 3770600 | 3.9; 3.3; 3.6 | 48; 44; 60 |
| A timeout's task starts with its expiry unless others wait (35eed55) | 4.0; 3.9; 3.0 | 55; 44; 40 |
| That, and queues of 1,024 entries, for fewer survivors. Not kept. | 5.7; 4.3; 2.4 | 69; 45; 48 |
| That change alone, and 3 ms of queue delay | 4.1; 3.4; 3.9 | 48; 38; 34 |

On separate machines, a fixed 3 ms failed. The network's jitter held the rate near its minimum while the loop was
25% busy, and the baseline sank to the fastest entries. The tolerance became twice the baseline less 3 ms, between
3 and 12 ms, and a backlog moves the baseline only beyond it (df9f452). Three machines had the load that twelve
have with 40,000 sends/s and a storm of a million:

| Tolerance | Two storms of 250,000, s | Live ack p99, ms |
|---|---|---|
| 3 ms | 20.4; 12.3 | 47; 37 |
| Following the baseline | 7.1; 4.7 | 47; 41 |

Twelve machines at 40,000 sends/s, with an ack p99 of 33 ms, then had storms of 700,000, one run each. No upper
limit met both 50 ms and 8 s for a million. Live sends come first, and 4 ms was nearly as fast as 6, so the tolerance is
a constant again. Only the baseline's rule remains.

| Upper limit of the tolerance, ms | 12 | 6 | **4** | 2.5 |
|---|---|---|---|---|
| Ack p99 of the median second, ms | 72 | 57 | 52 | 49 |
| Storm, s | 8 | 11 | 12 | 19 |

The loop's busy time would be a signal without jitter. It was not built, because it misses a slow follower or disk.

A process's first storm is its worst, with the optimizing compiler on most of a core. The warm-up now has timeouts,
and the compiler was as busy afterwards.

Two runs of the first command at 52dd363, with AOT caches, had no wrong answer and no refusal. Unrelated timeouts took
82 and 68 ms at most.

| Spread | None | 40 ms | 1 s | 1 minute |
|---|---|---|---|---|
| Live ack p99, ms | 37; 49.9 | 37; 35 | 38; 43 | 24; 28 |
| Latest handler after its deadline, s | 4.5; 4.2 | 3.1; 3.1 | 2.5; 2.2 | 0.16; 0.19 |

## Short waits in a storm of their workflow

A fault run found an ordinary timeout that was written after 1,129 ms. It had the workflow and the exact deadline
of a storm of 6,000, which the minimum rate takes a second to write. It was decided on time.

- Timeouts are now grouped by the power of two of their duration as well (6ad996d). A wait that equals the
  storm's in that too is still part of it.
- Since 35eed55, a timeout had paid for its task in advance, and again if the task had to wait for a worker. That
  token is now returned.

`TIMER_LATENESS` then held in every run of `verify faults --faults kill-worker-each-second,kill-several-workers` with
AOT caches. Two runs without them violated it; the printed violations were in the first 40 s.

## Size

| | Lines | Numeric constants |
|---|---|---|
| The replaced mechanisms | 4,604 | 65 |
| The first version | 4,603 | 46, and 5 weights |
| Now | 4,542 | 46, and 5 weights with their token counts |

The last row adds the net changes of 26ac552, 3770600, 35eed55, b7844ca, df9f452, 6ad996d and a5f4b6e to the scheduler,
admission and timer files, because other features have changed those files too. One cursor class replaced the paged arrays of
positions and the arithmetic on checkpoint phases.

## Open

- A timeout of the storm's own group overtakes it only if it is due before or after all of the storm. The
  same holds for waits that began under version 1.
- Timeouts are now recorded ahead of slow workers, which costs another read and write of each run. The old
  pacer held a storm back for them. That cost was not measured.
- Catch-up does not draw on the budget, and a leader does not see that a follower's store is behind.
