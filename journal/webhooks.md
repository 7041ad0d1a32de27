# Standard Webhooks, pings and arrays

## Problem

Release 0.3.0 could not verify Standard Webhooks signatures, answered GitHub's ping with 400, and took one event
from each request. A sender reads only the status: it forgets an event after a 2xx, and retries everything else.
So the question in each case was when a 2xx is safe.

## Decisions

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A body without a type | 200 only if it has the field of `ping-pointer` | Always 200, or a boolean setting: a mistyped `event-name-pointer` would then drop every event. A ping field that wins over a type: a wrong `ping-pointer` alone would drop events |
| A type that is not listed | `ignored-types` names what to ignore, and every other type then gets 400. Without it, the answer stays 200, with a counter by type and an alert | Always 400: configurations of 0.3.0 use `event-types` as a filter |
| A refused element | The request gets that element's status, with the code `partial_failure` | 200 with results, as for batches: no sender reads them, so an event for a run that starts a second later would be lost. The price is that a sender retries the array of a closed run until it gives up, as it does a single event |
| An invalid element | The others are sent | Refusing the array: the sender cannot remove the element, so 999 good events would never arrive |
| Elements without IDs | The request's ID and the index | A digest of the element: it would drop a real second scan |
| Recognizing an array | `events-pointer` | Looking at the body: pointers such as `/0/order` are valid in 0.3.0 |
| `start-workflow` in an array | Only a run's first send has the start | Each send: the sequencer begins a new group at every start. 1,000 commits in sequence, at the 15 to 20 ms below, exceed the timeout of 5 s, and so would each retry |
| The body limit | 4 MiB only for a webhook with an array, chosen before the body is read | 4 MiB for the route: every webhook would buffer four times as much before it checks a signature |
| A secret without `whsec_` | Refused | Decoding it if it is valid Base64: it may be meant as text |
| Ed25519 (`v1a`) | Not built; such entries of the header are skipped, and a `whpk_` key is refused | It would run on the HTTP loop for each signature of an unauthenticated request, and needs a bound of its own |

Arrays use the [batch route's queues](http-batches.md), so the simulator's `batches` scenario covers their order.
They are not ordered behind a definite refusal: if a run starts between two groups of one array, the retry stores
the refused elements after the later ones. Single requests have the same property.

The tests include the published test vector of Standard Webhooks 1.0.0.

## What went wrong

- The route shared the handler of ordinary sends, so the unsigned query `?header=` could add headers to a signed event. It now reads no query.
- The first version put the trace context on the event but not on the start that it caused.
- Of 42 variants of a configuration file, one ordinary form was refused: `buffer = true` in another case. Keywords are now case-insensitive.

## Figures

Three cold nodes, a gateway and the client shared two cores of a busy AMD EPYC machine, without TLS. One request was
in flight, and events had 1.5 KB. These are upper bounds, not sustained rates.

| Request | Repetitions | Through a node: median and maximum, ms | Through the gateway, ms |
|---|---|---|---|
| One event | 600 | 20; 367 | 15; 98 |
| 1,000 events that start 1,000 runs | 11 | 394; 1,039 | 231; 556 |
| 1,000 events for one new run | 7 | 450; 703 | 328; 547 |
| 1,000 events buffered at 1,000 keys | 7 | 470; 739 | 294; 550 |
| 1,000 events buffered at one key | 7 | 356; 629 | 420; 534 |

Each repeated array got 1,000 duplicates without a conflict. One node was then killed during 12 arrays for 20 runs. The
gateway's own retries hid that from the sender, and every run had its 600 events once and in order.

A single `hex` webhook cost a gateway 265 and 270 µs before the change, and 284 and 275 µs after it. Those are two
alternating rounds of 8,000 requests, with only the C1 compiler, and cannot resolve a difference of a few percent.

The benchmark's `webhook` workload uses tokens and the ordinary send route, to which this change adds one field of `Exchange`.
One pair of runs, on one cold node of one core at 400 sends/s with only C1, cost 1,705 µs a send before and 1,555 after.
That excludes only a large regression. Eight larger runs, four of each build, did not finish within their timeouts.
