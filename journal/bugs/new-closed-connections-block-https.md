# Connections that closed before their handshake block the HTTPS port

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

LIMIT-8 and LIMIT-9: one client's connections harm no other client, and health checks are answered at the
connection limit (docs/configuration.md, HTTP).

## How it showed

A node has credentials and `ulimit -n` 16,384. For 15 s, 819 clients a second connect and close before the
TLS handshake, one at a time. Another client sends events and checks `/health/live` on new connections.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/closed-connections-block-https.py
```

| Case | Open files of the node | Sends and health checks that failed |
|---|---|---|
| Closed with a FIN, two runs | 4,194 | 38 of 96 and 46 of 111 of each |
| Closed with a reset (`CONTROL=1`) | 152 | 0 |
| Closed with a FIN at ce4916a | 124 | 0 |

The port fills above `ulimit -n` / 40 such connections a second. TCP health checks close in this way, and so
do senders that time out in a surge of handshakes.

## Cause

c642c94 set `ALLOW_HALF_CLOSURE` for every accepted channel, but only `HttpConnection` handles
`ChannelInputShutdownEvent`, and it is added after the handshake. Until the handshake timeout of 10 s, a
closed connection counts in `AcceptLimiter`, which then closes all new ones. From reading, `HandshakeLimiter`
also no longer discards the input of a client that has left, so a surge pays for abandoned handshakes.

## Fix

`HandshakeLimiter` closes a connection at the end of its input, unless input that is still queued completes
the handshake. `HandshakeLimiterTest.closesAConnectionWhoseInputEndsBeforeTheHandshake` failed without the
fix, and the script exits with 0.
