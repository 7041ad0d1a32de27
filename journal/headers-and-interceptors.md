# Headers, interceptors and metrics by workflow

A bad deploy failed 5,000 runs, and no metric or log showed it. No trace led from a send to its step.
The alternatives below were rejected by reading the code, and were not built.

## Metrics by workflow

The engine reports a `RunActivity` with a command's effects, and only a leadership counts it. A leader applies only entries of
its own term, so nothing is counted twice. What commits after its leader has lost the term is not counted.

| Option | Why not |
|---|---|
| Counting in the request handler | It misses timeouts that a later command records, and would count repeated commits |
| Counters in the replicated state | They are exact, but a split must divide them and every checkpoint must store them |
| Creating each counter at its first increment | Prometheus sees no increase in a series that first appears at 5,000, which is the case to solve |
| The first 200 names get a label | A client that starts runs under made-up names would displace the real workflows |

"No worker" comes from the gossip that already finds workers. The overview by workflow is a count with one more flag, so it has
all filters, and costs what a count costs.

## Headers

Headers are a field of `Payload`. Key queues, forwards, re-sends, blocks, the archive and backups copy payloads, and the conflict check
compares only their data, so none of them needed a change. A field of `SendEvent` and `StoredEvent` would have needed one in each,
and a purge of its own. The field is a message around a map, since generated code allocates for an empty map field.

Two things nearly broke programs that worked with 0.3.0, because agents add `traceparent` unasked. Version 3 refuses new fields, so
a trace context is exempt and ignored. And the HTTP layer refuses a repeated header, which `tracestate` may be.

A task omits finished scopes, and with them the last event. So a scope's record keeps that event's headers.

## Interceptors

A step is wrapped with a call of `next`. A handler is not: it suspends either by an `Error` or by blocking its thread for days, so a wrapper
would see failures that are none, time the waits, and be able to swallow the suspension. It gets a scope that exits at each decision instead.

## Measured

Three nodes, two workers, Prometheus 2.42 and the client shared three cores of a busy machine.

| Case | Result |
|---|---|
| 5,000 runs fail within 14 s | The counters sum to 5,000, and so do the 12 log lines. `MailrunRunsFailing` fired before the last start |
| `GET /v1/workflows` among 55,000 runs, five times | 203 to 514 ms; `run-count` takes 139 to 181 ms |
| A batch of 1,000 events, three alternating rounds | 49, 49 and 39 ms without headers; 63, 50 and 47 ms with `traceparent` |

The first published jar of the optional module was empty, because excluding every artifact from shading also excludes the module's own.
