# Benchmarking long runs

## Problem

Every figure was for runs with three events, which hide the cost of a history.

## Design

| Question | Options | Choice |
|---|---|---|
| Handler latency | Read each finished run's history; keep the last few timings in its state; time a random sample | The sample, of one event in 64. Histories would add tens of megabytes of reads a second, and the last few timings favour the end of the benchmark |
| Checking totals | A chained hash; a sum of hashes weighted by sequence | The sum. HTTP requests overtake each other, so the generator learns sequences in any order |
| Ageing | Run the load until ages settle; send each run its events in a burst | Bursts. 100,000 runs take about three minutes |

## 0.1.0 on `long-plain`

Three nodes of two cores on one VM, 8,000 runs, 3,000 sends/s offered for 40 s: 1,294 µs of server CPU a
send, and an ack p50 of 602 ms and p99 of 9.2 s. It is one short run. The latency is unfair to 0.1.0: the new
client sends such a node one event of a run at a time, which queues the busiest runs' sends.

## Short runs mislead

I expected the figures of 45 s runs to roughly hold. They did not:

| Server CPU a send, µs | 10,000 runs for 45 s, before any purge | 100,000 runs for five minutes |
|---|---|---|
| `long` | 58 at 40,000/s | 190 (6a0e5a9) and 195 (3ccf457) at 20,000/s |
| `long-plain` | 120 at 20,000/s | 414 at 12,000/s (6a0e5a9), 506 at 8,000/s (3ccf457) |

The runs of 6a0e5a9 had an ack p99 of 187 ms with no refusal, and 352 ms with 9.5% refused. The
difference was [RocksDB's compactions, flushes and reads](long-run-cost.md).
Three replicas of 100,000 long runs reached 20 GB, so 300,000 need a disk for each node.
