# One log for all groups: records, truncation, snapshots and splits

## Problem

A node has tens of Raft groups, two cores and an 8 GiB disk, and must restart within 10 s. A log per
group costs a sync per group. A shared log costs one, but then any group can keep the others from
releasing it. `write-ahead-log.md` covers the file format; this entry covers what the records mean.

The alternatives below were rejected by reasoning. Only the chosen design was built and measured.

## Records

A group record holds the hard state, a previous index and term, and the entries after them. Replay
truncates after that entry, or restarts the log there if it lacks it. Appends, conflicts, snapshots
and rewrites are all this one operation, and replay can start at any segment. Separate record types
would have needed a summary at the head of every segment.

Memory holds 16 bytes per retained record and the data of all unapplied entries, so applying never
reads the disk. Followers evict an entry when they apply it. A leader keeps up to 4 MiB for followers
that lag, and reads older entries back off the loop.

## Truncation

| Option | Why not |
|---|---|
| Release up to the slowest follower | A dead node fills the disk |
| Release up to the oldest flushed index | A group without a quorum holds its uncommitted tail, and the log, forever |
| Release as early as possible | Every short restart of a follower costs a snapshot |

After each flush of the store, the log is cut to 256 MiB. A group's unflushed entries below the cut
are written again at the end, with every hard state, before the segments go. A follower that is
actively reading, or receiving a snapshot, extends the limit to 1 GiB. Without that, a snapshot that
takes longer than 256 MiB of traffic would be followed by another, without end.

## Snapshots

| Option | Why not |
|---|---|
| Stage a file, then ingest it | Writes the data twice, and needs room for the old and the new copy |
| Send store files | All partitions share one RocksDB, so files hold other partitions' keys |

The sender iterates over a view of the store, which includes the replica's record, so no
coordination with the state machine is needed. The receiver marks the replica as stateless, deletes
the range, writes the chunks, writes the record and flushes. The price is that the replica cannot
lead during the transfer, and that an interrupted transfer starts over. One chunk of 1 MiB is in
flight, which limits a transfer to 1 MiB per round trip, read and write.

## Splits

The simple order is to flush the store before the child starts, which stops half a partition for a
whole memtable flush. Instead the parent's commit index is logged no later than the child's first
record. After a crash the parent applies the split again without a leader, and the child keeps its
log and hard state while it waits. The parent must then refuse snapshots and destruction until it
has applied every committed split. In simulation both halves acknowledge a command within 50 ms
while a flush takes over 5 s.

## Measurements

A throwaway driver ran three hosts in one JVM on six cores of an AMD EPYC VM with ext4, while other
builds shared the disk. It used real WALs and stores, in-process messages, a 1 ms linger and a state
machine that does nothing. Twelve groups took 6,000 entries/s of 2,600 bytes, roughly the volume of
40,000 sends/s. Figures are for one node, from two runs of three 10 s periods.

| Figure | Value |
|---|---|
| Loop CPU per entry | 31 to 34 µs |
| Syncs per second | 735 to 796 |
| Largest WAL | 320 MiB |
| Replay of 296 MiB, cold JVM, two cores, warm page cache | 1.11, 1.18 and 1.01 s |

The replay figure excludes applying the unflushed entries. Flight Recorder's Java samples account
for about 4 µs of the 33. The rest is presumably native time for wake-ups, which would make the
linger matter more than this code; that was not confirmed.

## What the tests missed at first

Of five planted bugs in this area, a missing rewrite and an unlogged split commit were caught at
once. Three survived: accepting an overlapping snapshot, accepting one over a committed split, and
truncating behind stored instead of flushed state. The last survived because a simulated task took
effect at the instant that it reported completion, so no write could fall inside a flush. Tasks now
take effect at a random point of their duration, and each of the three has a test that fails.

One real bug needed about 700 random seeds. Entries that truncation was writing again were applied
and evicted during that write, and a read for a lagging follower then used their new position, which
did not exist yet. The node stopped. Such a read now returns nothing and is repeated after the sync.
