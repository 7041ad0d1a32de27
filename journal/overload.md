# Overload with senders that retry

## Problem

On 7311692, a surge of 5 s with retrying HTTP senders left goodput at a third of the earlier rate for
at least 90 s. A refusal was parsed and forwarded first, and `Retry-After` was always 1, so refusals
took most of the loop. The admission limit shrank while answers were slow, and so stayed at its floor.

## First design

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

### Measurements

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

### What failed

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

## The collapse, reproduced

"Three nodes on two cores" had meant two cores in all. With all three nodes of 7311692 under one `taskset`,
and `bench --interface http --runs 400000 --rate 9000 --surge-rate 63000 --surge-duration 5s --retry-refused`:

| Seconds after the surge | 10 | 30 | 40 | 60 |
|---|---|---|---|---|
| Goodput, sends/s | 18,100 | 12,100 | 9,600 | 8,000 |
| Refusals a second | 3 | 12,500 | 21,100 | 33,500 |
| Backlog | 191,000 | 109,000 | 112,000 | 107,000 |

The admission limit stayed at 256 to 331 from the first refusals on. That is one run.

The suite's tests use classes that 7311692 lacks, so its behaviour was put back into a copy of 3770600:

| Old behaviour | Tests that then fail |
|---|---|
| A send is parsed and forwarded before it is refused | `OverloadTest`, `ClusterClientTest.refusesTheExcess...` |
| `Retry-After` is always 1 | Three more in `OverloadTest` |
| The limit stays at its floor | `CommandLimitTest.limitLeavesItsFloor...` |
| All outbox destinations share their slots | `OutboxServiceTest.unavailablePartitions...` |
| `UNAVAILABLE` also means "no leader" | `ClusterClientTest.commandsThatTheLeaderDefers...` |

## Second design

Unless noted, the figures of this section are single runs of about a minute, with three nodes of two cores on
one VM of eight. Steal was up to a third of the busy time, and other work halved the cost of a send meanwhile.

| Fault | Evidence | Change |
|---|---|---|
| The limit never shrank. It counted refusals, which the clients' windows had made rare. | At 80,000 offered, it was 4,096 in every sample. Ack p50 was 140 to 430 ms, against 80 on 7311692, and young collections took 25 to 284 ms. | It counts periods with a standing queue (26ac552). Ack p50 was then 90 to 130 ms, and collections took 11 to 48 ms. |
| A limit of 4,096 is only 120 ms at 80,000 sends/s. | From reading | The limit for bursts follows the throughput. The mean replaces the peak, which a drained queue had inflated. |
| A window shrank at the first refusal, and needed 35 round trips to return from 8 to 500. | From reading | It shrinks only once the retries are used up, and needs 11. |
| After a change of leader, a client retried without limit for 3 s. | `changeOfLeaderDoesNotMultiply...` | Eight retries for each pending call |
| The SDK polled its sockets once for up to 100,000 calls, and set a timer for each refusal. | A constant retry delay of 1 s never recovered. | Batches of 512, and failures that expire in a list. Goodput was then 36,000 to 75,000 beside up to 307,000 refusals a second, and the backlog of 680,000 was gone in 25 s. |
| A send could overtake one that the SDK's full queue had refused. | From reading | `SubmissionQueue` records that failure too. |
| HTTP refusals took the loop. | 40,000 a second at about 25 µs each, with a goodput of 12,000 to 30,000 | They are paced (35eed55): 13,000 to 17,000 a second, with a goodput of 35,000 to 47,000. The generator was fixed at the same time. |
| Connections above the limit made a server refuse every request, for as long as they stayed in use. | From reading; 7311692 has it too | Only executing connections count, and an excess one closes after its response. |
| `Retry-After` reached 27 s after 14,000 refusals at a cold start. | Its rate was a mean over 5 s. | The rate rises at once. |

| Option for the cost of HTTP refusals | Verdict |
|---|---|
| Make them cheaper | The two system calls and the cache misses of the connection remain. |
| Stop reading from a connection after its refusal | Not built. The wait would fall on the next request, which may be admitted. |
| Stop accepting connections | Not built. Health checks would fail, and a load balancer would move the overload to the next node. |
| **Delay the refusal** | Chosen. |

