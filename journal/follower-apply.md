# Followers: execute commands, or store the leader's writes

## Problem

In the baseline every replica executed every command. At 30,000 sends/s a node's two cores were full:
event loop 71%, store writes 29%, compaction 30%, flushes 14%, cold reads 23%, and the rest garbage
collection. Decoding, executing and encoding runs was three quarters of the loop, and two of every
three executions and cold reads were a follower's.

## Options

1. **Followers execute** (`93c871b`). The log holds only commands.
2. **The leader executes before it proposes, and logs the writes.** Followers read nothing, but the
   leader needs speculative state that it can roll back, the log carries a whole run record per
   command (860 bytes on average instead of about 300), and the write-behind cache no longer merges
   a send with its commit. Rejected without building it.
3. **The log holds commands, and the leader sends its checkpoints** (`2cc3d0a`). Execution is
   deterministic, so the rows that the leader writes between two indexes are the rows that a
   follower would write. They travel outside the log, and may be lost: a follower that misses one
   executes up to the next boundary and continues from there.

## Measurements

`scripts/bench-local --runs 100000 --rate 15000 --warmup 25s --duration 10s`, both versions at the
same time on separate cores of a machine that was also building (load average 40), one run each, G1.

| | Server CPU per send | Ack p50 / p99 | Young pauses |
|---|---|---|---|
| 1. Followers execute | 283 µs | 29 / 254 ms | 46 to 270 ms |
| 3. Followers store checkpoints | 231 µs | 14 / 125 ms | 30 to 90 ms |

At 30,000 sends/s the loop fell from 71% to 51% of a core, and cold reads from 23% to 15%. The store's
share did not change, as expected. The commit also replaced the comparison sort of a batch with a
primitive sort on table and slot; the two were not measured apart.

I had expected the loop to fall to a third. It did not, because the leader's other work (parsing,
proposals, tasks, answers) was never replicated, and the rows now cross the network.

## Decision and costs

Option 3. Option 1 stays in the code as its fallback, since a follower must execute when it takes
over, so there is no losing design to remove.

- Each follower receives about 900 bytes more per unique send.
- A new leader first executes up to one checkpoint interval of entries with a cold cache.
- A follower's applied index trails by hundreds of entries in normal operation.

## What went wrong

- The rule for returning leadership to the preferred replica allowed a lag of 256 entries, which a
  healthy follower now exceeded. I raised it to 2,048. That was wrong: an entry is a whole turn, so a
  restarted node took leadership with 8 s of backlog, and the fault runner saw stalls of 3 to 7.5 s.
  The rule is now "has applied what was committed one tick ago".
- A replica reported the index of an adopted checkpoint before its rows were in the store.
  `RandomFaultTest` seed 2 read two keys in that window. No answer to a client was affected, because
  only leaders answer, but the applied index now advances when the rows are stored.
