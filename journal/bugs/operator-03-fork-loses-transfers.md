# A fork of copies of different ages silently lost transfers between runs

Status: fixed. From 0.4.0, copies from before version 3 need `--accept-data-loss`. See [old binaries](../old-binaries.md). Copies that may be from the switch [need a statement](../ambiguous-old-data.md#copies-from-the-switch-to-version-3). The expected failures that this note names are gone.

Found by an independent tester, a model, on ea95f00.

**Symptom.** The last of four nodes was copied after 60 transfers. In the fork, 11 senders had completed and their receivers had no event.

**Cause.** Each partition resumes from its newest copy, and those are no consistent cut.

**No lossless resumption exists in general.** With four nodes and three replicas, no copy time is common to all partitions, and a
replica cannot go back to before its checkpoint. Repeating the recorded deliveries fails if a client started the receiver after its last
copy, or if the sender's history is gone. That partial repair was not built.

**Fix.** The loss is detected exactly, and refused. The answer to a delivery has the receiver's log position, and the sender's partition keeps the highest
one for each receiving partition. The first entry of a fork records where each log resumed. A partition serves only after it has logged that
no receiver resumed too early. `mailrun fork --accept-data-loss` skips that, and works on the directories of a refused fork.

**Cost.** Such a fork no longer resumes by itself, and a partition of any fork waits for its receivers. About 15 bytes in each completed delivery, and
about 10 in a partition's metadata for each receiving partition. Deliveries from before state machine version 3 are not checked. Nor is a delivery that
only the receiver has: its sender repeats it once the clients have repeated theirs.

**Copies from before version 3.** Their entries and metadata hold no positions, and what those entries do cannot change. Two other checks were
considered and not built. The nodes' marks of each other show that copies differ in age, but would refuse every drill of a running cluster,
which the second release documents. A scan of all senders' histories against their receivers cannot tell a lost delivery from a purged receiver.

No check can be exact for them. Take a receiver's partition that is copied first, and a sender's that is copied later. In history A, a
run starts in between, sends to the receiver, completes and is purged, and the log is truncated. In history B, the run sends to a run of its own
partition, which is purged too. The earlier releases have stored nothing of either run, so the copies do not tell A from B. A must be refused, and
the second release documents that B resumes. Recording deliveries of version 2 now would pass the test below and change nothing, because
those releases wrote the copies. Refusing only copies of running nodes is no way out either: a directory has no mark of a clean stop.

That needs no purge. A sender that continues as new leaves equal rows and metadata whether its send was accepted or refused, as
`IndistinguishableHistoriesTest.acceptedAndRefusedSendsBeforeANewGeneration` shows.

**Attempt at a partial scan.** A prototype compared each accepted send in a retained history with the event count of its receiver, through the fork's HTTP API.
Four nodes of ea95f00 were copied in turn, and 40 orders sent one entry each to a ledger before the last copy. Half of them then continued as new.

| The orders send | Lost deliveries | Detected |
|---|---|---|
| Before the last copy, and complete | 16 | 16 |
| Before the last copy, and continue as new | 19 | 0 |
| Before the first copy | 0 | 0 |

The scan would have refused this fork, but passes one whose senders all continue as new. Nor can it look up a sender that is behind its receiver, since
an event names only the sender's instance ID. To refuse, each partition would have to read all its records before it serves, also in the move of a stopped
cluster, which loses nothing. It was therefore not built into the nodes.

**Test.** The scenario `fork-across-deliveries`. The tester's script: exit status 2, which its description gives for a refusal.
Expected to fail: `DeliveryDependenciesTest.forkMustVerifyADeliveryOfVersion2`.
