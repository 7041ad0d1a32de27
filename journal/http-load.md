# 40,000 HTTP sends a second

## Problem

Twelve VMs of 2 cores reached 20,000 HTTP sends/s at a median of 100 ms. At 40,000 the generator had a
standing queue while the nodes' processes were mostly idle, so I blamed the generator. It was one cause
of four:

| Cause | Evidence |
|---|---|
| The generator's connection limit | 4,096 connections close the loop at a mean latency of 102 ms ([load-generator.md](load-generator.md)) |
| A node accepted one connection per loop iteration | Accept queues of 474 and 2,715, an overflow on a third node, and requests that timed out after 20 s |
| The VMs' tunnels | Idle *processes* did not mean idle machines: the tunnel took 0.9 of the 2 cores, and steal up to 0.4 more |
| Young collections of 100 to 370 ms | They coincided with resized generations, and ended with the fixed sizes of 4a676f7 |

## Roofline

A bare Netty server with `HttpServerCodec` answered 1,500-byte requests on loopback, on a shared machine.

| Load | Loop CPU a request, µs |
|---|---|
| Saturated, 88,000/s | 11.0, 11.3, 11.2 |
| 3,333/s, a node's share of the target | 37, 44 |
| The same, polling every 1 ms | 34, 36 |
| The same, polling every 3 ms | 29, 31 |

A request costs three to four times as much at a node's real rate, since it finds the thread asleep and
the caches cold. In a node's profile, HTTP decoding, routing and encoding were about 7% of the loop, and
the `send` call of the response 11%. So the codec, the router and the JSON answers were left alone, and
the work went into wake-ups and packets. A request has no hand-off between threads before the log, and
a node reaches its own partitions without a socket.

## Each change by itself

Twelve nodes of 2 cores on an idle 32-vCPU machine, with data in tmpfs, ran the first HTTP command of
[Performance of 0.1.0](performance-0.1.0.md) for 18 s. The builds of each pair alternated.

| Build | Server CPU a send, µs | Ack p50, ms | Ack p99, ms | TCP segments a second |
|---|---|---|---|---|
| f650f6f | 372; 355; 322 | 15.7; 14.2; 13.1 | 77; 92; 45 | 175,000 |
| With both changes of 88bbab8 | 309; 276; 268 | 19.2; 17.2; 17.0 | 61; 44; 42 | 151,000 |
| bf33f0f without the poll interval | 286; 278; 280 | 15.5; 15.4; 15.3 | 39; 39; 33 | 153,000 |
| bf33f0f | 247; 249; 221 | 16.2; 16.2; 15.6 | 37; 37; 34 | 151,000 |

The first three runs waited for the host's CPUs. Over the whole period, with the changes to the store,
the collector and replication, 8770083 and d2b990a alternated at 326, 325 and 316 µs against 217, 217
and 222, and at an ack p99 of 47, 48 and 46 ms against 24, 23 and 23.

- **Three polls per turn** saved 12% of the CPU and 28% of the machine's context switches, for 0.7 ms of
  latency. Under a linger, almost no input has an effect before the next turn.
- **Four forwarded frames per turn** saved 24,000 segments a second, a quarter of those that are not
  HTTP, for about 3 ms. With a frame per leader and turn, the rates give 1.5 requests a frame. Its CPU gain was not
  measured alone; the two pairs suggest 5 to 10%.
- **Several reads per poll** (bf33f0f) repaired a regression from the poll interval. At 10,000 sends/s on
  three nodes, a request of 1 MB took a median of 127 ms before and 33 ms after, of 21 each.
- **128 accepts per poll** (9ea4a6e). Under the same load, a burst of 900 new connections was answered in
  1.14, 1.01 and 1.10 s before, and in 0.13, 0.17 and 0.13 s after; other commits lay between the builds.
  Loopback benchmarks had hidden this, because their iterations are short and their connections few.

## Variants on VMs

A scratch build changed its settings every 15 s under one load of 40,000 sends/s. The twelve VMs had
4 cores, with the node pinned to 2. Latencies are the medians of one shard's seconds. Each variant ran
once, and the defaults four times.

| Linger, ms | Polls per turn | Forwarded frames per turn | Ack p50, p99, ms | Packets a node sent a second |
|---|---|---|---|---|
| **3** | **3** | **4** | 35 to 40, 111 to 139 | 10,700 to 10,900 |
| 3 | Unlimited | 12 | 51, 303 | 12,400 |
| 3 | 3 | 12 | 42, 293 | 12,200 |
| 3 | 3 | 2 | 47, 171 | 10,300 |
| 3 | 1 | 4 | 39, 188 | 10,800 |
| 5 | 3 | 4 | 47, 135 | 10,400 |
| 3 | 3 | 4, none while the previous frame is unanswered | 49, 192 | 11,100 |

The last variant was meant to avoid bare TCP acknowledgements, and saved none. On VMs of 2 cores, lingers
of 3 to 15 ms all saturated between 24,000 and 33,000 sends/s. At 10,000 and 16,000 sends/s, a linger two
or three times as long freed about 0.2 cores and did not change the p99.

## Wrong guesses, and what was not built

- **That fewer packets would buy back the tunnel's CPU.** It took about 0.9 cores at 10,000 sends/s and
  at 30,000. Its cost is per wake-up, and it batches by queueing: at 40,000 sends/s the round trips of a
  node's connections were 8 to 15 ms, against a minimum of 1.2. An HTTP send has three in sequence.
- **Forwarding over the Raft connections,** whose frames leave anyway. A node has 4 Raft peers and
  forwards to 11, so this would save about a third of the forwarded frames, and put 1 MiB payloads in
  front of heartbeats.
- **Redirecting the client to the leader.** It doubles the HTTP packets, and a webhook's sender may not
  follow it.
- `SingleThreadEventExecutor.delayNanos` looked right for the end of the park, but with the loop's own
  ticker it made timers wait for the next poll. A test caught it.

## What remains

The loop's profile is flat: applying entries 19%, frames to workers and other nodes 19%, `recv` 8%,
forwarded answers with their HTTP responses 9%. The cluster allocates 54 KB a send. The largest parts are
copies of the payload: received frames 17%, log records 9%, peer envelopes 8% and decoded checkpoint rows
8%. Array copies are under 4% of the loop, so removing some would mostly make collections rarer.
