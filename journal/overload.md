# Overload with senders that retry

## Problem

On 7311692, a surge of 5 s with retrying HTTP senders left goodput at a third of the earlier rate for
at least 90 s. A refusal was parsed and forwarded first, and `Retry-After` was always 1, so refusals
took most of the loop. The admission limit shrank while answers were slow, and so stayed at its floor.

## Options

| Option | Verdict |
|---|---|
| A limit on executing requests in the HTTP server | Not built. One overloaded leader would cause refusals for every run, and SDK senders gain nothing. |
| **A window for each partition in the cluster client** | Chosen. It serves the SDK, gateways and forwarding nodes, and the send route checks it before the body. |
| `Retry-After` from the share of refusals | Not built. That share says nothing of how many senders wait. |
| **`Retry-After` from a virtual queue of refused requests** | Chosen. |
| A fixed admission limit | Not built. It leaves a standing queue of 4,096 commands. |
| **A limit from the peak throughput of the overload** | Chosen. It cannot spiral down, and replaces two policies, two latency targets and a saturation test. |

A signed webhook names its run in its body, so it is refused after parsing, but before forwarding.
The limit no longer tells a slow disk from a busy loop; its floor rose from 256 to 1,024 for that case.

## Measurements

Three nodes on two AMD EPYC cores each, on one VM; the generator and two workers on another of 8 cores.
**Each row is one short run, and the three changes were not measured separately.** Capacity was not
measured either: the best seconds had 49,000 HTTP sends.

```sh
mailrun bench --interface http --runs 450000 --rate 20000 --surge-rate 140000 --surge-duration 5s \
  --retry-refused --max-in-flight 3000000 --http-threads 4 --http-connections 14400
```

| Build | Backlog at the surge's end | 32 s later | Gone after | Sends in a second, meanwhile |
|---|---|---|---|---|
| Before (493aecc) | 496,000 | 295,000 | Run stopped | 14,000 to 47,000 |
| 36f6f4b | 552,000 | 227,000 | 47 s | 6,000 to 49,000 |

The SDK run had 30,000 sends/s and a surge of 210,000, with exponential backoff. Its backlog reached
1,000,000. Goodput was 0 to 36,000 for 21 s after the surge, and then mostly 40,000 to 66,000. The run
was stopped 47 s after the surge, with 431,000 left and no check of the runs.

## What failed

- **The collapse itself was not reproduced.** The generator's connections bound its open requests, so
  most of the backlog waits in the generator and not on the nodes.
- 24,000 connections seemed to reproduce it, before and after the change. Both machines had run out of
  their 20,000 file descriptors, and the generator counted its failures to connect as refusals.
- SDK senders that retry after a constant second did not recover within 62 s, at 35,000 sends/s. The
  one client got up to 680,000 refusals a second, nearly all from itself. The SDK has no `Retry-After`.
- In the run of 36f6f4b, no answer was wrong, but 8 runs were unchecked because a request had no answer.
  The suspected cause is the recursion with which the generator's pool skipped closed connections.
- Draining the virtual queue at 40% of the success rate, with a window of at least 128 commands, did not
  remove the dips: 9,000 to 36,000 sends in a second, and 87,000 left after 57 s. It was not kept.
