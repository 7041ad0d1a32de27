# The latency of commands that wait for each other

## Problem

A command lingers for up to 8 ms. Ten steps after an event are eleven commands in a row, and took 116 ms. The targets are 40 ms at p50 and 100 at p99 for those,
1,000 events/s for one run that reads one event in each wait, and the ordinary limits from the first second of a new kind of traffic.
`bench --steps-rate` and `--backlog-events` now measure the first two.

## Should the linger follow the queue delay?

The alternative to thresholds on the command rate was one signal: the time from proposing an entry to applying it, above its recent minimum.
An experimental build changed its policy every 4 s under one load. Each column is one run of 48 s on three nodes of two cores. **Two such clusters shared the
machine and slowed each other,** so only rows compare. All but the first row also expedite the commits of steps.

| Linger | 1,500 runs/s of ten steps: p50, p99, ms; server cores | `long` at 12,000/s and a busy run: ack p50, p99; cores; events/s | `webhook` at 15,000/s: ack p50, p99; cores | `long` at 32,000/s: cores | `short`, overloaded: acks/s |
|---|---|---|---|---|---|
| By rate, as in 0.3.0 | 49, 77; 2.0 | 8.4, 15; 2.4; 385 | 17, 50; 3.3 | 4.1 | 43,700 |
| **By rate** | **26, 43**; 2.8 | 8.4, 16; 2.4; 410 | 15, 34; 3.0 | Lost | 45,300 |
| The delay | 23, 43; 3.2 | 3.5, 9; lost; 450 | 9, 26; 3.6 | 4.0 | 38,400 |
| Twice the delay | 24, 46; 3.1 | 5.6, 13; 3.1; 371 | 14, 38; 3.3 | 3.8 | 41,300 |
| Twice the delay, at most 4 ms | 23, 36; 3.0 | 14, 34; 2.8; 486 | 23, 54; 3.6 | 4.0 | 41,400 |
| Four times the delay, at most 4 ms | 26, 52; 2.8 | 5.2, 10; 2.8; 444 | 14, 50; 3.4 | 4.0 | 45,200 |

I expected the delay to win. It is near 1 ms until a node is almost saturated, so it gives a short linger at any moderate load: faster acknowledgements, which were within their limit
anyway, for 10 to 30% more CPU, and more fsyncs, which were not counted. At capacity it gains nothing. What a linger saves depends on how many commands it collects, which is the rate.
0b8e5fc7 has that design, and 19228f87 removes it. `WorkBudget` keeps its own measure of the delay, and `CommandLimit` its queue length.

## Changes

