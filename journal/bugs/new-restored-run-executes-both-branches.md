# A restored run executes both branches of a change

Found by an independent tester, a model, at 138f7b7.

Status: fixed. In 0.4.0, [certain or chosen versions](../restored-versions.md) replace this fix

## Promise broken

A run never executes both branches: if an old worker may have started a step of the old branch before it was lost, the run
gets version 0 (DEPLOY-3; docs/workflows.md, Changing code under live runs).

## How it showed

A backup is taken while the old build executes `ship-by-road`. It is restored into a new cluster, whose worker has a
`getVersion` call at that point. The run gets version 1 and also executes `ship-by-air`. If the node restarts between the
restore and the first task, the run gets 0.

## Runs

`journal/reproductions/restored-run-executes-both-branches.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| Restore, then the new build | 2 | road, air |
| Restore, restart, then the new build (control) | 1 | road, road |
| Restore, then the new build, at ea95f00 | 1 | road, air |

## Cause

`PartitionEngine` calls `markUnknownUntil` during a restore, so that every restored runnable run has earlier builds. But
`BuildTracker` copies the engine's ledger once, when the leadership begins. That was before the restore, so the leader that
has loaded the runs never sees the mark. From reading, the same holds for `setBackupVersion`.

A fix makes `bug-new-restore-parks-caught-decode-error.md` show after every restore, so the two belong together.

## Fix

`BuildTracker` copies the ledger again before the first task after a restore. The script now gives road, road.

The cost is that every run that is runnable in a backup gets version 0 of a change that it reaches before it next waits. A
backup cannot know which branch a run that it holds as waiting took later.

## Test

`RestoredBuildsTest.leaderThatLoadedTheBackupReportsEarlierBuilds`.
