# Programs of 0.1.0 and 0.2.0 are refused, and their data is kept

## The problem

Release 0.3.0 served the clients, workers and peers of both earlier releases. That took adapters, protocol branches in
nine dispatch classes, a second implementation of re-sends, patches in every layer of the store, and a fence that stopped
a 0.1.0 node by sending it a malformed message. Eight tests were expected to fail because those programs omit something
that a right answer needs, such as an expiry or a node hello. No node can add it.

| Option | Result |
|---|---|
| Keep serving them | Every new command needs a branch for three protocols, and those cases stay wrong |
| Refuse the programs and their data | Loses data that was confirmed as saved |
| **Refuse the programs, and convert the data** | Their clusters need one full stop. Those of 0.3.0 still upgrade one node at a time |

## Recognizing a release that states no version

Clients and peers of 0.1.0 to 0.3.0 send no release number, so the handshakes use what 0.3.0 happens to send.

| Connection | Evidence | Why not something simpler |
|---|---|---|
| Client port | A hello of 0.3.0 has a `lineage`, even an empty one | Its probes have none, and a recovery relies on their answer. So a connection without one may ping, and is refused at anything else |
| Inbound peer | The same field | |
| Outbound peer | The new `Handshake.min_supported_version`. Without it, only a map at version 3 accepts the answer | All three releases answer with the same bytes. Checking only inbound hellos leaves a link that the new node opened, and that carries both directions |
| Applicant | `supported_state_machine_version` | |

**A wrong guess.** The first refusal was `PERMISSION_DENIED`, because old clients fail at once on it. That worked with
the real workers and clients of both releases. The gateway of 0.2.0, however, turns every denial into "The leader has another node
token". With `UNAVAILABLE`, all of them show the message, a client or gateway only at the end of its timeout.

A dead node used to hold the version back. After a full stop with one dead machine, the cluster would have stayed at version 1,
where no supported worker gets a task. Since that node can return only with an accepted release, it now counts as version 3.

A worker of protocol 4 does not need partitions of version 4, as protocols 2 and 3 needed theirs. It serves version 3 too, and
chooses its commits by the task's version. Applications can thus be deployed before, during or after the nodes' upgrade.

## The store

0.1.0 and 0.2.0 stored a run record as a chain of patches, and 0.3.0 left the chains of idle runs as they were. Nothing in a store
shows whether it has any: a compaction joins merge operands into an ordinary value.

| Option | Cost |
|---|---|
| Resolve chains at each read, as before | The store keeps the patch format for good |
| Scan only stores without the record log's column family | Wrong: it misses stores that 0.3.0 has upgraded |
| **Scan every earlier store once, before it opens** | One longer start |

A store of 3.0 million records of 700 bytes (2.3 GB, in the page cache) took 4.7, 5.1 and 4.3 s, on four cores that an upgrade test
shared. Records in the record log are not read. A node of 0.1.0 from the upgrade test had 14,725 chains, and took 0.7 s.

RocksDB keeps its merge operator. The rewritten values only shadow the old operands, which a compaction of lower levels still
has to merge. Removing it would need a full compaction at the first start.

The gate that delayed the record log until version 3 existed for rollbacks to 0.1.0 and 0.2.0, and is gone with them.

## Sizes of replicas

`getApproximateSizes` counts table files only. In the new test it gave 0.1 MB for 38.4 MB of payloads. RocksDB knows blob bytes only for a
column family, so a range gets the share that it has of the table files. An exact figure would need a scan, or a counter for each slot that
every overwrite reads first. The record log counted live records, 59% of its files in the test, and now divides its segments in the
same way. Both include garbage, since placement compares the figure with free disk space.

A side effect: the record log may keep garbage of up to half the store's data, and that figure now includes blobs.

## Growth tokens

Two maps that 0.1.0 or 0.2.0 grew from one restored node have no tokens, and so never diverge. The switch to version 4 adds one.
Under an assigned node ID it would make the map diverge from its own previous version, because a missing token differs too, also in
the clients of 0.3.0. So it takes the next node ID, which stays unused.

## Refusals in place of guesses

| Case | Before | Now |
|---|---|---|
| Run retention below 2 s | An attempt could outlive its run | Refused. The controller raises a stored value |
| Backup of 0.1.0 | A notice, and the new cluster's settings | Needs the three settings and `--accept-new-keys` |
| Fork of copies from before version 3 | Lost deliveries went unnoticed | Needs `--accept-data-loss` |

The controller raises the retention to 2 s or to what the nodes are configured with, whichever is less. A server cannot be configured with
less. The simulator's `id-reuse` scenario needs 20 to 200 ms, or no purge would overlap a read.

## Lines

Java and protobuf lines, added and deleted:

| Change | Main code | Tests |
|---|---|---|
| Dispatch and replay (885a7c7b) | +63, -224 | +85, -333 |
| Handshakes, re-sends and growth tokens (7bdf4c9d) | +195, -310 | +187, -321 |
| Store migration and sizes (2d8c3f4f) | +335, -330 | +234, -98 |
| The checker's upgrade window (dfb8b69e) | +8, -72 | +33, -50 |
| Retention, restores and forks (c5f82122) | +139, -37 | +122, -44 |

The main code lost 973 lines and gained 740. The gain is mostly the refusals and the migration, which no feature has to touch.

## Upgrades on real processes

`scripts/test-upgrade` with `SCALE=0.25`, three nodes and all load on four cores:

| From | Mode | Checked | Wrong answers |
|---|---|---|---|
| 0.3.0 | Rolling, with one rollback | The trace of 25,179 runs, and 200 long runs | 0 |
| 0.2.0 | Full stop by SIGKILL | 13,589 runs with 56,109 events; 287 runs that were sent to up to the kill | 0 |
| 0.1.0 | The same | 13,516 runs with 55,905 events; 571 such runs | 0 |
