# Independent reading of the record log and the hot path

The record log could become the only store after a reading for faults by someone who wrote none of it. The
same reading covered sealing, catch-up, turns, admission and the SDK's decoder, from ea95f00 to 3f168b4.
It found no loss and no wrong answer in the record log. The wrong answers were in the client and in a timeout.

## Faults

| Fault | Evidence | Fix |
|---|---|---|
| The faster record decoder read a `@JsonUnwrapped` record as null, and skipped a delegating creator, without an error | 3,180 pairs of a type and a document, decoded by ea95f00 and by the new code. Jackson unwraps only if the deserializer's class is exactly `BeanDeserializer` | a154ec4. The one remaining difference is stricter: a case-insensitive field that occurs twice is refused |
| A repetition from the first failed send let a later send overtake it. Also in ea95f00 | The client refused send 2 at admission, and kept that failure when send 0 failed. Of the repeated 0, 1 and 2, only 2 was accepted | a154ec4. The newest failure is always that of the earliest call |
| The same between the submission queue and the I/O thread; the queue had no limit in bytes | `SubmissionQueueTest` | e59ea2d. The queue learns of each failure on the I/O thread. One shared map was no option: a repetition would clear it while later sends are still queued |
| A snapshot put all closed runs into the receiver's index as open ones | Their records arrive before their RETENTION rows. The index would fill to its eviction limit, and evict live runs | 2eb7022. A snapshot's record enters the log only together with an index row |
| With a decimal comma in the locale, blob files were never collected. A missing table file was no corruption | Under `de_DE`, RocksDB parsed a cutoff of 0.75 as 0, and `strerror` was translated | 2eb7022. The launcher sets a node's locale; `setlocale` is not thread-safe |
| The switch to version 2 stalled a cluster with long runs | See below | ae4c4f6. A purge takes a token for each spilled entry that it seals, not one in all |
| One deferrable client slowed a storm to one buffer in 32 ms | Seed 63454 of 3f168b4, with a buffer of 4: a timeout was 313 ms late, and 35 ms with the fix | 0ff1e58. A due queue's backlog ends a deferral |
| After both followers had dropped an append for their backlog, commits waited up to 200 ms for the leader's probe | Seed 35848 of 3f168b4 | A follower that has room again rejects an empty append in place of the dropped one. It waits for half the limit, so that it does not drop the retransmission too |

## An early timeout

One of 12,000 further seeds timed out a wait of 400 ms after 156 ms. After four overlapping suspensions of
21 nodes, log time caught up by 718 ms while the possible lag did not fall: it is only an upper bound.
`CatchUpCounter` counted the lesser of the jump and the fall of that bound, which was nothing.

| Option | Result |
|---|---|
| Count every advance beyond the elapsed time | Rounding adds up to 1 ms an entry, and a restarted leader would count its whole outage |
| Keep the bound from rising | It must rise after another suspension |
| **Also count a single jump of over 50 ms, if the leader logged the previous entry** | The seed passes |

That missed the first entry of a leader that has restarted or split since the previous one;
[bug-clock-catch-ups.md](bugs/clock-catch-ups.md) has its fix.

## Rollback and upgrade

Three nodes, the workers and the load shared one VM of 8 cores. The load was the recorder at scale 0.5, and
4,600 sends a second of 1 KB, a part of them to 1,200 busy runs. Two nodes were upgraded from 7311692. Each
node was killed for 15 s, so both releases caught up from checkpoint files. Both new nodes were then killed and
rolled back, with 37 and 48 blob files. At last all three were upgraded. Neither run violated a promise; time
limits were not enforced.

| One run each | One token a purge | A token an entry |
|---|---|---|
| Nodes that declared themselves slow after the switch | All three, for 19 s | None |
| Longest delay of a timeout's decision | 5.5 s | 1.6 s |
| Longest delay of its handler | 8.7 s | 2.9 s |
| Longest send, with its retries | 19.6 s | 10.5 s |

The remaining 10.5 s were of a send to a hot run, when a storm of 30,000 met the conversion. Their cause was
not examined. Purges of closed runs share the conversion's queue, so they lag during it.

## Suspects that held

| Suspect | Check |
|---|---|
| Races between reads, snapshots, flushes and cleaning | `RecordLogConcurrencyTest` passed 120,000 writes. With 3,000, it fails without the commit counter, without the commit lock, and if snapshots do not retain segments |
| `keyMayExist` reports a stored run as absent | It [did so for any error status](bugs/new-cached-read-error.md), but it reads no file. 1.6 million lookups with blobs, patches, 20 open files and a cache of 1 MiB had no false answer |
| 0.1.0 cannot read blob files or partitioned filters | It read the same 151,270 records as the new code |
| A fast-forward loses entries or crosses a split | With a threshold of 1 checkpoint for 8, 1,200 seeds of `RandomFaultTest` and 5,000 of the simulator passed |
| `BatchRouter` takes a stored run for a new one | A stored run without a LISTING row has a RETENTION row, whose deletion keeps it in RocksDB, also in merged checkpoints |
| `preadv2` is missing or unsupported, or its path is not UTF-8 | Every failure is a miss, and `FileChannel` then reads. The concurrency test passed on tmpfs and on a disk |
| An interrupt closes a segment's `FileChannel` | No code of a node interrupts a thread |

This reading included no real power loss and no ARM machine.
