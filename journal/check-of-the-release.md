# Independent check of the release

A tester who wrote none of the features checked 0.4.0 from outside, on real processes. No run lost or repeated an acknowledged event, changed their
order, or gave a handler a wrong outcome. Two bugs were found and fixed: a verification of a backup that trusted a cache, and a heap option
with which the connector did not start. A regression against P7 was fixed after these runs. One finding is open: steps repeated after a node was killed.
Every run that judged time limits missed some of them.

The last runs used 66f4ac694, which differs from the release candidate c75ee6e3a only in test fixtures.
The combined run was [repeated](#repetition-after-the-last-fixes) after 5742ec922, 20eabf0b6 and adbb1c684. The runs of a69a4333c had the launcher of 33fe7afb7. All processes shared eight cores of a machine
with 32 cores and a load average of 20 to 130, usually with a second cluster or a build. So the runs judge answers, and say little about speed.

## Promises

| Source | Checked |
|---|---|
| [Kafka](../docs/guide/kafka.md) | Each committed record is in its mailbox, once and in order, or in the dead-letter topic with its value and a true reason. No aborted or ignored record is stored. A conflict is a dead letter |
| [Webhooks](../docs/guide/webhooks.md) | An acknowledged element is stored once, with its sequence. Elements keep their order through retries and simultaneous requests. A refused one is not stored, and an array gets 2xx only if all elements do |
| [Python](../docs/guide/python.md), [Spring Boot](../docs/guide/spring-boot.md) | Handlers read events in order, and an unread one is a listed dead letter. A step has one idempotency key and one recorded result, and saw the final history. No fault becomes a failure, although each step has one attempt. No sidecar outlives its host |
| [Guarantees](../docs/guarantees.md) | P1 to P6 and P8, keys, replies, resets, limits and the feed, with the 44 checks of the [previous check](check-of-operations-and-fleet.md#promises). P7 only through `verify faults` |
| [Storage](../docs/internals/storage.md), [failures](../docs/operations/failures.md) | A kill during a seal or a merge needs no refill. A full disk loses nothing. A damaged archive is detected, and no wrong byte is served |
| [Backups](../docs/operations/backup.md) | Backups resume after an outage of S3. A restored cluster equals its source. A damaged object is named and not restored. No restored run executes two branches |

## Method

Python drivers recorded each request with its answer, and each step attempt appended a line to a file. A dump of Kafka's topics was the reference
for the connector. The drivers are not in the repository.

The ingestion workload had one Kafka 4.4 broker, five connectors (to runs, to keys, and with a start), and four Standard Webhooks (one event, and arrays to runs, to keys
and with a start) on three nodes and a gateway. A Java, a Spring Boot and two Python workers executed a step for each event. Runs started late or never,
or closed early. Records were also repeated, conflicting, malformed or aborted. Each kind of process got SIGKILL and SIGSTOP of 1 to 14 s, and workers and connectors also SIGTERM.
Nodes were killed singly, in pairs and all at once, stopped, emptied and cut off.

To show that the checks can fail, 19 mutations of a correct ingestion record failed 25 of its 26 checks; none reached the check that a start is durable.
Another 29 mutations failed all 44 checks of the older driver, which has that check too. The store's and the versions' drivers end with a planted error, which they reported.

## Runs

| Build | Check | Size | Faults | Result |
|---|---|---|---|---|
| a69a4333c | Ingestion | 22,218 records, 23,934 webhook events | 53 | No violation in 267,089 checks |
| The same | Ingestion, mostly with connectors, sidecars and Python stopped or killed; a connector's session timeout was 6 s | 32,480 records, 36,092 webhook events | 46 | No wrong answer in 392,622 checks. One Python process raised the documented `SidecarError`, because its first sidecar was killed while it started |
| The same | A restore on the backup's build, on a newer one, and on two builds | 1,320 runs | 48 kills of workers, 6 of nodes | No run executed two branches. On the newer build, runs parked until a version was chosen |
| e8f5f94bb | The store on tmpfs, with backups to MinIO every 4 s | 7,349 runs, 107,340 events | 18 kills at an archive file's creation, write, close or deletion, in seals and merges; 2 full disks; 4 kinds of damage to the archive; 10 kills and 2 stops of MinIO | 85,675 payloads were read back right: with all nodes, without each of two, and after a restore |
| a69a4333c | A chunk and two manifests in MinIO, each flipped, truncated, emptied, swapped and deleted | 15 cases | A kill of MinIO in the restore | Ten were refused with the object's name; see the findings for the others. A restore of a damaged backup failed and served nothing, and succeeded after the repair |
| e8f5f94bb | A backup file of 198 MB | 7 flipped bits, 1 truncation | | All five changes of the entries were refused. Three of the ZIP directory, which a restore does not read, were accepted |
| a69a4333c | Combined, as a rehearsal | 10,918 runs | 36 | No violation in 419,792 checks, and an equal restore |
| 66f4ac694 | **Combined** | 9,279 runs, 23,413 sends, 10,314 records, 10,589 webhook events | 33 | No violation in 345,566 checks. The restored cluster had the same runs and 2,057 dead letters |

The last combined run had 399 runs with keys, 394 replies, 3,060 resets, 97 erasures, 28,039 changes in the feed, and a backup every 3 s.

| Case of the brief | In that run |
|---|---|
| Race | 2,416 events were sent twice, aimed at 30 ms before to 10 ms after their deadline. 473 won, and the others were refused |
| Storm | 1,688 waits shared a deadline, at which a node was killed. The last handler ran 1.7 s later |
| Duplicates | 967 runs got two reference IDs, three times each at once, while they completed or failed: 1,604 accepted, 4,026 duplicates and 1,139 refusals |

### The fault runner

No run violated P1 to P6 or P8. All of them exited with a failure.

| Build | `verify faults` | Missed limits |
|---|---|---|
| a69a4333c | `--faults cut-zone --nodes 6 --rounds 2 --scale 0.15 --seed 21`, beside a build and a restore | 2,651 sends and 31 timeouts were late, by up to 10.2 s and 7.2 s from their start, none in the second round. The p99 of sends in a return was 2,269 ms |
| 66f4ac694 | `--regions --faults=cut-zone --rounds 3 --scale 0.1 --seed 23`, beside the next run | The p99 of sends in a return was 355 ms, against 150. That of decisions without a fault was 127 ms, against 100. P7 and failover held |
| 66f4ac694 | The 26 default faults, `--scale 0.1 --seed 22 --fault-interval 3s`, beside the other runs | 30 handlers were up to 10.1 s late, all in `no-client-path`. No other time limit was missed. 12 of 64,238 checks of `STEP_REPEATS` failed |
| 66f4ac694 | `--faults no-client-path --rounds 3 --scale 0.1 --seed 22` | 43 handlers were late, by about 10 s in each round, and one check of `TIMER_LATENESS` failed |
| The same, without the condition that 2cf4029bc added, and without AOT caches | One such round | The longest handler took 2.8 s, and P7 held. Outside the fault, 960 sends and 6 decisions were late |
| 66f4ac694 with the two classes of 5742ec922, and without AOT caches | One such round | The longest handler took 3.3 s, and P7 held. One check failed: decision p99 outside faults is 288 ms |

## Findings

| Finding | State |
|---|---|
| If connections to a leader are accepted but carry no data, it keeps its partitions, and handlers are 10 s late instead of 2.8 s. Since 2cf4029bc, a pending handshake suspends the detection of `no_workers`. It happened in four of four faults | Fixed in 5742ec922. It remains for a node that has never had a worker of the workflow, with an expected failure in `WorkerDiscoveryTest` |
| 12 steps repeated without a failed attempt or a fault of their worker. All workers had been down for 30 s, and a node was killed 1 s after they began on the backlog. In the one case that was traced, the step began 0.1 s before the kill, and ran on the other worker 4.6 s later. Each kept its idempotency key and has one result | Open, without a test. Probably the new worker did not reach the new leader within the time for which that waits |
| A second `restore --verify-only` of one backup said "The backup is complete" after its manifest had been damaged, because nodes kept the manifests. They also kept the failures of an earlier verification, so a deleted object was called corrupt | Fixed in 66f4ac694: a node reuses only what it read for the same execution of the command. `ContinuousBackupTest` fails without it |
| `mailrun -J-Xmx600m kafka` did not start, because the launcher's `-Xms` was larger. Gateways, workers and sidecars had the same fault at smaller sizes | Fixed in 33fe7afb7, with a test in `StartupTest` |
| If the newest manifest is deleted, `restore --at` selects the backup before it, and prints that one's ID and window | Not a bug: a backup exists only with its manifest |
| 65 records were both in the dead-letter topic and in their mailbox, in order, and 186 dead letters were written more than once | As documented |

Two wrong guesses cost time. The first two ingestion runs had no connector because of the heap option, and were discarded. The first damaged object
belonged to an older chain, so the newest backup rightly passed its verification.

## Not checked

- Whether the missed time limits of the zone faults come from the machine alone. That needs idle cores.
- Several brokers, Kafka with TLS or SASL, a truncated or re-created topic, the lag metrics' accuracy, and Kafka after a restore.
- Real power loss: SIGKILL keeps unsynced writes, so the aimed kills test the order of writes but not of syncs. Clock faults, separate machines, and an S3 server other than MinIO.
- That erased bytes leave the disks; the combined run checked only the API and the feed.
- Python's children, cancellation, timeouts and client; Spring's health indicator and test slice; the other signature formats.
- Whether a step repeats only on a failed worker, in the ingestion workload: its faults were too dense to tell. The fault runner and the older driver check that.
- A storm or races at the brief's scale.

## Repetition after the last fixes

A second tester, who wrote none of the code, repeated the combined run once on ea1544ac7, which contains 5742ec922, 20eabf0b6 and adbb1c684.
**There was no violation in 412,193 checks of 70 kinds.** The drivers were unchanged. The earlier command line was not recorded, so its seed (5), scale (0.6),
duration (150 s) and list of faults were reconstructed from its log and counts; the duration may be about 10 s shorter. The run had 11 cores, at a load average of 115 to 131.

| Part | Result |
|---|---|
| Workload | 12,294 runs, 22,742 sends, 12,039 Kafka records and 11,344 webhook events, under 34 faults |
| Features | 361 runs with keys, 344 replies, 2,717 resets, 91 erasures, 33,071 changes in the feed, and a backup every 3 s |
| Race | 2,274 events were sent twice around their deadline, and 1,406 of them were accepted |
| Storm | Two storms of 2,500 waits. A node was killed at the deadline of the first |
| Duplicates | 910 runs: 1,445 accepted, 3,618 duplicates and 1,307 refusals |
| Restore | The backup passed its verification. The restored cluster had the same 12,294 runs and 1,877 dead letters |
| Documented repetitions | In the ingestion workload, 15 steps repeated, 101 dead letters were written more than once, and 8 records were both dead letters and in their mailbox |

`verify faults --scale 0.1 --seed 22` was **not repeated**: it takes 15 minutes, and fewer remained. So its 12 repeated steps stay open, and this run says nothing about P7.

The change of `IdleCheck` in 5d02d395a was reviewed against `LogTruncator`, by reading only. It is as strict as the new retention allows: only a node with a replica whose voter is absent
gets `maxRetainedBytes`, and a follower does keep that log since 887f689fc. As before, the check does not ask whether the node has spare disk space or the voter has missed anything.
In two cases it is stricter than the server, and could fail a correct run. The server keeps up to 8 times `maxRetainedBytes` if its replicas are that large.
A follower also keeps the log for an absent learner, because `CheckpointSender` marks a checkpoint as missed if any member did not receive it.
