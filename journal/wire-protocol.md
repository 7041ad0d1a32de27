# Wire protocol and client routing

## Problem

The SDK has to carry 40,000 sends/s, and about as many tasks and commits, to nodes with two cores.
A node's loop has about 20 µs per send for everything. The starting design named gRPC streams for
the SDK and a separate framed protocol for peers.

## Options

These figures were measured before the project started, with an echo server on 2 cores, 64
connections and 300-byte requests (grpc-java 1.85.1, Netty 4.2.21). They were not repeated here, and
no gRPC version of Mailrun was built.

| Protocol | µs per request at 10,000/s | µs per request at saturation |
|---|---|---|
| gRPC unary, direct executor | 69-71 | 24 |
| gRPC stream, 1 request per message | 58-61 | 15-16 |
| gRPC stream, 16 per message | 7-10 | 1.3-1.4 |
| HTTP/1.1 with JSON | 54-58 | 13-16 |
| Protobuf frames, 1 request per frame | 50-52 | 11 |
| Protobuf frames, 16 per frame | 6-7 | 1.0-1.1 |

Batching is worth a factor of eight or more. Framing is worth about 0.3 µs per request, so speed
does not decide between a batched gRPC stream and plain frames.

## Decision

Length-prefixed protobuf frames for peers, clients and workers alike.

- A batched stream needs its own request IDs, deadlines and retries anyway, and routing to leaders
  bypasses gRPC's load balancing. Only framing and TLS would have been left to gRPC.
- `Network` has two methods, so the simulator can run the real router. gRPC brings its own threads
  and timers.
- There is one TLS set-up and one place that bounds input.

The cost: no generated clients for other languages (they use HTTP), no HTTP/2 proxy between SDK and
nodes, and our own keepalive.

## Details that follow from the promises

These were decided by reasoning and are pinned by `ClusterClientTest`; they were not compared by
measurement.

- **Doubt.** An attempt is in doubt from the moment its frame is handed to the socket. Requests are
  therefore held until the node has answered the hello: the kernel accepts connections for a paused
  process, and every request written to one would turn a later `run_not_found` into "unknown".
  After a doubtful attempt, `run_closed` settles a send, because the reference ID is checked first.
  It does not settle a termination, which may itself have closed the run.
- **Elections.** With a backoff per request, the 20,000 requests that pile up during 1.5 s at
  13,000 sends/s would hit the survivors with over 100,000 attempts/s while they vote. Instead they
  wait per partition, and one probes every 40 ms. In the test, 5,000 requests cause fewer than 100
  attempts in 1.5 s.
- **Silence** is counted in timer ticks. With elapsed time, a client that wakes from its own pause
  would close every healthy connection and put all open requests in doubt.
- **Incomplete frames** reserve memory as bytes arrive, and the oldest is evicted at an eighth of
  the heap (32 to 128 MiB). A fixed 128 MiB for each of two ports exhausted a heap of 256 MiB.
  Reserving the declared length would let eight 4-byte prefixes lock out every other client.
- **Tasks on the loop** are scheduled with zero delay instead of queued. Netty 4.2 drains its task
  queue before it polls sockets, so a chain of turns would otherwise starve I/O.
