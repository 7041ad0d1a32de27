# Charging requests by their cost

## The problem

Every limit of a node counted requests: 512 commands in an entry, 512 queued commits, 4,096 queries. But a reset can decode 10,000 history entries, and a send one.
So [bulk commands, large commits and floods of queries](bugs/features-06-bulk-commands-on-long-runs.md) delayed other sends by 2 to 29 s, and timeouts by 7 s.
The target is that beside any valid request other sends keep a p99 of 250 ms, and timeouts are decided within 1 s.

## Options

| Option | Decision |
|---|---|
| Let an entry yield between its commands | No. The partition's later sends still wait for all of them, since the log is ordered |
| Estimate the cost from the record, as purges do | No. A reset that discards one step of a long run would be charged 100 times too much |
| Measure at apply, and adapt a window | No. The first burst is in the log before anything is measured |
| Time the prefetch | No. A thread of low priority measures its neighbours, and the simulator measures nothing |
| One such command in flight | No. It would limit a bulk erasure of small runs to one for each round trip |
| Answer a dry run as a query, or record the last failed step | No. Each helps one form of one command |
| **Count what the prefetch reads and decodes, before the proposal** | Chosen. It already executes the operation on a copy, off the loop, and the leader reuses its reads |

`BatchedReads` executes prefetches until their cost reaches 4 MiB, where an item, event or history entry counts as 1 KiB. A partition has one batch of commands in flight, and a node one batch of queries.
Bytes alone would be wrong, because steps with similar results compress to almost nothing. A commit brings its entries with it, so `LargeCommits` only counts them.

## Wrong guesses

1. **A refusal as `overloaded` for a held command.** From reading: a gateway would then shrink its window for the partition, and refuse sends. A held command therefore gives up its admission, and is refused as `unavailable`.
2. **A prefetch for each command on arrival.** Some encode the record, so 6,000 terminations of a run with a record of 260 KB delayed a send by 744 ms. They are now created for a batch: 57 ms.
3. **Testing the age of a queued command twice**, to collect and then to remove it. The real clock advanced in between, and a node stopped. The simulator's clock does not, so only the real system showed it.
4. **Loading the records of all paced commands at once.** On a saturated disk a cancellation then waited for the node's reads twice, before its proposal and behind earlier entries. The seeds of `zone-saturation` that answered within 5 s:

   | Design | Passed |
   |---|---|
   | Before the change | 5 of 5 |
   | All loads at once | 2 of 5 |
   | 16 at a time, and a refusal after 1 s in the queue | 0 of 6 |
   | 16 at a time, without a refusal | 3 of 8 |
   | The same, with the wait counted as the node's read latency | 0 of 8 |
   | 16 at a time, and a refusal on arrival while the oldest has waited 1 s | 7 of 10 |
   | The same with 250 ms | 18 of 18 |

5. **A fixed bound of 2 s on holding a command.** With the least run retention an attempt is valid for 1 s. A command is now proposed only before its own expiry.

## Every request, many at once

Three nodes with two cores each, on a shared and busy machine, without the AOT cache. Over HTTP, 600 connections repeated a query, or five or six repeated a batch of 1,000 commands, for 1.2 to 5 s.
Meanwhile 50 sends a second and 5 timeouts a second went to other runs. A cell has the slowest of those sends in ms, from one run. No timeout was over 0.22 s late, and no such send was refused.

| Run | Describe | History | Events, payload | Sends | Reset, erase (dry) | Hold, resume | Cancel, terminate | Dead letters: list, acknowledge |
|---|---|---|---|---|---|---|---|---|
| Open, 30,000 steps | 156 | 79 | | 53 | | 91 | 58, 50 | |
| Failed, 2,000 read events | 32 | 102 | 26, 33 | 156 | 90, 55 | 52 | | |
| Failed, 15 MB of results | 99 | 196 | | 46 | 99, 66 | | | |
| 100,000 unread events | 17 | 88 | 155, 17 | 143 | | | 106, 104 | |
| 100,000 dead letters | 28 | 23 | 120, 231 | 52 | 28, 31 | | | 69, 34 |
| A record of 270 KB: names, keys, labels | 194 | 141 | | 191 | | 125, 81 | 241, 57 | |
| 1,000 children | 27 | 96 | | 34 | | | 59, 41 | |
| A key with 1,000 subscribers, or 1,000 buffered events | 14 | | | 70, 18 | | | | |

An earlier run of the row with 270 KB, with 2 to 6 s for each request, had single sends of 429 ms beside descriptions and 457 ms beside holds.
Counts, listings and listings of a rare status gave 55, 88 and 25 ms. **The change feed misses the target:** with 600 readers of full pages, other sends had a p99 of 723 and 336 ms.

| Trigger | Slowest other send, before | After |
|---|---|---|
| `mailrun erase` of 700 archived runs with 2,000 events | 2.6 s | 0.11 s |
| `mailrun reset --dry-run` of 700 runs with 4,000 steps | 2.6 s | 0.05 s |
| `mailrun resume` of 1,000 runs with 9,000 entries | 29 s | 0.13 s |
| 1,000 commits of 4,000 markers, on cold nodes with heaps of 768 MB | 6.9 s | 2.8 s; 1.5 s |

Three saturated one-core nodes acknowledged 7,192 sends a second without the [window of records](bugs/large-records-exhaust-heap.md) and 7,233 with it, in one run each.
A storm of 150,000 timeouts on them was recorded in 8.5 s without it and in 10.2 s with it, also in one run each, on different cores of the shared machine.
I expect that to be noise, since 512 loads a turn are far above that rate, but have not shown it.

## What remains

- **The backlog of large commits misses the target.** Its nodes pause for up to 300 ms to collect the parsed commits, and store 4,000 keys for each run, which archiving deletes again. Sealing a large commit as it is applied would avoid those keys.
- Hundreds of readers of full pages of the change feed saturate the cores with scans and JSON, and most are refused only after their reads. They should reserve their buffers first.
- The cost of a request is too low while its items await their checkpoint, because the copy cannot read them.
- Sends are not paced, since they keep their order. A burst to runs with very large records delays the sends behind it.
- The bounds are asserted by counts on a leader in virtual time (`PacedRequestsTest`, `RecordWindowTest`). The simulator's runs are too small for a bound on each entry to fail.
- The table's queries went through HTTP only. The SDK's reach the same code on the leader.
