# A restore never guesses a version

## Problem

After a backup, its cluster goes on. A run may pass `getVersion` there and execute a branch, and that marker is lost with the cluster. 0.3.0 guessed it:
version 0 for a run that was runnable in the backup, unless the backup named only the restoring build, and the latest version for any other run. Each
fix made [one case](bugs/new-restored-run-executes-both-branches.md) right and [its opposite](bugs/new-restore-selects-obsolete-branch.md) wrong. Runs that
were waiting were not considered at all, although they are nearly all of a backup.

## Who must know

| Option | Result |
|---|---|
| Only the runs that are runnable in the backup | Planted: 21 of 60 seeds of `restored-versions` executed two branches |
| Only while the timeouts are held | Not built. A run can sleep past the release. The scenario releases the hold before it chooses |
| The runs in the backup, but not the children that they start again | Planted: 32 of 60 |
| Every restored run and its descendants, until an operator ends it | Chosen. Without any check, 42 of 60 fail |

The price is that a change deployed later parks restored runs too, until `mailrun versions set` or `end`. No expiry can replace that command: only the operator knows
how far the old cluster came.

## What is certain

The proposal was the latest version on the backup's only build, or if all its builds had that version. The second half is wrong for two builds. A partition learns
that a build has a change only when that build records it there. If one of two such builds loses a task after the backup, the other gives version 0 in that partition.
So with several last builds nothing is certain, and each change needs a choice.

A lost task gives version 0 by itself only if its build has left. The first design counted every loss. But stopping the workers for a backup loses tasks on the very build
that resumes them, and that build takes its latest version.

A partition knows only the builds that got its tasks, and an idle one remembers a build from weeks ago. So the backup combines all partitions: the active builds, or else
those that became inactive last. That needed the time of the deactivation in the ledger, and keeping a last build that has lost no task.

An independent tester, a model, found that this missed a build which was deployed while all runs waited: a partition logs a build only with its first task. The backup named
the previous build, and a restore with that one executed the other branch in 30 of 30 runs. The capture now adds the builds of each node's attached workers. The tester then stopped that build's worker
for the backup, and got the same result. So a partition also logs a build when it attaches, but only for workflows that it has executed: otherwise every workflow of a worker would
be in every partition's checkpoints.

The same tester found that a task lost in the *restored* cluster gave version 0 on the next build, against the backup and against `versions set`, in 30 of 30 runs. The rule for losses
was applied to both clusters alike, and the new ledger did not know the changes that the backup had recorded for a build. It now takes them from the backup. If the lost build is still not known to have the
change, the old branch may have begun here and the new one in the source. Letting the operator's choice win would break the promise of an ordinary canary in a cluster whose restored state nobody
ended, so the run parks until that build returns or version 0 is chosen.

A directed scenario, `restored-build-loss`, then executed two branches in 3 of 200 seeds. The task had listed a lost build without the change, so the worker took version 0. Before its commit, that build
recorded the change for another run. The check saw no lacking build, and let the backup's build record any version. Version 0 after a loss in the restored cluster now always needs the choice, and the run's next task takes the right version.

A backup of a restored cluster has runs that depend on two sets of builds. Each keeps the earlier backup's only build, and is certain only if the two agree.
Marking them all uncertain was simpler, but would park runs in the common case of one build and a restored state that nobody needed to end.

## Where it is decided

| Option | Result |
|---|---|
| In the SDK | A worker of 0.3.0 would go on guessing |
| The leader rewrites the marker in the commit | It needs no SDK at all. But a commit's status value may have been set before the marker or in the wrong branch, and either keeping or dropping it can be wrong |
| The SDK applies the choice, and the leader checks every marker | Chosen |

The check is enough because a worker commits a version before any step of its branch. The leader records the steps before the marker and parks the run. It does not count that as a
lost task, which would give version 0 on the next build. A worker of 0.3.0 ignores the choice. It takes its latest version, or 0 if the task lists earlier builds, so the leader
steers it to either, and parks the run for a version in between.

The choices are cluster settings, so one commit orders them and `versions set` answers once every partition has applied it. The builds go to each partition with the last
step of the restore instead, because a leader compares the settings for every entry.

The export of the changes that a runnable run's builds had in common is needless now, and remains only for version 3. The builds' IDs are still exported,
because they decide whether a `catch` may see a decoding error.

## What remains

A backup cannot show a deploy or rollback that followed it. `rollbackAfterTheBackupIsInvisibleToTheBuildOfTheBackup` has that history: the source gives 0, and the
restore gives 1 on the backup's build. On the build that really ran last, the run parks or has no call. Hence the rule to restore with that build.

Release 0.5.0 tried again. Where evidence exists, it is now used: a restore to an earlier time adds the builds of the cluster's newest backup, and with two builds each run can get a choice of its own.
A build that came and went between those two backups is still missed. Reading every later manifest would find it, at a request for each; a time of the last change of builds in each manifest would be cheaper. Neither was built.

After the newest backup, no node can tell these histories apart, because the restored cluster gets the same bytes and the same worker:

| | After the backup, which names build A with version 1 | The restored run needs |
|---|---|---|
| 1 | A passes the change, and executes the new branch | 1 |
| 2 | A rollback to build B executes the old branch | 0 |

Parking both would make every restore ask for each change what it now asks once, namely which build ran last. A deploy that waits for the backup location would stop deploys during its outages, and a file has no location.

The same holds for the idempotency keys of a run that a client starts again after a restore. The backup has no run `order-17`, and a client starts one:

| | Before | The steps need |
|---|---|---|
| 1 | The source started it after the backup, and charged | The source's keys |
| 2 | The source started it after the backup, charged, and purged it. This is a new order | Other keys |

Keys from the run ID alone serve the first and break the second, which also occurs without any restore. A count of earlier runs for each ID would grow without bound, and is equal in both.
Whether a worker of 0.1.0 began a run after the backup is likewise in no byte of the backup, so the restore asks for `--accept-new-keys`.

## Cost

Three bytes in each restored run, and one more log entry for each partition when a build's first marker was 0. A commit in a cluster that is not restored pays one test of a flag.
