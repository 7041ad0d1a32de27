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
node's part in that is unknown. A lower priority for the handshake thread was not tried.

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
2xx answers, so connections failed. The cause is not known; `ConnectionHandover` is a suspect.
