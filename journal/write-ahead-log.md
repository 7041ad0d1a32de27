# Write-ahead log: a torn tail or a damaged one

## Problem

After a crash, the last batch may fail its checksum for two reasons. If it was never synced, nothing
relied on it and the node must rejoin at once. If it was synced and then damaged, the node has
acknowledged entries that it no longer has, and must not vote. The bytes look the same.

## Options

Only option 4 was built.

1. **Truncate any bad tail.** Loses acknowledged entries silently.
2. **Sync a commit record after each batch.** Exact, but doubles the syncs on the acknowledgement path.
3. **Write an unsynced commit record right after the batch.** Damage that zeroes or truncates the
   tail removes the evidence together with the batch.
4. **Write the synced position, unsynced, to the segment's header sector.** It survives a process
   crash in the page cache, and the next batch's sync carries it to the disk. It costs one more
   `pwrite` and one more dirty page per batch.

Its measured cost, for 16 KiB batches on ext4, in four alternating runs of 6,000 appends each:

| | p50 µs | Writer CPU µs per batch |
|---|---|---|
| With the header write | 234, 239, 212, 224 | 93, 87, 78, 75 |
| Without | 195, 212, 229, 207 | 70, 75, 77, 66 |

The slowest append, segment changes included, took 6.6 ms.

What option 4 cannot see is a power loss before the header reaches the disk, together with damage to
exactly the last synced batch. The peers' record of the node's synced position covers that case.

## Other decisions

- **Stale records.** A checksum seeded with the position rejects what a recycled file held before. It
  does not reject the intact second half of a torn batch once a new record of the same size has
  overwritten the first half. So each opening and each segment draws a nonce, and records beyond the
  synced position must carry it. Zeroing the rest of the segment would cost 32 MiB at each start.
- **Missing files.** The header holds the log's start position and a sealed flag, so a missing first
  or last segment is corruption, not a shorter log. A new segment costs three syncs per 32 MiB.
- **No waiting for preallocation.** If no spare file is ready, the log appends to a growing file and
  leaves it when one is. A new node does not zero-fill before its first write.
- **Replay is read-only**, so the node can durably mark itself suspect before the evidence is removed.

## What the tests found

`WriteAheadLogCrashTest` stops the log at a random operation, recovery included, and drops random
unsynced sectors and directory changes. It found one bug. A process died after writing a new start
position but before syncing it. Recovery read it from the page cache and deleted the released
segments first. A power loss then restored the old header, and a healthy log was reported as corrupt.
Recovery now syncs the header before it deletes. 20,000 seeds of 25 crashes each pass.

A unit test showed that losing the newest segment also lost the start position, and with it the whole
valid prefix. The oldest segment now records it too.
