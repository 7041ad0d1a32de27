# Journal

Each note records one design decision: the problem, every option with its numbers, what failed, and why one was chosen. Notes are
history, so they name files, figures and behaviour as they were at the time. The [manual](../docs/README.md) describes the present.

[`bugs/`](bugs) has a note on each bug. The reproduction scripts that those notes name were replaced by regression tests; `git show
b9cf1b6:journal/reproductions/NAME.py` prints one. [`reproductions/`](reproductions) keeps those that no test covers.

## Runs and workflows

- [The structure of the engine](engine-structure.md)
- [How wait outcomes and timers are recorded](wait-outcomes-and-timers.md)
- [The run record and its cache](run-record.md)
- [Sealed history](sealed-history.md)
- [Accounting for events that a handler read](event-accounting.md)
- [Timeout holds and cluster settings](timeout-holds.md)
- [Order of pipelined sends](ordered-sends.md)
- [Sends between runs are bound to an instance](deliveries-by-instance.md)
- [Keys](keys.md)
- [Limits on steps](step-limits.md)
- [Headers, interceptors and metrics by workflow](headers-and-interceptors.md)
- [The Spring Boot starter](spring-boot-starter.md)
- [Labels and search](labels.md)
- [The change feed](change-feed.md)
- [Batches of children](child-batches.md)
- [Replies, event deadlines and stopping children](replies.md)
- [Reset, parking on failure, and bulk commands](reset.md)
- [Erasure](erasure.md)
- [Resets and bulk actions in the console](console-repair.md)
- [Replay and suspension](replay-and-suspension.md)
- [Recorded scopes and loop state](recorded-scopes.md)
- [Python workflows through a sidecar](python-sidecar.md)
- [Version markers in a rolling deploy](version-markers.md)
- [The life of a task](task-lifecycle.md)
- [Credits that add up to a worker's capacity](credits.md)
- [Retrying runs that were parked for worker crashes](crash-retries.md)
- [How fast a new worker reaches its backlog](worker-start.md)
- [Recording the closing of a name that passes during a hold](closings-under-holds.md)
- [Knowing which changes a build has](declared-changes.md)
- [When a key may forget a reference ID](key-reference-expiry.md)
- [The order of a reset and its keys, and the rules of fields](reset-and-keys.md)

## Values

- [Values](values.md)
- [Value shapes in place of bytecode analysis](value-shapes.md)
- [Values across the switch to version 4](values-across-the-switch.md)
- [Kotlin, Jackson 3 and generated models](kotlin-and-jackson-3.md)
- [Values from an unknown sender](unknown-senders.md)
- [Values for earlier readers](values-for-earlier-readers.md)
- [Python's values and the Java SDK's cases](python-values.md)

## Storage

- [Storage layout](storage-layout.md)
- [The record log](record-log.md)
- [The archive of closed runs](archive.md)
- [RocksDB tuning](rocksdb-tuning.md)
- [Compaction at five million runs a node](compaction.md)
- [Write-ahead log: a torn tail or a damaged one](write-ahead-log.md)
- [One log for all groups: records, truncation, snapshots and splits](shared-wal.md)
- [Online backup and restore](backup.md)
- [Continuous backups](continuous-backups.md)
- [Backups and refills on busy, cold nodes](copies-under-load.md)
- [A restore never guesses a version](restored-versions.md)
- [Random values that survive a restore](restored-random-values.md)
- [Verifying the backup location](backup-verification.md)

## Replication and membership

- [Choice of consensus implementation](consensus-implementation.md)
- [Followers: execute commands, or store the leader's writes](follower-apply.md)
- [A restarted node stores its leaders' checkpoints](checkpoint-history.md)
- [Catching up without harming live traffic](catch-up.md)
- [A snapshot that needs no log](snapshot-changes.md)
- [Snapshots copy the archive's files](archive-copies.md)
- [Restart time, and cold nodes under load](restart.md)
- [Recovery rule: deciding that a disk has lost data](recovery-rule.md)
- [Rebooted disks: telling a reboot from a restored volume](rebooted-disks.md)
- [One holder for each identity](identity.md)
- [Forming a cluster, and a node's identity](cluster-formation.md)
- [Placement and the controller](placement.md)
- [Hosts as failure domains](failure-domains.md)
- [Regions, and changing the replication factor](regions.md)
- [Load estimates in the map](recorded-load.md)
- [Fitness to lead](fitness.md)
- [Leadership in proportion to capacity](capacity.md)
- [A node's fixed cost](fixed-cost.md)
- [The container image and the Helm chart](kubernetes.md)
- [The assumptions that remain: pairs of histories that no node can tell apart](indistinguishable-histories.md)
- [Restored disks: the default keeps the answer](restored-disks-by-default.md)

## Time

- [Cluster time](cluster-time.md)
- [A majority of all clocks, and log time that has run ahead](clock-majority.md)
- [Catch-ups, and a suspension beside restarted nodes](clock-lag.md)
- [Only a command sets cluster time back](explicit-time-corrections.md)
- [Deadlines from confirmed time, which never move](confirmed-deadlines.md)

## Network and load

- [Wire protocol and client routing](wire-protocol.md)
- [Resolving host names](host-names.md)
- [The HTTP server](http-server.md)
- [New TLS connections, and the gateway](gateway.md)
- [The Kafka connector](kafka.md)
- [Batches over HTTP, and what a single request costs](http-batches.md)
- [Standard Webhooks, pings and arrays](webhooks.md)
- [Credentials and TLS](security.md)
- [Token prefixes and reloading](token-prefixes.md)
- [One linger for each acknowledgement, and warm leaders](turns.md)
- [The latency of commands that wait for each other](sequential-latency.md)
- [One scheduler for due work](scheduler.md)
- [Pacing and admission](pacing-and-admission.md)
- [Overload with senders that retry](overload.md)
- [The return of a zone](zone-return.md)
- [Handing over a backlog](prepared-handover.md)
- [Resource limits](resource-limits.md)
- [Attempts in doubt over HTTP](http-client-doubt.md)
- [Bounding the memory of tasks on a node](task-memory.md)

## Earlier releases

- [Programs of 0.1.0 and 0.2.0 are refused, and their data is kept](old-binaries.md)
- [Old data that has two meanings](ambiguous-old-data.md)
- [Replays that would have to guess](ambiguous-replays.md)

## Performance

- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [Benchmarking long runs](long-workloads.md)
- [The aged benchmark](aged-benchmark.md)
- [The store on an aged cluster: streams, cleaning and the page cache](aged-store.md)
- [Workloads other than shipments](other-workloads.md)
- [Traffic that the product was not tuned to](traffic-mixes.md)
- [CPU per send on three nodes of two cores](cpu-per-send.md)
- [A worker's CPU for a send](worker-cpu.md)
- [The engine's cost per send](engine-cpu.md)
- [The event loop's CPU for a send](event-loop-cpu.md)
- [One process uses its machine](several-loops.md)
- [The time until a node's code is compiled](compilation.md)
- [Why a send cost more than in 0.3.0](send-cost.md)
- [The speed of 0.5.0](performance-0.5.0.md)
- [Patches of run records, and the store of an aged node](record-patches.md)
- [Storms, and the cost of closing a run](storms.md)
- [A lightly loaded node](light-load.md)
- [Cold nodes under untrained traffic](cold-nodes.md)
- [The cost of a task, on the node and on the worker](replay-cost.md)
- [The cost of a long run's event in steady state](long-run-cost.md)
- [Appending to a run, and touching a payload once](appending-runs.md)
- [The latency tail on two cores](tail-latency.md)
- [40,000 HTTP sends a second](http-load.md)
- [Twelve nodes under the target load](fleet-load.md)
- [The peak day on 48 machines, and where the time goes](peak-day.md)
- [A thousand nodes](thousand-nodes.md)
- [The brief's load on many machines, with 0.5.0](fleet-0.5.0.md)
- [Charging requests by their cost](request-cost.md)
- [A window for paced tasks](task-window.md)
- [Figures of earlier builds](earlier-figures.md)
- [Performance of 0.1.0](performance-0.1.0.md)
- [Timing against 0.1.0](timing-against-0.1.0.md)
- [What the fixes cost together](cost-of-the-fixes.md)
- [What the fixes and the new structure of 0.4.0 cost the main job](cost-of-version-4.md)
- [Performance of 0.4.0](performance-0.4.0.md)
- [What the fixes of 0.5.0 cost the main job](cost-of-the-fixes-0.5.0.md)

## Tests and reviews

- [Independent check of the fault handling of 0.4.0](check-of-0.4.0-faults.md)
- [Check of the values of 0.4.0](check-of-0.4.0-values.md)
- [Independent check of keys, the archive and continuous backups](check-of-keys-and-storage.md)
- [Tests of the cluster faults of 0.1.0](cluster-fault-audit.md)
- [The duration of `make test`](build-duration.md)
- [An independent check of the core under faults](core-check.md)
- [Rewriting the manual](manual.md)
- [Past runs that the manual used to describe](figures-from-the-manual.md)
- [Fault tests on real processes](fault-tests.md)
- [The time limits that the fault runner meets](fault-runner-limits.md)
- [Check of handler fixes against the release](handler-fault-check.md)
- [What the code assumes of its libraries](library-audit.md)
- [The new-user trial](new-user-trial.md)
- [Independent check of deploys, upgrades and operator commands](operator-check.md)
- [Planted bugs](planted-bugs.md)
- [Review of the tests that changed in 0.4.0](review-of-0.4.0-tests.md)
- [Review of the archive, continuous backups and changed tests](review-of-archive-and-tests.md)
- [Review of the tests that changed with the fixes](review-of-changed-tests.md)
- [Review of operations, regions and the changed tests](review-of-operations-and-fleet.md)
- [Review of the tests and guarantees of the release](review-of-the-release-tests.md)
- [Independent check of operations and the fleet](check-of-operations-and-fleet.md)
- [Independent check of the release](check-of-the-release.md)
- [Review of the release: connectors, replication, backups and the migration](review-of-the-release.md)
- [Review of changed tests and of versions 1 and 2, up to 4de6d4b8](review-of-tests-and-versions.md)
- [Upgrades and last fault tests of 0.4.0](upgrades-of-the-release.md)
- [The deterministic simulator](simulator.md)
- [The simulator's seeds for 0.4.0](seeds-of-the-release.md)
- [Independent reading of the record log and the hot path](store-review.md)
- [Independent review of changed tests](test-review.md)
- [Trial: a return-and-refund flow](return-and-refund-trial.md)
- [Fuzzing the engine](engine-fuzzer.md)
- [Review of the tests and promises that 0.5.0 changed](review-of-changed-tests-0.5.0.md)
- [Review of the tests that the work on speed changed](review-of-changed-tests-speed.md)
- [Review of the tests that the work on limits changed](review-of-changed-tests-limits.md)
- [One workload for features together](combined-workload.md)
