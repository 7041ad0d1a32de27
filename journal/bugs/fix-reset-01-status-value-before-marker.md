# A reset removed a status value from before its position

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** A handler set a status value, read the time, and failed in a step. After a reset or a resume the
value was null. 0.4.0 kept it.

**Cause.** The engine took the end of the commit for the position of the value. The marker was kept, so the call was
replayed, and a replay publishes nothing.

**Fix.** The commit carries `status_position`. Without that field the engine takes the lowest possible position, after
the last step of the commit, so it never removes a value that no handler will publish again.

**Test.** `ResetTest.statusValueBeforeAKeptMarkerIsKept`, `StepReplayTest.commitHasThePositionOfItsStatusValue`.

**Cost.** One field in a commit with a status value. A value that a worker of 0.4.0 published after a kept marker stays
until the next one.
