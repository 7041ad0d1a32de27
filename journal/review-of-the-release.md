# Review of the release: connectors, replication, backups and the migration

A model that wrote none of the code read it for lost data and wrong answers, up to ab6e87408. It found no path that loses an
acknowledged event. It found one wrong answer that could cancel a paid order, and four smaller faults. It ran unit and process
tests, but no simulation, no fault run and no cluster with nodes of 0.3.0.

## Faults

Each has a test that failed before its fix.

| Fault | Consequence | Fix |
|---|---|---|
| `mailrun_kafka_lag_seconds` counted from a partition's assignment until it had seen a pending record | It was 0 just after a start on a backlog of any age. The guide's loop, which waits for a lag of 5 s, could then release held timeouts before the payments were forwarded | 3caf83a3c. It counts from the epoch until a sample or a record proves more |
| Python refused a `datetime` in the hour that its zone repeats or skips | A step that returned such a time parked its run, and a send of one failed. The codec compares a value with its decoded copy, and `==` across zones is false for every such time | fa8f60996. It compares the ISO texts |
| A Python union took its first fitting member, but the cache of codecs takes `int \| float` and `float \| int` for one type | The integer 3 came back as 3.0, depending on which spelling the process had declared first. So a replay could get another value | fa8f60996. The choice no longer depends on the order, and an integer stays one |
| Python could not encode bytes as `bytes \| None` | A step with that result type parked its run | fa8f60996 |
| A truncated S3 page without a continuation token passed for the whole listing | On a server that ignores `list-type=2`, the newest backups were missing beyond 1,000 manifests. Amazon always sends the token | ab6e87408. It is an error |

The lag could also have been NaN, infinite or absent until it is known. Prometheus's `max` skips a NaN, and the guide's loop skips
an absent partition, so both would still hide a backlog. Whether awk reads `+Inf` as a number depends on its implementation. The
price of the epoch is a spike at each assignment, so the example alert now has `for: 15s`.

One test changed. `ConnectorTest` expected one `queued` record, and got none at a load average of about 100. The nodes' logs had that
send twice, so the client had repeated it, and the answer was `duplicate`. The test now expects the two counts to add up to one.

## Assumptions that were checked

| Assumption | Source | Result |
|---|---|---|
| A Kafka poll that throws has returned no record and skipped none | `FetchCollector.collectFetch` of kafka-clients 4.4.0 | It rethrows only if it has collected nothing |
| A position advances over transaction markers and aborts, with the new group protocol | `ConnectorTest`, on a real broker | Holds |
| A partition below version 4 does not turn key sends or headers into dead letters | `Proposer`, `QueryExecution`, `ClusterClient` | They answer `unavailable`, which the connector repeats |
| S3 lists keys in ascending order, may return short pages, and may send invalid XML with status 200 | Amazon's reference for ListObjectsV2, in its JavaScript and Ruby SDKs | `S3StoreTest` covers short and empty pages, cut XML, and an error document |
| A successful put or delete is visible to the next get or listing | Amazon's disaster recovery workshop on S3 | Holds on Amazon. Other servers must promise it too |
| Backups need conditional writes or multipart uploads | `BackupCoordinator`, `S3Store` | They use neither. An attempt's names have a random part, and each object is one put |
| The S3 library escapes a token, and signs each retry anew | Sources of aws-lightweight-client-java 0.1.23 | Holds. It repeats I/O errors and the statuses 400, 403, 408, 429, 500, 502, 503 and 509. A 504 fails the attempt, which the coordinator repeats |
| Jackson's character offsets delimit the elements of a webhook's array, also across its buffers | 6,000 random documents, 329 of them over 32,768 characters | Every element was exact |
| The Spring worker stops after the web server and before executors | The phase constants in Spring Boot 3.5.16 and 4.2.1, and in Spring 6.2.19 and 7.1.1 | Holds |
| Python keeps big integers and unpaired surrogates, and refuses NaN | About 45 values through its codec | Holds. An integer of over 4,300 digits raises a plain `ValueError` |

A bucket with versioning keeps what pruning deletes, erased runs too. The page on erasure now says so.

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| A Kafka record overtakes one that is repeated for a quota or a missing run | Such a result fails the rest of its batch, and the repetition has one record |
| A replay of a Python scope raises another exception than its first execution | A body that threw runs again, and the library raises the body's own exception |
| A fault of the sidecar is recorded as a step's failure | The sidecar halts without unwinding, and an invalid outcome is an `Error` |
| A coordinator deletes an attempt that its successor has published | It deletes only a cut that never began an export, or one whose exports have all failed for good |
| The sweep archives an old run below the horizon, where it would vanish | `Archiver` leaves such a run to be purged in place |
| A follower's longer log keeps erased bytes | The scrub position overrides the retention for voters |
| A cancelled paced send leaves a follower waiting for ever | It is cancelled only once the flag is clear or the follower's entry is gone |
| A queued outgoing handshake suspends the silence timeout for ever | The connection's own timeout of 10 s still applies |
| A query without a snapshot reads mixed items | After a checkpoint, the prefetch drops each value that may have changed |
| The latest changes let replicas of 0.3.0 diverge | Permit bounds, caller prefixes and feed links exist only at version 4. A node of 0.3.0 reports no `accepts_leadership`, and is balanced as before |

## Left as it is

- With `start-workflow`, only the first element of a webhook's array for a run starts it. If a node refuses that element for good,
  as for a reserved reference ID, the later ones get 404 until the run exists. The sender is told, so nothing is lost. This was read, not run.
- An untyped Python result with the keys `1` and `"1"` is written with that key twice.

## What was read

The Kafka connector except its command line and status server, the sidecar, the Python package, the starter's lifecycle, and the
webhooks' reader and verifier. The changes to the SDK, `core` and `node` since c1346845, except those to listings, logging and the cluster's routes.
The S3 client, and the backups' repository, coordinator, participant, cut and node export. The store's migration, the version switch, the
record upgrader, the sweep and the archiver.

Not read: the archive's file format, merges and filters, `PartitionExport`, the restore's loader, `Version1Reads`, and the earlier
clocks, deliveries and build ledgers. The signature formats were not compared with their specifications.
