# Workloads other than shipments

## Problem

All tuning used the shipment benchmark: three waits, short ASCII IDs and 256-byte payloads. A cost
that only another shape has would have gone unnoticed.

## Workloads

A scratch driver, which is not in the repository, ran three closed-loop workloads and compared each
run's result with a checksum that it computed itself.

| Name | Shape | Run IDs | Payloads | Load |
|---|---|---|---|---|
| Steps | One event starts a run of 50 dependent steps | About 220 bytes, with a common prefix of 200 | 8 bytes | 200 runs at a time |
| Fan-out | A run receives 16 events, starts a child with each as its input, and awaits all | Japanese | 64 KiB, incompressible | 16 parents at a time |
| Chat | 2,000 long runs wait on four names, with a step per event and a sleep after every 25 | Emoji and accents | 16 bytes | 100 senders at up to 50/s each, Zipf over the runs |

## Results

Three nodes with 2 cores each of a shared AMD EPYC machine; the worker and the driver shared 2 more.
Each row is one run of about 8 s after a warm-up of about as long, so the figures include some JIT
compilation. HTTP carried the sends; results were read through the SDK. No answer was wrong and no
send was refused.

| Workload | Interface | Throughput | Run time p50, p99, ms | Server CPU per unit, µs | Runs checked |
|---|---|---|---|---|---|
| Steps | SDK | 15,294 steps/s | 648, 716 | 113 | 2,600 |
| Steps | HTTP | 14,633 steps/s | 661, 777 | 151 | 2,456 |
| Steps, one run at a time | SDK | 536 steps/s | 91, 124 | 1,824 | 33 |
| Fan-out | SDK | 305 children/s | 734, 1,690 | 15,452 | 166 |
| Fan-out | HTTP | 265 children/s | 819, 1,738 | 17,370 | 159 |
| Chat | SDK | 4,717 events/s | | 421 | 2,000 |
| Chat | HTTP | 4,687 events/s | | 614 | 2,000 |

Chat was limited by its senders, and its handlers had finished 0.2 s after the last send. The
profiles of fan-out and chat showed no cost from their IDs.

## Gaps

- **The CLI** took 0.9 s for one send, hundreds of times the cost of the request. An ahead-of-time
  cache cut that to 0.5 s (`http-server.md`). This is the only gap that was reduced.
- **Large payloads** are limited by the store. Each 64 KiB is kept three times on each replica: as
  the event, in the parent's history and as the child's input. Compaction was 32% of a node's CPU
  samples and flushes 7%. Blob files for PAYLOADS gave 381 against 327 children/s, and 13.5 against
  15.2 ms of CPU, in one pair of runs. They were not adopted: the garbage collection of blob files
  rewrites a fixed fraction of all files, and no one fraction seemed right for both a small and a
  large disk. The next thing to try is a history entry that refers to the child's input.
- **A step takes 13 ms on a busy cluster and 1.8 ms on an idle one,** although the nodes used only
  1.7 of their 6 cores. The likely cause is the linger, which each step waits for in several turns.
  A lower `--max-linger` was not measured with this workload.
