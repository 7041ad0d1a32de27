# A rewritten loop with over 64 step names changes idempotency keys

Found by a model. Promise: STEP-2.

Status: fixed. If an earlier SDK recorded the last step before the deploy, [the run parks](../ambiguous-replays.md)

**How it shows.** A Java loop whose steps have over 64 different names is rewritten as `context.loop`. A step that is running or retrying during that deploy gets a second key.

**Cause.** A loop record lists the count of each step name. To bound its size, `StepKeys` restarts all counts in a new epoch after 64 names. An ordinary loop has no such restart.

**Fix for retries.** An attempt that another follows records its key index, and later attempts keep it. So a retrying step has one key.

**Fix for unrecorded attempts.** Above 64 names, each step entry and scope record has a `KeyContext`: the epoch, and the open loops
and scopes that may restart the counts. A replay undoes the restarts that the writer did not make. A loop that the last context does
not list makes no restart, and leaves itself out of its own contexts. So it keeps the keys of the Java loop until it ends.

**Cost.** Such a loop records a count for each step name. Like a large state, it is recorded less often, and not at all above 512 KiB
of counts. Continue-as-new ends that. Restarting after the interrupted step was rejected without building it: the epochs would depend on
the time of the deploy, so a restored run could give one step the key that its source gave another.

**Unchanged code keeps its keys.** 300 random handlers of `AddedScopeKeysTest`, each without a change of code, had equal keys with
this `StepKeys` and with that of ea95f00.

**Fix for alternating builds.** If the new build recorded the step that adds the 65th name, and the old build then ended that iteration,
the two gave the next step different keys. Now a handler starts no step while the last context lists a loop or scope that it has not entered.
The run parks with a divergence, as it does at the loop's first record, and goes on under the new build. The cost is that a rollback without
the `loop` or `scope` parks such a run, even if its state was too large to be recorded and the old build could have completed it. `AddedScopeKeysTest.oldBuildParksAfterTheNewBuildHasAddedThe65thName` failed without it.

A context in every step entry was rejected without building it. A loop that is rewritten after a single step would then never restart
its counts, and a restored run that executes only the new code would give its steps other keys than its source.

**No fix exists for entries of an earlier SDK.** Take two runs on the second release that have recorded the steps `book-0` to `book-69`, and whose worker
is lost in `book-70`. A has a Java loop, so that attempt had the index 0. B has a `context.loop` whose state of 100 KiB has not been
recorded yet, so it had the index 2^32. B's code is now deployed for both. A worker gets the same history and the same code, and STEP-2,
"equal across attempts and deploys", requires a different key for each. The promise SCOPE-4 ends at 64 names.

With a small state, the missing records reveal that a Java loop wrote the entries, but not which code started `book-70`. Let run C be
like A, except that the `context.loop` is deployed on the second release just before that step. Its attempt has the index 2^32, and its
record is lost with the worker. A and C then have the same history.

**Options for the rest.** None was built.

| Option | Why it fails |
|---|---|
| No restart | It changes the keys of live loops of the second release, and of their restored backups |
| Restart only where a record exists | A loop with a large state restarts without a record, so its history cannot be told from that of an ordinary loop. The first record of the new code may also precede a step that the old code has started. |
| A further key scheme without restarts | It helps only new generations, and a restored backup of version 2 would have to select the scheme that its source selects later |

**Test.** `ScopeReplayTest.rewrittenLoopWithManyStepNamesKeepsTheKeyOfAnUnrecordedAttempt` and 14 of the 51 cases of `AddedScopeKeysTest` failed
without the fix. `ScopeReplayTest.rewrittenLoopKeepsTheKeyOfAnUnrecordedAttemptOfAnEarlierSdk` is expected to fail.
