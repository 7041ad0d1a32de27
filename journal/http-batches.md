# Batches over HTTP, and what a single request costs

## Problem

A `webhook` send cost the servers 178 to 219 µs, and a `long` send 104 to 112. The targets were 40 µs for
what HTTP adds to a single send, and 15 µs for an event of a batch.

All figures here come from three cores of a busy AMD EPYC machine, which the nodes shared with the worker and the
generator. They show CPU and counts, and no sustained rate. Three nodes of two cores were not measured.

## The batch route

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order | A queue of the SDK's [sequencer](ordered-sends.md) for each run or key of one batch | The client's shared queues: one sender's failure would refuse other senders' events, and their order is promised to nobody. A batch message in the protocol: a node of 0.3.0 would not know it, and frames already carry many requests |
| When sends begin | After the whole body is parsed | While it arrives: a syntax error or a 1,001st event would follow stored events, and its 400 would not be a refusal |
| An invalid event | Its own result | Refusing the batch: one bad message would block a queue consumer for ever |
| The payload | A copy of its source bytes, found by the parser's offsets | A tree changes `1.10`, so a retry as a single send would conflict. A slice lets one event keep 4 MiB alive |
| The parser | Jackson on bytes, with a factory for each request | The shared factory has no table of names, so Jackson decodes to characters and reports no byte offsets. A shared table would retain users' field names |
| Memory | 512 bytes are reserved for each event, besides the body | Only the body: the 2 KB of `[1,1,...]` have 100 KB of results |

The `batches` scenario passed 300 seeds. With a queue for each send, 24 of 40 seeds failed.

| `webhook` events of 1.5 KB over TLS | Single sends, µs | Batches of up to 100, µs |
|---|---|---|
| A gateway, with its hop to the leader; three intervals of one run | 58 to 64, at 2,000/s | 15.3 to 15.5, at 6,000/s |
| The HTTP loop of one node, offered 8,000/s; one run | 42, overloaded | 13 |

Reading the SDK's frames is not free either, so these are upper estimates of what a batch adds. The node's I/O loop took 11 µs with
`--interface sdk` and 9 with batches. Its total CPU varied more between runs than between the interfaces.

`mailrun send-batch` takes 0.4 s for one event, and took 11.7 s for 200,000 events of 1 KB on a cold node.

## A single request

Three nodes with one loop each were profiled at 4,000 sends/s, once before and once after c953b86d.

| Stage | Before, µs | After, µs |
|---|---|---|
| Decrypting the request | 4.5 | 4.0 |
| Netty's HTTP decoder | 4.2 | 4.1 |
| Route, token and admission | 4.1 | 3.4 |
| The handler, and submitting the command | 4.4 | 4.2 |
| **The request in all,** without `recv` | 20.7 | 19.6 |
| Building the response | 2.8 | 0.9 |
| Encrypting it | 4.3 | 3.0 |
| Its `send` call, which on loopback includes the delivery | 11.5 | 8.8 |
| **The response in all** | 22.1 | 16.1 |
| Writing forwarded frames | 7.0 | 6.6 |

The encryption and the `send` call did not change, so their difference is noise. With `recv` and the leader's side of the
hop, HTTP adds an estimated 50 µs at this rate: **the target of 40 is missed.** The rest of the gap to `long` is
probably not HTTP, since `webhook` also has larger events and TLS between nodes and workers. The TLS engine of the other connections took about 17 µs.
`--workload webhook --interface sdk` now isolates that part.

| Change | Own gain in the profile, µs | Verdict |
|---|---|---|
| A shared, encoded response head | 1.9 | Kept |
| Command windows in a list, instead of a map with boxed keys | 1.6 | Kept |
| One digest for each thread, to hash the token | 1.0 | Kept |
| No lookups in the buffer budget while nothing is evictable | 0.2 | Kept |
| No check of an empty query | 1.6, but the same samples appeared in the route search | Removed |

Four gateways then shared one load of 8,000 sends/s. The profile's 4.7 µs were 0.6 to 1.2 there, so most of those samples
were probably cache misses that another instruction now takes.

| Gateway | µs a request, in three intervals |
|---|---|
| Before | 59.0; 64.9; 64.4 |
| **After** | 57.8; 64.1; 63.8 |
| With Netty's pooled allocator | 59.8; 64.5; 65.1 |
| With `-XX:UseAVX=2` | 59.5; 63.8; 64.1 |

A decoder of our own was not built. It could save at most 4 µs, and would have to repeat Netty's defences against
ambiguous requests. System calls, TLS and wake-ups remain, and only batches divide those.

## Forwarding in the leaders' periods

An HTTP loop sends a frame to each leader about every 1.3 ms, although leaders propose every 8 ms. I expected a clear
gain from sending once, just before the proposal, as a node with one loop does. 60ba640c built that, and 0718d573 removed it.
Three nodes ran `short` over HTTP with only the C1 compiler, so that they were warm. The builds alternated.

| Sends/s | Forwarding | TCP segments a second | HTTP and I/O loops, µs | Server CPU, µs | Ack p50, ms |
|---|---|---|---|---|---|
| 2,500 | **At once** | 16,500 | 284 | 838 | 15 |
| 2,500 | Aligned | 14,700 | 291 | 831 | 21 |
| 4,000 | **At once** | 19,500; 19,200; 18,500 | 177; 175; 158 | 480; 468; 444 | 19; 19; 37 |
| 4,000 | Aligned | 18,600; 18,600; 18,700 | 163; 171; 168 | 469; 477; 476 | 25; 25; 21 |

A frame now passes two more threads, so on busy cores it probably misses the proposal. The trade may differ on
idle cores at 15,000 sends/s or more, where it was not measured.
