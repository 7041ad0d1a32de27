# A live loop never took a change

Found by an independent tester, a model. Promise: SCOPE-4.

**How it showed.** A `getVersion` call that was added before the wait of a `loop` body returned 0 in all later iterations.

**Cause.** The replay of the open iteration rightly selected 0, but kept it for the generation.

**Fix.** `SelectedVersions` keeps a version 0 without a marker only until its iteration ends. Records of nested scopes carry it in `iteration_change_ids`.

**Limit.** A run that has recorded version 0, in a marker or in a loop record of the second release, keeps it.

**Test.** `ScopeReplayTest.liveLoopTakesAChangeFromItsNextIteration`, which failed without the fix. The tester's script exits with 0.
