# A loop that awaits children from outside stops recording its state

Found by an independent tester, a model, at 6b4c81d0. Promises: SCOPE-1 and SCOPE-3.

Status: open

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

## Proposed fix

Keep the entry that has read such an outcome out of the skipped range, as for a required version marker, or let a record
hold only the new claims and keep the earlier records that have claims.
