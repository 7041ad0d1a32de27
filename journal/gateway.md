# New TLS connections, and the gateway

## Handshakes

Many webhook senders connect for each request. Handshakes had a quarter of the node's loop, which gave
300 to 665 connections a second.

| Option | Verdict |
|---|---|
| A larger share of the loop | Not built. Every request and Raft message would wait behind handshakes. |
| Netty's executor for delegated TLS tasks | Not built. It moves only a part of a handshake. |
| All of HTTP on another thread | Not built. Every request would cross threads twice. |
| **Handshakes on their own thread, which then hands the connection to the loop** | Chosen. Established connections cost what they did. |

Three nodes on two AMD EPYC cores each took `--workload webhook --rate 6000`. A second generator then sent
`--workload webhook --http-close --rate 2000` to one node, with its TLS session cache off. In one short
run the node kept up with the 2,000 connections a second, at an ack p99 of 449 ms, using 1.5 cores in
place of 0.7. **The other sends slowed:** ack p50 went from 11
to 23 ms, and p99 from 22 to 62 ms. Both generators and the workers shared one VM of 8 cores, so the
node's part in that is unknown.

## The gateway

`mailrun gateway` is the node's HTTP server and run routes in front of a cluster client. It has one
request loop, since more processes scale as well as more loops would, and need no shared state.

Webhooks at 15,000 a second on the same six cores, one short run each:

| Path | Cores used | Ack p50, p99, ms |
|---|---|---|
| HTTP on the nodes | 3.24 | 20.6, 56 |
| Gateway, warm cluster | About 2.25 for the nodes and 0.66 for the gateway | 14.5, 44 |
| Gateway, cold cluster | 2.2 to 3.5, and 0.70 | 14.5, 123 |

The cold run had 979 attempts with an unknown outcome, all repeated successfully. The gateway sent only
2xx answers, so connections failed. I suspected `ConnectionHandover`, wrongly.

## Unknown outcomes

While a cluster stalls, every request keeps its connection, and an open-loop sender opens thousands more.
`HandshakeLimiter` closed the oldest above 2,048, and the generator counted a closed connection as unknown
even if it had sent nothing. The original run was not repeated; each row is one run before and one after.

| Cause | Load | Unknown before, after | Change |
|---|---|---|---|
| The limit of 2,048 waiting handshakes | 15,000/s, with the nodes frozen for 0.5 s every 4.5 s | 89, 0 | The limit is `http-max-connections` (3770600). The generator now counts a failed handshake as a refusal. |
| Newer handshakes starved the last message of older ones. With TLS 1.3, the request follows that message at once. | 4,096 senders that connect for each request, on a cold node | 612, 0 | Begun handshakes go first (c7f88e6). |
| A handshake began just before its timeout of 10 s. | The same on a cold gateway | 10, 0 | None begins after 8 s. |

The last two causes come from reading; the runs only show that a connection closed after its handshake.

## The cost of a request

A gateway took 48 µs for a `webhook` send at 15,000 a second: 29% in system calls, about 20% in TLS, and no other
item above 6%. Trivial methods lead the profile, so the cost is cache misses on the state of a connection. It
fell only to 36 µs at saturation, which one gateway reached at 26,000 a second.

Gateways ran side by side under one load, each with 9,000 or 12,000 requests a second:

| Change | CPU | Verdict |
|---|---|---|
| Huge pages, a pre-touched heap and compact object headers | The same | Kept: the first two collections took 42 to 92 ms, against 122 to 158. |
| Polling once a millisecond | 5% less in one run. 2% in another, together with reads of 4 KiB. | Kept |
| Responses that encode themselves (9669b1b) | 8% less | Kept |
| HTTP on its own thread in a node | Not built | It is a third of a saturated node's loop, but a gateway on the same machine does the same. |

| Other change | Gain |
|---|---|
| A node forwards three eighths of a linger before the leaders propose. Its frames had arrived just after that. | Ack p50 at 10,000/s fell from 20 to 14 ms. |
| The generator polls every 0.5 ms. | Its HTTP threads took 37 µs a request at 36,000/s; before, 56 at 15,000/s. The rates differ, so the gain is not isolated. |
| The handshake thread also accepts, has a lower priority on nodes, and creates no finalizers. | Not measured alone. Accepting had been 8% of the loop at 2,000 connections a second. |

A handshake takes 290 µs, of which BoringSSL's cryptography is 185.

The first measurement above had blamed handshakes for the slower sends. A repeat gave an ack p50 of 11 ms
without them and 17 with them, while the loops' CPU fell: 2,000 more sends a second had apparently doubled the linger.

## Results at 52dd363

Webhooks over TLS on the same six cores, with a retention and a warm-up of two minutes. Each row is one run of five minutes
at 18,000 a second, and then 30 s with 3,000 requests in flight. No answer was wrong, and no outcome unknown.

| HTTP served by | Cores at 18,000/s | Ack p50, p99, ms | Saturated, sends/s |
|---|---|---|---|
| Three nodes | 2.7 | 18, 75 | 31,200 |
| Two gateways | 3.1, of which 0.8 in the gateways | 16, 107 | 37,000 |

Steal averaged 0.3 to 0.9 cores on each VM, and the seconds with a high p99 were not traced.

A gateway of two cores accepted 2,012 new TLS connections a second beside 10,000 other sends. Their ack p50 went from
16 to 18 ms to 18 to 20 ms. Their p99 was 45 ms over the run, and 230 ms in one second as the handshakes began.
