# A loop that awaits children from outside stops recording its state

Found by an independent tester, a model, at 6b4c81d0. Promises: SCOPE-1 and SCOPE-3.

Status: fixed

## How it showed

A handler starts 300 children with results of 3 KB, and awaits one in each iteration of a loop whose state is an integer.
After 1,000 iterations, the last record was that of iteration 21, in 2 of 2 runs. `describe` showed it, and a replay has no later
one to start from. If the children are awaited before the loop (`CONTROL=1`), the state is 1000.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/awaited-children-stop-loop-records.py
```

## Cause

`RunMessenger.saveState` copies every outcome that the loop has claimed, with its result, into each record. Records thus become
rare after the first result above 2 KiB. Above `MAX_SDK_STATE_BYTES` (512 KiB), `ScopeRunner.recordOutcome` writes none.

## Fix

A record holds only the outcomes that were claimed in the entries which it replaces, and they do not count toward its allowance.
Once they exceed 1 KiB and the size of the state, tasks keep that record, and the next one replaces only the entries after it.
If a record would still exceed 512 KiB of SDK state, it holds no claimed outcomes and replaces nothing. The format is unchanged.

A replay thus still enters an iteration that has claimed over 512 KiB. Each kept record also takes one skipped range, so the
limit in [recorded-scopes.md](../recorded-scopes.md) applies: beyond 256 ranges, short iterations with a kept record are replayed.
In both cases, `describe` shows the latest state, and later iterations are recorded.

## Test

All four cases of `ScopeReplayTest.loopThatAwaitsEarlierChildrenRecordsEachIteration` failed without the fix. The script exits with 0.

## Cost

A task holds several states of such a loop. Together they are no larger than the outcomes.
