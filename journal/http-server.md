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

## Start-up of the CLI

`mailrun describe` took 1.5 to 1.8 s on a heavily loaded machine, spread over class loading for
picocli, the HTTP client, TLS and Jackson. A class data archive from a training run gave 1.2 to
1.4 s. It was not adopted: it is specific to one JDK build, so the archive could not ship it.
