# The Kafka connector

## Problem

A hand-written consumer has to get four things right at once: order through retries, commits behind definite answers, reference IDs
that survive a replay, and refused records. `mailrun kafka` does them once. The facts about Kafka below are from the source of
kafka-clients 4.4.0, or were observed with its broker.

## Order

| Option | Result |
|---|---|
| `sendAsync`, as the client's guide describes | Not built. The SDK goes on behind a refusal that it considers final. The connector repeats four of those: a missing run, a full mailbox, and two kinds of bad token. If the run starts between two requests, the second event overtakes the first. The SDK's notice of a failure also lasts only 100 ms, which one pause of the caller can exceed |
| One send in flight for each target | Not built. It allows 100 to 700 sends a second to a run ([ordered-sends.md](ordered-sends.md)) |
| **One batch in flight for each target, which stops at any result that the caller repeats** | Chosen. `ClusterClient.submitBatch` takes the predicate. Within a request, a leader's refusals already form a suffix |

Two instances on one partition need no fence. Each starts at a committed offset, and sends a record only after or behind its
predecessors, so it either extends what the mailbox has or gets a duplicate.

That argument fails for a record that was dead-lettered and would be accepted now. So a target's later records wait until the offset
of its dead letters is committed, and no later owner reads them. An expelled instance that still holds such a record can deliver it late.
Preventing that needs a fence in the run's record, for every group, with no time at which it can be deleted. The guide states the case.

The wait for a missing run counts from the target's first refusal. Counted from the record's timestamp, it would be over at once after
an outage, when the program that starts the runs is behind too. Counted for each record, a busy missing run would hold the buffer full forever.

## Isolation and memory

A completed record leaves a linked list, so a stuck one stops the commit but not the reading. Each partition of Mailrun has its own window of sends,
because an unavailable one would otherwise hold every slot for the request timeout. Waiting records still share the buffer of their Kafka partition.
Once it is full, that partition stops. Going on would mean skipping records and reading them again later, which was not built.

## Reference IDs

| Option | Weakness |
|---|---|
| Topic, partition and offset | A re-created topic's records are dropped as duplicates |
| With the topic ID | A record does not carry it, and a truncated log reuses offsets under the same ID |
| **With a checksum of the timestamp and value** | Chosen as the default. A producer's duplicate and a mirror's copy have other offsets, so they need `--reference-id` |
| A hash of the contents alone | It drops a second, equal event |

## Re-created topics: a wrong guess

A running consumer keeps its position in a re-created topic. If the new topic is already longer, it skips the first records without an error.
I first compared the topic ID once a second, and then went back to the start. Nothing was lost, but a test of the order got the offsets 4, 0, 1, 2, 3.
A fetch from the new topic needs new metadata, and the consumer reports each metadata response to a deserializer that implements
`ClusterResourceListener`. The connector now reads the ID again after such a report, before it forwards anything.

Deleted offsets do not stop the partition. The records are gone either way, and retention would delete more while an operator is called.
The notice in the dead-letter topic must be acknowledged before the next commit.

## Lag

The age of the first pending record is zero while the broker is unreachable or a transaction is open, which is when timeouts most need a hold.
The gauge is therefore the age of the latest end offset that the connector has reached. Timestamps can only move that moment forward.

## Templates instead of the webhooks' settings

Webhooks read their values inside the server's HTTP layer, and a connector should not depend on the server. It also reads bytes, and gets all
pointers and the validation from one pass. One template replaces the separate settings for constants, headers, pointers and prefixes.

## Figures

The budget for 100,000 events a second on two cores is 20 µs an event. The first profile was flat, and young collections took up to 1.3 s on
a shared core: a backlog filled all 256 MiB of the buffer, so every record was promoted. The buffer is meant for stuck targets, so the
connector now stops reading at 24,576 records that are queued for windows that make progress.

`scripts/bench-kafka --records 3000000`, alternately, on an otherwise idle machine; from 25% to 90% of the records:

| | Events/s, in thousands | CPU an event, µs | Retries |
|---|---|---|---|
| Reads until the buffer is full, e7fdf1e78 | 137; 133; 161 | 10.1; 11.4; 8.9 | 19,989; 28,811; 1,066 |
| **Limited read-ahead, 82e83072c** | 160; 192; 178 | 8.0; 6.5; 7.4 | 3; 71; 62 |
| Also the server's inlining limits, one run | 173 | 7.5 | 49 |

