# Traffic that the product was not tuned to

An independent model wrote two mixes from the requirements and the user documents, before reading the server or the
benchmark. Two others were written during the fixes, tried only at 300 sends/s, and run afterwards.
Each should sustain 10,000 sends/s, half of the target for `long-plain`.

**No mix sustained that rate in its first run, and only Parcels does after the changes.** The new mixes miss
only the ack p99 of 50 ms. No checked answer or result was wrong.

## The mixes

All have 15% duplicates, a third of them at the instant of the original and the rest up to 20 s later.
Payload sizes and step durations are log-normal; the durations below are medians.

| Mix | Workflows | Arrivals | Mean event |
|---|---|---|---|
| Parcels | Orders with a payment deadline, which 7% race within 10 ms. A child for each parcel books a label of 1.5 KB and reads about 15 scans in `context.loop`, with a step of 15 ms each. Depots get up to 300 scans/s, read batches and continue as new | A wave of 25% a minute, and twice the rate for 0.5 to 2 s about every 20 s | 750 bytes; photos up to 400 KB |
| Freight | Ordinary Java loops. Containers with parallel quotes, a customs child, about 23 events, reminders on timeouts, cancellations, and sends to 100 shared accounts. Refrigerated units with send-with-start and about 80 readings | The same | 980 bytes; documents up to 900 KB |
| Warehouse | 62 workflows. Waves start up to 1,000 children with four events each; every 30 s, 2,700 of those time out together and 400 parents collect their results. Vans have growing loop state, upload queued events, and are described 940 times a second. Listings | A wave of 20%, and files of 640 events at one instant, twice a second | 440 bytes |
| Webhooks | 400,000 long-lived runs with skewed traffic. Returns with steps of 1.5 s, sleeps, a carrier that fails for 12 s in 100, and unread payments that go to a follow-up workflow. One worker of four is killed every 45 s | Four fifths over plain HTTP to random nodes. The rate jumps between 0.5 and 1.5 times the mean every 1 to 6 s | 1.1 KB |

The generator is open loop, and latency runs from the scheduled time. Each handler returns a digest of
the sequences, reference IDs and payloads that it read, which must equal that of the acknowledged sends.
Send-to-handler latency includes the wait for the run's own earlier steps. The first three mixes start beside
84,000 to 100,000 idle runs. The programs are not in the repository, so that nobody tunes to them.

## Results

Three nodes, each on two cores of a 4-core AMD EPYC VM; three workers and the generator on a VM of 8 cores.
Retention is two minutes, the data fits in the page cache, and there is no AOT cache. Each row is one run
of five minutes, after about 200 s of warm-up. Steal is that of the three nodes' VMs together.

| Mix | Commit | VMs | Sends/s | Refused | Ack p50, p99, ms | Handler p99, ms | Server, worker µs a send | Steal, cores | Sustained |
|---|---|---|---|---|---|---|---|---|---|
| Parcels | c7f88e6 | A | 10,024 | 0 | 15, 60 | 84 | 272, 182 | 0.66 | No |
| Parcels | 38c6a48 | B | 9,932 | 0 | 15, 44 | 72 | 222, 171 | 0.24 | **Yes** |
| Freight | c7f88e6 | B | 10,006 | 15,178 | 24, 517 | 908 | 325, 332 | 0.32 | No |
| Freight | ae4c4f6 with changes 1 to 4 and 6 | A | 10,010 | 4,603 | 19, 222 | 345 | 273, 256 | 0.84 | No |
| Warehouse | 52dd363 | B | 9,932 | 0 | 14, 72 | 96 | 243, 188 | 0.47 | No |
| Warehouse | The change of ab58134 | B | 9,932 | 0 | 14, 64 | 99 | 231, 185 | 0.19 | No |
| Webhooks | 52dd363 | A | 10,003 | 0 | 25, 112 | 179 | 261, not measured | 0.94 | No |
| Webhooks | The change of ab58134 | A | 4,996 | 0 | 19, 55 | 60 | 394, not measured | 1.74 | No |

**The rows of Parcels and Freight are from different VMs, so they do not measure the changes.** One node's
CPU for the same load varied by a third between runs, and the tail follows the steal. The first runs also
touched the VMs' memory for the first time, and in Freight's the generator itself was late by 196 ms at p99.
Two runs were stopped before their final check: the first of Warehouse about 80 s after its window, and the
second of Webhooks at once, so the results of its open runs were not checked.

