# A node stopped after each start if a sector that every start reads was unreadable

**Found by:** an independent tester, a model, at d1846202. It is the rest of `storage-02-unreadable-sector-crash-loop.md`.

**How it showed:** With EIO in the WAL, a metadata file, the state file or a file that opening the store reads, every start failed until an operator moved the directory away.

**Cause:** Only a running node could learn that its groups can spare it, and no number of failed reads proves damage (`storage-failed-reads-discard-data.md`).

**Fix:** Any failed read that stops a node is recorded in `UNREADABLE` in the data directory. The next start repeats it. If it fails again, `RedundancyProbe` asks the peers,
over the seed protocol, which needs no file of the node. If each of its groups has two or more other voters and all of them answer as intact, `DamageRecovery` marks the store
as corrupt, or deletes the single file after `format`, so that all replicas are suspect.

| Option | Assessment |
|---|---|
| Treat the failed read as a wrong checksum | Rejected earlier: an outage of shared storage makes all nodes discard their data |
| Ask the controller for the cluster's status | Its reports are seconds old, so two nodes that have just stopped could each count on the other. That needs a staggered delay |
| **Ask each voter** | Chosen. The asking node is down, and afterwards suspect, so two voters of a group never both pass. It needs no delay |
| Move the whole directory aside | It loses the node's map, which a founder without seeds needs to find its cluster |

**Test:** `DamageRecoveryTest`, and `CorruptStoreTest.replacesAnUnreadableStoreOnlyWhileAllOtherReplicasAreIntact` on real processes.

With EIO injected into the first sector of the WAL, `lock`, `format`, `membership`, `admission`, the state file and a table file of RocksDB, a real node served again at its second start each time.

**Cost:** One stop for each unreadable file. The seed request `list_replicas` is new; a node of 0.4.0 refuses it, and the file is then kept.
