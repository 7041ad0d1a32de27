# Independent check of operations and fleet features

A tester who wrote none of the code checked resets, the change feed, limits on steps, token prefixes, erasure, regions and the store's
changes from outside, on real processes. No run lost acknowledged data, repeated an effect without force, or had a gap in the feed.
Two unsafe resets were found and fixed. One run with time limits failed them at its start, and one gap in erasure is open.

## Method

A Python driver used HTTP and the CLI, and recorded each request with its answer. A Java worker interpreted random programs, and
appended the true start, the end, the idempotency key and a hash of the history so far of each step attempt to a file. The driver is not in the repository.

| Workload | Runs/s | Each run |
|---|---|---|
| Repair | 12 | Has 3 to 8 random operations: waits, batches, replies, failing, parallel and at-most-once steps, refunds, scopes, loops of up to 150 events, keys, labels, sends, children and `continueAsNew`. 30% park on failure. Up to three resets arrive at once, 40% at a random position, some after 70 s. Bulk commands, about half of which are killed, repair a fifth |
| Race | 25 | Gets one event twice, from 30 ms before to 10 ms after its deadline, with `closeOnTimeout` |
| Limits | 11 | Has steps of up to 9 s under a rate limit, a concurrency limit or both |

Nine readers followed the feed: whole, by type, in five shards, 25 s behind, and afterwards. They dropped 5% of their pages and read them again.
Faults were SIGKILL of one, two or all nodes, SIGSTOP, emptied and restored disks, dropped packets between nodes, added nodes, and killed, frozen and
replaced workers. Each run of the main driver ended with a restore into a new cluster, and a comparison of every run.

To show that the checks can fail, 29 mutations damaged a correct record, and each of the 44 checks failed for at least one. The store's driver
ends with a wrong expectation, which it reported each time. The search for erased bytes must find those of the other runs.

All processes shared five cores of a busy machine, often with a second cluster, so the runs judge answers and not speed.

## Promises

| Area | Checked |
|---|---|
| [Reset and parking](../docs/guide/repair.md) | Without force, no completed or at-most-once step and no send repeats, and nothing ships after a refund. Events are read again in order, and each step saw the final history. Idempotency keys, replies, labels and children's outcomes stand. A refused reset changes no count, and an acknowledged one is durable. Discarded entries stay readable |
| [Feed](../docs/guide/changes.md) | All readers get the same changes once, in each run's order, and those match the run's state. An expired cursor gets 410 |
| [Limits](../docs/guide/limits.md) | No sliding second has over 1.2 times the rate plus one starts. The attempts in progress never exceed the count, except those of lost workers |
| [P1 to P6, P8](../docs/guarantees.md) | Acknowledged events keep their sequence and bytes, a duplicate or refusal adds nothing, a race takes one branch, no timeout is early, and every run finishes |
| [Prefixes and rights](../docs/operations/security.md) | No foreign run, key, dead letter, change or task is reachable. Revocation takes under 10 s |
| [Erasure](../docs/operations/erasure.md) | Erased data leaves the API, searches, the feed and every replica's files. Duplicates and other runs are unchanged |
| [Backups](../docs/operations/backup.md) | A restored cluster has the same runs, events, replies, histories and dead letters |

## Runs