The delay moves a sender's backlog into its own connection pool. A sender without a limit opens more connections
instead, so delayed refusals may hold only three quarters of a server's, and then leave at once.

### Wrong guesses

- Twenty seconds into an overload, goodput fell to 10,000 with idle nodes. I blamed a change of leader, which had
  happened in that run. But 7311692 did the same, and so did a run without one. It ended with
  `-XX:+AlwaysPreTouch` for the generator and the workers: first touches of memory are very slow on these VMs.
  Some of the first design's dips may have had that cause.
- A run with a retention of 20 s reported 29,398 wrong answers. Those printed were duplicates refused with
  `run_not_found`: the refused sends had waited a median of 60 s, past the purge of their runs. Its generator also filled its heap with a million
  prepared requests. It now creates a request when it has a connection.

### Results at 52dd363

Three nodes of two cores shared one VM, with AOT caches. The generator and three workers had a VM each. Each figure is
one run, and no answer was wrong or unchecked. Capacity is the mean of 30 s with 3,000 requests in flight.

```sh
mailrun bench --steady-state --warmup 35s --duration 110s --surge-duration 5s --retry-refused --max-in-flight 3000000 \
  --runs 2400000 --rate 48000 --surge-rate 336000 --max-backoff 1s  # The SDK, with --shards 2
# HTTP: --runs 1400000 --rate 30000 --surge-rate 210000 --interface http --http-threads 3
```

| | SDK | HTTP |
|---|---|---|
| Capacity, sends/s | 59,400 | 40,200 |
| Mean goodput during the backlog | 70,000 | 39,000 |
| Worst second | 48,000 in the surge; 57,000 after it | 31,000 |
| Backlog | Gone 62 s after the surge | 33,600 of over 800,000 left after 95 s; the load ended at 100 s |

The SDK's capacity is understated: 04b72d4 had 68,500, and the worst second is only 70% of that. HTTP's worst second is
77% of its capacity, and its worst ten seconds are 89%.

With `--http-connections 14400`, 04b72d4 had the same mean, but seconds of 12,000. Through two gateways on the nodes' six
cores, at 32,000 sends/s, **its backlog did not shrink in 80 s**. 111 attempts had an unknown outcome, the last for lack
of a reply in 20 s, and 89 runs were unchecked. That VM lost up to 2.5 cores to steal, the generator's heap stalled, and the
VM's network queue of 2,000 packets had dropped 8% of all packets since its start. The product's part is unknown.

## Handlers in a lasting overload

Commits bypass admission, so nothing tied the rate of sends to that of their handlers. A node's queue held up to 1,024 sends, and as many commits as
its credits allowed, about 1,365 with two workers. It answered both in that ratio. That suits one commit for each send: in 20 s at five times the sustained rate of
`short`, the handlers' backlog stayed flat. With ten steps after every second send, it grew without bound.

| Option | Verdict |
|---|---|
| Count commits towards the limit | Not built. It gives another fixed ratio, and a large fleet's commits would starve the senders |
| Propose commits before sends | Not built. Sends would wait outside the log, where they do not yet beat a deadline |
| Count all waiting runs | Not built. A slow or absent worker would cause refusals, and a storm would displace live sends |
| **In an overload, subtract the live runs that wait for a credit from the minimum limit, each by the fraction of its workflow's tasks that are committing** | Chosen |
| A minimum limit of 4,096, for larger batches | Handlers got through no more events (7,400 a second against 7,000 and 8,100), and were 16 s behind after 24 s |

The limit never falls below what the node answers in 50 ms. So a node whose queue is short refuses nothing, whatever waits, and leaves the overload.

Each row is one run of 24 s from a restart, on a shared machine whose speed varied by a third. Refused sends were repeated after about a second.

| Load | Runs count | From acceptance to handler, p99 in the last four seconds, s | Sends refused at least once |
|---|---|---|---|
| Chains only, 9,000 sends/s on three nodes of one core | No | 9.2 to 13.7, rising | 64% |
| | Yes | 1.3 to 2.7 | 77% |
| A mix with chains after a tenth of 16,000 sends/s, on nodes of two cores | No | 5.5 to 6.6, rising | 75% |
| | Yes | 2.9 to 3.5 | 75% |

**The price is refusals:** the sends that only joined the backlog are no longer accepted.
