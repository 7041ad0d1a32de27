# Catching up without harming live traffic

## Problem

Three failures under load had one subject, a node that is far behind:

1. A node that was down for 85 s was not ready 3 minutes later. Its peers had released the log, so
   it needed a snapshot of every replica.
2. A slow node stalled the partitions that it led for 18 s while it executed a backlog of the
   partitions that it followed. It held 580 MB of byte arrays.
3. After a zone failed, a node with the whole log but 30 s of unapplied entries won elections, and
   served nothing for 13 to 35 s while the other survivor was current.

A returning node now also [stores its leaders' checkpoints](checkpoint-history.md) instead of executing.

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
share of Zefra's load. The disk and the workers' cores were shared with builds. One run each.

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
