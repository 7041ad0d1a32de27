# Recorded scopes and loop state

## Problem

Every task carried the whole history. At 7311692, the 100th event of a plain loop over 1 KB events cost
the servers about 1,650 µs, against 55 to 97 µs for the second.

## Design

The end of a scope or an iteration is a marker with the value, the position from which it replaces
entries, and the SDK's own state. The engine keeps the replaced ranges in the run's record, and a task
omits them. A loop's latest range swallows the earlier ones, so the task of a loop has two entries: the
state and the wait that ended. Positions do not change, so commits, paging and reclaims work as before.

A record only caches what a replay of the body computes. Most choices follow from that.

| Question | Chosen | Rejected without building it |
|---|---|---|
| A marker at the start | None. A Java loop can become `context.loop` under live runs, and a large state can skip records | One more entry for each scope, and a version marker for each conversion |
| A record before a step | Waits for the step's commit | Committing it first doubles the commits of a loop that begins with a step |
| An exception | Recorded for readers; a replay enters the failed body and gets the same class, fields and cause | Rebuilding it from the record loses the user's subclass |
| A version above 0 | Its iteration stays in tasks, so a build without the change still meets the marker and gives the run back | With the version only in the record, an old build would run the old branch in the next iteration |
| A new `getVersion` call in a finished body | Not seen, so the run takes the change at its next call | One full replay for each change and run would make a deploy read every history |
| Idempotency keys | The record has the step counts. Above 64 names they restart in a new epoch, so names such as `"book-" + id` keep it small | Keys from the scope's path would change under a converted loop |
| Very many scopes in a row | Beyond 256 ranges, only a scope with as many entries as there are ranges is skipped | An unbounded run record; or dropping old ranges, after which a replay would enter code that it had skipped |

`HistoryReplayer` replays each finished body separately. Skipping them as a worker does would have
passed any change to the body of a completed run's loop.

## Measurements

CPU for one 1 KB event and its step, at 02e94da: three nodes, a worker without a handler cache, 100
sends in flight, 30,000 events a sample, in rotation. The machine had 32 cores and a load of 28 from other
work. The long runs were aged with small events.

| Events of the run | Servers, µs | Worker and sender, µs |
|---|---|---|
| 1 to 3 | 187, 180, 184, 167 | 61, 62, 67, 61 |
| 71 to 190 | 170, 162, 183, 179 | 63, 60, 67, 64 |
| 9,991 to 11,190 | 227, 191, 234, 239 | 68, 65, 76, 71 |

Against the first events, the 100th costs the servers 0.97 times as much and the worker 1.01 times. The
10,000th costs 1.24 and 1.12 times, and two of the four server samples exceed the target of 1.25. Its
task is no larger; the difference was not profiled. Sealed blocks were already in place, so this is not
the gain of scopes alone.

## What failed

- A record was first matched by name, start position and the number of enclosing scopes with that name.
  A scope that ended without any entry, by a caught exception, then returned the result of the next
  scope with its name. Records now have an ordinal.
- `retireVersion` at the start of nested scopes parked the run: the outer scope began after the skipped
  marker, and the inner one before it. `RandomScopeTest`, which compares generated handlers with and
  without scopes, found that at seed 422. After the fix, 5,000 seeds passed.
- A worker skips only the ranges of its task. One that cannot block, as in the simulator, therefore
  replays every iteration of the current task after each commit: a backlog of 10,000 events did not
  finish in 60 s. Real workers block instead, and the test kit extends the ranges after each commit.
