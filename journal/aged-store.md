# The store on an aged cluster

## Problem

An aged `long` send wrote 13 KB over three replicas. On [twelve aged nodes](fleet-load.md#twelve-aged-nodes), each did 1,000 to 1,600 reads a second,
and the store's threads took more CPU than the event loop. The targets were 1 KB for each replica, and no read for a recently active run.

## Result

**Both targets are missed.** In steady state the store writes a fifth less and reads half as much, for two fifths more disk space.
The run's record is still written whole, which alone is 2 KB.

| `LongRunBenchmark`, an event on one replica | Before | After |
|---|---|---|
| Bytes written, without the write-ahead log and the archive | 3,923 to 3,999 | 3,164 to 3,218 |
| Bytes read | 2,056 to 2,304 | 954 to 1,274, and still rising |
| Reads of records that miss the page cache | 15 to 17% | 6 to 7% |
| Size, for 1.7 GiB of live rows | 3.0 GiB | 4.3 GiB |
| CPU µs in the first half of the run, and in the second, when other work slowed both | 24 to 29; 33 to 49 | 18 to 21; 20 to 39 |

That is one pair, side by side, and the ranges are its last four eighths. The benchmark gives a store the rows of `long` with a third of the partitions led:
64,000 runs, an index of 80 MiB, an archive that counts as 6 GB, 8M events, and a cgroup of 560 MiB, which is about a quarter of one of the twelve nodes.
All runs here shared a busy 32-core VM, so bytes are reliable and CPU times are not.

A real cluster gains less within minutes, since its items have little garbage yet. This is one node of three, each with 1,100 MiB, at 4,000 sends/s to 70,000 runs
with 1M closed ones. Each column is two minutes near the end of one run, and the second lacks the pacing of merges. No answer was wrong.

| Bytes written, read; CPU µs, for a send on one replica | Before | After |
|---|---|---|
| Record log | 2,100, 76; 12.9 | 2,320, 42; 14.2 |
| RocksDB's flushes and compactions | 1,140, 380; 11.5 | 670, 160; 7.2 |
| Archive files | 530, 160; 2.2 | 530, 260; 2.3 |
| Write-ahead log, with its padding and headers | 1,150, 0; 26 | 1,180, 0; 26 |
| Records, read from the node loop | 0, 175 | 0, 118 |
| Items of closing runs, and other blocking reads | 0, 203; 7.8 | 0, 201; 6.1 |
| All | 4,920, 990 | 4,700, 780 |

The three nodes read 211 times for 1,000 sends afterwards. The earlier run's counter included other work on the disk. The archive's greater reads are
the price of evicting its new files: a merge reads them again.

## Each change

Single runs of `LongRunBenchmark`, as means after cleaning had begun.

| Change | Before | After |
|---|---|---|
| Four streams in place of two | 4,012 B written; 17% of records missed | 4,017 B; 13% |
| Items fill the index to 85%, not 50%, and are evicted before runs | 4,017 B | 3,942 B. It also accounts for RocksDB's row above |
| [The choice of the segment to clean](#which-segment-to-clean) | 3,942 B; 8% missed | 3,644 B; 4% |
| The archive counts towards the allowed garbage, as closed runs did in 0.3.0 | 3,644 B written, 2,053 read; 2.7 GiB | 3,199 B, 1,089; 4.3 GiB |
| The same without a limit on the archive's part | | 3,081 B, 718; 5.6 GiB and growing. Not kept: a start reads every segment's summary |
| Eviction from the page cache while reads miss | 6 to 18% missed | 1 to 3% |
| The same with writes of 4 KiB, to imitate a kernel without large folios | 33 to 46% | 16 to 27% |
| The same with a page cache of about 140 MiB, of which the open segments take half | 15 to 29% | 14 to 27% |
| One lookup in RocksDB for a new item, not two | Both took 16% of a profile | Not timed alone |

The eviction of the write-ahead log and of archive files was not measured alone. [An earlier eviction](appending-runs.md#evicting-a-followers-records-lost) had gained nothing.
It evicted ranges of shared segments, and left the pages of cleaned segments. I did not test which difference matters.

## Which segment to clean

Let the records of a stream become obsolete at the rate λ, and let its segments be cleaned at the age T, with the live fraction u = exp(-λT).
Each new byte then causes u / (1 - u) copies, and occupies the disk for T / (1 - u). For a given total space, the copies of all streams
are fewest where T ((1 - u) / (-u ln u) - 1) is the same for each. A segment's own age and live fraction give T and u, so nothing has to be stored.

For a nearly full segment that equals the earlier rule, T (1 - u) / (1 + u). For a nearly empty one it grows without limit, where the earlier rule stays below T.
So the earlier rule kept nearly empty segments of runs, and copied half-full segments of items in their place.

## Wrong guesses

- **Cleaning did not cause the flush thread's 10 to 23% on twelve nodes.** That thread cleans only after less than 8 MiB of writes, and those nodes wrote
  15 MB between flushes. The episodes began on several nodes at once and ended after a minute or two, so I attribute them to the archive's merges, without a profile. The preloaded runs take 53 bytes,
  so a merged byte has about fifty times the rows of a real one. Histories also paid for the merges of runs, which ran at five times the rate that they needed.
  Each kind now has its own budget. That lowers the peak and not the total, so a short benchmark will see less of that work. I did not measure it.
- I expected items to be copied because they share segments with short-lived records. They shared them only with the survivors of cleaning, and separating those changed no byte.
- I expected plain LRU, and 47% of misses. This kernel keeps a large folio once two of its records have been read, and a checkpoint's records are adjacent, so it already favoured led runs.

## What remains

| Cost | Why |
|---|---|
| The record, 2 KB a send | A follower could store patches, at about 0.8 KB by my estimate. A new leader would then read three parts for each run, and each part needs an index entry. Not built |
| About 0.2 reads a send on the leader | A closing run reads each group and page for the archive. Gathering them earlier takes the same reads |
| Most write operations | A sync of the write-ahead log is four requests on this file system: data, header, inode and flush. Twelve replicas' checkpoints are only about 180 a second. Writing the header less often would save a quarter, and widen the damage that [recovery takes for a torn tail](write-ahead-log.md) |
| Items beyond the index | They are written to level 0 and to a blob file, and again when that is collected. With 19M live runs, that is nearly all of them |