| Change | Own gain | Cost |
|---|---|---|
| A commit that ends with a step does not linger, if its handler took under 8 ms (828af1c9). Before, only a task's ninth and later commits did | Ten steps: from 49 to 26 ms at p50 above, and from 37 to 24 beside 2,000 sends/s | 40% more server CPU where all commands are such steps, at a load that leaves it idle. None for `long` and `short`, whose commits end with waits |
| Only clients' commands lengthen the linger (c12c4021) | [The ticket mix](#a-new-mix): from 136 to 66 ms at p50 | 14% more CPU in that mix |
| No `deferrable` requests (f21fd071) | 170 lines; a light asynchronous load no longer lingers for 16 or 32 ms | [About 0.27 cores](turns.md#a-nearly-idle-node) on such a node |

Beside 15,000 `long` sends/s on a host that withheld two of the machine's cores on average, ten steps took 150 to 690 ms at p50 under every policy, the old one included.

## Admission

Runs that waited for a credit counted toward admission while commits were slow. That needed a latency baseline and a trial period, and
still [refused other workflows' sends](bugs/new-small-worker-overloads-nodes.md) for 2 s. It dates from when a committing task kept its credit. A default worker now holds
8,192 tasks, and an overloaded node admits about 1,024 commands, so the rule is deleted (7abcde28).

Alternating runs on a busy machine had the new code at 61 to 93% of the old goodput, seven times in a row. Its profile showed no cause, and in most of them the workers' CPU for a send had risen as well.
So both versions ran at the same time on the same cores, one node each, with a surge of 15 s. The new one also has [the new credits](credits.md).

| Bottleneck | Version | Acks/s | Ack p50, p99, ms | Largest sampled handler backlog | Unrelated timeouts p99, ms |
|---|---|---|---|---|---|
| The nodes, on half a core each | Old | 1,802 | 684, 4,260 | 565 | 4,227 |
| | New | 1,770 | 545, 3,490 | 562 | 2,998 |
| The workers | Old | 13,275 | 47, 444 | 8,222 | 1,212 |
| | New | 14,202 | 68, 412 | 9,138 | 1,188 |

With small workers, an overloaded node now accepts sends that they handle later, as it does when they are down.

## Storms

Two versions again shared their cores, with one cold node each, and 500 or 1,000 live sends/s.

| Pair | Waits | All handled, s: without; with | Live ack p99, ms: without; with |
|---|---|---|---|
| Admission and credits | 30,000 | 6.4; 6.6 | 138; 124 |
| The linger by clients' commands, with equal deadlines | 20,000, twice | 3.6 and 2.3; 3.4 and 2.0 | 166 and 70; 146 and 71 |
| All three, and other changes of those 20 minutes | 30,000 | 3.7; 9.5 | 71; 111 |

The last pair came first, and the other two did not repeat it. Its storms had different deadlines, so they did not meet the same competition for the cores.

## A busy run

**Missed: 371 to 486 events/s beside other traffic, under every policy.** Its commits already skip the linger, and a cycle of 2.3 ms is
[a replicated fsync and its thread hand-offs](turns.md#a-busy-run). Only several waits in one commit would reach 1,000, and the handler would then see an outcome before it is recorded, which P4 forbids.
`waitForBatch` reads faster.

## Cold nodes

**Missed, and not changed.** Thirteen seconds after its start, with the AOT cache and the warm-up, one node of two cores got 2,000 `long` sends/s. Ack p99 was 0.8 to 1.3 s in the first second or two, while its
loop was 8 to 14% busy, so that part is probably the cold generator's. It was then 17 to 220 ms. Three such nodes at 4,000 sends/s used 5.1 to 5.7 cores in their first 12 s.

Adding long runs and sequential steps to the AOT training lowered the node's CPU in the first 10 s from 549 to 490 µs a send, in one pair of runs, which is within the noise. It changed no
latency, and was not kept. A cold worker on one core is the larger delay: its handler threads leave the compilers 30% of that core, and take 300 µs a task for 5 s.

## A new mix

Ticket sales were written after the first change and the credits. An order starts with its first event, takes two steps, and waits 4 s for a payment, which a tenth race. It then charges a bank that is down
for 3 s in 30, starts a child, and sends to one of 40 venues with skewed traffic, which read one sale in each wait. The rate triples for 1 s in 13, the last 2 s of orders are sent again at once every 17 s, and one
worker of three is killed every 25 s. Steps take 1 to 5 ms. Every result and each venue's total are checked, and none was wrong.

Its worst lasting gap was the time from the payment to the result: about 14 commands in a row. They raised the command rate, and with it the linger that each then waited for. One node, 300 orders/s, one run each:

| The linger counts | Payment to result p50, p90, p99, ms | Ack p50, p99, ms | Node CPU, s |
|---|---|---|---|
| All commands | 136, 389, 790 | 7, 86 | 75 |
| **Clients' commands** | 66, 182, 644 | 4, 27 | 86 |

The p99 matches the 0.6 s for which a node keeps a disconnected worker's tasks. From 2,000 clients' commands a second on a node, such a chain is as slow as before. Expediting each delivery, its answer and the
commits around it was not built: that is a dozen turns for each order.
