# Keys

Most real senders know a tracking number, not a run ID. A table in the application that maps one to the other is a second
store, and every change of it races with sends: a retry reaches the next order, or an event arrives before the row. [Keys](../docs/guide/keys.md)
move that table into the engine. The targets were a send to a holder for at most 1.3 times the servers' cost of a send by run ID,
and one event for 500 subscribers in 250 ms and for 10,000 in 3 s. Only the chosen design was built; the others were rejected by
argument, and have no figures.

## The record

A key is a row of RUNS, `mailrun:key:KEY`, with its queue, reference IDs and subscribers in OVERFLOW. So splits, moves, backups and the
listing of dead letters needed no change. Its mailbox holds only dead letters. In the refusing subscriber's mailbox they would have taken
a sequence and exceeded the quota that caused the refusal.

## A send to a holder

| Option | Verdict |
|---|---|
| Through the key's log | Two commits for each send, and the answer could not say whether the event beat a timeout |
| **An unconfirmed read of the key, then a send to the run** | Chosen. The run checks in its own log that it holds the key, so a stale read or cache only costs a redirection |

A run that has left the key answers `KEY_MOVED`, and would answer every delayed attempt alike, because the address has the claim's ID. The sender then
goes to the key with that evidence and the key's epoch. The key refuses or queues only if the epoch is still current. So each attempt has one place
that can store it, and a refusal is final.

A handler's send makes the same steps as logged deliveries of its outbox. As a procedure in the leader's memory, it would have lost
its binding in a failover, and an attempt in doubt could have followed a refusal.

## Passing a key on

| Who copies the last holder's reference IDs to the key | Verdict |
|---|---|
| The holder, when it closes | Every event is written twice, although most keys have one holder in their life |
| The key, on a claim | It would keep state for any number of waiting claimants |
| **The next claimant** | Chosen. The key names the run in the way, and the claimant brings its answer, a page at a time |

A release and the end of a holder therefore send nothing. The key asks its last holder once in each run retention, and deletes itself after that run.

## Subscribers

Subscribers are in 64 buckets by slot, so a subscription or a batch of receipts rewrites about 150 entries of 10,000. Each has its own position in one queue.
The outbox's service would have delivered in one order, and one unavailable partition would have stalled all. `KeyService` has a lane for each
bucket and partition instead. A subscriber records how far it has come, so its refusal of an event also holds for delayed attempts.

## What the checks found

The simulator and `mailrun verify` share `KeyChecker`. The simulator found two bugs of one kind before the first commit: the transport routed delayed commands
of an outbox again, as it does for clients, and so stored an event that had been refused. Each rule was then removed in turn:

| Removed rule | Of 40 seeds of `keys` |
|---|---|
| The copy of reference IDs | All 17 that ran: an event in two runs |
| The epoch | 5: a refused event is stored |
| A claim waits for buffered events | 3: wrong order |
| The fence against a delayed subscription | 5: a closed run stays subscribed |
| An event that a closed run lacks stays queued | 14 of the 35 that ran: a lost event |
| A subscription waits for buffered events; an event in doubt outlasts its timeout | None. Each got a unit test |

One of 750 later seeds found an event out of order. Its only subscriber had closed behind an isolated node, so it stayed buffered while another run subscribed, got later events
and left. That run subscribed again, and got it. The key now records which events a subscriber has overtaken, and makes dead letters of them.

A black-box test with a retention of 4 s found two more. A reference ID expired while its event was still queued, so the retry was refused; it is now renewed.
And a subscriber that still had an expired ID took another event under it for a duplicate; that is now a dead letter.

## Figures

Three nodes of two cores, a million live shipments, 10,000 sends a second for 24 s, at aeaf1c74. Each row is one run of two clusters side by side on one idle
machine. Between runs, the same configuration varied by 15%. The CPU figures include the starts, claims and tasks of the workload.

| `scripts/bench-local` | Servers' CPU for a send | Ratio | Acknowledgement, p50 |
|---|---|---|---|
| SDK, `--keys claim` and `send` | 178 and 205 µs | 1.15 | 9.9 and 14.2 ms |
| The same, on exchanged cores | 172 and 180 µs | 1.05 | 10.0 and 14.3 ms |
| HTTP, `--keys claim` and `send` | 226 and 267 µs | 1.18 | 11.7 and 16.5 ms |
| SDK, `--keys none` and `send` | 139 and 178 µs | 1.29 | 14.9 and 13.9 ms |
| HTTP, `--keys none` and `send`, without the JIT compiler's threads | 191 and 212 µs | 1.11 | 10.9 and 15.4 ms |

The route cache has 16,384 entries, so nearly every one of these sends made a lookup. A million runs started at 44,000 to 49,000 a second without a claim, and at 15,000 to 21,000 with one.

| Subscribers, under the same load | Until a subscriber's step starts: p50, maximum | Until the key has every receipt: median, maximum of 4 events | Other sends, p99 and maximum |
|---|---|---|---|
| 0 | | | 26 and 43 ms |
| 500 | 80 and 209 ms | 101 and 283 ms | 32 and 154 ms |
| 10,000 | 655 and 2,392 ms | 1,114 and 2,392 ms | 60 and 166 ms |

The four events were the first of their kind in those processes, whose JIT compilers were three to four times as busy as without subscribers.

Single operations over HTTP, among a million runs that hold keys, at 7d71bc30. One node, a worker and 500 sends a second shared three cores of an overloaded machine.
A handler's call is timed between two steps, which alone are 2 ms apart.

| Operation | p50, ms | p99, ms |
|---|---|---|
| Send by run ID | 2.0 | 8 |
| Send to a holder: cached, with a lookup | 2.0, 4.2 | 6, 12 |
| Send that is buffered, or refused | 4.3, 4.1 | 15, 11 |
| `GET /v1/keys/{key}` | 0.5 | 8 |
| `claimKey`, `subscribe` | 8, 9 | 24, 27 |
| `releaseKey` of a holder, of a subscriber | 2, 9 | 9, 63 |
| `claimKey` after another holder | 23 | 243 |
| The same with 1,000 reference IDs to copy (10 samples) | 40 | 74 |
| `claimKey` with 1 buffered event | 27 | 52 |
| The same with 1,000 (10 samples) | 240 | 309 |
