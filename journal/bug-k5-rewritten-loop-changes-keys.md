# A rewritten loop with over 64 step names changes idempotency keys

Found by a model. Promise: STEP-2.

Status: open

**How it shows.** A Java loop whose steps have over 64 different names is rewritten as `context.loop`. A step that is running or retrying during that deploy gets a second key.

**Cause.** A loop record lists the count of each step name. To bound its size, `StepKeys` restarts all counts in a new epoch after 64 names. An ordinary loop has no such restart.

**Partial fix.** An attempt that another follows records its key index, and later attempts keep it. So a retrying step has one key. The bug remains for a step that has no such entry: one whose worker is lost during its first attempt, or whose attempts an earlier SDK has recorded.

**Options for the rest.** None was built.

| Option | Why it fails |
|---|---|
| No restart | It changes the keys of live loops of the second release, and of their restored backups |
| Restart only where a record exists | A loop with a large state restarts without a record, so its history cannot be told from that of an ordinary loop. The first record of the new code may also precede a step that the old code has started. |
| A further key scheme without restarts | It helps only new generations, and a restored backup of version 2 would have to select the scheme that its source selects later |

**Test.** `ScopeReplayTest.rewrittenLoopWithManyStepNamesKeepsTheKeyOfARetriedStep` passes, and `rewrittenLoopWithManyStepNamesKeepsTheKeyOfAnUnrecordedAttempt` is expected to fail.
