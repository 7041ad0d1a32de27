# Erasure

## Problem

A customer's address stayed on disk after its run was purged. A deletion only hides a row. Its bytes stay in the write-ahead log and its recycled files,
in the record log, in RocksDB and in the archive, and on an idle cluster nothing replaces them. The target was that they leave every running
replica within a timeout, at no cost to a cluster that never erases. [docs/operations/erasure.md](../docs/operations/erasure.md) describes the result.

## Design

I built only the chosen designs. The reasons against the others are arguments, not measurements.

| Question | Choice | Rejected |
|---|---|---|
| Making bytes unreadable | Rewriting files | A key for each run, which an erasure deletes. Every run would pay for encryption, blocks of several runs would not compress, and the keys need the same scrub |
| What a record keeps | A list of kept fields | A list of erased ones, which the next feature would miss |
| Key names in reference IDs | A hash with the instance ID. The fingerprints stay, and a lookup compares both forms | Dropping the key: two carriers may use one reference ID, and the second event would be a false duplicate |
| Labels in the feed | Each change links to the run's previous row, and a pointer row turns that into two point reads | A list in the record, which has no bound. A cursor, which reads a block of every later file |
| Finding the archive's garbage | One scan of all files, with a bit for each row | A list of erased keys. It would need old labels too, and a node that has lost the partition never gets it |
| The record log | Cleaning every segment | Only affected ones: nothing records where earlier versions are, and a reused file keeps bytes beyond its extent |
| Nodes that lose or receive a partition | They scrub once the cluster map has a first erasure | The time of each erasure in the map, which would change it all day. Always scrubbing, which every cluster would pay for |
| The clock | The wall clock, and at the latest the monotonic one | Cluster time, which a node without a majority lacks |

## What was not obvious

- **RocksDB's manifest** has the first and last key of every table file that it ever named, and 3 of 100 labels were found there. RocksDB can lower the
  manifest's limit while it is open, but RocksJava's builder lacks the option, so `RocksScrub` calls a private constructor. `ScrubTest` fails if that stops working.
- **A tombstone** of a label row has the label as its key. Merges keep tombstones for imports, so a scrub waits for those and then drops them.
- **A truncation** writes unflushed entries again. So the store is flushed before the log continues in a new file.
- **A duplicate** of an erased event puts its payload into the log again. So any command on an erased run causes another scrub.
- **A chain of backups** can restore a history that its run no longer names. An erasure deletes that too.
- **zstd** recodes single bytes, so a random text need not appear in a file. The tests' search decompresses every frame that it finds.

## Measurements

Three nodes, a worker, the load generator and the CLI shared three cores of a machine with a load average of 40. Each node had 1M preloaded closed runs,
20,000 live ones, and 216 MiB of files. Each row is one run. The live load was `short` at 1,000 sends/s, with no refusal and no wrong answer.

| | Result | Ack p50 in each second |
|---|---|---|
| Live load alone | | 77 to 185 ms |
| `erase` of 70,407 runs by filter, idle | 13.9 s, or 5,100 a second | |
| `erase` of 33,041 runs, partly beside the load | 33 s | 42 to 586 ms |
| One `DELETE` of a run with labels | p50 6 ms, at most 31 ms in 100 | |
| A scrub beside the load | 12.7 to 14.6 s | 23 to 52 ms |

**The latency limits are not shown,** because the machine missed them without any erasure, and the JVMs were still warming up. A bulk erasure is half as fast as the target for other bulk commands.
I did not scrub a store of many gigabytes.

## Checks

- The markers of 100 runs were in the write-ahead log, segments, table files, the manifest and both kinds of archive file. A fourth node then joined and another lost its disk.
  Thirty seconds after the erasure, with that timeout, no file of any of the four had one.
- The simulator's `erasure` scenario failed in 3 of 3 seeds if the log recycled its files, in 3 of 3 if tombstones stayed, and in 2 of 3 if the record log reused its files.
- It passed 3 of 3 without the scrub after a move, because with seven erased runs nearly every node applies an erasure. A third of the seeds now erase one run, and 1 of 16 fails.

## After a purge or a restore

- **Labels outlived their run in the feed** if a dead letter was acknowledged near or after the end of the run retention: that change stays for
  the history retention, and the run stayed for a minute. Such a run now stays as long as the change. A scan of the feed for the ID of a purged run
  would cost the whole feed for each erasure. A row still keeps a change for up to 1 s longer than its retention.
- **A restore raised `erasure-timeout`** like the retentions, and so even undid a shorter one that the operator had set. It now takes the shorter.
- **A restore was believed to log erased bytes** from a base that precedes the erasure. It does not: it reads the chain from the newest backup, and yields
  only the newest value of each row. `backed-up-erasure` now searches those rows, and found nothing in 1,235 backups of 12 seeds.