| Build | Check | Runs | Sends | Resets | Faults | Result |
|---|---|---|---|---|---|---|
| 94734b46b | Main driver: three regions, 3 to 5 nodes, 12 to 20 partitions, replication factor 3, 5 and 3 | 10,836 | 37,793 | 6,585 | 19 | No violation in 345,143 checks |
| 3c810f28f | The same, with an erasure each second | 11,935 | 40,482 | 6,887 | 15 | No violation in 369,408 checks |
| 000efc4b9 | The same on three nodes, without regions | 4,172 | 14,429 | 2,163 | 7 | No violation in 128,586 checks |
| 22b033023 | Main driver through a rolling upgrade from 0.3.0, with the new features in use throughout | 5,110 | 23,807 | 2,839 | 8 | No wrong answer. 28 runs did not finish: 23 through an error of the driver, and 5 that were forced past the documented refusal for a child's lost outcome |
| 3c810f28f | `scripts/test-upgrade rolling` with `SCALE=0.1` | | | | 5 restarts | Passed |
| 4467bd1dd | `verify faults --regions --scale 0.1 --seed 12 --ignore-time-limits` | 18,460 | | | 7 | Passed |
| b401c7d8c | `verify faults --scale 0.1 --seed 13`, with time limits | 13,425 | | | 5 | **Failed**; see the findings |
| 927761ca8, 672cac1de, 4467bd1dd | Store: 4.0 GB of payloads through disks of 1.2 to 1.5 GiB, with backups every 4 s. Kills during refills and restores, full disks and corruption; the last run also erased continuously | 21,790 | 321,840 | | 18 | About 60,000 payloads were read back right, also after the restores |
| 94734b46b | Resets within 1 s of a history retention of 8 s, and readers that lag by about that retention, which was also shortened and raised | 450 | | 344 | 9 | Every reset run was whole 25 s later. Of 400 reads, 107 got 410 and 293 had no gap |
| 672cac1de | Erasure with moves, splits, a node that is down, a refill and an interrupted bulk command | 990 | | | 9 | No marker of 660 erased runs in any node's files, with zstd frames decompressed. Of 200 resets that raced an erasure, exactly one of the two succeeded |
| deb0191bd | Prefixes `eu/` and `m`, through nodes, a gateway, the SDK and handlers | | | | | 542 requests were denied or had no route, and 11 handlers parked. Revocation took 2.0 s |
| 3c810f28f | Feed: `changes --follow` killed three times, and `cluster recover` from a stale replica | 1,217 | | | 4 | No gap, and both old cursors got 410. With little load, 12 changes took at most 0.44 s |

The highest counts in one second were 29 at a rate of 25, 7 at 6, and 4 at 3. Outside faults, the feed's delay exceeded the documented 2 s only until 5 s after the load began, and by up to 3.5 s.

Three runs gave no verdict or a partial one. The tester's own timeout ended `verify faults` with five nodes before it had read its runs back. The first upgrade run sent labels
to 0.3.0. In the last store run, a node did not finish its refill, because `store.corrupt-*` and the reserve of 512 MiB left too little of its small disk.

## Findings

| Finding | State |
|---|---|
| Run A fails with a key. B claims it and consumes the payment, and C then claims it and gets nothing. A reset of A needed no force, because only the last holder was asked | Fixed in 6de41e81e, and confirmed |
| A cancelled run that was parked on failure ends as failed. A bulk reset needed no force for it, and executed the step of the cancelled order | Fixed in 6de41e81e, and confirmed for a run that failed with a cancellation pending |
| A restore does not carry `erasure-timeout`: 20 s became 24 hours. It also writes erased payloads and headers into the new nodes' write-ahead logs, although the backup followed the erasure. They stay until that timeout. So later backups still hold erased bytes in their bases | Open, and a [known issue](../docs/known-issues.md). The API shows none of them |
| With time limits, 819 sends took up to 2.5 s, one timeout was decided after 1.2 s, and the p99 of decisions was 113 ms. The longest were in the first 3 s of the load, and no violation fell within a fault. P7 held in 27,295 checks | Matches the known issue about nodes that have just started without spare CPU. Not repeated |
| If an unconfined worker has linked a foreign run to a key, a confined handler's send reaches it as the holder, and a confined client's as a subscriber | Documented since |
| A denial did not say which name lacked the prefix | Fixed in c6826e4ff; not checked again |

## What misled a newcomer

- A dry run answers `resettable` for a run whose key has brought events to another run. The page excludes only whether keys are free.
- `POST /v1/cluster/partitions/{id}/recover` ignores `{"acceptDataLoss": true}` in a body, and answers 200 for a dry run. Resets and placement take their fields there.
- The log says to delete `store.corrupt-*` once the node has caught up, but that directory can be what prevents it. The node meanwhile shows as `fit`.
- A reset during an upgrade can get 400, "The request is not a command or query that a client can submit", which does not mention the upgrade.
- The `Runs` of a backup was 1,466 for 1,361 runs. It probably counts keys.
- "Let them expire" in the page on erasure suggests `backup-retention`, but a base can be 1,440 backups older.

## Not checked

- Real power loss: SIGKILL keeps unsynced writes, and the store's runs used tmpfs. Kills were random, and not aimed at sealing, merging or cleaning.
- Clock faults, separate machines, S3, forks, stores above 1 GB, overload, and any target for speed. Only `verify faults` delayed the links between regions.
- Whether limits reach 90% of their rate, and the order in which they serve runs.
- The console, the test kit, webhooks with a prefix, reloading certificates, and erasing data of 0.3.0. Successful resets and erasures did not use the SDK.
