# The HTTP server

## Problem

Webhooks arrive as single requests at any node, so the HTTP port is a hot path on nodes with one or
two cores. It also faces clients that are slow, oversized or broken.

## Decisions

These were reasoned, not measured against each other. The whole path, with the log and the state
machine, takes about 40 µs of loop time for a 1,500-byte duplicate on one node (`security.md`).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Thread | The node's loop | An HTTP loop of its own: two hand-overs and wake-ups per request |
| Framework | Netty's codec and a route list | A routing framework: path normalization would change IDs such as `..` and `a//b` |
| Bodies | A budget shared by all connections, charged as bytes arrive | `HttpObjectAggregator`: it limits one body, so the total is connections times 1 MiB. Charging the announced length: 64 idle connections would fill the budget |
| Pipelining | One request at a time for each connection | Concurrent execution: two pipelined sends to one run could be stored out of order after a retry |
| Connection limit | Close the connection that has waited for its client longest | Refusing new ones: idle connections would lock everyone out |
| Early refusals | Answer at once, then discard the body | Closing: the reset can destroy the answer before the client reads it |
| Users' JSON | Copied as text, after validation | A tree model: it changes `1.10` and `1e999` |

## Wrong guesses

- Netty was assumed to reject `Transfer-Encoding: gzip, chunked`. It removes the chunking and passes
  on the compressed bytes, which were stored as the payload. The connection now refuses it.
- Pausing reads was assumed to bound pipelining. One read of 64 KiB can decode to thousands of
  request objects, so queued messages now count against the budget, and a read takes 16 KiB.
- The JDK's HTTP client cannot send UTF-8 in a header, so the CLI cannot use `Idempotency-Key`. That
  is why `?referenceId=` exists.

## Where the CPU of a webhook send goes

HTTP sends of 1.5 KB seemed to cost four times as much as SDK sends of 256 bytes, 450 against 110 µs,
and the HTTP path was suspected. That was a wrong guess: most of the difference goes away when both
run at the same rate with warm JVMs. Three nodes with 2 cores each of a shared AMD EPYC machine ran
`--runs 100000 --steady-state --rate 8000 --warmup 25s --duration 15s`; the 1.5 KB rows use the
webhook options of `docs/reference/benchmark.md`. No answer was wrong.

| Variant | Server CPU per send, µs | Acknowledgement p50, p99, ms |
|---|---|---|
| SDK, 256 bytes | 248 | 10, 19 |
| SDK, 1.5 KB | 327 | 17, 38 |
| **HTTP, 1.5 KB** | 326 and 312 | 12, 38 and 12, 29 |
| HTTP, 1.5 KB, payloads up to 2,560 bytes inline in the run record | 381 and 321 | 15, 36 and 12, 31 |

The difference between the interfaces is below the noise. In a profile of one node after 25 s of
load, the loop had 44% of the samples, the C2 compiler 18%, store reads 12%, flushes and compaction
11%, store writes 8% and the log 6%. HTTP was about a fifth of the loop: 5% for decoding and
dispatch, up to 4% for `recv`, and 12% for responses, of which the `send` system call was four fifths.

[http-load.md](http-load.md) has the later work on twelve nodes. A hand-written codec could save at most 3% of a node. Inline payloads looked
better in a first run, whose baseline was disturbed by other load, and gained nothing when repeated.

## Bounding TLS handshakes

Handshakes ran on the loop without a limit. `HandshakeLimiter` queues their input and processes it
in slices of 2 ms, for a quarter of the loop's time per port. Not built: a fixed count per second,
which is wrong for either fast or slow machines, and refusing connections, which makes clients retry.

The test pauses a fresh node, sends 900 ClientHellos to its client port, resumes it, and times
requests on an established HTTPS connection for one second. Three alternating runs each, with
BoringSSL; the second pair ran on shared cores.

| The 900 connections were | Limiter | Slowest request, ms | All handshakes done, with the client's work, s |
|---|---|---|---|
| In the accept queue | No | 18, 34, 24 | 2.3, 2.0, 2.0 |
| In the accept queue | Yes | 19, 35, 32 | 2.8, 2.4, 2.5 |
| Accepted before the pause | No | 49, 81, 103 | 2.3, 2.8, 2.7 |
| Accepted before the pause | Yes | 19, 24, 30 | 3.5, 3.9, 4.5 |

The first case was expected to stall without the limiter and did not, probably because the listener
then accepted one connection per iteration.

## The stall after a pause

In a fault test on 102bc51, one node's HTTPS port stalled for 106 s after a pause of 7 s. I looked for a
lost wake-up in `HttpConnection` and `HandshakeLimiter`, and found none. What the test above lacked was
feedback: a client whose request times out closes its connection, so its next request needs a handshake.

The JDK's client sent open-loop requests to one node on two cores, which was paused for 7 s. The table
gives the time from the resume until a whole second of requests succeeded; each cell is one run.

| Node | 300/s, timeout 6 s | 300/s, timeout 1 s | 600/s, timeout 1 s |
|---|---|---|---|
| 102bc51: JDK TLS, no limiter | 1 s | 8 s | 22 s; it had stalled from the cold start |
| b4aa99c with JDK TLS | | 1 s | |
| b4aa99c | 0 s | 0 s | 1 s |

The old node completed handshakes in order of arrival, for clients that had gone, and the stall grows
without bound as the arrival rate nears the handshake rate. That fits a slower, busier node and 106 s,
but the original run cannot prove it.

The search did find a missing timeout: the CLI waited for ever if a node paused within a response body.

## Resuming all parked runs

`mailrun resume --all` now resumes the 64 runs of a page concurrently. On three nodes of a shared machine,
with 5,000 runs that failed and parked again, alternating runs took 32.5, 22.8 and 20.0 s before, and 4.1,
4.0 and 4.5 s after, including the JVM's start. A bulk route was not built: it would need its own paging,
rights and partial results.

## Start-up of the CLI

`mailrun describe` loads 3,300 classes for picocli, the HTTP client, TLS and Jackson. On two idle
cores:

| Variant | `describe`, s | `send`, s |
|---|---|---|
| No cache (five runs) | 0.90-1.21, median 0.96 | 0.90-0.97, median 0.92 |
| Dynamic class data archive (three runs, when no cache took 0.78-0.88) | 0.57-0.64 | |
| **Ahead-of-time cache** (five runs) | 0.50-0.59, median 0.52 | 0.50-0.58, median 0.54 |
| A cache that the JVM rejects (five runs) | 1.14-1.21 | 0.96-1.05 |

A cache is specific to one JDK build and to the jars' modification times, so `make build` creates it
and the archive ships only the script. Of the remaining CPU time, 42% is the C1 compiler, 21% is
picocli and 9% is the default TLS context. `-Xint` was slower: 0.70-0.86 s against 0.38-0.47.
