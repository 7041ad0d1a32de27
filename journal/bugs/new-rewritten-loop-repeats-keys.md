# A rewritten loop with scopes gives two steps one idempotency key

Found by a developer, a model, by reading the code at c182902c. Promise: STEP-2.

Status: fixed

**How it showed.** A Java loop has a `scope` in its body, and has used 70 step names. After it is rewritten as `context.loop`, a step
with an earlier name gets the key of that earlier step. This was shown with the worker and the state machine in one process.

**Cause.** The replay restarts the counts in a new epoch after 64 names. The next record of a scope, which the Java loop has written,
restores the old epoch, but its counts were gone.

**Fix.** `StepKeys` also keeps the counts without the restart until the next record, and returns to them if that has the old epoch.

**Test.** `ScopeReplayTest.rewrittenLoopWithScopesAndManyStepNamesRepeatsNoKey` failed without the fix.

**Cost.** A handler holds a count for each step name since its last record.