## Causes and changes

No method dominates any profile. The changes were compared in runs of 100 s on the same VMs, by shares of
the servers' CPU samples, because absolute figures varied more than the gains.

| | Cause | Change | Effect |
|---|---|---|---|
| 1 | From its ninth commit, a task skipped the linger. A depot with steps of 15 ms so cost every replica an fsync for each commit, and suspended the poll interval | Only a handler that answers within 8 ms is expedited (83389b9) | Parcels: polling fell from 2.1 to 0.5%, and the log's thread from 6.5 to 5.8%. A depot's median latency was 14 to 16 ms above a parcel's, and is now 16 to 28 |
| 2 | With thousands of long runs, each cached handler was evicted before its next task | Each eviction makes 32 uncached tasks unwind instead (295feff) | Freight: the refrigerated units fell from 22 to 12% of the handlers' CPU, and workers took 3 to 13% less |
| 3 | A short run's step result or child input above 512 bytes got a key. Each task read it, and a purge had to seal it | Such an entry converts the run to format 2 first (8f473a8) | Parcels: item reads fell from 5.6 to 3.1%, and purges from 2.2 to 1.3%. Compaction fell from 4.3 to 0.4% in those profiles of 20 s, which may be its phase |
| 4 | Varied traffic compiles more code. Each node then made a full collection of 109 to 186 ms, with the cause `CodeCache GC Threshold` | `-XX:SweeperThreshold=50` (04b72d4) | Six such pauses in six node logs before, and none in 18 after |
| 5 | A closed run's filters were read three times | Twice (38c6a48) | That lookup was 1.5% of Parcels; not measured afterwards |
| 6 | A commit decoded its run on arrival if the run had any external value | Only if it has unread events | 0.1 to 0.3%. Not kept |
| 7 | **A run with more than eight event names, such as a parent of many children, made the event loop read RocksDB.** Sends prefetched no name queue, and waits only eight | Both prefetch all of them (ab58134) | Warehouse: those reads were 1.3%. Timeouts reached their handlers in 190 ms at p99 instead of 345, with less steal |

I expected changes 1 and 6 to save a tenth of the CPU, and they saved about 3%.

## What remains

**Freight is limited by bytes in its bursts.** An ordinary loop gets its whole history with each task, documents
included: about 20 KB, or 145 MB/s in all, estimated from the nodes' traffic. Each node also writes 75 to 90 MB/s, mostly
whole records. A burst asks for up to 24,000 sends/s, which at 273 µs would need 6.5 cores. Outside bursts, ack p99 is
75 ms. The rate that it does sustain was not measured.

**Warehouse misses at its shared deadlines.** Ack p99 is mostly 30 to 45 ms in intervals of 10 s without one, and
58 to 286 ms with one. Change 7 did not remove that. The threads that read items are then three times as busy,
with the parents' child outcomes, which have up to four keys each. All entries of a node wait for one
batch of reads at a time, which is the likely cause and was not tested.

**Webhooks has no single cause.** Its median is 10 ms above that of the SDK mixes, which fits the second linger
of a forwarded request. The loops are 50 to 62% busy, wait for a core for another 8 to 14% of the time, and these
VMs had the most steal. It also missed at half the rate, with twice the steal, so no sustained rate is known.

**The optimizing compiler needs 60 to 90 s of CPU** under Freight, against about 20 s under the benchmark. The
synthetic warm-up has no loops, sealing or children. Bursts in the first 90 s of load caused refusals in
about half of the runs of Parcels and Freight.

A wait that closes its names on a timeout, or has no timeout, still reads spilled name queues on the loop.

## Not kept or not built

| Idea | Result |
|---|---|
| Groups of 6 KB instead of 18 KB for ordinary loops | Freight, 60 s: 2.61 server cores instead of 2.77, and 53 MB/s of writes a node instead of 74. It triples the reads of a replay, and was measured neither on `long-plain` nor on a capped disk |
| A cache of histories on workers | It would suit Freight's tens of thousands of active runs, but not 20 million runs on workers that crash |
