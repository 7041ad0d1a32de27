# A rewritten loop with over 64 step names changes idempotency keys

Found by a model. Promise: STEP-2.

Status: open

**How it shows.** A Java loop whose steps have over 64 different names is rewritten as `context.loop`. A step that is running or retrying during that deploy gets a second key.

**Cause.** A loop record lists the count of each step name. To bound its size, `StepKeys` restarts all counts in a new epoch after 64 names. An ordinary loop has no such restart.

**Partial fix.** An attempt that another follows records its key index, and later attempts keep it. So a retrying step has one key. The bug remains for a step that has no such entry: one whose worker is lost during its first attempt, or whose attempts an earlier SDK has recorded.

**No complete fix exists.** Take two runs on the second release that have recorded the steps `book-0` to `book-69`, and whose worker
is lost in `book-70`. A has a Java loop, so that attempt had the index 0. B has a `context.loop` whose state of 100 KiB has not been
recorded yet, so it had the index 2^32. B's code is now deployed for both. A worker gets the same history and the same code, and STEP-2,
"equal across attempts and deploys", requires a different key for each. The promise SCOPE-4 ends at 64 names.

That argument needs a large state. With a small one, as in the test, the missing records reveal the Java loop. A fix for that
case would have to carry the old counts through the first record of the new code.

**Options for the rest.** None was built.

| Option | Why it fails |
|---|---|
| No restart | It changes the keys of live loops of the second release, and of their restored backups |
| Restart only where a record exists | A loop with a large state restarts without a record, so its history cannot be told from that of an ordinary loop. The first record of the new code may also precede a step that the old code has started. |
| A further key scheme without restarts | It helps only new generations, and a restored backup of version 2 would have to select the scheme that its source selects later |

**Test.** `ScopeReplayTest.rewrittenLoopWithManyStepNamesKeepsTheKeyOfARetriedStep` passes, and `rewrittenLoopWithManyStepNamesKeepsTheKeyOfAnUnrecordedAttempt` is expected to fail.
