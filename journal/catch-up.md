# Catching up without harming live traffic

## Problem

Three failures under load had one subject, a node that is far behind:

1. A node that was down for 85 s was not ready 3 minutes later. Its peers had released the log, so
   it needed a snapshot of every replica.
2. A slow node stalled the partitions that it led for 18 s while it executed a backlog of the
   partitions that it followed. It held 580 MB of byte arrays.
3. After a zone failed, a node with the whole log but 30 s of unapplied entries won elections, and
   served nothing for 13 to 35 s while the other survivor was current.

A returning node now stores [retained checkpoints](#retained-checkpoints) instead of executing.

## Changes

| Change | Reason |
|---|---|
| The log is kept up to 1 GiB for a voter that is down or stalled, while 1.5 GiB of disk is free | At 10,000 sends/s a node, 256 MiB is about a minute, and the repair delay is two. Entries cost the leader one sequential read. A snapshot costs it a scan, and costs the receiver its state until the end. |
| A follower reads ahead by 64 or 256 KiB of log, not 1 MiB | All cold reads share one queue. Eight followers put tens of thousands of reads ahead of a leader's one. |
| A lagging follower copies its entries | An entry was a view of its frame, and so kept that frame's checkpoints alive. |
| A node asks for no leadership while any replica lags or installs | It took each group back as soon as that group was current, and then had less CPU for the others. |
| A new leader that cannot serve after 0.3 s hands over to a voter with under half its backlog | Raft compares logs, not applied indexes. Making a lagging replica unelectable is not enough, because it may have the only complete log. |

The second and third were derived from profiles and the code; their gains were not measured alone.

## Measurements

Three nodes of two cores, each with all of 5M live runs, under 10,000 sends/s. That is one node's
share of the target load. The disk and the workers' cores were shared with builds. One run each.

| Time until ready | e84a1d4 | 9d445a8 | Ack p99 of the median second meanwhile, 9d445a8 |
|---|---|---|---|
| Down for 85 s | 60 s, with no snapshot | 45 s, with no snapshot | 28 ms |
| Empty disk, about 1.5 GB to refill | 55 s | 47 s | 32 ms |

The store also changed between the two commits. No send was refused. The original failure was on
twelve overloaded VMs, and these runs do not repeat that.

During the first refill the receiver's two cores were full: compaction 65% of a core, flushes 29%, store
writes 31%. More chunks in flight would therefore gain nothing, and I did not build them.

## Catching up two groups at a time: no gain

A follower that has caught up stores checkpoints, which costs about a third of executing. If groups
catch up in turn instead of together, fewer of them execute the live traffic. A model predicted 18%
less time on this machine, and 45% on one with little spare CPU. It was built in 4498e8a.

The first run took 40 s against 60 s, but the store had changed in between. Two clusters of one commit
then ran side by side, with 1.5M runs and a node down for 85 s, three times:

| | Ready after, s |
|---|---|
| Two lagging groups at a time | 39; 49; 47 |
| All at once | 35; 48; 50 |

It was removed in 9d445a8. A slower machine was not tried. Its first version also deferred groups
during the start-up replay, which kept the node's ports closed for 30 s.

## Not built

- **Ingesting snapshots as table files** would remove most of that compaction. It is the next step if
  a refill must be faster. It needs a second write path in both stores.
- **Slowing the leader to its slowest follower** would end every lag, and would let one slow disk set
  the throughput of all its partitions.
- **Spilling a follower's backlog to disk**, so that it keeps acknowledging. Until it has caught up,
  a follower takes entries only as fast as it applies them, so it cannot replace a second failed
  replica at once.
- **A hand-over at syncs of 200 ms** instead of 1 s. A leader whose syncs took 400 ms delayed timeouts
  in a storm, but the cause was the pacer's quota. The preferred replica would also ask for its
  groups again every few seconds.

## A nearly full disk

Only the leader's disk was checked. Followers with nearly full disks kept taking the sends of a
leader that had space until they stopped, and waits stopped with them. Refusing whenever any replica
is nearly full would let one node block sends that a majority can store. A partition now refuses new
data if its leader is nearly full, or if it has no majority without nearly full replicas (8a78e72).

With two followers on 1,800 MiB file systems and a third node on 4,000 MiB, 6 KB sends were all
refused with `disk_full` from about 730 MiB free, and no node stopped in the following 45 s, which
included a storm. A compaction briefly took the free space to 474 MiB. A store whose compactions need
more than `min-free-disk` can still fill the disk and stop its node.

That case was then provoked twice, on a single node so that no peer could hide a loss, by filling its tmpfs
just after a compaction had started. RocksDB logged the error and discarded the output. The node stopped
with that error some seconds later, in both runs after the space had been freed again. In the second it had
stayed up through 9 s of a full disk, refusing sends with `disk_full`. It replayed its log in under a second
at the next start, and the benchmark found no wrong answer in 79,458 and 54,516 runs. Nothing was changed:
continuing would need a retry of store calls, and a restart does the same with code that the simulator covers.

## Retained checkpoints

Twelve VMs of two cores took 40,000 sends/s, and one node was killed for 100 s. With the
[history in memory](checkpoint-history.md) it was ready after 129 s, against a target of 15:

- It needed snapshots of the groups whose leader had changed again after its death. The second successor
  kept the log only from its own term on.
- It executed most of the rest, on 0.2 to 0.4 cores of cold reads, in spite of the history.
- The warm-up and the optimizing compiler took half of its CPU, and it kept judging itself slow.

| Option | Judgement |
|---|---|
| A snapshot of the keys that changed | Not built. A random read for each key on the leader, and no usable state until the end. |
| Copying the record log's segments | Not built. They mix all groups of a node, and replicas clean them independently. |
| Every checkpoint in a file for 10 s | Not built. About 1 KB of page cache writes for each send and replica, for a rare event. |
| **Files only for the checkpoints that a member misses** | aba99aa. Nothing is kept while all keep up. A restarted node executes its own log since its last flush, as it must after a power loss anyway. |
| **The same without the entries** | ad80172. The member is stateless meanwhile, as during a snapshot, but each step is atomic. |

The history, its page pool and the rule for a node's first minute are gone. A follower now stores
checkpoints from wherever it stands. Snapshots remain for a member without state or beyond the log, and
execution for gaps.

Each row is one run. The store changed between the rows too, so no gain is isolated.

| Build | Runs | Ports open, s | Ready, s | CPU seconds: store, loop, optimizing compiler |
|---|---|---|---|---|
| ea95f00, RocksDB | 20M | 11.2 | 129 | |
| Files; warm-up after catch-up; compiler at nice 10; record log | 5M | 4.6 | 23.2 | 9.5, 4, 8 |
| The same with the compiler at nice 0 | 5M | 6.9 | 28.0 | 9, 6, 12 |
| Without entries; a bug started the warm-up at once | 5M | 5.1 | 26.7 | 10, 4, 10 |
| Without entries; the AOT cache trained on the record log | 5M | 5.4 | 19.7 | 7.5, 4.5, 7 |
| 52dd363, with 600 workers | 20M | 7.4 | 23.8 | 10, 4, 8 |

**I expected more from skipping the entries.** The one thread that writes the store is the limit. It runs at
half speed until its code is compiled, and a quarter to a third of it is cleaning. The tunnels between
the VMs and the kernel take another half core.

The first version held back the entries of every follower whose window of checkpoints was full. Both
healthy followers then stopped commits in a burst, and `busy-completion` seed 132 failed. A follower that
is served from memory is now never held back. Counting a briefly unwritable connection as a miss wrote 2%
of large checkpoints to files on all replicas (906211b).
