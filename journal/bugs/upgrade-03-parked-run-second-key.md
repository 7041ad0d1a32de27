# A run that was parked during the upgrade got a second key, or executed both branches

Found by an independent tester, a model. Promise: STEP-2, DEPLOY-3.

Status: fixed. From version 4 a later generation with an empty history [parks for a choice](../ambiguous-old-data.md). A dispatch now reads a last entry that is outside the record

**How it showed.** 16 of 16 runs that a 0.1.0 worker had parked in their first step repeated it under a new key on the next build, or took the new branch after the old one.

**Cause.** Version 1 replaces the time at which a run became runnable by its retry time. That lies after the loss, so the build ledger reported no earlier build.

**Fix.** For a failing run without a key scheme, `Tasks.getRunnableSince` goes back by the longest retry delay, 16 minutes, but not before the run's start. From version 3, `resume` stores that time.

**Cost.** Such a run takes version 0 of a new change also if another build lost a task in those 16 minutes.

**After an earlier `resume`.** That leaves no trace of the failure. So a run without a key scheme or a failure counts as runnable since its last history entry, or since its start if its first generation has none. If workers of both earlier releases lost its first step, it gets the keys of 0.1.0. Going back to the run's start was tried first; it would keep every long run of 0.1.0 that fails once on the old branch.

**Test.** `FailedRunUpgradeTest`, which failed without the fix. The tester's script exits with 0.

**Open in 0.3.0** if that entry is outside the record, which a dispatch would have to read, and for the empty history of a later generation.

The second case has no exact answer. In one history a generation begins under 0.1.0, parks in its first step and is resumed at version 2. In another it begins at the time of that resume, and a worker of the second release loses its first step. The first needs position keys, the second occurrence keys. `IndistinguishableHistoriesTest.resumedGenerationAndNewGeneration` shows that both store equal bytes.

The build ledger can show that no worker of the second release has lost a task, as in the test. Position keys are still wrong then. In the second history, a backup from before the generation began restores with occurrence keys, because it cannot know that its source switched to version 3 before the first task. That needs no fault, so it would be the more frequent bug. This is from reasoning, and was not built.