The inlining limits are within the noise, and were not adopted. My first rule for the read-ahead counted queues instead of records, and required
most windows to be full. With uneven traffic the heap filled as before.

Not measured: handlers that consume the events, latency at a steady rate, TLS, and several brokers.

## What a commit records (0.5.0)

Until 0.4.0 a commit had an offset and the topic's identity. Testers showed that the next owner needs three more facts: which later records were refused,
which Mailrun cluster has the earlier ones, and whether a former owner may still send. This section replaces the statements above on the wait for the
offset, on the fence, on the default reference ID and on a full buffer.

| Option for refused records | Result |
|---|---|
| The target waits until the offset passes its dead letter (0.4.0) | One blocked record stops every target with a dead letter |
| List the dead letters in the metadata after they are written | Not built. A crash between the two leaves a record that is both a dead letter and delivered |
| Read the dead-letter topic at each assignment | Not built. It needs a new right, and a scan without a bound |
| **Commit the refusal, then write the dead letter** | Chosen. The group's generation fences the commit. Completed ranges merge unless a pending record lies between them, so 1,000 dead letters behind one blocked record take 8 characters |

The list has the highest leader epoch of its records. Without it, the next owner would skip the new records of a truncated log.
The metadata begins with `mailrun-2;`, because 0.4.0 takes any other text that begins with the cluster's ID for a deleted topic.

| Option for an expelled instance | Result |
|---|---|
| A lease that each commit renews | Not built. Commits fail during a classic rebalance, which waits up to 45 s for a dead member, so all instances would stop |
| **A lease that reading one's own commit renews** | Chosen. The next owner's refusals are final once 10 s of lease and 5 s of request timeout have passed since its first commit. Sends stop while the coordinator is unreachable |

A recovery with `--accept-data-loss` keeps the cluster's ID. I first added the count of banned nodes to the identity, and removed it: it would stop all healthy
partitions after each recovery.

## A blocked target that fills the buffer (0.5.0)

| Option | Result |
|---|---|
| Dead letters after `--wait-timeout` for every cause | Not built. It gives up the promise to retry a refused token and an outage |
| Payloads in a temporary file | Not built. The count of records stays bounded by the heap, and the disk needs another bound |
| Move the consumer back | Not built. The healthy targets would wait for each scan |
| **Evict, and read again with a second consumer** | Chosen. A marker keeps the commits before the evicted records, and no ranges merge across it |

Each blocked target still keeps one record, so about 260,000 blocked targets with records of 260 bytes fill the default buffer.

## A broker that is cut off from the controller (0.5.0)

Asking other brokers for the leader does not work with Kafka's admin client, which chooses the broker itself and caches leaders. A new client for each
check would cost a TLS and SASL handshake a second. `describeFeatures` can address one broker, needs no right, and returns that broker's offset in the
metadata log. A broker whose offset stays below one that another has reported is stale.

The throughput was not measured again, because the machine was overloaded.

## A batch that stops at a refusal (0.5.0)

A refusal is committed before the target's next batch. But within a batch, a later record could be stored behind one that got `event_closed`.

| Option | Result |
|---|---|
| One event name in a batch | Used only below state machine version 5. A run with alternating names gets one event for each round trip. It also misses a reset between the requests of one large batch |
| The leader awaits each result before it appends a send with another name | Not built. It has the same limit, with a commit in place of the round trip |
| The next owner asks whether later records are stored | Not built. It needs the right to read, and does not know how far its predecessor came |
| A send names its predecessor, and is stored only if the receiver has that | Built first, and wrong: [a duplicate restarts the chain](bugs/s3-clients-01-duplicate-reorders-kafka-records.md) |
| The same, and a refusal fails the rest of its request | Not built. The sends are separate commands, so the run's record would need the state of each chain, and a write for each refusal or duplicate |
| **A send lists the names before it, and is refused if one is closed** | Chosen, after it was first rejected as quadratic in the names and blind to a reset |

The lists only grow within a batch, so the sends behind a refused one are refused whatever the mailbox has. A closed name is the only reversible refusal that needs this:
the quota has `preceding_bytes`, and an invalid record is never accepted. A limit of 32 names in a list bounds the quadratic part. A reset cannot fall inside a request,
and `SendSequencer` begins no further one behind a closed name.

A duplicate and a closed name or run are answered first, so a request to a closed run still becomes dead letters with one commit. A duplicate with a closed name
refuses the next send needlessly, which then begins the next batch. The cost is the list in each further send, and a lookup for each name. Refused and accepted
records that alternate for one target now need a commit for each refusal.
