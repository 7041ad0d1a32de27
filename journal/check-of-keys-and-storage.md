# Independent check of keys, the archive and continuous backups

A tester who wrote none of the code ran seven builds from 68522bd1 to 7a9fef31 as real processes. No acknowledged event was lost,
read twice or reordered. Two wrong answers of keys appeared, both only for an event older than the run retention, and both are fixed.

## Promises

| Subject | Checked in the record |
|---|---|
| Sends | An acknowledged event is stored once, at its sequence. A refused one is stored nowhere. After an acknowledgement, every retry is a duplicate. Mailbox order respects real time, and waits read in that order |
| Deadlines | With `closeOnTimeout` or `closeEventAt`, an event is read or refused. No refusal arrives before the deadline, and no event is stamped after it |
| Claims | Two runs never hold a key at once. `KeyInUseException` needs a rival. No send is queued or `key_not_found` while a holder is known, or reaches a run after its release. A claim returns after its buffered events have arrived |
| Duplicates by key | A reference ID reaches at most one holder. A retry names the original run and sequence after the key has passed on, for the whole retention |
| Subscribers | Each open one gets each event once, in one order, or a dead letter names it. An unavailable partition delays only its own subscribers |
| Batches | Events for one run or key keep their order, also behind a 503. A refusal differs from an unknown outcome |
| Replies, children, labels | A reply belongs to its event, and a duplicate gets the same one. A close policy acts after the parent's end, and on grandchildren. Searches and counts equal the preceding reads |
| Closed runs | Status, result, payloads, replies, duplicates and listings stay unchanged until their retention, then disappear and never return. A reused ID has nothing of the earlier run |
| Backups | A restore equals the source. An earlier backup has everything from before its window |

## Method

Three to five nodes with `--cores` 2 to 8 ran in a network namespace on three cores of a busy machine. Threads ran short **episodes** of the
`script` and `wait-sequence` workflows through random nodes, and recorded each request with its start, end and answer. In a key episode,
six runs compete as holders or subscribers and end by release, completion, cancellation or termination. Meanwhile senders use single
sends, three simultaneous duplicates, batches, old reference IDs and sends from other runs. A race sends three duplicates within about 20 ms of a deadline.

After the faults, the checker compares the record with every mailbox, result, listing and dead letter. It reported the expected violation in
each of 16 trials with a changed record. The separate checker for closed runs reported a changed payload, a returned run, and a retention that was
shortened without its knowledge. The scripts are not in the repository.

## Results

The scenarios had 118 random faults: SIGKILL, SIGTERM, SIGSTOP, cut links, emptied directories, a kill of all nodes, and killed or frozen workers.
Those in the table were added on purpose. No scenario had a violation.

| Scenario | Size |
|---|---|
| Episodes, also with TLS, splits and moves, a fork, and workers with one and two handlers | 16 records with 25,813 runs and 297,599 send attempts: 930 keys, 24,521 required deliveries, 1,795 dead letters of keys, 6,189 races, 6,857 replies, 1,358 parents, 876 searches |
| Among them, rolling upgrades from 0.3.0 with a rollback, and refills between the releases | 2 |
| Among them, full-stop upgrades from each release | 1,096 closed runs, which read the same afterwards |
| SDK: pipelined sends to keys across `continueAsNew`, and a child's cancellation racing its end | 425 episodes |
| Ordered batches of up to 3.6 MB through nodes and a gateway | 302,935 stored events |
| A storm, with a node killed at the deadline | 40,000 waits, of which 10,000 raced with an event |
| Keys with a retention of 12 s and reused run IDs | 17,566 retries, half of them older than 9 s |
| 4 of 20 partitions without a majority | 1,500 subscribers. The 1,224 others had all events within 6 s |
| Keys that change hands in a backup window of 3.4 s | 150 keys |
| Limits | 10,005 subscriptions, 1,001 keys, a handover of 30,000 reference IDs, a termination during a claim of 20,000 events |
| Archive: changed retentions, interrupted refills, power losses, a full disk, and changed, truncated or deleted files | 72,219 runs, 1,372 reused IDs, up to 458 MiB a node. Each damage was detected, and the node was refilled |
| Continuous backups to a directory and MinIO: splits, pruning, nodes without a location, an unavailable location, a recovery, directories put back from a copy, a kill during the restore, a backup of a restored cluster | Every restore matched. `--verify-only` named each of four damaged objects |

## Finds

| Find | Status |
|---|---|
| An event stayed buffered beyond the run retention, and its retry got `key_not_found` | Fixed in 7d71bc30, and checked again |
| After the retention, another payload under an old reference ID was `queued`, and its subscriber dropped it without a dead letter | Fixed in 7d71bc30, and checked again |
| During an upgrade, `GET /v1/keys/{key}` gets 400 "The query has no known kind" from a leader of 0.3.0 | Open. A send to the key gets a clear 503 |
| During an upgrade, a handler that uses a new feature parks after five attempts. The manual says only that its task is retried | Open. Each such run completed without an operator after the upgrade |

The simulator found one bug that these records did not show (f966943b). It needs a run that subscribes to one key twice, which no episode did.

## Not tested

- Latencies, P7, and more than three cores in parallel, so races between a node's threads had few chances.
- Clock faults, the console, the test kit, and any S3 service but MinIO.
- Whether a kill or the full disk hit a seal or a merge. Both ran throughout, but no fault was aimed at them.
- Workers of 0.3.0 that host the same workflow as new ones that use keys or replies.
- Pipelined SDK sends after a failure had only six cases, since the client's own retries hid the other faults.
- Bad input and the CLI had one pass, on the first build.
