# Paused Kafka partitions exhausted the connector's heap

Found by an independent tester, a model, at 2c9687ad0. Promise: KAFKA-6.

**Symptom:** With default settings, an outage of Mailrun during a backlog of 1.6 GB in 50 partitions ended the connector with `OutOfMemoryError`.

**Cause:** Kafka's consumer keeps the unread records of a paused partition, which are a slice of a whole response of up to 50 MiB. Partitions that fill at different times keep different responses.
This is inferred from the effect of `fetch.max.bytes`; no heap dump was taken.

**Fix:** `fetch.max.bytes` defaults to `max.partition.fetch.bytes`, which makes the documented 1 MiB for each partition true. Two other options were not built:

| Option | Why not |
|---|---|
| Discard the buffered fetch at the pause | The consumer has no call for it. It would take a seek to a false position and an unpaused poll, and rely on the client's internals |
| Divide a part of the heap by the partition count | The setting is fixed when the consumer is created, and topics gain partitions |

**Test:** `ConnectorTest.theResponseThatAPausedPartitionRetainsHasTheSizeOfOnePartitionsFetch`. Both of the tester's scripts now hold a full buffer for 60 s.

**Cost:** A broker returns at most 1 MiB for each round trip. Reading 720 MB of ignored records, from 12 partitions of one local broker, took 4.96, 4.28 and 4.59 s, against 3.22, 3.11 and 3.01 s
with 50 MiB (alternating, on 8 cores of a shared machine). Forwarded records and distant brokers were not timed. An instance with some hundreds of full partitions still needs a larger heap, as documented.
