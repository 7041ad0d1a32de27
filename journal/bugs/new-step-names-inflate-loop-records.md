# Step names make the history of a polling loop five times larger

Found by an independent tester, a model, at 54498766. It is a regression of 67923282. Neither ea95f00 nor a build from before ad26115c has it.

Status: fixed

## Promise

SCOPE-3 and UPGRADE-1.

## How it showed

A handler waits for an event, and then executes one step in each iteration of a `loop`. No event is malformed. In 2 of 2 runs:

- With a small state, the run parks at a quota of 1 MiB after 1,648 iterations. Both earlier builds reach 9,053.
- With a state of about 1,830 bytes, `describe` shows iteration 1,997 while the run waits in iteration 2,000.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/step-names-inflate-loop-records.py
```

## Control run

Without the event wait (`CONTROL=1`), or with an earlier build, both runs show iteration 2,000.

## Cause

`ReadTracker.saveState` copies `earlier_read_steps`, with up to about 512 bytes of names, into every record. It compares with the scope's start,
so by the code it goes on after the read has ended. These bytes also count toward `RECORD_ALLOWANCE_BYTES`.

## Fix

A record holds the names only if the entries that it replaces have added one, and otherwise at most the count. Tasks keep the first record
whose names are final, as for claimed outcomes. The names no longer count toward `RECORD_ALLOWANCE_BYTES`.

A loop whose later iterations neither execute a step nor read events still repeated its names, because the list could grow.
So tasks also keep the record of every 64th iteration, if it holds names.

## Cost

A task holds one more record for each such open loop, and one for each 64 iterations that add a name, until the list has 512 bytes.
Records repeat the names if the state is over 32 times their size, which adds at most 3%. They also can if the state is above 2 KiB
and no 64th iteration is recorded.

## Test

`DeadLetterStepsTest.laterLoopRecordsOmitStepNames`, and `recordsOfIterationsWithoutStepsOmitStepNames`, which failed without the second change.
